#include "model/vehicle/vehicle_rules.h"

#include <algorithm>

#include "model/vehicle/crossing.h"
#include "model/vehicle/road_queues.h"
#include "model/vehicle/traffic_step.h"
#include "model/vehicle/vehicle_births.h"

namespace throng {

VehicleRules::VehicleRules(const World& world, const RunDefinition& definition,
                           int32_t max_pedestrian_step_mm)
    : tables_(std::make_unique<Tables>(world, definition, max_pedestrian_step_mm)),
      has_lanes_(!tables_->network.flows.empty()) {}

VehicleRules::~VehicleRules() = default;

Reach VehicleRules::get_reach() const {
  const RoadHeader& header = tables_->network.header;
  const CrossingTables& crossings = tables_->crossings;
  return {.max_wide_displacement_mm = header.max_displacement_mm,
          .wide_range_mm = std::max(header.wide_range_mm, crossings.pedestrian_range_mm),
          .wide_pedestrian_range_mm = crossings.pedestrian_range_mm,
          .wide_jump_mm = header.max_displacement_mm - header.max_driving_displacement_mm};
}

bool VehicleRules::is_near_lanes(const Box3& box) const {
  // A pedestrian also reads the vehicles of a lane that its next step or a birth reaches.
  constexpr int32_t kMaxStepMm = 1000;
  Box3 grown = box.get_grown(kLaneRetreatRangeMm + kMaxStepMm);
  grown.min.z = box.min.z - kMaxStepMm;
  grown.max.z = box.max.z + kMaxStepMm;
  return !box.is_empty() && tables_->crossings.footprint.intersects(grown);
}

const RoadFootprint& VehicleRules::get_footprint() const {
  return tables_->crossings.footprint;
}

bool VehicleRules::is_on_lanes(const Point3& position) const {
  return tables_->crossings.footprint.contains(position);
}

void VehicleRules::create_entities(const Box3& box, std::vector<Entity>& entities) const {
  create_vehicle_spawn_points(*tables_, box, entities);
  create_signals(tables_->network, box, entities);
}

Bytes VehicleRules::encode_congestion(uint32_t index, std::span<const KeyedSums::Entry> sums,
                                      ByteSpan previous_bytes) const {
  return encode_road_queues(tables_->network, index, sums, previous_bytes);
}

std::shared_ptr<const VehicleRoutes> VehicleRules::load_routes(
    Tick first_tick, ByteSpan bytes, const std::shared_ptr<const VehicleRoutes>& recent_routes,
    ThreadPool& pool) const {
  return std::make_shared<VehicleRoutes>(tables_->router, first_tick, bytes, recent_routes.get(), pool);
}

struct VehicleStep::State {
  /// Appends the vehicles and births of the wide entities that satisfy `predicate` to `vehicles`.
  template <typename Predicate>
  void decode_vehicles(const Predicate& predicate) {
    vehicles.clear();
    for (const uint32_t index : traffic_indices) {
      const Entity& entity = index < owned.size() ? owned[index] : halo[index - owned.size()];
      if (predicate(entity)) tables->codec.append_vehicles(entity, tick, vehicles);
    }
  }

  /// Many steps have no pedestrian on a lane, and never need the index.
  Crossings& ensure_crossings() {
    if (!std::exchange(has_crossings, true)) {
      decode_vehicles([](const Entity&) { return true; });
      crossings.load_vehicles(tables->crossings, tick, vehicles);
    }
    return crossings;
  }

  const VehicleRules::Tables* tables = nullptr;
  Tick tick = 0;
  std::span<const Entity> owned;
  std::span<const Entity> halo;
  std::span<const uint32_t> traffic_indices;
  std::vector<Vehicle> vehicles;
  Crossings crossings;
  bool has_crossings = false;
  bool has_retreat = false;
  TrafficStep traffic;
};

VehicleStep::VehicleStep() : state_(std::make_unique<State>()) {}

VehicleStep::~VehicleStep() = default;

void VehicleStep::load_entities(const VehicleRules& rules, const StepCall& call) {
  State& state = *state_;
  state.tables = &rules.get_tables();
  state.tick = call.tick;
  state.owned = call.owned;
  state.halo = call.halo;
  state.traffic_indices = call.workspace.traffic_indices;
  state.has_crossings = false;
  state.decode_vehicles([](const Entity& entity) { return entity.stall >= kRetreatStallSeconds; });
  state.has_retreat = std::ranges::any_of(
      state.vehicles, [&](const Vehicle& vehicle) { return is_requesting_retreat(vehicle, call.tick); });
}

void VehicleStep::step_vehicles(const StepCall& call, const VehicleRoutes& routes) {
  state_->traffic.step_traffic(call, *state_->tables, routes);
}

const TrafficFilter& VehicleStep::ensure_traffic_filter() const {
  return state_->ensure_crossings().get_filter();
}

bool VehicleStep::steer_pedestrian(const Entity& pedestrian, FloatVector& direction) const {
  return state_->ensure_crossings().steer_pedestrian(pedestrian, direction);
}

bool VehicleStep::has_any_retreat() const {
  return state_->has_retreat;
}

bool VehicleStep::has_retreat(const Box2& box) const {
  return state_->has_retreat && state_->ensure_crossings().select_retreats(box);
}

std::optional<Point2> VehicleStep::find_retreat_origin(const Point3& position, FloatVector direction) const {
  return state_->ensure_crossings().find_retreat_origin(position, direction);
}

void VehicleStep::slide_step(const Entity& pedestrian, FloatVector& step_mm) const {
  state_->ensure_crossings().slide_step(pedestrian.position, get_heading_vector(pedestrian.heading), step_mm);
}

bool VehicleStep::is_step_allowed(const Entity& pedestrian, const Point3& to) const {
  return state_->ensure_crossings().is_step_allowed(pedestrian.position, to,
                                                    get_heading_vector(pedestrian.heading));
}

bool VehicleStep::is_birth_allowed(const Point3& position) const {
  return state_->ensure_crossings().is_birth_allowed(position);
}

}  // namespace throng
