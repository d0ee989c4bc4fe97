#pragma once

#include <string_view>

// The names of the sections that World and the initial state read (docs/world-file.md).

namespace throng {

inline constexpr std::string_view kHeaderSection = "header";
inline constexpr std::string_view kCatalogSection = "catalog";
inline constexpr std::string_view kEventsSection = "events";
/// The IDs of the closables in order, each followed by a zero byte.
inline constexpr std::string_view kClosableIdsSection = "closable_ids";

inline constexpr std::string_view kSurfacesSection = "mesh.surfaces";
inline constexpr std::string_view kCellsSection = "mesh.cells";
inline constexpr std::string_view kEdgesSection = "mesh.edges";
inline constexpr std::string_view kCellTreeSection = "mesh.cell_tree";
inline constexpr std::string_view kAreaSetOffsetsSection = "mesh.area_set_offsets";
inline constexpr std::string_view kAreaSetMembersSection = "mesh.area_set_members";

inline constexpr std::string_view kCohortsSection = "population.cohorts";
inline constexpr std::string_view kViasSection = "population.vias";
inline constexpr std::string_view kQuantilesSection = "population.quantiles";
inline constexpr std::string_view kExitSetOffsetsSection = "population.exit_set_offsets";
inline constexpr std::string_view kExitSetMembersSection = "population.exit_set_members";
inline constexpr std::string_view kSpawnPointsSection = "population.spawn_points";
inline constexpr std::string_view kOriginRowsSection = "population.origin_rows";
inline constexpr std::string_view kPlacementRunsSection = "population.placement_runs";
inline constexpr std::string_view kPlacementBlocksSection = "population.placement_blocks";

}  // namespace throng
