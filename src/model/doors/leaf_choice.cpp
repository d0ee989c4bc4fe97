#include "model/doors/leaf_choice.h"

#include <algorithm>
#include <optional>
#include <tuple>

#include "model/doors/door_queries.h"
#include "model/doors/door_state.h"
#include "spatial/plane.h"

namespace throng {
namespace {

/// A pedestrian considers the counters this near.
constexpr int32_t kLeafRangeMm = 2900;
static_assert(kLeafRangeMm <= kInteractionRangeMm);
/// It is about to cross a row if its heading does within this distance.
constexpr float kHeadingRangeMm = 4000;
/// It may take the border of an exit within this distance, whatever its heading.
constexpr float kBorderRangeMm = 1500;
/// It walks this far to avoid one applicant per metre of a leaf.
constexpr float kDetourPerApplicantMm = 1500;
/// It walks this far to avoid one person of the crowd before a leaf. Unlike the applicants, that crowd thins
/// out along a row beyond the last leaf that lacks tokens, which leads people on to its far end.
constexpr float kDetourPerPersonMm = 250;
/// A shortage is current for this long.
constexpr Tick kShortageTicks = 20;
/// It aims this far from the ends of a leaf.
constexpr double kLeafInsetMm = 400;
/// From beside a leaf it aims up to this far in front of it, which leads it round a jamb.
constexpr float kMaxApproachOffsetMm = 500;

/// A leaf that one pedestrian can take.
struct LeafOption {
  uint32_t slot = 0;
  uint32_t row = 0;
  /// False for the leaf whose tokens the pedestrian holds.
  bool lacks_grant = false;
  float cost_mm = 0;
  /// The point at which it would cross, and the offset of the point that it walks to.
  Point2 target;
  FloatVector aim;
  /// Whether the heading of the pedestrian crosses this leaf.
  bool is_ahead = false;
  bool has_shortage = false;

