#include "compiler/doors/exit_tiles.h"

#include <deque>
#include <map>
#include <optional>

#include "spatial/plane_geometry.h"

namespace throng {
namespace {

/// Every counter costs time in every step.
constexpr size_t kMaxTileCount = 50'000;
/// Bounds the search for the way between two parts of an exit.
constexpr size_t kMaxSearchedTileCount = 1'000'000;
/// Covers the rounding of a pedestrian's step.
constexpr int32_t kStepMarginMm = 10;
constexpr double kBorderSampleMm = 250;

constexpr Point2 kNeighborOffsets[] = {{-1, 0}, {0, -1}, {0, 1}, {1, 0}, {-1, -1}, {-1, 1}, {1, -1}, {1, 1}};

/// `box` must meet the bounding box of `cell`.
bool is_cell_in_box(const Mesh& mesh, uint32_t cell, const Box2& box) {
  return std::ranges::all_of(mesh.get_edges(cell), [&](const Edge& edge) {
    const Point2 leftmost = {edge.end.y > edge.start.y ? box.min.x : box.max.x,
                             edge.end.x > edge.start.x ? box.max.y : box.min.y};
    return compute_orientation(edge.start, edge.end, leftmost) >= 0;
  });
}

Point2 add_offset(const Point2& tile, const Point2& offset) {
  return {tile.x + offset.x, tile.y + offset.y};
}

/// The tiles of one exit.
class ExitTiling {
 public:
  ExitTiling(const Mesh& mesh, uint32_t exit, uint32_t level) : mesh_(mesh), exit_(exit), level_(level) {}

  /// Adds the tiles with walkable space within `margin_mm` of `cell`. Returns false if there are too many.
  bool add_cell(uint32_t cell, int32_t margin_mm) {
    const Box2 box = mesh_.get_cell_box(cell).get_footprint().get_grown(margin_mm);
    const Point2 first = get_exit_tile(box.min);
    const Point2 last = get_exit_tile(box.max);
    for (Point2 tile = first; tile.x <= last.x; ++tile.x) {
      for (tile.y = first.y; tile.y <= last.y; ++tile.y) {
        if (is_cell_in_box(mesh_, cell, get_exit_tile_box(tile).get_grown(margin_mm)) && place_counter(tile))
          weights_.try_emplace(tile, 0);
      }
      if (weights_.size() > kMaxTileCount) return false;
    }
    for (const Edge& edge : mesh_.get_edges(cell)) {
      if (!edge.is_wall() && std::ranges::count(mesh_.get_areas(edge.neighbor_cell), exit_) == 0)
        add_border(edge);
    }
    return true;
  }

  /// Adds tiles along the shortest ways between the parts. Returns false if there is none, or too many tiles.
  bool connect_parts() {
    const Point2 start = weights_.begin()->first;
    std::map<Point2, Point2> parents = {{start, start}};
    size_t pending_count = weights_.size() - 1;
    // The exit's own tiles go to the front, so a part is complete before the search leaves it.
    for (std::deque<Point2> queue = {start}; pending_count > 0;) {
      if (queue.empty() || parents.size() > kMaxSearchedTileCount) return false;
      const Point2 parent = queue.front();
      queue.pop_front();
      for (const Point2& offset : kNeighborOffsets) {
        const Point2 tile = add_offset(parent, offset);
        if (!place_counter(tile) || !parents.try_emplace(tile, parent).second) continue;
        if (!weights_.contains(tile)) {
          queue.push_back(tile);
          continue;
        }
        queue.push_front(tile);
        --pending_count;
        for (Point2 link = parent; weights_.try_emplace(link, 0).second;) link = parents.at(link);
      }
    }
    return weights_.size() <= kMaxTileCount;
  }

