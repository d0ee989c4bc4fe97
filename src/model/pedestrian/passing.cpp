#include "model/pedestrian/passing.h"

#include <bit>
#include <optional>

#include "model/model.h"
#include "model/pedestrian/parameters.h"
#include "model/pedestrian/pedestrian.h"
#include "model/pedestrian/rays.h"
#include "spatial/plane.h"

namespace throng {
namespace {

/// A passage is narrow up to this width, or up to this many radii of the pedestrian.
constexpr float kNarrowWidthMm = 1600;
constexpr float kNarrowRadiusCount = 7;
/// A pedestrian is inside a passage if that is narrow at one of these distances behind it. A door in a side
/// wall is too short to hide both.
constexpr float kRearDistancesMm[] = {600, 1600};
/// The walls of a passage up to this wide are within kInteractionRangeMm of a pedestrian inside it.
constexpr float kMaxVisibleWidthMm = 2500;
/// In single file the priority lasts this many times as long as elsewhere, so that a stream can back out of
/// several hundred metres before it turns.
constexpr Tick kPriorityPeriodFactor = 4;
/// A pedestrian moves to the right until its body is this far from the middle, or at the wall.
constexpr float kMiddleGapMm = 150;
/// The target step of that move, and of a retreat.
constexpr float kPassingStepMm = 120;
/// A pedestrian gives way to a neighbour in its path up to this gap; where both can pass, only up to the
/// second, and once one of them has the following Entity::stall.
constexpr float kYieldGapMm = 450;
constexpr float kLaneYieldGapMm = 150;
constexpr uint8_t kLaneYieldStall = 8;
/// A retreat looks this far for free space, in these directions relative to the heading.
constexpr float kEscapeRangeMm = 1200;
constexpr int kHalfTurn = kHeadingCount / 2;
constexpr int kEscapeTurns[] = {kHalfTurn, -64, 64, -80, 80, -96, 96, -112, 112, -48, 48};
/// In single file, a way out to the side, up to this turn, counts as longer than the way back by this factor.
constexpr int kMaxSideTurn = 80;
constexpr float kSideEscapeFactor = 1.2F;
/// A pedestrian with less space for its retreat is cornered.
constexpr float kCorneredGapMm = 300;
/// Entity::stall of a pedestrian that has just gained the right of way; that lasts for 10 s.
constexpr uint8_t kRightOfWayStall = kMaxStall + 20;
/// Without an oncoming pedestrian, kPassingFlag ends within this many stall intervals.
constexpr uint32_t kFlagIntervalCount = 4;
/// A stuck pedestrian steps in a random direction in one of this many periods of BlockContext::back_off_key.
constexpr uint64_t kShakePeriodCount = 8;

FloatVector get_direction(const Entity& agent) {
  return get_heading_vector(agent.heading);
}

/// The free distances to both sides of a heading.
struct CrossSection {
  float left_mm = 0;
  float right_mm = 0;

  float get_width_mm() const { return left_mm + right_mm; }
};

/// Measures the passage of a pedestrian, up to `limit_mm` in each direction.
struct PassageGauge {
  const Terrain& terrain;
  float limit_mm;

  CrossSection measure_section(const Entity& agent) const {
    const FloatVector left = rotate_left(get_direction(agent));
    return {cast_ray(terrain, get_mesh_point(agent), left, limit_mm).distance_mm,
            cast_ray(terrain, get_mesh_point(agent), left * -1, limit_mm).distance_mm};
  }

  /// The width of the space that `agent` comes from.
  float measure_rear_width(const Entity& agent) const {
    const FloatVector direction = get_direction(agent);
    float width_mm = limit_mm;
    for (const float distance_mm : kRearDistancesMm) {
      const RayEnd rear = cast_ray(terrain, get_mesh_point(agent), direction * -1, distance_mm);
      if (rear.is_blocked) {
        // It turns, so the passage may run across its heading.
        const float ahead_mm = cast_ray(terrain, get_mesh_point(agent), direction, limit_mm).distance_mm;
        return std::min({width_mm, rear.distance_mm + ahead_mm, measure_section(agent).get_width_mm()});
      }
      const RayEnd left = cast_ray(terrain, rear.point, rotate_left(direction), limit_mm);
      if (!left.is_blocked) continue;
      const RayEnd right = cast_ray(terrain, rear.point, rotate_left(direction) * -1, limit_mm);
      width_mm = std::min(width_mm, left.distance_mm + right.distance_mm);
    }
    return width_mm;
  }
};

PassageGauge make_gauge(const BlockContext& context, const Block& block, size_t simd_lane) {
  return {*context.terrain, std::max(kNarrowWidthMm, kNarrowRadiusCount * block.radius_mm[simd_lane])};
}

bool has_right_of_way(const Entity& agent) {
  return agent.stall > kMaxStall;
}

/// Exactly one of two pedestrians has priority over the other.
bool has_priority(const Entity& agent, const Entity& other, Tick tick) {
  if (has_right_of_way(agent) != has_right_of_way(other)) return has_right_of_way(agent);
  // A pair in which neither advances gains nothing from a long period.
  const bool is_wedged = std::min(agent.stall, other.stall) >= kDominantStall;
  const float lead =
      compute_dot(get_direction(agent) - get_direction(other),
                  get_heading_vector(get_priority_heading(is_wedged ? tick : tick / kPriorityPeriodFactor)));
  return lead != 0 ? lead > 0 : agent.id < other.id;
}

struct Neighbor {
  const Entity* entity;
  FloatVector offset;
  float contact_mm;
  float gap_mm;

