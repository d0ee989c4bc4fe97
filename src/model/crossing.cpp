#include "model/crossing.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numeric>
#include <tuple>

#include "model/pedestrian.h"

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
/// The distance from a vehicle's centre to a position whose contact can matter, with rounding.
constexpr int32_t kPathMarginMm = 3700;
constexpr int kCellBits = 14;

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
  return {position.x + static_cast<int32_t>(std::lrint(step_mm.x)),
          position.y + static_cast<int32_t>(std::lrint(step_mm.y)), position.z};
}

float get_sign(float value) {
  return value > 0 ? 1.0F : -1.0F;
}

}  // namespace

bool Crossings::Contact::precedes(const Contact& other) const {
  return other.path == nullptr ||
         std::tie(distance_mm, path->vehicle->id) < std::tie(other.distance_mm, other.path->vehicle->id);
}

void Crossings::load_traffic(const Traffic& traffic) {
  traffic_ = &traffic;
  const int32_t clearance_mm = traffic.get_tables().max_pedestrian_radius_mm + kVehicleClearanceMm;
  half_length_mm_ = kVehicleHalfLengthMm + clearance_mm;
  half_width_mm_ = kVehicleHalfWidthMm + clearance_mm;
  sweeps_.clear();
  paths_.clear();
  retreat_paths_.clear();
  for (const Vehicle& vehicle : traffic.get_vehicles()) add_path(vehicle);
  for (const Vehicle& birth : traffic.get_pending_births()) add_path(birth);
  index_paths();
  narrow_states_.reset_states(traffic.get_tables().narrow_sections);
  narrow_entries_.clear();
  if (traffic.get_tables().narrow_sections.spans.empty()) return;
  for (Path& path : paths_) add_narrow_entries(path);
}

void Crossings::add_narrow_entries(Path& path) {
  const NarrowSections& narrow = traffic_->get_tables().narrow_sections;
  const size_t first_entry = narrow_entries_.size();
  for (const Sweep& sweep : get_sweeps(path)) {
    const auto segment = static_cast<uint32_t>(sweep.segment - traffic_->get_network().segments.data());
    for (const NarrowSpan& span : std::ranges::equal_range(narrow.spans, segment, {}, &NarrowSpan::segment)) {
      if (span.begin_mm > sweep.end_mm || span.end_mm < sweep.begin_mm ||
          (narrow_entries_.size() > first_entry && narrow_entries_.back().section == span.section)) {
        continue;
      }
      const int32_t distance_mm = sweep.distance_mm + std::max(span.begin_mm - sweep.begin_mm, 0);
      narrow_entries_.push_back({&path, span.section, distance_mm});
      if (distance_mm == 0 && path.vehicle->is_birth()) path.birth_section = span.section;
      NarrowSectionStates::State& state = narrow_states_.ensure_state(span.section);
      state.is_closed |= distance_mm <= path.braking_mm && is_closing(path, span.section);
      state.is_claimed |= distance_mm <= kClaimMm && path.vehicle->stall >= kClaimStallCount;
    }
  }
}

bool Crossings::is_body_in_section(const Path& path, uint32_t section, int32_t along_mm) const {
  const Sweep& sweep = sweeps_[path.first_sweep];
  return narrow_states_.contains(
      section, sweep.segment->compute_point(sweep.segment->offset_mm + sweep.begin_mm + along_mm));
}

bool Crossings::is_closing(const Path& path, uint32_t section) const {
  if (path.vehicle->step_mm > 0) return true;
  // A trapped vehicle may never leave, so pedestrians pass it where they can.
  return !path.vehicle->has_flag(Entity::kTrappedFlag) &&
         std::ranges::any_of(std::array{-kVehicleHalfLengthMm, 0, kVehicleHalfLengthMm},
                             [&](int32_t along_mm) { return is_body_in_section(path, section, along_mm); });
}

