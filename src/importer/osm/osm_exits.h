#pragma once

#include "importer/osm/osm_parts.h"

namespace throng {

struct ExitSite {
  /// Such as "west Basse Corniche" or "station Monaco"; not unique.
  std::string name;
  FloorPoint center;
  Polygon area;
  /// The map nodes at which cars leave through it.
  std::vector<int64_t> road_node_ids;
  std::optional<double> flow_limit;
  /// The ends of the ways that it serves.
  std::vector<Point2> way_ends;
  /// Whether the extract was cut here; false for a terminal and for an outermost point.
  bool is_cut = false;
};

/// Moves the inner side of a boundary exit outwards by a fixed distance. Returns false, without a change, if
/// that would uncover one of `site.way_ends`.
bool shorten_boundary_exit(ExitSite& site);

/// The exits where ways leave the extract. If the largest walkable network has none, it gets its outermost
/// points.
std::vector<ExitSite> choose_boundary_exits(const OsmMap& map, const WalkNetwork& network,
                                            const WalkLayout& layout, const PartGraph& parts,
                                            ImportSummary& summary);

/// An exit for each terminal of `kind`, on the nearest way, that admits `flow_per_s` persons per second.
std::vector<ExitSite> choose_terminal_exits(const OsmMap& map, const WalkNetwork& network,
                                            const PartGraph& parts, OsmTerminal::Kind kind, double flow_per_s,
                                            ImportSummary& summary);

}  // namespace throng