  /// Whether a walk in `direction` would touch it.
  bool is_in_path(const FloatVector& direction) const {
    return compute_dot(offset, direction) > 0 && std::abs(compute_cross(direction, offset)) < contact_mm;
  }
};

/// The step of one pedestrian with kPassingFlag. Its neighbours are ordered by their slots, which depend on
/// the partition, so every conclusion is independent of their order.
class PassingDecision {
 public:
  PassingDecision(const BlockContext& context, Block& block, size_t simd_lane, std::vector<Neighbor>& buffer)
      : context_(context),
        block_(block),
        simd_lane_(simd_lane),
        agent_(context.grid.get_entity(block.slots[simd_lane])),
        direction_(get_direction(agent_)),
        radius_mm_(block.radius_mm[simd_lane]),
        gauge_(make_gauge(context, block, simd_lane)),
        section_(gauge_.measure_section(agent_)),
        neighbors_(buffer) {}

  void write_step() {
    list_neighbors();
    for (const Neighbor& neighbor : neighbors_) assess_neighbor(neighbor);
    FloatVector step = compute_drift();
    bool gains_right_of_way = has_right_of_way(agent_) && is_in_single_file_;
    if (is_yielding_) {
      const auto [turn, free_mm] = find_escape();
      step = (turn == kHalfTurn ? step : FloatVector{}) + turn_direction(turn) * kPassingStepMm;
      gains_right_of_way |= free_mm < radius_mm_ + kCorneredGapMm || is_backed_;
      block_.retreating_lanes |= LaneSet{1} << simd_lane_;
    }
    const std::optional<FloatVector> shake = draw_shake();
    if (is_yielding_ || shake) block_.yielding_lanes |= LaneSet{1} << simd_lane_;
    if (gains_right_of_way) block_.agents[simd_lane_]->stall = kRightOfWayStall;
    block_.passing_step_x[simd_lane_] = shake.value_or(step).x;
    block_.passing_step_y[simd_lane_] = shake.value_or(step).y;
  }

 private:
  /// Those in sight within kYieldGapMm that are under way.
  void list_neighbors() {
    const Mesh& mesh = context_.terrain->get_mesh();
    const Point2 position = get_plane_position(agent_);
    const auto add_neighbor = [&](uint32_t slot, const Point2& other_position) {
      const FloatVector offset = compute_offset(position, other_position);
      const float contact_mm = radius_mm_ + context_.grid.get_radius_mm(slot);
      const float gap_mm = compute_length(offset) - contact_mm;
      if (gap_mm >= kYieldGapMm) return false;
      const Entity& other = context_.grid.get_entity(slot);
      if (other.id != agent_.id && is_under_way(other, context_.tick) &&
          std::abs(other.position.z - agent_.position.z) <= kInteractionRangeMm &&
          is_in_sight(*context_.terrain, get_mesh_point(agent_), other_position,
                      mesh.cells[other.location].surface)) {
        neighbors_.push_back({&other, offset, contact_mm, gap_mm});
      }
      return false;
    };
    neighbors_.clear();
    const Box2 box = Box2{position, position}.get_grown(2 * kMaxRadiusMm + static_cast<int32_t>(kYieldGapMm));
    context_.grid.find_slot(block_.surface, box, add_neighbor);
    for (const uint32_t surface : context_.surroundings.get_other_surfaces())
      context_.grid.find_slot(surface, box, add_neighbor);
  }

  void assess_neighbor(const Neighbor& neighbor) {
    const Entity& other = *neighbor.entity;
    const bool is_aligned = compute_dot(get_direction(other), direction_) > 0;
    const bool is_facing = compute_dot(get_direction(other), neighbor.offset) < 0;
    if (!neighbor.is_in_path(direction_)) {
      is_backed_ |= is_aligned && is_facing && has_right_of_way(other) && is_retreating(agent_);
    } else if (is_facing ? !is_aligned && (other.flags & kPassingFlag) != 0 && must_give_way(neighbor)
                         : is_retreating(other) && !has_right_of_way(agent_)) {
      is_yielding_ = true;
    }
  }