  /// The tokens start along the border through which pedestrians enter, or else in the first tile.
  void append_counters(uint64_t capacity, TokenTables& tables) {
    std::vector<TokenCounter>& counters = tables.counters;
    std::map<Point2, uint32_t> indices;
    uint64_t total_weight = 0;
    for (const auto& [tile, weight] : weights_) {
      indices.emplace(tile, counters.size() + indices.size());
      total_weight += weight;
    }
    if (total_weight == 0) total_weight = weights_.begin()->second = 1;
    uint64_t weight_sum = 0;
    for (const auto& [tile, weight] : weights_) {
      TokenCounter& counter = counters.emplace_back(place_counter(tile).value_or(TokenCounter()));
      const uint64_t first_token = capacity * weight_sum / total_weight;
      weight_sum += weight;
      counter.initial_count = static_cast<uint32_t>(capacity * weight_sum / total_weight - first_token);
      counter.bucket = tables.buckets.size();
      counter.first_neighbor = tables.links.size();
      for (const Point2& offset : kNeighborOffsets) {
        const auto neighbor = indices.find(add_offset(tile, offset));
        if (neighbor != indices.end()) tables.links.push_back(neighbor->second);
      }
      counter.neighbor_count = tables.links.size() - counter.first_neighbor;
    }
    tables.buckets.push_back({.exit = exit_});
  }

 private:
  /// Absent if `tile` has no walkable space.
  std::optional<TokenCounter> place_counter(const Point2& tile) const {
    const Box2 box = get_exit_tile_box(tile);
    std::optional<TokenCounter> counter;
    mesh_.visit_cells(level_, box, [&](uint32_t cell) {
      if (counter) return;
      const Point3 corner = mesh_.get_cell_box(cell).min;
      counter = {{std::max(corner.x, box.min.x), std::max(corner.y, box.min.y), corner.z}, cell};
    });
    return counter;
  }

  void add_border(const Edge& edge) {
    const auto sample_count = static_cast<int>(compute_distance(edge.start, edge.end) / kBorderSampleMm) + 1;
    for (int sample = 0; sample < sample_count; ++sample)
      ++weights_.at(get_exit_tile(interpolate_point(edge.start, edge.end, (sample + 0.5) / sample_count)));
  }

  const Mesh& mesh_;
  uint32_t exit_;
  uint32_t level_;
  /// By tile: the samples of the exit's open border in it.
  std::map<Point2, uint32_t> weights_;
};

/// The cells of each exit that has a capacity.
std::map<uint32_t, std::vector<uint32_t>> list_exit_cells(const Scenario& scenario, const Mesh& mesh) {
  std::map<uint32_t, std::vector<uint32_t>> exit_cells;
  for (uint32_t cell = 0; cell < mesh.cells.size(); ++cell) {
    for (const uint32_t area : mesh.get_areas(cell)) {
      if (area < scenario.exits.size() && scenario.exits[area].capacity) exit_cells[area].push_back(cell);
    }
  }
  return exit_cells;
}

}  // namespace

void add_capacity_counters(const Scenario& scenario, const WorldHeader& header, const Mesh& mesh,
                           TokenTables& tables, CompileErrors& errors) {
  // One step can carry a pedestrian across a thin exit.
  const auto margin_mm = static_cast<int32_t>(header.max_speed_mm_per_s / kTicksPerSecond) + kStepMarginMm;
  for (const auto& [exit, cells] : list_exit_cells(scenario, mesh)) {
    const AreaSpec& spec = scenario.exits[exit];
    ExitTiling tiling(mesh, exit, spec.level);
    if (std::ranges::all_of(cells, [&](uint32_t cell) { return tiling.add_cell(cell, margin_mm); }) &&
        tiling.connect_parts()) {
      tiling.append_counters(spec.capacity.value_or(0), tables);
      continue;
    }
    errors.add_error(spec.name,
                     "an exit with a capacity must be connected on its level, and fit in {} squares of {} m "
                     "with the ways between its parts; draw only its entrance, or one exit for each part",
                     kMaxTileCount, kExitTileMm / 1000.0);
  }
}

}  // namespace throng
