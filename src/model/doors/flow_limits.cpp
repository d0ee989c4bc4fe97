#include "model/doors/flow_limits.h"

#include <algorithm>
#include <cmath>
#include <optional>

#include "model/doors/door_queries.h"
#include "model/doors/door_state.h"
#include "model/doors/leaf_choice.h"
#include "model/pedestrian/parameters.h"
#include "spatial/plane.h"
#include "world/opening_flow.h"

namespace throng {
namespace {

static_assert(2 * TokenCounter::kRangeMm <= kInteractionRangeMm &&
              2 * kCounterHeightRangeMm <= kInteractionRangeMm);
static_assert(TokenCounter::kApplicationGapMm > kWallRepulsionRangeMm);

/// The holder of a grant keeps it unless a rival is this much nearer to the line.
constexpr int32_t kHolderAdvantageMm = 100;
/// Added to the rank of an applicant that is not under way, so that it is served last.
constexpr int32_t kStandingRank = 1 << 20;
/// Limits whose distances from a pedestrian differ by less are in series, and not side by side.
constexpr double kSeriesToleranceMm = 3;
/// The line of sight to a limit ends this far from its ends, which may be rounded into a wall.
constexpr double kSightInsetMm = 50;

uint32_t compute_passage_cost(const TokenBucket& bucket, const Entity& pedestrian, int32_t radius_mm) {
  if (bucket.opening_width_mm == 0) return TokenBucket::kPassageCost;
  return static_cast<uint32_t>(TokenBucket::kPassageCost / compute_opening_flow_share(bucket.opening_width_mm,
                                                                                      pedestrian.speed,
                                                                                      radius_mm));
}

/// Whether `pedestrian` tries to move towards the line of `segment`. In a narrow passage it may have to back
/// away at any time.
bool is_approaching(const Entity& pedestrian, const DoorSegment& segment) {
  if (segment.scope == DoorSegment::Scope::kLeaving || (pedestrian.flags & kPassingFlag) != 0) return true;
  const bool heads_right =
      compute_cross(compute_offset(segment.start, segment.end), get_heading_vector(pedestrian.heading)) < 0;
  return (segment.is_on_left(get_plane_position(pedestrian)) == heads_right) != is_retreating(pedestrian);
}

/// Steps one flow counter.
class FlowCounterStep {
 public:
  FlowCounterStep(const PedestrianCall& call, const AdmissionRule& rule, const Entity& entity)
      : call_(call),
        tables_(rule.get_tables()),
        grid_(call.buffers.context.grid),
        terrain_(*call.buffers.context.terrain),
        counter_(rule.get_counter(entity)),
        bucket_(rule.get_bucket(counter_)),
        color_bit_(static_cast<uint16_t>(1U << bucket_.color)) {}

  /// Takes back the grants in its range, and returns their tokens.
  uint32_t list_applicants(std::vector<Applicant>& applicants) const {
    applicants.clear();
    uint32_t refund_count = 0;
    visit_pedestrians_near(
        grid_, tables_, counter_, TokenCounter::kRangeMm, [&](uint32_t slot, const Entity& pedestrian) {
          const DoorState state = get_door_state(pedestrian);
          const bool has_grant = (state.grants & color_bit_) != 0;
          const int32_t radius_mm = grid_.get_radius_mm(slot);
          const bool is_standing = !is_under_way(pedestrian, call_.tick);
          const bool needs_grant = (state.crossings & color_bit_) == 0 &&
                                   (!is_standing || may_apply_while_standing(pedestrian, state));
          const std::optional<double> distance_mm =
              needs_grant ? measure_approach(pedestrian, radius_mm, is_standing) : std::nullopt;
          if ((!has_grant && !distance_mm) ||
              !is_nearest_counter(tables_, counter_, get_plane_position(pedestrian)))
            return;
          const uint32_t cost = compute_passage_cost(bucket_, pedestrian, radius_mm);
          if (has_grant) {
            refund_count += cost;
            set_grant(slot, false);
          }
          if (!distance_mm) return;
          const int32_t rank = static_cast<int32_t>(*distance_mm) - radius_mm -
                               (has_grant ? kHolderAdvantageMm : 0) + (is_standing ? kStandingRank : 0);
          applicants.push_back({rank, pedestrian.id, slot, cost});
        });
    return refund_count;
  }

