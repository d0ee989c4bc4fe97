#include "model/vehicle/crossing.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <tuple>

#include "spatial/box_tree.h"

namespace throng {
namespace {

/// How far ahead a pedestrian looks for a body.
constexpr float kDetourRangeMm = 500;
/// The part of its lane, from a vehicle's centre, that a crowd retreats from.
constexpr float kRetreatBeginMm = -2 * kVehicleHalfLengthMm;
constexpr float kRetreatEndMm = kVehicleHalfLengthMm + kLaneClaimMm;
/// An origin is within kLaneRetreatRangeMm of its pedestrian; the rest covers rounding.
constexpr float kRetreatReachMm = kLaneRetreatRangeMm + 100;
constexpr int32_t kHalfLaneMm = kLaneWidthMm / 2;

Point3 add_step(const Point3& position, FloatVector step_mm) {
  return {position.x + round_to_integer(step_mm.x), position.y + round_to_integer(step_mm.y), position.z};
}

float get_sign(float value) {
  return value > 0 ? 1.0F : -1.0F;
}

}  // namespace

bool Crossings::Conflict::precedes(const Conflict& other) const {
  // The births of a spawn point share its ID.
  const auto get_key = [](const Conflict& conflict) {
    const Vehicle& vehicle = *conflict.claim->vehicle;
    return std::tuple(conflict.distance_mm, vehicle.id, vehicle.lane, vehicle.stage);
  };
  return other.claim == nullptr || get_key(*this) < get_key(other);
}

void Crossings::load_vehicles(const CrossingTables& tables, Tick tick, std::span<const Vehicle> vehicles) {
  tables_ = &tables;
  tick_ = tick;
  paths_.reset_paths();
  claims_.clear();
  retreats_.clear();
  retreat_boxes_.clear();
  deadlock_positions_.clear();
  narrow_claims_.reset_claims(tables.narrow_sections);
  for (const Vehicle& vehicle : vehicles) {
    constexpr ptrdiff_t kPrefetchDistance = 6;
    if (&vehicles.back() - &vehicle >= kPrefetchDistance) {
      const Vehicle& later = *(&vehicle + kPrefetchDistance);
      visit_path(tables.network, later, [&](const PathLane& part) __attribute__((always_inline)) {
        const LanePath path = tables.network.get_path(tables.network.lanes[part.lane]);
        __builtin_prefetch(&path.front());
        __builtin_prefetch(&path[path.size() / 2]);
        __builtin_prefetch(&path.back());
      });
    }
    // One that waits to appear has no body, and takes no space while its claim pauses.
    const bool is_waiting =
        vehicle.stall > 0 && (vehicle.stall < kClaimStallSeconds || is_claiming_lane(vehicle, tick));
    if (vehicle.is_driving() || vehicle.stage == VehicleStage::kPendingBirth || is_waiting)
      add_claim(vehicle);
  }
  paths_.index_paths();
  static_assert(kDetourRangeMm < TrafficFilter::kMarginMm);
  filter_.reset_filter(claims_.size());
  for (uint32_t path = 0; path < claims_.size(); ++path) filter_.add_box(paths_.get_box(path));
  narrow_claims_.visit_boxes(
      [&](const Box3& box) { filter_.add_box({{box.min.x, box.min.y}, {box.max.x, box.max.y}}); });
}

void Crossings::add_claim(const Vehicle& vehicle) {
  const auto path = static_cast<uint32_t>(claims_.size());
  Claim& claim = claims_.emplace_back(Claim{&vehicle});
  if (vehicle.is_driving() || vehicle.stage == VehicleStage::kPendingBirth) {
    const int32_t remaining_mm =
        vehicle.step_mm * (vehicle.is_driving() ? count_remaining_ticks(tick_) : kTicksPerDecision);
    claim.travel_mm =
        vehicle.is_driving() && is_decision_tick(tick_) ? compute_guard_mm(vehicle) : remaining_mm;
    claim.braking_mm = std::max(claim.travel_mm, remaining_mm + compute_braking_distance_mm(vehicle.step_mm));
  }
  const bool is_pressing = vehicle.step_mm > 0 || vehicle.stall > 0;
  const bool may_claim_lane = vehicle.stall > 0 || !tables_->narrow_sections.spans.empty();
  paths_.add_path(tables_->network, vehicle, tables_->clearance_mm,
                  claim.braking_mm + (may_claim_lane ? kLaneClaimMm : 0));
  const std::span<const Sweep> sweeps = paths_.get_sweeps(path);
  if (is_requesting_retreat(vehicle, tick_)) add_retreat(sweeps.front());
  if (is_deadlocked(vehicle)) deadlock_positions_.push_back(sweeps.front().compute_point(0));
  visit_narrow_entries(
      tables_->network, tables_->narrow_sections, sweeps,
      [&](uint32_t section, int32_t distance_mm) { add_narrow_entry(path, section, distance_mm); });
  // A crowd that waits for a narrow section cannot pass in a pause, and would only fill the lane.
  const bool has_priority = claim.priority_section != kNoIndex;
  const bool has_claim =
      is_claiming_lane(vehicle, tick_) || (is_pressing && (has_priority || claim.is_in_section));
  const bool has_barrier = has_claim && (has_priority || !is_requesting_retreat(vehicle, tick_));
  claim.barrier_mm = claim.braking_mm + (has_barrier && vehicle.is_driving() ? kLaneClaimMm : 0);
  if (has_claim) claim.evasion_mm = std::max(claim.barrier_mm, kLaneClaimMm);
}

void Crossings::add_retreat(const Sweep& sweep) {
  retreats_.push_back(sweep);
  Box2 box;
  for (const float along_mm : {kRetreatBeginMm - kRetreatReachMm, kRetreatEndMm + kRetreatReachMm}) {
    const Point3 point = sweep.compute_point(static_cast<int32_t>(along_mm));
    box.add_point({point.x, point.y});
  }
  retreat_boxes_.push_back(box.get_grown(kHalfLaneMm + static_cast<int32_t>(kRetreatReachMm)));
}

void Crossings::add_narrow_entry(uint32_t path, uint32_t section, int32_t distance_mm) {
  Claim& claim = claims_[path];
  const Vehicle& vehicle = *claim.vehicle;
  const auto is_body_inside = [&](int32_t along_mm) {
    return is_in_section(section, paths_.get_sweeps(path).front().compute_point(along_mm));
  };
  const bool has_phase = is_vehicle_phase(tables_->narrow_sections.sections[section], tick_);
  if (distance_mm == 0) {
    if (vehicle.is_driving()) claim.is_in_section |= is_body_inside(0);
    const bool is_waiting = !vehicle.is_driving() && vehicle.stage != VehicleStage::kPendingBirth;
    if (is_waiting) {
      claim.birth_section = section;
      if (has_phase) narrow_claims_.close_section(section);
    } else if (vehicle.stall > 0 ||
               std::ranges::any_of(std::array{-vehicle.length_mm / 2, 0, vehicle.length_mm / 2},
                                   is_body_inside)) {
      narrow_claims_.occupy_section(section);
    }
  }
  if (vehicle.step_mm > 0 && distance_mm <= claim.braking_mm) narrow_claims_.occupy_section(section);
  if (distance_mm <= kLaneClaimMm && vehicle.stall >= kClaimStallSeconds)
    narrow_claims_.clear_section(section);
  if (distance_mm <= claim.braking_mm + kLaneClaimMm && has_phase) {
    narrow_claims_.close_section(section);
    claim.priority_section = section;
  }
}

Crossings::Conflict Crossings::find_violation(const Point3& from, const Point3& to) const {
  Conflict violation;
  for (const VehiclePaths::Candidate& candidate : paths_.find_candidates(to)) {
    const Claim& claim = claims_[candidate.path];
    if (candidate.min_distance_mm > claim.barrier_mm ||
        (claim.travel_mm == 0 && claim.vehicle->step_mm == 0 && is_near_deadlock(from)))
      continue;
    const Conflict conflict = {find_path_contact(candidate.sweeps, to, tables_->body_profile), &claim};
    if (conflict.distance_mm > claim.barrier_mm || !conflict.precedes(violation) ||
        is_birth_suspended(claim, from))
      continue;
    const int32_t previous_mm =
        find_path_contact(paths_.get_sweeps(candidate.path), from, tables_->body_profile).distance_mm;
    const int32_t barrier_mm = is_claim_suspended(claim, from) ? claim.braking_mm : claim.barrier_mm;
    for (const int32_t boundary_mm : {barrier_mm, claim.travel_mm, 0}) {
      if (conflict.distance_mm <= boundary_mm && previous_mm > boundary_mm) violation = conflict;
    }
  }
  return violation;
}

bool Crossings::is_near_deadlock(const Point3& position) const {
  return std::ranges::any_of(deadlock_positions_, [&](const Point3& center) {
    return make_point_box(center).get_grown(kDeadlockRangeMm).contains(position);
  });
}

bool Crossings::is_beside(const Conflict& conflict, const Point3& position) const {
  return std::abs(conflict.sweep->segment->compute_lateral_mm(position)) >
         static_cast<float>(tables_->body_profile.half_width_mm);
}

bool Crossings::is_step_allowed(const Point3& from, const Point3& to, FloatVector direction) const {
  // A deciding vehicle does not see a pedestrian above or below the footprint.
  if (from.z != to.z && is_decision_tick(tick_) && !tables_->footprint.contains(from) &&
      tables_->footprint.contains({from.x, from.y, to.z}))
    return false;
  return find_violation(from, to).claim == nullptr &&
         (!narrow_claims_.has_closed_section() || is_near_deadlock(from) ||
          !narrow_claims_.find_closed_boundary(from, to, direction));
}

bool Crossings::is_birth_allowed(const Point3& position) const {
  // A deciding vehicle does not see a birth.
  return !is_decision_tick(tick_) &&
         is_step_allowed({position.x, position.y, position.z + 2 * kMaxCoordinateMm}, position, {});
}

void Crossings::slide_step(const Point3& position, FloatVector direction, FloatVector& step_mm) const {
  // Keeps a rounded step from entering the space that it slides along.
  constexpr float kRetreatMm = 3;
  if (narrow_claims_.has_closed_section() && !is_near_deadlock(position)) {
    if (const auto normal =
            narrow_claims_.find_closed_boundary(position, add_step(position, step_mm), direction))
      step_mm = step_mm + *normal * (kRetreatMm - compute_dot(step_mm, *normal));
  }
  const Conflict violation = find_violation(position, add_step(position, step_mm));
  if (violation.claim == nullptr) return;
  const LaneSegment& segment = *violation.sweep->segment;
  FloatVector lane_step_mm = convert_to_lane(segment, step_mm);
  if (is_beside(violation, position)) {
    lane_step_mm.y = get_sign(segment.compute_lateral_mm(position)) * kRetreatMm;
  } else {
    lane_step_mm.x = get_sign(violation.sweep->compute_ahead_mm(position)) * kRetreatMm;
  }
  step_mm = convert_from_lane(segment, lane_step_mm);
}

bool Crossings::evade_claims(const Point3& position, FloatVector& direction) const {
  Conflict nearest;
  for (const VehiclePaths::Candidate& candidate : paths_.find_candidates(position)) {
    const Claim& claim = claims_[candidate.path];
    if (candidate.min_distance_mm > claim.evasion_mm || is_birth_suspended(claim, position) ||
        is_claim_suspended(claim, position))
      continue;
    Conflict conflict = {find_path_contact(candidate.sweeps, position, tables_->lane_profile), &claim};
    // Whoever is within a step of the body keeps a vehicle from appearing, also behind its lane's claim.
    if (!claim.vehicle->is_driving() && conflict.distance_mm > 0) {
      const PathContact reach = find_path_contact(candidate.sweeps, position, tables_->reach_profile);
      if (reach.distance_mm == 0) conflict = {reach, &claim};
    }
    if (conflict.distance_mm <= claim.evasion_mm && conflict.precedes(nearest)) nearest = conflict;
  }
  if (nearest.claim == nullptr) return false;
  const LaneSegment& segment = *nearest.sweep->segment;
  const float side = get_sign(segment.compute_lateral_mm(position));
  if (nearest.claim->vehicle->stall < kBlockedStallSeconds) {
    // A pedestrian that is crossing completes its crossing, or waits outside the claim. Before a closed
    // narrow section, that direction leads into the section.
    if (nearest.claim->priority_section == kNoIndex && std::abs(convert_to_lane(segment, direction).y) > 0.5F)
      return false;
    direction = convert_from_lane(segment, {0.28F, 0.96F * side});
    return true;
  }
  // Walls, vehicles or a crowd are in the way, so everybody tries the same directions in turn.
  constexpr Tick kAttemptTicks = 48;
  const std::array<FloatVector, 7> attempts = {
      {{0, side}, {0, 1}, {-0.8F, 0.6F * side}, {0.8F, 0.6F * side}, {0, -1}, {-1, 0}, {1, 0}}};
  direction = convert_from_lane(segment, attempts[tick_ / kAttemptTicks % attempts.size()]);
  return true;
}

FloatVector Crossings::compute_detour(const Entity& pedestrian, const Conflict& conflict,
                                      FloatVector direction) const {
  const LaneSegment& segment = *conflict.sweep->segment;
  const FloatVector heading = convert_to_lane(segment, direction);
  const float along_mm = conflict.sweep->compute_ahead_mm(pedestrian.position);
  const float lateral_mm = segment.compute_lateral_mm(pedestrian.position);
  const bool is_at_side = is_beside(conflict, pedestrian.position);
  const float tangent = is_at_side ? heading.x : heading.y;
  const float sign = get_sign(std::abs(tangent) > 0.7F ? tangent : (is_at_side ? along_mm : lateral_mm));
  return convert_from_lane(segment, is_at_side ? FloatVector{sign, 0} : FloatVector{0, sign});
}

bool Crossings::steer_pedestrian(const Entity& pedestrian, FloatVector& direction) const {
  const bool is_standing = direction.x == 0 && direction.y == 0;
  if ((is_standing || !is_near_deadlock(pedestrian.position)) && evade_claims(pedestrian.position, direction))
    return true;
  if (is_standing) {
    const auto escape = narrow_claims_.find_escape_direction(pedestrian.position, tick_);
    direction = escape.value_or(direction);
    return escape.has_value();
  }
  if (const auto steered = narrow_claims_.steer_at_crossing(pedestrian.position, direction);
      steered && !is_near_deadlock(pedestrian.position)) {
    direction = *steered;
    return true;
  }
  const Conflict obstacle =
      find_violation(pedestrian.position, add_step(pedestrian.position, direction * kDetourRangeMm));
  if (obstacle.claim == nullptr) return false;
  // Beside a moving vehicle or its claim, a pedestrian waits for it to pass.
  const bool is_waiting = is_beside(obstacle, pedestrian.position) &&
                          (obstacle.distance_mm > 0 || obstacle.claim->vehicle->step_mm >= kHeldUpStepMm);
  if (!is_waiting) direction = compute_detour(pedestrian, obstacle, direction);
  return false;
}

bool Crossings::select_retreats(const Box2& box) {
  const Point3 center = {std::midpoint(box.min.x, box.max.x), std::midpoint(box.min.y, box.max.y)};
  selected_retreats_.clear();
  for (size_t index = 0; index < retreats_.size(); ++index) {
    if (count_intersection(retreat_boxes_[index], box) == 0) continue;
    const Sweep& sweep = retreats_[index];
    const float radius_mm = compute_length(compute_offset(box.min, box.max)) / 2 + 1;
    const float along_mm = sweep.compute_ahead_mm(center);
    // Distances along a segment are offsets, which a stretch scales.
    const FloatVector gap = {
        std::max(std::abs(along_mm - std::clamp(along_mm, kRetreatBeginMm, kRetreatEndMm)) -
                     radius_mm / (1 + sweep.segment->stretch),
                 0.0F),
        std::max(std::abs(sweep.segment->compute_lateral_mm(center)) - kHalfLaneMm - radius_mm, 0.0F)};
    if (compute_dot(gap, gap) <= kRetreatReachMm * kRetreatReachMm) selected_retreats_.push_back(sweep);
  }
  return !selected_retreats_.empty();
}

std::optional<Point2> Crossings::find_retreat_origin(const Point3& position, FloatVector direction) const {
  // In every other period, those in the lane that are walking out of it go on.
  const bool includes_leaving = tick_ / kBlockedPeriodTicks % 2 == 0;
  std::optional<float> nearest_mm;
  for (const Sweep& sweep : selected_retreats_) {
    const LaneSegment& segment = *sweep.segment;
    const FloatVector heading = convert_to_lane(segment, direction);
    const float lateral_mm = segment.compute_lateral_mm(position);
    const float outside_mm = std::max(std::abs(lateral_mm) - kHalfLaneMm, 0.0F);
    const bool is_leaving = lateral_mm * heading.y > 0;
    if (std::abs(heading.y) < 0.3F || (is_leaving && (outside_mm > 0 || !includes_leaving))) continue;
    const float distance_mm = outside_mm / std::abs(heading.y);
    const float along_mm =
        segment.compute_along_mm(position) + distance_mm * heading.x - static_cast<float>(sweep.begin_mm);
    if (distance_mm <= kLaneRetreatRangeMm && along_mm >= kRetreatBeginMm && along_mm <= kRetreatEndMm &&
        std::abs(position.z - segment.start.z) < kVehicleHeightMm &&
        tables_->footprint.contains(add_step(position, direction * distance_mm))) {
      nearest_mm = std::min(nearest_mm.value_or(distance_mm), distance_mm);
    }
  }
  if (!nearest_mm) return std::nullopt;
  const Point3 origin = add_step(position, direction * *nearest_mm);
  return Point2{origin.x, origin.y};
}

}  // namespace throng
