#include "compiler/roads/road_bottlenecks.h"

#include <algorithm>
#include <map>
#include <set>

namespace throng {
namespace {

/// A turn on one span of its movement's path.
struct SpanPassage {
  uint32_t turn = 0;
  const MovementPlan* movement = nullptr;
  ArcSpan span;
};

class BottleneckFinder {
 public:
  BottleneckFinder(const RoadMap& map, const RoadNetwork& network, const Junction& junction,
                   std::span<std::vector<TurnConflict>> conflicts)
      : map_(map), network_(network), junction_(junction), conflicts_(conflicts) {}

  void add_conflicts(std::span<const std::vector<MovementPlan>> movements) {
    // By arc: the turns that pass its whole length, its start and its end.
    std::map<uint32_t, std::vector<SpanPassage>> inner_passages;
    std::map<uint32_t, std::vector<SpanPassage>> entering_passages;
    std::map<uint32_t, std::vector<SpanPassage>> leaving_passages;
    for (const uint32_t turn : junction_.turns.list_indices()) {
      const Lane& lane = network_.lanes[network_.turns[turn].from_lane];
      const MovementPlan& movement = movements[lane.street][turn - lane.turns.first];
      const std::span<const ArcSpan> spans = movement.path.spans;
      for (const ArcSpan& span : movement.path.get_inner_spans())
        inner_passages[span.arc].push_back({turn, &movement, span});
      for (size_t index = 0; index < spans.size(); ++index) {
        const SpanPassage passage = {turn, &movement, spans[index]};
        if (!map_.graph.get_way(passage.span.arc).is_passing_place()) continue;
        if (index > 0) entering_passages[passage.span.arc].push_back(passage);
        if (index + 1 < spans.size()) leaving_passages[passage.span.arc].push_back(passage);
      }
    }
    for (const auto& [arc, passages] : inner_passages) add_lane_conflicts(arc, passages);
    for (const auto& [arc, passages] : entering_passages) {
      for (const SpanPassage& entering : passages) {
        for (const SpanPassage& leaving : leaving_passages[arc ^ 1]) add_conflict_pair(entering, leaving);
      }
    }
  }

 private:
  /// Whether the regular turns of `passages` both come from and lead to more than `lane_count` lanes.
  bool exceeds_lane_count(std::span<const SpanPassage> passages, uint32_t lane_count) const {
    std::set<uint32_t> from_lanes;
    std::set<uint32_t> to_lanes;
    for (const SpanPassage& passage : passages) {
      const Turn& turn = network_.turns[passage.turn];
      if (turn.wrong_lane_count > 0 || passage.movement->is_u_turn() || passage.movement->is_bypass())
        continue;
      from_lanes.insert(turn.from_lane);
      to_lanes.insert(turn.to_lane);
    }
    return std::min(from_lanes.size(), to_lanes.size()) > lane_count;
  }

  /// The lane of the inner span of `passage` that its turn uses. The turns of a movement keep their order,
  /// and together take the lanes that are nearest to their curves.
  uint32_t choose_inner_lane(const SpanPassage& passage) const {
    const LaneBundle& lanes = map_.lanes[passage.span.arc];
    const std::span<const TurnPlan> turns = passage.movement->turns;
    const TurnPlan& outer = *std::ranges::min_element(
        turns, {}, [](const TurnPlan& turn) { return std::pair(turn.wrong_lane_count, turn.to_lane); });
    uint32_t width = 1;
    for (const TurnPlan& turn : turns) {
      if (turn.wrong_lane_count == 0) width = std::max(width, turn.to_lane - outer.to_lane + 1);
    }
    const auto lane_count = static_cast<uint32_t>(lanes.paths.size());
    width = std::min(width, lane_count);
    const int32_t middle_mm = lanes.get_length_mm() / 2;
    const uint32_t first_lane =
        std::ranges::min(std::views::iota(0U, lane_count - width + 1), {}, [&](uint32_t lane) {
          const LanePath path = lanes.paths[lane];
          return project_onto_path(outer.path, path[find_segment(path, middle_mm)].compute_point(middle_mm))
              .distance_mm;
        });
    const uint32_t to_lane = network_.turns[passage.turn].to_lane;
    const uint32_t to_index = to_lane - network_.get_street(to_lane).lanes.first;
    return first_lane + std::clamp(to_index, outer.to_lane, outer.to_lane + width - 1) - outer.to_lane;
  }

  void add_lane_conflicts(uint32_t arc, std::span<const SpanPassage> passages) {
    const uint32_t lane_count = map_.graph.get_lane_count(arc);
    if (lane_count > 1 && !exceeds_lane_count(passages, lane_count)) return;
    std::vector<std::vector<const SpanPassage*>> lane_passages(lane_count);
    for (const SpanPassage& passage : passages) {
      std::vector<const SpanPassage*>& others = lane_passages[choose_inner_lane(passage)];
      for (const SpanPassage* other : others) add_conflict_pair(passage, *other);
      others.push_back(&passage);
    }
  }

  /// Does nothing for turns that a common lane orders, or that conflict already.
  void add_conflict_pair(const SpanPassage& first, const SpanPassage& second) {
    const Turn& first_turn = network_.turns[first.turn];
    const Turn& second_turn = network_.turns[second.turn];
    if (first_turn.from_lane == second_turn.from_lane || first_turn.to_lane == second_turn.to_lane) return;
    add_conflict(first.turn, second);
    add_conflict(second.turn, first);
  }

  /// A vehicle on the turn of `holder` obstructs `turn` until its rear has passed the end of the span.
  void add_conflict(uint32_t turn, const SpanPassage& holder) {
    std::vector<TurnConflict>& conflicts = conflicts_[turn - junction_.turns.first];
    const auto next = std::ranges::lower_bound(conflicts, holder.turn, {}, &TurnConflict::turn);
    if (next != conflicts.end() && next->turn == holder.turn) return;
    const LanePath center = map_.graph.get_way(holder.span.arc).center;
    const int32_t end_mm = map_.graph.convert_offset_mm(holder.span.arc, holder.span.end_mm);
    const Point3 end = center[find_segment(center, end_mm)].compute_point(end_mm);
    conflicts.insert(
        next,
        {holder.turn, project_onto_path(network_.get_path(network_.turns[holder.turn]), end).offset_mm});
  }

  const RoadMap& map_;
  const RoadNetwork& network_;
  const Junction& junction_;
  std::span<std::vector<TurnConflict>> conflicts_;
};

}  // namespace

void add_bottleneck_conflicts(const RoadMap& map, std::span<const std::vector<MovementPlan>> movements,
                              const RoadNetwork& network, const Junction& junction,
                              std::span<std::vector<TurnConflict>> conflicts) {
  BottleneckFinder(map, network, junction, conflicts).add_conflicts(movements);
}

}  // namespace throng