void Crossings::add_path(const Vehicle& vehicle) {
  const RoadNetwork& network = traffic_->get_network();
  Path& path = paths_.emplace_back(Path{&vehicle, kEmptyBox, static_cast<uint32_t>(sweeps_.size())});
  if (vehicle.is_birth() && !vehicle.is_admitted()) return;
  if (is_requesting_retreat(vehicle, traffic_->get_tick())) retreat_paths_.push_back(paths_.size() - 1);
  if (!vehicle.is_birth()) {
    path.max_step_mm = vehicle.step_mm + kAccelerationMm;
    path.braking_mm = std::max(path.max_step_mm, compute_stopping_distance_mm(vehicle.step_mm, 0));
    path.claim_mm =
        path.braking_mm +
        (is_claiming(vehicle, traffic_->get_tick()) && vehicle.stall != kRetreatStallCount ? kClaimMm : 0);
  }
  const int32_t range_mm = compute_path_length_mm(vehicle.step_mm);
  const Lane& lane = network.links[vehicle.link].lane;
  int32_t distance_mm = 0;
  if (!traffic_->is_in_junction(vehicle))
    distance_mm = add_sweeps(path, lane, vehicle.offset_mm, 0, range_mm);
  if (!vehicle.is_admitted() || vehicle.turn == kNoIndex) return;
  const Turn& turn = network.turns[vehicle.turn];
  distance_mm =
      add_sweeps(path, turn.lane, std::max(vehicle.offset_mm - lane.length_mm, 0), distance_mm, range_mm);
  if (turn.to_link != kNoIndex) add_sweeps(path, network.links[turn.to_link].lane, 0, distance_mm, range_mm);
}

int32_t Crossings::add_sweeps(Path& path, const Lane& lane, int32_t offset_mm, int32_t distance_mm,
                              int32_t max_distance_mm) {
  const LanePath segments = traffic_->get_network().get_path(lane);
  for (size_t index = find_segment(segments, offset_mm);
       index < segments.size() && distance_mm <= max_distance_mm; ++index) {
    const LaneSegment& segment = segments[index];
    const int32_t begin_mm = std::max(offset_mm - segment.offset_mm, 0);
    const int32_t end_mm = std::min(segment.length_mm, begin_mm + max_distance_mm - distance_mm);
    // Only the first sweep holds the body, even where the next begins at the same point.
    sweeps_.push_back({&segment, begin_mm, end_mm, std::max(distance_mm, path.sweep_count++ == 0 ? 0 : 1)});
    for (const int32_t along_mm : {begin_mm, end_mm}) {
      path.box = path.box.get_union(
          make_point_box(segment.compute_point(segment.offset_mm + along_mm)).get_grown(kPathMarginMm));
    }
    distance_mm += segment.length_mm - begin_mm;
  }
  return distance_mm;
}

uint32_t Crossings::get_bucket(int32_t column, int32_t row) const {
  const uint32_t hash =
      (static_cast<uint32_t>(column) * 0x9E3779B1U + static_cast<uint32_t>(row) * 0x85EBCA77U) >> 8;
  return hash & (bucket_offsets_.size() - 2);
}

void Crossings::index_paths() {
  const auto visit_buckets = [&](auto&& visit) {
    for (uint32_t index = 0; index < paths_.size(); ++index) {
      const Box3& box = paths_[index].box;
      for (int32_t row = box.min.y >> kCellBits; row <= box.max.y >> kCellBits; ++row) {
        for (int32_t column = box.min.x >> kCellBits; column <= box.max.x >> kCellBits; ++column) {
          visit(bucket_offsets_[get_bucket(column, row)], index);
        }
      }
    }
  };
  bucket_offsets_.assign(std::bit_ceil(4 * paths_.size()) + 1, 0);
  visit_buckets([](uint32_t& count, uint32_t) { ++count; });
  std::partial_sum(bucket_offsets_.begin(), bucket_offsets_.end(), bucket_offsets_.begin());
  bucket_paths_.resize(bucket_offsets_.back());
  visit_buckets([&](uint32_t& end, uint32_t index) { bucket_paths_[--end] = index; });
}

