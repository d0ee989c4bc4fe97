#pragma once

#include <string_view>

// The names of the sections that World and the initial state read (docs/world-file.md).

namespace throng {

inline constexpr std::string_view kHeaderSection = "header";
inline constexpr std::string_view kCatalogSection = "catalog";
inline constexpr std::string_view kEventsSection = "events";
/// The IDs of the closables in order, each followed by a zero byte.
inline constexpr std::string_view kClosableIdsSection = "closable_ids";
/// RunDefinition::start_ticks; absent if nothing can start.
inline constexpr std::string_view kStartTicksSection = "start_ticks";
/// The scenario's own RunDefinition::contraflows, and its variants as JSON; each is absent if there are none.
inline constexpr std::string_view kContraflowsSection = "contraflows";
inline constexpr std::string_view kVariantsSection = "variants";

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

// A world without such households or zones lacks these.
inline constexpr std::string_view kOriginAgentIdsSection = "households.origin_agent_ids";
inline constexpr std::string_view kCarIdsSection = "households.car_ids";
inline constexpr std::string_view kCarOriginsSection = "households.car_origins";
inline constexpr std::string_view kHomeOffsetsSection = "households.home_offsets";
inline constexpr std::string_view kHomeFlowsSection = "households.home_flows";
/// The edges of the union of the evacuation zones.
inline constexpr std::string_view kEvacuationAreaSection = "households.evacuation_area";

}  // namespace throng
