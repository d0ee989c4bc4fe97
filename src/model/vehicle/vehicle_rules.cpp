#include "model/vehicle/vehicle_rules.h"

#include <algorithm>

#include "model/core/step_output.h"
#include "model/vehicle/road_queues.h"
#include "model/vehicle/vehicle_births.h"
#include "model/vehicle/vehicle_driving.h"

namespace throng {

VehicleRules::VehicleRules(const World& world, const RunDefinition& definition)
    : tables_(std::make_unique<Tables>(world, definition)), has_lanes_(!tables_->network.flows.empty()) {}

VehicleRules::~VehicleRules() = default;

int32_t VehicleRules::get_wide_range_mm() const {
  return std::max(tables_->network.header.wide_range_mm, get_pedestrian_range_mm());
}

int32_t VehicleRules::get_pedestrian_range_mm() const {
  if (!has_lanes()) return 0;
  return compute_pedestrian_range_mm(tables_->network.header) + tables_->narrow_extent_mm;
}

int32_t VehicleRules::get_max_displacement_mm() const {
  return tables_->network.header.max_displacement_mm;
}

bool VehicleRules::is_near_lanes(const Box3& box) const {
  // A pedestrian also reads the vehicles of a lane that its next step or a birth reaches.
  constexpr int32_t kMaxStepMm = 1000;
  Box3 grown = box.get_grown(kLaneRetreatRangeMm + kMaxStepMm);
  grown.min.z = box.min.z - kMaxStepMm;
  grown.max.z = box.max.z + kMaxStepMm;
  return !box.is_empty() && tables_->footprint.intersects(grown);
}

const RoadFootprint& VehicleRules::get_footprint() const {
  return tables_->footprint;
}

bool VehicleRules::is_on_lanes(const Point3& position) const {
  return tables_->footprint.contains(position);
}

void VehicleRules::create_spawn_points(const Box3& box, std::vector<Entity>& entities) const {
  for (uint32_t flow = 0; flow < tables_->network.flows.size(); ++flow) {
    const auto cohort = static_cast<uint16_t>(tables_->population.first_vehicle_cohort + flow);
    const Point3& position = tables_->network.flows[flow].position;
    if (tables_->population.cohorts[cohort].count == 0 || !box.contains(position)) continue;
    entities.push_back({.id = kFirstVehicleSpawnPointId + flow,
                        .position = position,
                        .cohort = cohort,
                        .flags = static_cast<uint8_t>(EntityKind::kVehicleSpawnPoint) | Entity::kWideFlag});
  }
}

Bytes VehicleRules::encode_congestion(uint32_t index, std::span<const KeyedSums::Entry> sums,
                                      ByteSpan previous_bytes) const {
  return encode_road_queues(tables_->router, index, sums, previous_bytes);
}

std::shared_ptr<const VehicleRoutes> VehicleRules::load_routes(
    Tick first_tick, ByteSpan bytes, std::shared_ptr<const VehicleRoutes> recent_routes,
    ThreadPool& pool) const {
  return VehicleRoutes::load_routes(tables_->router, first_tick, bytes, std::move(recent_routes), pool);
}

struct VehicleStep::State {
  /// `owned_index` is kNoIndex for an entity of the halo.
  void add_entity(const Entity& entity, uint32_t owned_index) {
    if (entity.get_kind() == EntityKind::kPedestrian) {
      pedestrians.push_back(&entity);
    } else if (entity.get_kind() != EntityKind::kPedestrianSpawnPoint) {
      traffic.add_entity(entity, owned_index);
      if (owned_index == kNoIndex) return;
      if (!entity.is_agent()) spawn_point_indices.push_back(owned_index);
      has_owned_traffic = true;
    }
  }

  /// Many steps have no pedestrian on a lane, and never need the index.
  Crossings& ensure_crossings() {
    if (!std::exchange(has_crossings, true)) crossings.load_traffic(traffic);
    return crossings;
  }

  void sample_queues(KeyedSums& sums) const {
    const RoadNetwork& network = traffic.get_network();
    add_queue_terms(network, traffic.get_vehicles(), sums);
    for (const Vehicle& vehicle : traffic.get_vehicles()) {
      if (vehicle.owned_index == kNoIndex || vehicle.can_arrive()) continue;
      const uint32_t link = traffic.get_slot_link(vehicle);
      if (link != kNoIndex && traffic.get_component(link) != kNoIndex)
        add_trapped_term(traffic.get_component(link), sums);
    }
    for (const Vehicle& pending : traffic.get_pending_births()) {
      if (pending.owned_index == kNoIndex) continue;
      const Entity& spawn_point = owned[pending.owned_index];
      add_birth_queue_term(network.turns[spawn_point.location], count_due_vehicles(traffic, spawn_point),
                           sums);
    }
  }