  /// Has no effect on a pedestrian of the halo.
  void set_grant(uint32_t slot, bool is_granted) const {
    const uint32_t source = grid_.get_sources()[slot];
    if (source >= call_.owned.size()) return;
    Entity& pedestrian = call_.output.next[source];
    DoorState state = get_door_state(pedestrian);
    state.grants = is_granted ? state.grants | color_bit_ : state.grants & ~color_bit_;
    set_door_state(pedestrian, state, call_.tick);
  }

 private:
  /// One that is not under way applies while others push it, since it would block the opening otherwise.
  bool may_apply_while_standing(const Entity& pedestrian, const DoorState& state) const {
    if (compute_squared_speed(pedestrian) == 0) return false;
    if (has_started(pedestrian, call_.tick) || (state.grants & color_bit_) != 0) return true;
    // It can store only one grant, so the colors take turns.
    return !has_door_state(pedestrian) && call_.tick % DoorSegment::kColorCount == bucket_.color;
  }

  /// The distance of `pedestrian` from the limit, if it is about to cross that and no other of its row.
  std::optional<double> measure_approach(const Entity& pedestrian, int32_t radius_mm,
                                         bool is_standing) const {
    const Point2 position = get_plane_position(pedestrian);
    double own_mm = radius_mm + TokenCounter::kApplicationGapMm;
    double other_mm = own_mm;
    const DoorSegment* nearest = nullptr;
    for (const uint32_t index : tables_.get_segments(counter_)) {
      const DoorSegment& segment = call_.rules.doors.segments[index];
      double& nearest_mm = segment.bucket == counter_.bucket ? own_mm : other_mm;
      const double squared_distance =
          compute_squared_segment_distance(position, segment.usable_line[0], segment.usable_line[1]);
      if (squared_distance >= nearest_mm * nearest_mm ||
          !(is_standing || is_approaching(pedestrian, segment)) || terrain_.is_wall(segment) ||
          !is_acting_on(call_, segment, pedestrian)) {
        continue;
      }
      nearest_mm = std::sqrt(squared_distance);
      if (segment.bucket == counter_.bucket) nearest = &segment;
    }
    if (nearest == nullptr || own_mm > other_mm + kSeriesToleranceMm) return std::nullopt;
    // A queue behind a wall is not for this limit.
    if (own_mm > radius_mm + kSightInsetMm &&
        !has_line_of_sight(terrain_, pedestrian, find_crossing_point(*nearest, position, kSightInsetMm))) {
      return std::nullopt;
    }
    return own_mm;
  }

  const PedestrianCall& call_;
  const TokenCounters& tables_;
  const NeighborGrid& grid_;
  const Terrain& terrain_;
  const TokenCounter& counter_;
  const TokenBucket& bucket_;
  uint16_t color_bit_;
};

}  // namespace

void step_flow_counters(const PedestrianCall& call, const AdmissionRule& rule,
                        std::span<const Entity* const> counters, std::vector<uint32_t>& waiting_slots) {
  thread_local std::vector<Applicant> applicants;
  waiting_slots.clear();
  for (const Entity* entity : counters) {
    const FlowCounterStep step(call, rule, *entity);
    const uint32_t refund_count = step.list_applicants(applicants);
    const size_t granted_count = rule.step_counter(call, counters, *entity, applicants, refund_count,
                                                   count_leaf_crowd(call, rule, *entity))
                                     .granted_count;
    for (const Applicant& applicant : std::span(applicants).first(granted_count))
      step.set_grant(applicant.slot, true);
    if (!rule.get_bucket(rule.get_counter(*entity)).is_stated_limit()) continue;
    for (const Applicant& applicant : std::span(applicants).subspan(granted_count)) {
      if (is_under_way(call.buffers.context.grid.get_entity(applicant.slot), call.tick))
        waiting_slots.push_back(applicant.slot);
    }
  }
}

}  // namespace throng
