#include "model/vehicle/pedestrian_sensor.h"

#include <algorithm>
#include <cmath>

#include "model/pedestrian/pedestrian.h"
#include "model/vehicle/car_following.h"
#include "model/vehicle/vehicle_narrow_sections.h"

namespace throng {
namespace {

/// A vehicle stops this far short of contact, so that it stays out of a crosswalk.
constexpr int32_t kStopMarginMm = 3000;
/// A pedestrian within this distance of a narrow section may be about to enter it. It is in the road
/// footprint.
constexpr float kSectionWaitingRangeMm = 200;
/// More pedestrians in a lane are a crowd that waits for something else, and do not lead to the last resort.
constexpr uint32_t kMaxEnclosedCount = 64;
constexpr int kSensorCellBits = 13;

uint64_t make_sensor_cell(int32_t column, int32_t row) {
  constexpr uint32_t kSignBit = 1U << 31;
  return uint64_t{static_cast<uint32_t>(row) ^ kSignBit} << 32 | (static_cast<uint32_t>(column) ^ kSignBit);
}

int32_t compute_stop_step_mm(int32_t contact_mm) {
  return compute_safe_step_mm(contact_mm - kStopMarginMm);
}

}  // namespace

/// Accumulates the sighting of one path: first its narrow sections, nearest first, and then its pedestrians.
class PedestrianSensor::PathScan {
 public:
  PathScan(const CrossingTables& tables, Tick tick, const Vehicle& vehicle, int32_t guard_mm,
           std::span<const Sweep> sweeps)
      : tables_(tables), tick_(tick), vehicle_(vehicle), guard_mm_(guard_mm), sweeps_(sweeps) {}

  const PedestrianSighting& get_sighting() const { return sighting_; }

  void add_pedestrian(const Entity& pedestrian) {
    const Point3& position = pedestrian.position;
    const PathContact lane_contact = find_path_contact(sweeps_, position, tables_.lane_profile);
    const int32_t reach_mm = find_path_contact(sweeps_, position, tables_.reach_profile).distance_mm;
    if (std::min(lane_contact.distance_mm, reach_mm) <= kLaneClaimMm) {
      sighting_.is_lane_occupied = true;
      ++sighting_.lane_pedestrian_count;
    }
    if (lane_contact.sweep != nullptr && is_about_to_cross(pedestrian, lane_contact) &&
        can_yield(lane_contact.distance_mm))
      limit_step(compute_stop_step_mm(lane_contact.distance_mm));
    if (reach_mm == kUnlimitedMm) return;
    const int32_t contact_mm = find_path_contact(sweeps_, position, tables_.body_profile).distance_mm;
    if (contact_mm != kUnlimitedMm) stop_before_contact(contact_mm);
    // After its step, the pedestrian is beyond `reach_mm`, and it has not entered the guard from outside.
    const int32_t free_mm = std::max(reach_mm - 1, contact_mm > guard_mm_ ? guard_mm_ : kNoGuardMm);
    sighting_.is_body_occupied |= is_insertion() ? reach_mm == 0 : contact_mm == 0;
    limit_step(std::max(free_mm, 0) / kTicksPerDecision);
  }

  void add_section(uint32_t section, int32_t distance_mm, const SectionUse& use) {
    const bool is_inside =
        distance_mm == 0 && !is_insertion() &&
        project_on_section(tables_.narrow_sections, section, sweeps_.front().compute_point(0)).is_inside();
    sighting_.is_in_section |= is_inside;
    const bool has_phase = is_vehicle_phase(tables_.narrow_sections.sections[section], tick_);
    has_priority_ |= is_inside || has_phase;
    if (!use.has_pedestrian && !use.has_waiting_pedestrian) return;
    sighting_.is_lane_occupied |= distance_mm <= kLaneClaimMm;
    if (is_inside) return;
    if (!use.has_pedestrian && !is_yielding_to_waiting(distance_mm, has_phase)) return;
    sighting_.is_body_occupied |= distance_mm == 0 && is_insertion();
    stop_before_contact(distance_mm);
  }

