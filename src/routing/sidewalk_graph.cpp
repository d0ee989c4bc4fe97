#include "routing/sidewalk_graph.h"

namespace throng {

bool SidewalkGraph::has_valid_indices(const Mesh& mesh) const {
  const auto is_in_range = [](const Point2& point) {
    return std::max(std::abs(int64_t{point.x}), std::abs(int64_t{point.y})) <= kMaxCoordinateMm;
  };
  const auto is_valid_carriageway = [&](const Carriageway& carriageway) {
    constexpr int32_t kMaxHalfWidthMm = 1000000;
    return is_in_range(carriageway.start) && is_in_range(carriageway.end) &&
           carriageway.start != carriageway.end && carriageway.half_width_mm > 0 &&
           carriageway.half_width_mm <= kMaxHalfWidthMm;
  };
  const auto is_valid_node = [&](const SidewalkNode& node) {
    return is_in_range(node.position) && node.cell < mesh.cells.size() &&
           uint64_t{node.first_link} + node.link_count <= links.size();
  };
  const auto is_valid_link = [&](const SidewalkLink& link) { return link.node < nodes.get_items().size(); };
  return std::ranges::all_of(carriageways.get_items(), is_valid_carriageway) &&
         std::ranges::all_of(nodes.get_items(), is_valid_node) && std::ranges::all_of(links, is_valid_link) &&
         carriageways.has_valid_sizes() && nodes.has_valid_sizes();
}

}  // namespace throng
