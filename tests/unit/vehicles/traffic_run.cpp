#include "traffic_run.h"

#include <algorithm>
#include <cmath>
#include <stdexcept>

#include "base/error.h"
#include "model/vehicle/crossing.h"
#include "partition/domain.h"
#include "support/compiled_world.h"
#include "support/sum_difference.h"

namespace throng {
namespace {

/// A vehicle's body: its position, and the direction from its rear axle to its front axle.
struct Body {
  const Entity* entity = nullptr;
  double direction_x = 0;
  double direction_y = 0;

  double compute_extent(double axis_x, double axis_y) const {
    return kVehicleHalfLengthMm * std::abs(direction_x * axis_x + direction_y * axis_y) +
           kVehicleHalfWidthMm * std::abs(direction_x * axis_y - direction_y * axis_x);
  }
};

Body make_body(const RoadNetwork& network, const Entity& entity, const Vehicle& vehicle) {
  constexpr int32_t kOverhangMm = 1000;
  const Point3 rear = find_path_point(network, vehicle, kOverhangMm).compute_position();
  const Point3 front = find_path_point(network, vehicle, vehicle.length_mm - kOverhangMm).compute_position();
  const double length_mm = std::max(std::hypot(front.x - rear.x, front.y - rear.y), 1.0);
  return {&entity, (front.x - rear.x) / length_mm, (front.y - rear.y) / length_mm};
}

/// The body that pedestrians keep clear of, which is aligned with the segment that its centre is on.
Body make_segment_body(const RoadNetwork& network, const Entity& entity, const Vehicle& vehicle) {
  const LaneSegment& segment = *find_path_point(network, vehicle, vehicle.length_mm / 2).segment;
  return {&entity, segment.direction_x, segment.direction_y};
}

bool do_bodies_overlap(const Body& first, const Body& second) {
  const double x = second.entity->position.x - first.entity->position.x;
  const double y = second.entity->position.y - first.entity->position.y;
  for (const Body& body : {first, second}) {
    for (const auto& [axis_x, axis_y] :
         {std::pair(body.direction_x, body.direction_y), std::pair(-body.direction_y, body.direction_x)}) {
      if (std::abs(x * axis_x + y * axis_y) >=
          first.compute_extent(axis_x, axis_y) + second.compute_extent(axis_x, axis_y)) {
        return false;
      }
    }
  }
  return true;
}

double compute_distance_mm(const Body& body, const Point3& point) {
  const double x = point.x - body.entity->position.x;
  const double y = point.y - body.entity->position.y;
  return std::hypot(
      std::max(std::abs(x * body.direction_x + y * body.direction_y) - kVehicleHalfLengthMm, 0.0),
      std::max(std::abs(y * body.direction_x - x * body.direction_y) - kVehicleHalfWidthMm, 0.0));
}

bool is_within(const Point3& first, const Point3& second, int32_t range_mm) {
  return make_point_box(first).get_grown(range_mm).contains(second);
}

bool is_traffic(const Entity& entity) {
  return entity.get_kind() == EntityKind::kVehicle || entity.get_kind() == EntityKind::kVehicleSpawnPoint;
}

/// `reader` is near lanes. Between decisions, a vehicle, a spawn point or a signal reads nothing.
int32_t get_visible_range_mm(const Reach& reach, Tick tick, const Entity& reader, const Entity& other) {
  if (is_traffic(reader) && !is_decision_tick(tick)) return -1;
  if (!other.is_wide() || (!is_traffic(reader) && !is_traffic(other))) return kInteractionRangeMm;
  return is_traffic(reader) && is_traffic(other) ? reach.wide_range_mm : reach.wide_pedestrian_range_mm;
}

std::string describe_entity(const Entity& entity) {
  return fmt::format(
      "{{id {}, position ({}, {}, {}), location {:#x}, progress {}, timer {:#x}, speed {}, stage {}, flags "
      "{:#x}}}",
      entity.id, entity.position.x, entity.position.y, entity.position.z, entity.location,
      static_cast<int32_t>(entity.progress), entity.timer, entity.speed, entity.stage, entity.flags);
}

void require_condition(bool condition, std::string_view fault, Tick tick, const Entity& first,
                       const Entity& second) {
  if (!condition) {
    throw std::logic_error(
        fmt::format("tick {}: {}: {}, {}", tick, fault, describe_entity(first), describe_entity(second)));
  }
}

Model make_model(const std::string& yaml) {
  const std::shared_ptr<const World> world = compile_test_world(yaml);
  RunDefinition definition = make_run_definition(*world);
  definition.model_version = kModelVersion;
  return {world, definition};
}

}  // namespace

TrafficRun::TrafficRun(const std::string& yaml)
    : model_(make_model(yaml)),
      frame_(parse_catalog(model_.get_world().get_catalog_bytes()).frame),
      entities_(model_.create_initial_entities(kEverywhere)) {
  tally_ = tally_initial_entities(entities_);
  record_trips();
}

void TrafficRun::advance_tick() {
  StepOutput output;
  model_.step_entities(tick_, load_table(), entities_, {}, workspace_, output);
  check_step(output);
  if (is_isolation_check_due()) check_isolated_steps(output);
  feedback_.add_step(tick_++, output.congestion_sums);
  std::vector<Entity> next = output.births;
  for (uint32_t index = 0; index < entities_.size(); ++index) {
    if (!std::ranges::binary_search(output.removed_indices, index)) {
      next.push_back(output.next[index]);
    } else if (entities_[index].is_agent()) {
      trips_.at(entities_[index].id).removal_tick = tick_;
      ++removal_count_;
    }
  }
  previous_entities_ = std::exchange(entities_, std::move(next));
  tally_ = output.tally;
  total_tally_ += output.tally;
  check_overlaps();
  record_trips();
}

bool TrafficRun::is_isolation_check_due() const {
  if (isolation_period_ticks_ == kNoTick) return false;
  if (is_congestion_sample_due(tick_)) return true;
  return tick_ % isolation_period_ticks_ < (is_decision_tick(tick_) ? Tick{kTicksPerDecision} : 1);
}

void TrafficRun::advance_to(Tick tick) {
  while (tick_ < tick) advance_tick();
}

void TrafficRun::run_to_end(const std::function<void(const Entity&)>& observe) {
  while (!model_.is_finished(tick_, tally_)) {
    advance_tick();
    for (const Entity& entity : entities_) {
      if (observe && entity.is_agent()) observe(entity);
    }
  }
}

std::vector<Entity> TrafficRun::list_vehicles() const {
  std::vector<Entity> vehicles = entities_;
  std::erase_if(vehicles, [](const Entity& entity) { return entity.get_kind() != EntityKind::kVehicle; });
  std::ranges::sort(vehicles, {}, &Entity::id);
  return vehicles;
}

TrafficRun::Position TrafficRun::locate_entity(const Entity& entity) const {
  return {static_cast<double>(frame_.origin_x_mm + entity.position.x) / kMillimetresPerMetre,
          static_cast<double>(frame_.origin_y_mm + entity.position.y) / kMillimetresPerMetre};
}

bool TrafficRun::is_past_stop_line(const Entity& vehicle) const {
  const Vehicle decoded = decode_vehicle(vehicle);
  return decoded.get_front_mm() > network_.lanes[decoded.lane].length_mm;
}

size_t TrafficRun::count_unfinished() const {
  return model_.get_world().get_population().agent_count - removal_count_;
}

std::string TrafficRun::describe_entities() const {
  std::string text;
  for (const Entity& entity : entities_) {
    const auto [x, y] = locate_entity(entity);
    text += fmt::format("at ({}, {}), stall {}: {}\n", x, y, entity.stall, describe_entity(entity));
  }
  return text;
}

void TrafficRun::record_trips() {
  for (const Entity& entity : entities_) {
    if (entity.is_agent())
      trips_.try_emplace(entity.id, Trip{tick_, kNoTick, entity}).first->second.last = entity;
  }
}

void TrafficRun::check_step(const StepOutput& output) {
  const int32_t max_displacement_mm = model_.get_reach().max_wide_displacement_mm;
  if (is_decision_tick(tick_)) jumped_ids_.clear();
  for (uint32_t index = 0; index < entities_.size(); ++index) {
    const Entity& before = entities_[index];
    const Entity& after = output.next[index];
    if (before.get_kind() != EntityKind::kVehicle ||
        std::ranges::binary_search(output.removed_indices, index))
      continue;
    parking_count_ += !before.is_parked() && after.is_parked() ? 1 : 0;
    // The outer lane of a bend is longer than its offsets.
    const double max_travel_mm = after.speed / 10.0 * (1 + kMaxLaneStretch) + 300;
    const bool may_shift = before.is_parked() || (is_decision_tick(tick_) && after.is_parked());
    const double max_lane_change_mm = is_decision_tick(tick_) ? 2 * kLaneWidthMm : 0;
    const double distance_mm =
        std::hypot(after.position.x - before.position.x, after.position.y - before.position.y);
    require_condition(is_within(before.position, after.position, max_displacement_mm) &&
                          std::hypot(after.vx, after.vy) <= max_travel_mm &&
                          (may_shift || distance_mm <= max_travel_mm + max_lane_change_mm),
                      "jump", tick_, before, after);
    require_condition(is_within(before.position, after.position, model_.get_reach().get_wide_step_mm()) ||
                          jumped_ids_.insert(after.id).second,
                      "second jump", tick_, before, after);
    if (const Vehicle next = codec_.decode_vehicle(after, tick_ + 1); next.is_driving()) {
      // The path's own points are rounded.
      require_condition(
          is_within(after.position, find_path_point(network_, next, next.length_mm / 2).compute_position(),
                    kPositionToleranceMm + 2),
          "off its path", tick_, before, after);
    }
    require_condition(is_decision_tick(tick_) || after.speed <= before.speed,
                      "acceleration between decisions", tick_, before, after);
    require_condition(model_.get_world().get_bounds().contains(after.position) &&
                          model_.is_near_lanes(make_point_box(after.position)),
                      "outside the lanes", tick_, before, after);
  }
  for (const Entity& birth : output.births) {
    if (birth.get_kind() != EntityKind::kVehicle) continue;
    jumped_ids_.insert(birth.id);
    const Entity& spawn_point = *std::ranges::find_if(entities_, [&](const Entity& entity) {
      return get_entity_class(entity) == EntityClass::kVehicleSpawnPoint && entity.cohort == birth.cohort;
    });
    require_condition(is_within(birth.position, spawn_point.position, max_displacement_mm), "distant birth",
                      tick_, spawn_point, birth);
  }
}

void TrafficRun::check_isolated_steps(const StepOutput& output) {
  StepOutput isolated;
  std::vector<Entity> births;
  StepTally tally;
  KeyedSums sums;
  const auto domain = make_domain(model_);
  for (uint32_t index = 0; index < entities_.size(); ++index) {
    const Entity& entity = entities_[index];
    const RegionRanges ranges = domain->compute_ranges(kRootKey, make_point_box(entity.position));
    const bool is_near_lanes = model_.is_near_lanes(make_point_box(entity.position));
    std::vector<Entity> halo;
    for (const Entity& other : entities_) {
      const Box3& read_box =
          other.get_kind() == EntityKind::kPedestrian ? ranges.pedestrian_read_box : ranges.vehicle_read_box;
      const bool is_far_visible = is_near_lanes && read_box.contains(other.position);
      const int32_t range_mm = is_far_visible ? get_visible_range_mm(model_.get_reach(), tick_, entity, other)
                                              : kInteractionRangeMm;
      if (other.id != entity.id && is_within(entity.position, other.position, range_mm))
        halo.push_back(other);
    }
    std::ranges::shuffle(halo, shuffle_engine_);
    model_.step_entities(tick_, load_table(), {&entity, 1}, halo, workspace_, isolated);
    const bool is_removed = std::ranges::binary_search(output.removed_indices, index);
    require_condition(is_removed == !isolated.removed_indices.empty() &&
                          (is_removed || isolated.next[0] == output.next[index]),
                      "the isolated step differs", tick_, output.next[index], isolated.next[0]);
    births.insert(births.end(), isolated.births.begin(), isolated.births.end());
    tally += isolated.tally;
    sums += isolated.congestion_sums;
  }
  THRONG_CHECK(tally == output.tally);
  if (const std::string difference = describe_sum_difference(sums, output.congestion_sums);
      !difference.empty())
    throw std::logic_error(fmt::format("tick {}: in the isolated steps, {}", tick_, difference));
  THRONG_CHECK(std::ranges::is_permutation(births, output.births));
}

bool TrafficRun::is_leaving_deadlock(const Entity& pedestrian, const Entity& vehicle) const {
  const auto is_near_deadlock = [&](const Entity& other) {
    return other.get_kind() == EntityKind::kVehicle &&
           is_deadlocked(codec_.decode_vehicle(other, tick_ - 1)) &&
           is_within(other.position, pedestrian.position, kDeadlockRangeMm + 1000);
  };
  return deadlock_overlaps_.contains({pedestrian.id, vehicle.id}) ||
         std::ranges::any_of(previous_entities_, is_near_deadlock);
}

void TrafficRun::check_overlaps() {
  std::set<std::pair<EntityId, EntityId>> deadlock_overlaps;
  constexpr int32_t kReachMm = 5400;
  std::vector<const Entity*> agents;
  for (const Entity& entity : entities_) {
    if (entity.is_agent() && !entity.is_parked()) agents.push_back(&entity);
  }
  const auto get_x = [](const Entity* agent) { return agent->position.x; };
  std::ranges::sort(agents, {}, get_x);
  const double radius_mm = model_.get_world().get_header().max_radius_mm;
  for (const Entity* vehicle : agents) {
    if (vehicle->get_kind() != EntityKind::kVehicle) continue;
    for (auto other = std::ranges::lower_bound(agents, vehicle->position.x - kReachMm, {}, get_x);
         other != agents.end() && get_x(*other) <= vehicle->position.x + kReachMm; ++other) {
      const Point3& position = (*other)->position;
      if (*other == vehicle || std::abs(position.y - vehicle->position.y) > kReachMm ||
          std::abs(position.z - vehicle->position.z) >= kVehicleHeightMm) {
        continue;
      }
      if ((*other)->get_kind() == EntityKind::kVehicle) {
        require_condition(
            vehicle > *other || !do_bodies_overlap(make_body(network_, *vehicle, decode_vehicle(*vehicle)),
                                                   make_body(network_, **other, decode_vehicle(**other))),
            "overlap", tick_, *vehicle, **other);
      } else if (const double distance_mm = compute_distance_mm(
                     make_segment_body(network_, *vehicle, decode_vehicle(*vehicle)), position);
                 distance_mm < 2 * radius_mm + 100) {
        const bool is_allowed = is_leaving_deadlock(**other, *vehicle);
        require_condition(distance_mm >= radius_mm || is_allowed, "overlap", tick_, *vehicle, **other);
        if (is_allowed) deadlock_overlaps.emplace((*other)->id, vehicle->id);
        has_passed_through_vehicle_ |= distance_mm < radius_mm;
      }
    }
  }
  deadlock_overlaps_ = std::move(deadlock_overlaps);
}

}  // namespace throng