  auto get_rank() const { return std::tie(slot, row, lacks_grant, cost_mm, target, is_ahead); }
};

FloatVector compute_leaf_aim(const DoorSegment& segment, const Point2& position, const Point2& target) {
  const FloatVector along = normalize_vector(compute_offset(segment.start, segment.end));
  const FloatVector offset = compute_offset(position, target);
  const float front_mm = std::min(std::abs(compute_dot(offset, along)) / 2, kMaxApproachOffsetMm);
  return offset + rotate_left(along) * (segment.is_on_left(position) ? front_mm : -front_mm);
}

/// The option of the pedestrian in `slot` at the counter `entity`, if its heading crosses the row.
std::optional<LeafOption> evaluate_leaf(const PedestrianCall& call, const AdmissionRule& rule,
                                        const Entity& entity, uint32_t slot, const Entity& pedestrian) {
  const TokenCounter& counter = rule.get_counter(entity);
  const Point2 position = get_plane_position(pedestrian);
  const FloatVector ray = get_heading_vector(pedestrian.heading) * kHeadingRangeMm;
  const Point2 ray_end = {position.x + static_cast<int32_t>(ray.x), position.y + static_cast<int32_t>(ray.y)};
  const DoorState state = get_door_state(pedestrian);
  LeafOption option = {.slot = slot, .row = rule.get_bucket(counter).row, .cost_mm = 2 * kLeafRangeMm};
  bool is_row_ahead = false;
  bool has_target = false;
  for (const uint32_t index : rule.get_tables().get_segments(counter)) {
    const DoorSegment& segment = call.rules.doors.segments[index];
    if ((state.crossings & segment.get_color_bit()) != 0) return std::nullopt;
    const bool is_own = segment.bucket == counter.bucket;
    const bool is_ahead = segment.is_crossed(position, ray_end);
    if ((!is_own && !is_ahead) || call.buffers.context.terrain->is_wall(segment) ||
        !is_acting_on(call, segment, pedestrian)) {
      continue;
    }
    is_row_ahead |= is_ahead;
    if (!is_own) continue;
    option.is_ahead |= is_ahead;
    const Point2 target = find_crossing_point(segment, position, kLeafInsetMm);
    const float distance_mm = compute_length(compute_offset(position, target));
    // Any border serves one who leaves there, but a door only one who is about to cross its opening.
    is_row_ahead |= segment.scope == DoorSegment::Scope::kLeaving && distance_mm < kBorderRangeMm;
    if (distance_mm >= option.cost_mm) continue;
    has_target = true;
    option.cost_mm = distance_mm;
    option.target = target;
    option.aim = compute_leaf_aim(segment, position, target);
  }
  if (!is_row_ahead || !has_target || !is_nearest_counter(rule.get_tables(), counter, option.target))
    return std::nullopt;
  const CounterState counter_state = get_counter_state(entity);
  option.lacks_grant = (state.grants >> rule.get_bucket(counter).color & 1) == 0;
  option.cost_mm +=
      kDetourPerApplicantMm * 1000 * static_cast<float>(counter_state.applicant_count) / counter.length_mm;
  option.cost_mm += kDetourPerPersonMm * static_cast<float>(counter_state.crowd_count);
  option.has_shortage = counter_state.has_recent_shortage(call.tick, kShortageTicks);
  return option;
}

}  // namespace

uint32_t count_leaf_crowd(const PedestrianCall& call, const AdmissionRule& rule, const Entity& entity) {
  const TokenCounter& counter = rule.get_counter(entity);
  if (rule.get_bucket(counter).row == kNoIndex) return 0;
  uint32_t count = 0;
  visit_pedestrians_near(call.buffers.context.grid, rule.get_tables(), counter, kLeafRangeMm,
                         [&](uint32_t, const Entity& pedestrian) {
                           const FloatVector offset =
                               compute_offset(get_plane_position(pedestrian), get_plane_position(entity));
                           count += is_under_way(pedestrian, call.tick) &&
                                            compute_dot(offset, get_heading_vector(pedestrian.heading)) > 0
                                        ? 1
                                        : 0;
                         });
  return count;
}

void choose_leaves(const PedestrianCall& call, const AdmissionRule& rule,
                   std::span<const Entity* const> counters, std::vector<LeafDirection>& directions) {
  const NeighborGrid& grid = call.buffers.context.grid;
  thread_local std::vector<LeafOption> options;
  options.clear();
  directions.clear();
  for (const Entity* entity : counters) {
    const TokenCounter& counter = rule.get_counter(*entity);
    const TokenBucket& bucket = rule.get_bucket(counter);
    if (bucket.row == kNoIndex || !is_open(bucket.gate, call.tick)) continue;
    visit_pedestrians_near(grid, rule.get_tables(), counter, kLeafRangeMm, [&](uint32_t slot, const Entity&) {
      const uint32_t source = grid.get_sources()[slot];
      if (source >= call.owned.size()) return;
      const Entity& pedestrian = call.output.next[source];
      // One that stalls for long may be before a gap that only its line of sight passes.
      if (!is_under_way(pedestrian, call.tick) || pedestrian.stall >= kDominantStall) return;
      if (const auto option = evaluate_leaf(call, rule, *entity, slot, pedestrian))
        options.push_back(*option);
    });
  }
  std::ranges::sort(options, {}, &LeafOption::get_rank);
  for (std::span<const LeafOption> remaining = options; !remaining.empty();) {
    const auto own_options = std::ranges::equal_range(remaining, remaining[0].slot, {}, &LeafOption::slot);
    const LeafOption& best = remaining[0];
    remaining = remaining.subspan(own_options.size());
    const Entity& pedestrian = grid.get_entity(best.slot);
    if (best.is_ahead || compute_length(best.aim) < 1 ||
        std::ranges::none_of(own_options, &LeafOption::has_shortage) ||
        !has_line_of_sight(*call.buffers.context.terrain, pedestrian, best.target)) {
      continue;
    }
    directions.push_back({best.slot, normalize_vector(best.aim)});
  }
}

}  // namespace throng