template <typename Visitor>
void Crossings::visit_paths(const Point3& position, Visitor&& visit) const {
  const uint32_t bucket = get_bucket(position.x >> kCellBits, position.y >> kCellBits);
  for (uint32_t entry = bucket_offsets_[bucket]; entry < bucket_offsets_[bucket + 1]; ++entry) {
    if (paths_[bucket_paths_[entry]].box.contains(position)) visit(bucket_paths_[entry]);
  }
}

Crossings::Contact Crossings::find_contact(const Path& path, const Point3& position,
                                           int32_t half_width_mm) const {
  for (const Sweep& sweep : get_sweeps(path)) {
    const LaneSegment& segment = *sweep.segment;
    if (std::abs(segment.compute_lateral_mm(position)) > static_cast<float>(half_width_mm)) continue;
    const auto along_mm = static_cast<int32_t>(segment.compute_along_mm(position));
    if (along_mm + half_length_mm_ >= sweep.begin_mm && along_mm - half_length_mm_ <= sweep.end_mm &&
        std::abs(position.z - segment.start.z) < kVehicleHeightMm) {
      return {sweep.distance_mm + std::max(along_mm - half_length_mm_ - sweep.begin_mm, 0), &sweep, &path};
    }
  }
  return {};
}

void Crossings::Path::yield_to_contact(int32_t contact_mm) {
  sighting.max_step_mm =
      std::min(sighting.max_step_mm, compute_stop_step_mm(std::max(contact_mm - kStopMarginMm, 0)));
}

void Crossings::Path::stop_before_contact(int32_t contact_mm) {
  sighting.contact_mm = std::min(sighting.contact_mm, contact_mm);
  // A vehicle that has stopped does not creep into a crosswalk, which it would then block.
  yield_to_contact(contact_mm <= (vehicle->step_mm == 0 ? kClaimMm : max_step_mm) ? 0 : contact_mm);
}

void Crossings::add_pedestrian(const Point3& position) {
  visit_paths(position, [&](uint32_t index) {
    Path& path = paths_[index];
    if (path.vehicle->owned_index == kNoIndex) return;
    const int32_t lane_contact_mm = find_contact(path, position, kLaneWidthMm / 2).distance_mm;
    if (lane_contact_mm == PedestrianSighting::kNoContactMm) return;
    path.sighting.is_lane_occupied |= lane_contact_mm <= kClaimMm;
    // It also yields to a pedestrian at the edge of the lane, if it can stop in time.
    if (!is_claiming(*path.vehicle, traffic_->get_tick()) && lane_contact_mm > path.claim_mm)
      path.yield_to_contact(lane_contact_mm);
    const int32_t contact_mm = find_contact(path, position, half_width_mm_).distance_mm;
    if (contact_mm != PedestrianSighting::kNoContactMm) path.stop_before_contact(contact_mm);
  });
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
    path->sighting.is_lane_occupied |= distance_mm <= kClaimMm;
    const bool is_inside =
        distance_mm == 0 && !path->vehicle->is_birth() && is_body_in_section(*path, section, 0);
    const bool can_yield =
        distance_mm > path->braking_mm && !is_claiming(*path->vehicle, traffic_->get_tick());
    if (state.has_pedestrian ? !is_inside : can_yield) path->stop_before_contact(distance_mm);
  }
}

const PedestrianSighting& Crossings::get_sighting(const Vehicle& vehicle) const {
  return paths_[vehicle.is_birth()
                    ? traffic_->get_vehicles().size() + (&vehicle - traffic_->get_pending_births().data())
                    : &vehicle - traffic_->get_vehicles().data()]
      .sighting;
}

Crossings::Contact Crossings::find_violation(const Point3& from, const Point3& to) const {
  Contact violation;
  visit_paths(to, [&](uint32_t index) {
    const Path& path = paths_[index];
    const Contact contact = find_contact(path, to, half_width_mm_);
    if (contact.distance_mm > path.claim_mm || !contact.precedes(violation) || is_birth_suspended(path, from))
      return;
    const int32_t previous_mm = find_contact(path, from, half_width_mm_).distance_mm;
    for (const int32_t boundary_mm : {path.claim_mm, path.max_step_mm, 0}) {
      if (contact.distance_mm <= boundary_mm && previous_mm > boundary_mm) violation = contact;
    }
  });
  return violation;
}