  std::span<const Entity> owned;
  Traffic traffic;
  Crossings crossings;
  bool has_crossings = false;
  bool has_owned_traffic = false;
  bool has_retreat = false;
  std::vector<const Entity*> pedestrians;
  std::vector<uint32_t> spawn_point_indices;
};

VehicleStep::VehicleStep() : state_(std::make_unique<State>()) {}

VehicleStep::~VehicleStep() = default;

void VehicleStep::load_entities(const VehicleRules& rules, const VehicleRoutes& routes, Tick tick,
                                std::span<const Entity> owned, std::span<const Entity> halo,
                                std::span<const uint32_t> wide_indices) {
  State& state = *state_;
  state.owned = owned;
  state.has_crossings = false;
  state.has_owned_traffic = false;
  state.pedestrians.clear();
  state.spawn_point_indices.clear();
  state.traffic.reset_index(rules.get_tables(), routes, tick);
  for (const uint32_t index : wide_indices) {
    index < owned.size() ? state.add_entity(owned[index], index)
                         : state.add_entity(halo[index - owned.size()], kNoIndex);
  }
  state.traffic.sort_entities();
  const auto is_requesting = [&](const Vehicle& vehicle) { return is_requesting_retreat(vehicle, tick); };
  state.has_retreat = std::ranges::any_of(state.traffic.get_vehicles(), is_requesting) ||
                      std::ranges::any_of(state.traffic.get_pending_births(), is_requesting);
}

void VehicleStep::step_vehicles(StepOutput& output) {
  State& state = *state_;
  if (!state.has_owned_traffic) return;
  const Traffic& traffic = state.traffic;
  if (!state.pedestrians.empty()) state.ensure_crossings().add_pedestrians(state.pedestrians);
  const auto get_sighting = [&](const Vehicle& vehicle) {
    return state.pedestrians.empty() ? PedestrianSighting{} : state.crossings.get_sighting(vehicle);
  };

  const size_t first_removal = output.removed_indices.size();
  for (const Vehicle& vehicle : traffic.get_vehicles()) {
    if (vehicle.owned_index == kNoIndex) continue;
    Entity& next = output.next[vehicle.owned_index] = state.owned[vehicle.owned_index];
    const std::optional<Arrival> arrival = step_vehicle(traffic, vehicle, get_sighting(vehicle), next);
    if (!arrival) continue;
    output.removed_indices.push_back(vehicle.owned_index);
    if (arrival->exit != kNoIndex) output.tally.exit_counts.add_count(arrival->exit);
  }
  if (is_queue_sample_due(traffic.get_network(), traffic.get_tick()))
    state.sample_queues(output.congestion_sums);
  for (const uint32_t index : state.spawn_point_indices) {
    output.next[index] = state.owned[index];
    if (traffic.has_closure_change()) output.next[index].flags &= ~Entity::kTrappedFlag;
    if (is_admission_tick(traffic.get_tick())) prepare_birth(traffic, output.next[index]);
  }
  for (const Vehicle& pending : traffic.get_pending_births()) {
    if (pending.owned_index == kNoIndex || is_admission_tick(traffic.get_tick())) continue;
    Entity& next = output.next[pending.owned_index];
    const std::optional<Entity> birth = complete_birth(traffic, pending, get_sighting(pending), next);
    if (!birth) continue;
    output.births.push_back(*birth);
    if (next.progress == traffic.get_tables().population.cohorts[next.cohort].count)
      output.removed_indices.push_back(pending.owned_index);
  }
  std::ranges::sort(std::span(output.removed_indices).subspan(first_removal));
}

bool VehicleStep::steer_pedestrian(const Entity& pedestrian, FloatVector& direction) const {
  return state_->ensure_crossings().steer_pedestrian(pedestrian, direction);
}

bool VehicleStep::has_retreat(const Box2& box) const {
  return state_->has_retreat && state_->ensure_crossings().select_retreats(box);
}

std::optional<Point2> VehicleStep::find_retreat_origin(const Point3& position, FloatVector direction) const {
  return state_->ensure_crossings().find_retreat_origin(position, direction);
}

void VehicleStep::slide_step(const Point3& position, FloatVector& step_mm) const {
  state_->ensure_crossings().slide_step(position, step_mm);
}

bool VehicleStep::is_step_allowed(const Point3& from, const Point3& to) const {
  return state_->ensure_crossings().is_step_allowed(from, to);
}

bool VehicleStep::is_birth_allowed(const Point3& position) const {
  return state_->ensure_crossings().is_birth_allowed(position);
}

}  // namespace throng
