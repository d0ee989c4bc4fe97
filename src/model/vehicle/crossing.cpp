#include "model/vehicle/crossing.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <tuple>

#include "model/pedestrian/pedestrian.h"

namespace throng {
namespace {

/// A vehicle stops this far short of contact, so that it stays out of a crosswalk.
constexpr int32_t kStopMarginMm = 3000;
/// What a vehicle claims beyond its braking distance, and what must be free before it starts from rest.
constexpr int32_t kClaimMm = 8000;

// The stall count escalates. Below kClaimStallCount, a vehicle only yields.
constexpr uint8_t kClaimStallCount = 80;
/// From here it counts one tick in kSlowCountTicks, and the claim lasts for the first half of each period.
constexpr uint8_t kBlockedStallCount = 160;
/// Here the crowd retreats instead, and the claim is no barrier, since that could enclose a part of the
/// crowd.
constexpr uint8_t kRetreatStallCount = 255;
constexpr Tick kSlowCountTicks = 8;
constexpr Tick kBlockedPeriodTicks = 500;

/// How far ahead a pedestrian looks for a body.
constexpr float kDetourRangeMm = 500;
/// The part of its lane, from a vehicle's centre, that a crowd retreats from.
constexpr float kRetreatBeginMm = -2 * kVehicleHalfLengthMm;
constexpr float kRetreatEndMm = kVehicleHalfLengthMm + kClaimMm;
constexpr int32_t kHalfLaneMm = kLaneWidthMm / 2;
/// A pedestrian this near the middle of a vehicle, along its lane, has found a way past it.
constexpr float kPassingRangeMm = 1000;
/// In the mouth of a narrow section, it must be beside this part of the inner end.
constexpr float kBodyEndMm = 200;
/// Added to a pedestrian's diameter for the gap between a vehicle and the axis of a section, which ends up to
/// 250 mm inside the mouth.
constexpr int32_t kMouthMarginMm = 350;

/// How far ahead a vehicle at `step_mm` looks for pedestrians.
int32_t compute_path_length_mm(int32_t step_mm) {
  return compute_stopping_distance_mm(step_mm + kAccelerationMm, 1) + kClaimMm;
}

/// Whether pedestrians leave the lane ahead. Blocked vehicles all pause at the same times, so that a crowd
/// that cannot leave their lanes passes.
bool is_claiming(const Vehicle& vehicle, Tick tick) {
  return vehicle.stall >= kClaimStallCount &&
         (vehicle.stall < kBlockedStallCount || tick % kBlockedPeriodTicks < kBlockedPeriodTicks / 2);
}

Point3 add_step(const Point3& position, FloatVector step_mm) {
  return {position.x + round_to_integer(step_mm.x), position.y + round_to_integer(step_mm.y), position.z};
}

float get_sign(float value) {
  return value > 0 ? 1.0F : -1.0F;
}

}  // namespace

bool Crossings::Conflict::precedes(const Conflict& other) const {
  return other.claim == nullptr ||
         std::tie(distance_mm, claim->vehicle->id) < std::tie(other.distance_mm, other.claim->vehicle->id);
}

void Crossings::Claim::stop_before_contact(int32_t contact_mm) {
  is_body_occupied |= contact_mm == 0;
  // A vehicle that has stopped does not creep into a crosswalk, which it would then block.
  stop_mm =
      std::min(stop_mm, contact_mm <= (vehicle->step_mm == 0 ? kClaimMm : max_step_mm) ? 0 : contact_mm);
}

void Crossings::load_traffic(const Traffic& traffic) {
  traffic_ = &traffic;
  half_width_mm_ = kVehicleHalfWidthMm + traffic.get_tables().pedestrian_clearance_mm;
  paths_.reset_paths(traffic);
  claims_.clear();
  retreats_.clear();
  deadlock_positions_.clear();
  narrow_entries_.clear();
  narrow_states_.reset_states(traffic.get_tables().narrow_sections);
  for (const Vehicle& vehicle : traffic.get_vehicles()) add_claim(vehicle);
  for (const Vehicle& birth : traffic.get_pending_births()) add_claim(birth);
  paths_.index_paths();
}

void Crossings::add_claim(const Vehicle& vehicle) {
  const auto path = static_cast<uint32_t>(claims_.size());
  Claim& claim = claims_.emplace_back(Claim{&vehicle});
  const bool has_path = !vehicle.is_birth() || vehicle.is_admitted();
  paths_.add_path(vehicle, has_path ? compute_path_length_mm(vehicle.step_mm) : -1);
  if (!has_path) return;
  const Tick tick = traffic_->get_tick();
  if (is_requesting_retreat(vehicle, tick)) retreats_.push_back(paths_.get_sweeps(path).front());
  if (vehicle.deadlock_count == kMaxDeadlockCount)
    deadlock_positions_.push_back(paths_.get_sweeps(path).front().compute_point(0));
  if (!vehicle.is_birth()) {
    claim.max_step_mm = vehicle.step_mm + kAccelerationMm;
    claim.braking_mm = std::max(claim.max_step_mm, compute_stopping_distance_mm(vehicle.step_mm, 0));
  }
  if (!traffic_->get_tables().narrow_sections.spans.empty()) add_narrow_entries(path);
  if (!vehicle.is_birth() && vehicle.step_mm == 0 && vehicle.has_flag(Entity::kTrappedFlag))
    mark_blocked_section(path);
  // A crowd that waits for a narrow section cannot pass in a pause, and would only fill the lane.
  const bool has_priority = claim.priority_section != kNoIndex;
  const bool is_pressing = vehicle.step_mm > 0 || vehicle.stall > 0;
  const bool has_claim = is_claiming(vehicle, tick) || (is_pressing && (has_priority || claim.is_in_section));
  const bool has_barrier = has_claim && (has_priority || !is_requesting_retreat(vehicle, tick));
  if (!vehicle.is_birth()) claim.barrier_mm = claim.braking_mm + (has_barrier ? kClaimMm : 0);
  if (has_claim) claim.evasion_mm = std::max(claim.barrier_mm, kClaimMm);
}

void Crossings::add_narrow_entries(uint32_t path) {
  const NarrowSections& narrow = traffic_->get_tables().narrow_sections;
  Claim& claim = claims_[path];
  uint32_t last_section = kNoIndex;
  for (const Sweep& sweep : paths_.get_sweeps(path)) {
    const auto segment = static_cast<uint32_t>(sweep.segment - traffic_->get_network().segments.data());
    for (const NarrowSpan& span : std::ranges::equal_range(narrow.spans, segment, {}, &NarrowSpan::segment)) {
      if (span.begin_mm > sweep.end_mm || span.end_mm < sweep.begin_mm || span.section == last_section)
        continue;
      last_section = span.section;
      const int32_t distance_mm = sweep.distance_mm + std::max(span.begin_mm - sweep.begin_mm, 0);
      narrow_entries_.push_back({path, span.section, distance_mm});
      if (distance_mm == 0 && claim.vehicle->is_birth()) claim.birth_section = span.section;
      NarrowSectionStates::State& state = narrow_states_.ensure_state(span.section);
      state.is_closed |= distance_mm <= claim.braking_mm && is_closing(path, span.section);
      claim.is_in_section |=
          distance_mm == 0 && !claim.vehicle->is_birth() && is_body_in_section(path, span.section, 0);
      if (distance_mm > kClaimMm) continue;
      state.is_claimed |= claim.vehicle->stall >= kClaimStallCount;
      if (!claim.vehicle->has_flag(Entity::kTrappedFlag) &&
          narrow_states_.is_vehicle_phase(span.section, traffic_->get_tick())) {
        state.is_closed = true;
        claim.priority_section = span.section;
      }
    }
  }
}

void Crossings::mark_blocked_section(uint32_t path) {
  const RoadNetwork& network = traffic_->get_network();
  const int32_t min_gap_mm = 2 * traffic_->get_tables().pedestrian_clearance_mm + kMouthMarginMm;
  const int32_t reach_mm = kVehicleHalfLengthMm + min_gap_mm;
  const auto spans = traffic_->get_tables().narrow_sections.spans;
  Claim& claim = claims_[path];
  // `offset_mm` is that of the vehicle's centre along `lane`, and may be beyond either end.
  const auto search_lane = [&](const Lane& lane, int32_t offset_mm) {
    for (auto span = std::ranges::lower_bound(spans, lane.first_segment, {}, &NarrowSpan::segment);
         span != spans.end() && span->segment < lane.first_segment + lane.segment_count; ++span) {
      const int32_t center_mm = offset_mm - network.segments[span->segment].offset_mm;
      if (span->begin_mm <= center_mm + reach_mm && span->end_mm >= center_mm - reach_mm)
        claim.blocked_section = span->section;
    }
  };
  const Vehicle& vehicle = *claim.vehicle;
  const Lane& link_lane = network.links[vehicle.link].lane;
  for (const IncomingTurn& incoming : network.get_incoming_turns(vehicle.link)) {
    const Turn& turn = network.turns[incoming.turn];
    search_lane(turn.lane, vehicle.offset_mm - turn.entry_offset_mm + turn.lane.length_mm);
  }
  search_lane(link_lane, vehicle.offset_mm);
  if (traffic_->is_in_junction(vehicle))
    search_lane(network.turns[vehicle.turn].lane, vehicle.offset_mm - link_lane.length_mm);
  if (!claim.is_trapped_in_section()) return;
  narrow_states_.ensure_state(claim.blocked_section);
  constexpr auto kProbeMm = kVehicleHalfLengthMm + static_cast<int32_t>(kPassingRangeMm);
  const bool is_front_inside = is_body_in_section(path, claim.blocked_section, kProbeMm);
  const bool is_rear_inside = is_body_in_section(path, claim.blocked_section, -kProbeMm);
  const float begin_mm = is_front_inside ? kVehicleHalfLengthMm - kBodyEndMm : -kVehicleHalfLengthMm;
  claim.passing_range_mm = is_front_inside == is_rear_inside ? std::array{-kPassingRangeMm, kPassingRangeMm}
                                                             : std::array{begin_mm, begin_mm + kBodyEndMm};
  if (is_front_inside == is_rear_inside) return;
  // If the inner end is within min_gap_mm outside the mouth, a pedestrian beside it may still be blocked, so
  // the range is empty.
  constexpr float kRoundingMm = 10;
  const Point3 range_start = paths_.get_sweeps(path).front().compute_point(
      static_cast<int32_t>(claim.passing_range_mm[is_front_inside ? 0 : 1]));
  const float outside_mm = narrow_states_.measure_axis_distance(claim.blocked_section, range_start);
  if (outside_mm > kRoundingMm && outside_mm < kBodyEndMm + static_cast<float>(min_gap_mm))
    claim.passing_range_mm = {1, 0};
}

bool Crossings::is_body_in_section(uint32_t path, uint32_t section, int32_t along_mm) const {
  return narrow_states_.contains(section, paths_.get_sweeps(path).front().compute_point(along_mm));
}

bool Crossings::is_closing(uint32_t path, uint32_t section) const {
  const Vehicle& vehicle = *claims_[path].vehicle;
  if (vehicle.step_mm > 0) return true;
  // A trapped vehicle may never leave, so pedestrians pass it where they can.
  return !vehicle.has_flag(Entity::kTrappedFlag) &&
         std::ranges::any_of(std::array{-kVehicleHalfLengthMm, 0, kVehicleHalfLengthMm},
                             [&](int32_t along_mm) { return is_body_in_section(path, section, along_mm); });
}

void Crossings::add_pedestrian(const Point3& position) {
  for (const Candidate& candidate : paths_.find_candidates(position)) {
    Claim& claim = claims_[candidate.path];
    // A vehicle reads lane_pedestrian_count from the step in which it reaches kRetreatStallCount.
    const bool is_settled = claim.stop_mm == 0 && claim.is_lane_occupied && !claim.vehicle->is_birth() &&
                            claim.vehicle->stall < kRetreatStallCount - 1 && !claim.is_trapped_in_section() &&
                            !claim.is_in_section;
    if (is_settled || claim.vehicle->owned_index == kNoIndex) continue;
    const int32_t lane_contact_mm = paths_.find_contact(candidate.sweeps, position, kHalfLaneMm).distance_mm;
    if (lane_contact_mm == VehiclePaths::kNoContactMm) continue;
    claim.is_lane_occupied |= lane_contact_mm <= kClaimMm;
    if (lane_contact_mm <= kClaimMm) ++claim.lane_pedestrian_count;
    if (lane_contact_mm == 0 && claim.is_trapped_in_section()) {
      claim.is_section_in_use = true;
      const float ahead_mm = paths_.get_sweeps(candidate.path).front().compute_ahead_mm(position);
      claim.is_being_passed |= ahead_mm >= claim.passing_range_mm[0] && ahead_mm <= claim.passing_range_mm[1];
    }
    // It also yields to a pedestrian at the edge of the lane, if it can stop in time.
    if (!claim.is_claiming() && lane_contact_mm > claim.barrier_mm)
      claim.stop_mm = std::min(claim.stop_mm, lane_contact_mm);
    claim.stop_before_contact(paths_.find_contact(candidate.sweeps, position, half_width_mm_).distance_mm);
  }
}

void Crossings::add_pedestrians(std::span<const Entity* const> pedestrians) {
  for (const Entity* pedestrian : pedestrians) {
    add_pedestrian(pedestrian->position);
    if (narrow_states_.is_empty()) continue;
    narrow_states_.add_pedestrian(pedestrian->position, is_under_way(*pedestrian, traffic_->get_tick()));
  }
  for (const auto& [path, section, distance_mm] : narrow_entries_) {
    const NarrowSectionStates::State& state = narrow_states_.ensure_state(section);
    if (!state.has_pedestrian && !state.has_waiting_pedestrian) continue;
    Claim& claim = claims_[path];
    claim.is_lane_occupied |= distance_mm <= kClaimMm;
    const bool is_inside =
        distance_mm == 0 && !claim.vehicle->is_birth() && is_body_in_section(path, section, 0);
    const bool can_yield = distance_mm > claim.braking_mm && !claim.is_claiming() &&
                           !narrow_states_.is_vehicle_phase(section, traffic_->get_tick());
    if (state.has_pedestrian ? !is_inside : can_yield) claim.stop_before_contact(distance_mm);
  }
  for (Claim& claim : claims_) {
    if (!claim.is_trapped_in_section()) continue;
    const NarrowSectionStates::State& state = narrow_states_.ensure_state(claim.blocked_section);
    claim.is_section_in_use |= state.has_pedestrian || state.has_waiting_pedestrian;
  }
}

PedestrianSighting Crossings::get_sighting(const Vehicle& vehicle) const {
  const Claim& claim = claims_[vehicle.is_birth() ? traffic_->get_vehicles().size() +
                                                        (&vehicle - traffic_->get_pending_births().data())
                                                  : &vehicle - traffic_->get_vehicles().data()];
  PedestrianSighting sighting = {.is_body_occupied = claim.is_body_occupied,
                                 .is_lane_occupied = claim.is_lane_occupied,
                                 .lane_pedestrian_count = claim.lane_pedestrian_count,
                                 .is_section_in_use = claim.is_section_in_use,
                                 .is_being_passed = claim.is_being_passed,
                                 .is_in_section = claim.is_in_section};
  if (claim.stop_mm != VehiclePaths::kNoContactMm)
    sighting.max_step_mm = compute_stop_step_mm(std::max(claim.stop_mm - kStopMarginMm, 0));
  return sighting;
}

Crossings::Conflict Crossings::find_violation(const Point3& from, const Point3& to) const {
  Conflict violation;
  for (const Candidate& candidate : paths_.find_candidates(to)) {
    const Claim& claim = claims_[candidate.path];
    if (candidate.min_distance_mm > claim.barrier_mm ||
        (claim.vehicle->step_mm == 0 && is_near_deadlock(from)))
      continue;
    const Conflict conflict = {paths_.find_contact(candidate.sweeps, to, half_width_mm_), &claim};
    if (conflict.distance_mm > claim.barrier_mm || !conflict.precedes(violation) ||
        is_birth_suspended(claim, from))
      continue;
    const int32_t previous_mm =
        paths_.find_contact(paths_.get_sweeps(candidate.path), from, half_width_mm_).distance_mm;
    const int32_t barrier_mm = is_claim_suspended(claim, from) ? claim.braking_mm : claim.barrier_mm;
    for (const int32_t boundary_mm : {barrier_mm, claim.max_step_mm, 0}) {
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
  return std::abs(conflict.sweep->segment->compute_lateral_mm(position)) > static_cast<float>(half_width_mm_);
}

bool Crossings::is_step_allowed(const Point3& from, const Point3& to) const {
  return find_violation(from, to).claim == nullptr && (narrow_states_.is_empty() || is_near_deadlock(from) ||
                                                       !narrow_states_.find_closed_boundary(from, to));
}

bool Crossings::is_birth_allowed(const Point3& position) const {
  return is_step_allowed({position.x, position.y, position.z + 2 * kMaxCoordinateMm}, position);
}

void Crossings::slide_step(const Point3& position, FloatVector& step_mm) const {
  // Keeps a rounded step from entering the space that it slides along.
  constexpr float kRetreatMm = 3;
  if (!narrow_states_.is_empty() && !is_near_deadlock(position)) {
    if (const auto normal = narrow_states_.find_closed_boundary(position, add_step(position, step_mm)))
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
  for (const Candidate& candidate : paths_.find_candidates(position)) {
    const Claim& claim = claims_[candidate.path];
    if (candidate.min_distance_mm > claim.evasion_mm || is_birth_suspended(claim, position) ||
        is_claim_suspended(claim, position))
      continue;
    const Conflict conflict = {paths_.find_contact(candidate.sweeps, position, kHalfLaneMm), &claim};
    if (conflict.distance_mm <= claim.evasion_mm && conflict.precedes(nearest)) nearest = conflict;
  }
  if (nearest.claim == nullptr) return false;
  const LaneSegment& segment = *nearest.sweep->segment;
  const float side = get_sign(segment.compute_lateral_mm(position));
  if (nearest.claim->vehicle->stall < kBlockedStallCount) {
    // A pedestrian that is crossing completes its crossing, or waits outside the claim.
    if (std::abs(convert_to_lane(segment, direction).y) > 0.5F) return false;
    direction = convert_from_lane(segment, {0.28F, 0.96F * side});
    return true;
  }
  // Walls, vehicles or a crowd are in the way, so everybody tries the same directions in turn.
  constexpr Tick kAttemptTicks = 48;
  const std::array<FloatVector, 7> attempts = {
      {{0, side}, {0, 1}, {-0.8F, 0.6F * side}, {0.8F, 0.6F * side}, {0, -1}, {-1, 0}, {1, 0}}};
  direction = convert_from_lane(segment, attempts[traffic_->get_tick() / kAttemptTicks % attempts.size()]);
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
  float sign = get_sign(std::abs(tangent) > 0.7F ? tangent : (is_at_side ? along_mm : lateral_mm));
  // Round a vehicle that may never move, either sense may be the only one that is free.
  const uint64_t option = draw_random_bits(traffic_->get_tables().seed, pedestrian.id, kEvasionPurpose,
                                           traffic_->get_tick() / 128) %
                          4;
  if (conflict.claim->vehicle->has_flag(Entity::kTrappedFlag) && option >= 2) {
    sign = (option == 2 ? 1.0F : -1.0F) * get_sign(is_at_side ? -lateral_mm : along_mm);
  }
  return convert_from_lane(segment, is_at_side ? FloatVector{sign, 0} : FloatVector{0, sign});
}

bool Crossings::steer_pedestrian(const Entity& pedestrian, FloatVector& direction) const {
  const bool is_standing = direction.x == 0 && direction.y == 0;
  if ((is_standing || !is_near_deadlock(pedestrian.position)) && evade_claims(pedestrian.position, direction))
    return true;
  if (is_standing) {
    const auto escape = narrow_states_.find_escape_direction(pedestrian.position, traffic_->get_tick());
    direction = escape.value_or(direction);
    return escape.has_value();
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
  // An origin is within kLaneRetreatRangeMm of its pedestrian; the rest covers rounding.
  const float range_mm = compute_length(compute_offset(box.min, box.max)) / 2 + kLaneRetreatRangeMm + 100;
  selected_retreats_.clear();
  for (const Sweep& sweep : retreats_) {
    const float along_mm = sweep.compute_ahead_mm(center);
    const FloatVector gap = {
        along_mm - std::clamp(along_mm, kRetreatBeginMm, kRetreatEndMm),
        std::max(std::abs(sweep.segment->compute_lateral_mm(center)) - kHalfLaneMm, 0.0F)};
    if (compute_dot(gap, gap) <= range_mm * range_mm) selected_retreats_.push_back(sweep);
  }
  return !selected_retreats_.empty();
}

std::optional<Point2> Crossings::find_retreat_origin(const Point3& position, FloatVector direction) const {
  // In every other period, those in the lane that are walking out of it go on.
  const bool includes_leaving = traffic_->get_tick() / kBlockedPeriodTicks % 2 == 0;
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
        traffic_->get_tables().footprint.contains(add_step(position, direction * distance_mm))) {
      nearest_mm = std::min(nearest_mm.value_or(distance_mm), distance_mm);
    }
  }
  if (!nearest_mm) return std::nullopt;
  const Point3 origin = add_step(position, direction * *nearest_mm);
  return Point2{origin.x, origin.y};
}

bool is_requesting_retreat(const Vehicle& vehicle, Tick tick) {
  return vehicle.stall == kRetreatStallCount && vehicle.deadlock_count < kMaxDeadlockCount &&
         is_claiming(vehicle, tick);
}

int32_t compute_pedestrian_range_mm(const RoadHeader& header) {
  return std::max(compute_path_length_mm(header.max_step_mm), kClaimMm + kLaneRetreatRangeMm) +
         VehiclePaths::kMarginMm + header.max_displacement_mm;
}

uint8_t compute_next_stall(const Vehicle& vehicle, const PedestrianSighting& sighting, Tick tick,
                           int32_t free_step_mm, int32_t step_mm) {
  if (free_step_mm == 0) return 0;
  if (vehicle.stall < kClaimStallCount) {
    return sighting.max_step_mm < std::min(free_step_mm, kHeldUpStepMm) ? vehicle.stall + 1
                                                                        : std::max(vehicle.stall - 1, 0);
  }
  if (!sighting.is_lane_occupied) return 0;
  if (step_mm > 0) return kClaimStallCount;
  const bool is_counted = vehicle.stall < kBlockedStallCount || tick % kSlowCountTicks == 1;
  return std::min<int>(vehicle.stall + (is_counted ? 1 : 0), kRetreatStallCount);
}

uint8_t compute_next_deadlock_count(const Vehicle& vehicle, const PedestrianSighting& sighting, Tick tick) {
  // More pedestrians are a crowd that waits for something else.
  constexpr uint32_t kMaxEnclosedCount = 64;
  // Those who walk through a queue in a narrow section cannot retreat, so the last resort spreads to each
  // vehicle that they enter, and lasts until it has left the section.
  if (sighting.is_in_section && (sighting.is_body_occupied || vehicle.deadlock_count == kMaxDeadlockCount))
    return kMaxDeadlockCount;
  // A trapped vehicle is not held up, but it seals its section if nobody gets past it.
  const bool is_sealing = sighting.is_section_in_use &&
                          (!sighting.is_being_passed || vehicle.deadlock_count == kMaxDeadlockCount);
  if (vehicle.stall != kRetreatStallCount && !is_sealing) {
    // A pedestrian that looks for a way round it leaves the section now and then.
    const bool is_paused =
        vehicle.has_flag(Entity::kTrappedFlag) && vehicle.step_mm == 0 && !sighting.is_being_passed;
    return is_paused ? std::max(vehicle.deadlock_count - (tick % kSlowCountTicks == 1 ? 1 : 0), 0) : 0;
  }
  const bool is_counted =
      (is_sealing || sighting.lane_pedestrian_count <= kMaxEnclosedCount) && tick % kSlowCountTicks == 1;
  return std::min<int>(vehicle.deadlock_count + (is_counted ? 1 : 0), kMaxDeadlockCount);
}

}  // namespace throng