bool Crossings::is_step_allowed(const Point3& from, const Point3& to) const {
  return find_violation(from, to).path == nullptr && !narrow_states_.find_closed_boundary(from, to);
}

bool Crossings::is_birth_allowed(const Point3& position) const {
  return is_step_allowed({position.x, position.y, position.z + 2 * kMaxCoordinateMm}, position);
}

void Crossings::slide_step(const Point3& position, FloatVector& step_mm) const {
  // Keeps a rounded step from entering the space that it slides along.
  constexpr float kRetreatMm = 3;
  if (const auto normal = narrow_states_.find_closed_boundary(position, add_step(position, step_mm)))
    step_mm = step_mm + *normal * (kRetreatMm - compute_dot(step_mm, *normal));
  const Contact violation = find_violation(position, add_step(position, step_mm));
  if (violation.path == nullptr) return;
  const LaneSegment& segment = *violation.sweep->segment;
  FloatVector lane_step_mm = convert_to_lane(segment, step_mm);
  const float lateral_mm = segment.compute_lateral_mm(position);
  if (std::abs(lateral_mm) > static_cast<float>(half_width_mm_)) {
    lane_step_mm.y = get_sign(lateral_mm) * kRetreatMm;
  } else {
    lane_step_mm.x =
        get_sign(segment.compute_along_mm(position) - static_cast<float>(violation.sweep->begin_mm)) *
        kRetreatMm;
  }
  step_mm = convert_from_lane(segment, lane_step_mm);
}

