#include "compiler/roads/road_bypasses.h"

#include <algorithm>
#include <utility>

namespace throng {
namespace {

bool passes_inner_way(const JunctionPath& path, uint32_t way) {
  return std::ranges::any_of(path.get_inner_spans(),
                             [&](const ArcSpan& span) { return span.arc / 2 == way; });
}

/// Selects the paths from one street that get a movement.
class BypassSelector {
 public:
  BypassSelector(const RoadLayout& layout, std::span<const MovementPlan> movements)
      : layout_(layout), start_(movements[0].path.spans[0]), shortest_count_(movements.size()) {
    for (const MovementPlan& movement : movements) paths_.push_back(movement.path);
  }

  /// Ascending by length. Those that a single closure needs are selected first.
  std::span<const JunctionPath> select_paths() {
    // Bounds the search in a dense grid.
    constexpr size_t kMaxSearchedPathCount = 512;
    const std::vector<JunctionPath> candidates =
        layout_.list_all_paths(start_.arc, start_.begin_mm, kMaxSearchedPathCount);
    is_complete_ = candidates.size() < kMaxSearchedPathCount;
    const auto has_street = [](const JunctionPath& path) { return path.to_street != kNoIndex; };
    if (!is_complete_ || std::ranges::count_if(candidates, has_street) > kMaxMovementCount) {
      for (size_t index = 0; index < shortest_count_; ++index) add_replacement_paths(paths_[index]);
    }
    for (const JunctionPath& path : candidates | std::views::filter(has_street)) add_path(path);
    const std::span<JunctionPath> bypasses = std::span(paths_).subspan(shortest_count_);
    std::ranges::stable_sort(bypasses, {}, &JunctionPath::measure_length_mm);
    return bypasses;
  }

  /// Whether every path is selected.
  bool is_complete() const { return is_complete_; }

 private:
  void add_path(const JunctionPath& path) {
    if (std::ranges::find(paths_, path) != paths_.end()) return;
    if (paths_.size() < kMaxMovementCount) {
      paths_.push_back(path);
    } else {
      is_complete_ = false;
    }
  }

  /// For each inner way of `shortest`, adds a path to the same street that avoids it, unless one is selected.
  void add_replacement_paths(JunctionPath shortest) {
    for (const ArcSpan& span : shortest.get_inner_spans()) {
      const auto is_replacement = [&](const JunctionPath& path) {
        return path.to_street == shortest.to_street && !passes_inner_way(path, span.arc / 2);
      };
      if (std::ranges::any_of(paths_, is_replacement)) continue;
      const std::vector<JunctionPath> paths = layout_.list_paths(start_.arc, start_.begin_mm, span.arc / 2);
      if (const auto path = std::ranges::find_if(paths, is_replacement); path != paths.end()) add_path(*path);
    }
  }

  const RoadLayout& layout_;
  ArcSpan start_;
  size_t shortest_count_;
  std::vector<JunctionPath> paths_;
  bool is_complete_ = true;
};

/// The index of the last of `movements` that leads to `street`; there is one.
uint32_t find_longest_movement(std::span<const MovementPlan> movements, uint32_t street) {
  uint32_t index = movements.size() - 1;
  while (movements[index].path.to_street != street) --index;
  return index;
}

}  // namespace

void append_bypasses(const RoadLayout& layout, std::vector<MovementPlan>& movements) {
  const auto has_inner_way = [](const MovementPlan& movement) {
    return !movement.path.get_inner_spans().empty();
  };
  if (std::ranges::none_of(movements, has_inner_way)) return;
  BypassSelector selector(layout, movements);
  for (const JunctionPath& path : selector.select_paths()) {
    const uint32_t shorter_index = find_longest_movement(movements, path.to_street);
    movements.push_back(
        {path, movements[shorter_index].angle, movements[shorter_index].turns, shorter_index});
  }
  if (selector.is_complete()) return;
  for (const MovementPlan& movement : movements | std::views::filter(has_inner_way))
    movements[find_longest_movement(movements, movement.path.to_street)].has_omitted_paths = true;
}

void check_bypasses(const RoadLayout& layout, std::span<const std::vector<MovementPlan>> movements,
                    CompileErrors& errors) {
  const RoadMap& map = layout.get_map();
  uint32_t previous_junction = kNoIndex;
  for (size_t street = 0; street < movements.size(); ++street) {
    const auto movement = std::ranges::find_if(movements[street], &MovementPlan::has_omitted_paths);
    const uint32_t junction = layout.get_streets()[street].end_junction;
    if (movement == movements[street].end() || std::exchange(previous_junction, junction) == junction)
      continue;
    const Way& way = map.graph.get_way(movement->path.get_inner_spans()[0].arc);
    errors.add_warning(
        map.scenario.roads[way.parts[0].road].name,
        "it lies in a junction with more than {} paths from one street; if roads in that junction "
        "close, a car can cross them instead of driving round them",
        kMaxMovementCount);
  }
}

}  // namespace throng