 private:
  bool is_insertion() const { return guard_mm_ == kNoGuardMm; }
  void limit_step(int32_t step_mm) { sighting_.max_step_mm = std::min(sighting_.max_step_mm, step_mm); }

  void stop_before_contact(int32_t contact_mm) {
    // A vehicle that has stopped does not creep into a crosswalk, which it would then block.
    limit_step(vehicle_.step_mm == 0 && contact_mm <= kLaneClaimMm ? 0 : compute_stop_step_mm(contact_mm));
  }

  /// Whether the vehicle can stop before `contact_mm` without hard braking.
  bool can_stop(int32_t contact_mm) const {
    return contact_mm > compute_braking_distance_mm(vehicle_.step_mm) &&
           compute_stop_step_mm(contact_mm) >= vehicle_.step_mm - kDecisionDecelerationMm;
  }

  bool can_yield(int32_t contact_mm) const { return !has_priority_ && can_stop(contact_mm); }

  /// Whether it stays out of a section at `distance_mm` for a pedestrian who waits to enter. Only the phase
  /// gives priority: with its claim, each vehicle would enter before its leader has left, and the section
  /// never empty.
  bool is_yielding_to_waiting(int32_t distance_mm, bool has_phase) const {
    if (distance_mm > 0) return !has_phase && can_stop(distance_mm);
    // Unless it has closed the section already, the waiting pedestrian can enter in this step.
    if (is_insertion()) return vehicle_.stall == 0 || !has_phase;
    return vehicle_.stall == 0 && vehicle_.step_mm == 0 && !has_priority_;
  }

  /// For a pedestrian in the lane: false if it stands, walks along the lane or walks out of it.
  bool is_about_to_cross(const Entity& pedestrian, const PathContact& contact) const {
    const LaneSegment& segment = *contact.sweep->segment;
    const FloatVector heading = convert_to_lane(segment, get_heading_vector(pedestrian.heading));
    const float inward = segment.compute_lateral_mm(pedestrian.position) > 0 ? -heading.y : heading.y;
    return is_under_way(pedestrian, tick_) && inward > 0.3F;
  }