bool Crossings::evade_claim(const Point3& position, const Contact& contact, FloatVector& direction) const {
  const LaneSegment& segment = *contact.sweep->segment;
  const float side = get_sign(segment.compute_lateral_mm(position));
  if (contact.path->vehicle->stall < kBlockedStallCount) {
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

FloatVector Crossings::compute_detour(const Entity& pedestrian, const Contact& contact,
                                      FloatVector direction) const {
  const LaneSegment& segment = *contact.sweep->segment;
  const FloatVector heading = convert_to_lane(segment, direction);
  const float along_mm =
      segment.compute_along_mm(pedestrian.position) - static_cast<float>(contact.sweep->begin_mm);
  const float lateral_mm = segment.compute_lateral_mm(pedestrian.position);
  const bool is_beside = std::abs(lateral_mm) > static_cast<float>(half_width_mm_);
  const float tangent = is_beside ? heading.x : heading.y;
  float sign = get_sign(std::abs(tangent) > 0.7F ? tangent : (is_beside ? along_mm : lateral_mm));
  // Round a vehicle that may never move, either sense may be the only one that is free.
  const uint64_t option = draw_random_bits(traffic_->get_tables().seed, pedestrian.id, kEvasionPurpose,
                                           traffic_->get_tick() / 128) %
                          4;
  if (contact.path->vehicle->has_flag(Entity::kTrappedFlag) && option >= 2) {
    sign = (option == 2 ? 1.0F : -1.0F) * get_sign(is_beside ? -lateral_mm : along_mm);
  }
  return convert_from_lane(segment, is_beside ? FloatVector{sign, 0} : FloatVector{0, sign});
}

bool Crossings::steer_pedestrian(const Entity& pedestrian, FloatVector& direction) const {
  Contact claim;
  visit_paths(pedestrian.position, [&](uint32_t index) {
    const Path& path = paths_[index];
    if (!is_claiming(*path.vehicle, traffic_->get_tick()) || is_birth_suspended(path, pedestrian.position))
      return;
    const Contact contact = find_contact(path, pedestrian.position, kLaneWidthMm / 2);
    if (contact.distance_mm <= std::max(path.claim_mm, kClaimMm) && contact.precedes(claim)) claim = contact;
  });
  if (claim.path != nullptr && evade_claim(pedestrian.position, claim, direction)) return true;
  if (direction.x == 0 && direction.y == 0) {
    const auto escape = narrow_states_.find_escape_direction(pedestrian.position, traffic_->get_tick());
    direction = escape.value_or(direction);
    return escape.has_value();
  }
  const Contact obstacle = find_violation(
      pedestrian.position,
      add_step(pedestrian.position, {direction.x * kDetourRangeMm, direction.y * kDetourRangeMm}));
  if (obstacle.path == nullptr) return false;
  const bool is_beside = std::abs(obstacle.sweep->segment->compute_lateral_mm(pedestrian.position)) >
                         static_cast<float>(half_width_mm_);
  // Beside a moving vehicle or its claim, a pedestrian waits for it to pass.
  if (is_beside && (obstacle.distance_mm > 0 || obstacle.path->vehicle->step_mm >= kHeldUpStepMm))
    return false;
  direction = compute_detour(pedestrian, obstacle, direction);
  return false;
}

bool Crossings::may_retreat(const Box2& box) const {
  // An origin is within kLaneRetreatRangeMm of its pedestrian, and in the lane beside or ahead of the
  // vehicle.
  constexpr int32_t kRangeMm = kLaneRetreatRangeMm + 2 * kVehicleHalfLengthMm + kClaimMm + kLaneWidthMm;
  const Box2 grown = box.get_grown(kRangeMm);
  return std::ranges::any_of(retreat_paths_, [&](uint32_t index) {
    const Sweep& sweep = sweeps_[paths_[index].first_sweep];
    const Point3 center = sweep.segment->compute_point(sweep.segment->offset_mm + sweep.begin_mm);
    return grown.intersects({{center.x, center.y}, {center.x, center.y}});
  });
}

std::optional<Point2> Crossings::find_retreat_origin(const Point3& position, FloatVector direction) const {
  constexpr float kHalfWidthMm = kLaneWidthMm / 2.0F;
  // In every other period, those in the lane that are walking out of it go on.
  const bool includes_leaving = traffic_->get_tick() / kBlockedPeriodTicks % 2 == 0;
  std::optional<float> nearest_mm;
  for (const uint32_t index : retreat_paths_) {
    const Sweep& sweep = sweeps_[paths_[index].first_sweep];
    const LaneSegment& segment = *sweep.segment;
    const FloatVector heading = convert_to_lane(segment, direction);
    const float lateral_mm = segment.compute_lateral_mm(position);
    const float outside_mm = std::max(std::abs(lateral_mm) - kHalfWidthMm, 0.0F);
    const bool is_leaving = lateral_mm * heading.y > 0;
    if (std::abs(heading.y) < 0.3F || (is_leaving && (outside_mm > 0 || !includes_leaving))) continue;
    const float distance_mm = outside_mm / std::abs(heading.y);
    const float along_mm =
        segment.compute_along_mm(position) + distance_mm * heading.x - static_cast<float>(sweep.begin_mm);
    if (distance_mm <= kLaneRetreatRangeMm && along_mm >= -2 * kVehicleHalfLengthMm &&
        along_mm <= kVehicleHalfLengthMm + kClaimMm &&
        std::abs(position.z - segment.start.z) < kVehicleHeightMm &&
        traffic_->get_tables().footprint.contains(
            add_step(position, {direction.x * distance_mm, direction.y * distance_mm}))) {
      nearest_mm = std::min(nearest_mm.value_or(distance_mm), distance_mm);
    }
  }
  if (!nearest_mm) return std::nullopt;
  const Point3 origin = add_step(position, {direction.x * *nearest_mm, direction.y * *nearest_mm});
  return Point2{origin.x, origin.y};
}

bool is_requesting_retreat(const Vehicle& vehicle, Tick tick) {
  return vehicle.stall == kRetreatStallCount && is_claiming(vehicle, tick);
}

int32_t compute_pedestrian_range_mm(const RoadHeader& header) {
  return std::max(compute_path_length_mm(header.max_step_mm), kClaimMm + kLaneRetreatRangeMm) +
         kPathMarginMm + header.max_displacement_mm;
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

}  // namespace throng