  /// `neighbor` is oncoming, and inside the passage too.
  bool must_give_way(const Neighbor& neighbor) {
    const Entity& other = *neighbor.entity;
    const CrossSection other_section = gauge_.measure_section(other);
    const float width_mm = std::min({section_.get_width_mm(), other_section.get_width_mm(),
                                     gauge_.measure_rear_width(agent_), gauge_.measure_rear_width(other)});
    if (width_mm < 2 * neighbor.contact_mm + kPassingMarginMm) {
      is_in_single_file_ = true;
      return !has_priority(agent_, other, context_.tick);
    }
    // The one that is nearer its left wall is in the other's lane.
    return neighbor.gap_mm < kLaneYieldGapMm && std::max(agent_.stall, other.stall) >= kLaneYieldStall &&
           section_.left_mm - radius_mm_ < other_section.left_mm - (neighbor.contact_mm - radius_mm_);
  }

  /// The step towards the right wall.
  FloatVector compute_drift() const {
    if (section_.get_width_mm() >= gauge_.limit_mm) return {};
    const float lane_mm = std::max(radius_mm_, section_.get_width_mm() / 2 - radius_mm_ - kMiddleGapMm);
    return rotate_left(direction_) * -std::clamp((section_.right_mm - lane_mm) / 2, 0.0F, kPassingStepMm);
  }

  FloatVector turn_direction(int turn) const {
    return get_heading_vector(static_cast<uint8_t>(agent_.heading + turn));
  }

  /// The turn of a retreat, and its free distance. It follows a bend, and in single file enters a door.
  std::pair<int, float> find_escape() const {
    std::pair<int, float> best = {kHalfTurn, -1};
    for (const int turn : kEscapeTurns) {
      const float free_mm =
          cast_ray(*context_.terrain, get_mesh_point(agent_), turn_direction(turn), kEscapeRangeMm)
              .distance_mm *
          (is_in_single_file_ && std::abs(turn) <= kMaxSideTurn ? kSideEscapeFactor : 1);
      if (free_mm > best.second) best = {turn, free_mm};
      if (!is_in_single_file_ && free_mm >= kEscapeRangeMm) break;
    }
    return best;
  }

  /// Bodies can wedge each other, so one that is stuck sometimes steps in a random direction.
  std::optional<FloatVector> draw_shake() const {
    if (agent_.stall < kDominantStall && !(is_yielding_ && compute_squared_speed(agent_) == 0)) return {};
    const uint64_t bits = mix_bits(context_.back_off_key + agent_.id);
    if ((bits >> 8) % kShakePeriodCount != 0) return {};
    return get_heading_vector(static_cast<uint8_t>(bits)) * kPassingStepMm;
  }

  const BlockContext& context_;
  Block& block_;
  size_t simd_lane_;
  /// Before it was steered, as its neighbours see it.
  const Entity& agent_;
  FloatVector direction_;
  float radius_mm_;
  PassageGauge gauge_;
  CrossSection section_;
  std::vector<Neighbor>& neighbors_;
  bool is_yielding_ = false;
  /// It faces a pedestrian that it cannot pass.
  bool is_in_single_file_ = false;
  /// It retreats into a pedestrian with the right of way.
  bool is_backed_ = false;
};

}  // namespace

int32_t measure_passage_width(const BlockContext& context, uint32_t slot) {
  const PassageGauge gauge = {*context.terrain, kMaxVisibleWidthMm};
  static_assert(4 * kMaxRadiusMm + kPassingMarginMm < kMaxVisibleWidthMm);
  return static_cast<int32_t>(gauge.measure_rear_width(context.grid.get_entity(slot)));
}

void steer_passing_pedestrians(const BlockContext& context, Block& block) {
  thread_local std::vector<Neighbor> neighbors;
  for (LaneSet lanes = block.passing_lanes; lanes != 0; lanes &= lanes - 1)
    PassingDecision(context, block, std::countr_zero(lanes), neighbors).write_step();
}

void update_passing_flags(const BlockContext& context, Block& block) {
  const LaneSet meeting_lanes = (block.meeting_lanes | block.yielding_lanes) & block.walking_lanes;
  for (LaneSet lanes = meeting_lanes | block.passing_lanes; lanes != 0; lanes &= lanes - 1) {
    const size_t simd_lane = std::countr_zero(lanes);
    Entity& agent = *block.agents[simd_lane];
    const PassageGauge gauge = make_gauge(context, block, simd_lane);
    const bool is_expired = !has_lane(meeting_lanes, simd_lane) &&
                            (context.tick / kStallInterval + agent.id) % kFlagIntervalCount == 0;
    const bool may_be_narrow =
        has_lane(context.surroundings.get_flanked_lanes(), simd_lane) || gauge.limit_mm > kMaxVisibleWidthMm;
    const bool is_passing = may_be_narrow && !is_expired && is_under_way(agent, context.tick) &&
                            gauge.measure_rear_width(agent) < gauge.limit_mm;
    agent.flags = (agent.flags & ~kPassingFlag) | (is_passing ? kPassingFlag : 0);
  }
}

}  // namespace throng