  const CrossingTables& tables_;
  Tick tick_;
  const Vehicle& vehicle_;
  int32_t guard_mm_;
  std::span<const Sweep> sweeps_;
  /// It claims its lane, is in a narrow section, or is before one in the vehicles' phase.
  bool has_priority_ = is_claiming_lane(vehicle_, tick_);
  PedestrianSighting sighting_;
};

void PedestrianSensor::load_pedestrians(const CrossingTables& tables, Tick tick,
                                        std::span<const Entity* const> pedestrians) {
  tables_ = &tables;
  tick_ = tick;
  pedestrians_.clear();
  section_uses_.clear();
  for (const Entity* pedestrian : pedestrians) {
    const Point3& position = pedestrian->position;
    pedestrians_.push_back(
        {make_sensor_cell(position.x >> kSensorCellBits, position.y >> kSensorCellBits), pedestrian});
  }
  std::ranges::sort(pedestrians_, {}, &IndexedPedestrian::cell);
}

template <typename Visitor>
void PedestrianSensor::visit_pedestrians(const Box2& box, Visitor&& visit) const {
  auto entry = pedestrians_.begin();
  for (int32_t row = box.min.y >> kSensorCellBits; row <= box.max.y >> kSensorCellBits; ++row) {
    const uint64_t last_cell = make_sensor_cell(box.max.x >> kSensorCellBits, row);
    entry = std::ranges::lower_bound(entry, pedestrians_.end(),
                                     make_sensor_cell(box.min.x >> kSensorCellBits, row), {},
                                     &IndexedPedestrian::cell);
    for (; entry != pedestrians_.end() && entry->cell <= last_cell; ++entry) {
      const Point2 position = get_plane_position(*entry->entity);
      if (box.intersects({position, position})) visit(*entry->entity);
    }
  }
}

PedestrianSensor::SectionUse PedestrianSensor::find_section_use(uint32_t section) {
  const auto [entry, is_new] = section_uses_.try_emplace(section);
  SectionUse& use = entry->second;
  if (!is_new) return use;
  visit_pedestrians(
      tables_->narrow_sections.sections[section].box.get_footprint(), [&](const Entity& pedestrian) {
        if (use.has_pedestrian) return;
        const NarrowProjection projection =
            project_on_section(tables_->narrow_sections, section, pedestrian.position);
        use.has_pedestrian = projection.is_inside() &&
                             find_crossing(tables_->narrow_sections, section, pedestrian.position) == nullptr;
        use.has_waiting_pedestrian |= is_under_way(pedestrian, tick_) &&
                                      projection.distance_mm <= kNarrowRadiusMm + kSectionWaitingRangeMm;
      });
  return use;
}

bool PedestrianSensor::is_lane_narrow(uint32_t lane) const {
  const std::span<const NarrowSpan> spans = tables_->narrow_sections.spans;
  const RoadSlice& segments = tables_->network.lanes[lane].segments;
  const auto span = std::ranges::lower_bound(spans, segments.first, {}, &NarrowSpan::segment);
  return span != spans.end() && segments.contains(span->segment);
}

PedestrianSighting PedestrianSensor::sight_ahead(const Vehicle& vehicle, Grants grants) {
  // Without pedestrians, only a vehicle in the last resort needs to know whether it is in a section.
  if (pedestrians_.empty() && !is_deadlocked(vehicle)) return {};
  // Pedestrians know only the path of the committed state.
  const PathLane last = get_last_lane(tables_->network, vehicle);
  const int32_t known_mm =
      tables_->network.lanes[last.lane].length_mm - last.offset_mm - vehicle.length_mm / 2;
  Vehicle granted = vehicle;
  granted.grants = grants;
  return sight_path(granted, std::clamp(known_mm - 1, 0, compute_guard_mm(vehicle)));
}

PedestrianSighting PedestrianSensor::sight_path(const Vehicle& vehicle, int32_t guard_mm) {
  const int32_t limit_step_mm = tables_->network.get_street(vehicle.lane).max_step_mm;
  const int32_t next_step_mm =
      std::clamp(limit_step_mm, vehicle.step_mm, vehicle.step_mm + kDecisionAccelerationMm);
  sweeps_.clear();
  const Box2 box = append_sweeps(tables_->network, vehicle, tables_->clearance_mm,
                                 compute_sight_distance_mm(next_step_mm), sweeps_);
  PathScan scan(*tables_, tick_, vehicle, guard_mm, sweeps_);
  visit_narrow_entries(tables_->network, tables_->narrow_sections, sweeps_,
                       [&](uint32_t section, int32_t distance_mm) {
                         scan.add_section(section, distance_mm, find_section_use(section));
                       });
  visit_pedestrians(box, [&](const Entity& pedestrian) { scan.add_pedestrian(pedestrian); });
  return scan.get_sighting();
}

uint8_t compute_next_stall(const Vehicle& vehicle, const PedestrianSighting& sighting, int32_t free_step_mm,
                           int32_t step_mm) {
  // Those who walk through a queue in a narrow section cannot retreat, so the last resort spreads to each
  // vehicle that they enter, and lasts until it has left the section.
  if (sighting.is_in_section && (sighting.is_body_occupied || is_deadlocked(vehicle)))
    return kDeadlockStallSeconds;
  if (free_step_mm == 0) return 0;
  if (vehicle.stall < kClaimStallSeconds) {
    const bool is_held_up =
        sighting.is_body_occupied || sighting.max_step_mm < std::min(free_step_mm, kHeldUpStepMm);
    return is_held_up ? vehicle.stall + 1 : std::max(vehicle.stall - 1, 0);
  }
  if (!sighting.is_lane_occupied) return 0;
  if (step_mm > 0) return kClaimStallSeconds;
  const bool is_counted =
      vehicle.stall < kRetreatStallSeconds || sighting.lane_pedestrian_count <= kMaxEnclosedCount;
  return std::min<int>(vehicle.stall + (is_counted ? 1 : 0), kDeadlockStallSeconds);
}

}  // namespace throng
