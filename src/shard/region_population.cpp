#include "shard/region_population.h"

#include <algorithm>
#include <map>
#include <utility>

#include "model/vehicle/vehicle.h"
#include "partition/domain.h"
#include "shard/entity_router.h"
#include "world/driving_parameters.h"

namespace throng {
namespace {

/// One transfer for each of `regions`.
std::vector<EntityTransfer> route_entities(std::span<const Region> regions, const Reach& reach, Tick tick,
                                           std::span<const Entity> entities, const KnownVehicles& vehicles) {
  EntityRouter router;
  for (uint32_t index = 0; index < regions.size(); ++index)
    router.add_target(get_target_boxes(regions[index], reach, {0, is_decision_tick(tick)}), kAnySource, reach,
                      index);
  EntityTransferBuilder transfers;
  router.deliver_entities({entities, vehicles, transfers});
  return transfers.take_transfers(regions.size());
}

/// The wide entities before a step.
struct PreviousState {
  std::map<EntityId, NodeId> pedestrian_owners;
  /// The KnownVehicles of each node.
  std::map<NodeId, std::vector<Point3>> vehicle_positions;
};

PreviousState locate_wide_entities(std::span<const Region> regions, const Reach& reach, Tick tick,
                                   std::span<const Entity> entities) {
  std::vector<Entity> wide_entities;
  std::ranges::copy_if(entities, std::back_inserter(wide_entities), &Entity::is_wide);
  const std::vector<EntityTransfer> transfers =
      route_entities(regions, reach, tick, wide_entities, std::nullopt);
  PreviousState state;
  for (size_t index = 0; index < regions.size(); ++index) {
    const Region& region = regions[index];
    for (const EntitySlice& slice : {transfers[index].arrivals, transfers[index].ghosts}) {
      for (const Entity& entity : slice.entities) {
        if (is_vehicle_or_its_spawn_point(entity)) {
          state.vehicle_positions[region.owner].push_back(entity.position);
        } else if (region.bounds.contains(entity.position)) {
          state.pedestrian_owners[entity.id] = region.owner;
        }
      }
    }
  }
  return state;
}

}  // namespace

std::vector<RegionPopulation> count_region_populations(const Layout& layout, Tick tick,
                                                       std::vector<Entity> entities,
                                                       std::span<const Entity> previous_entities,
                                                       const Model* model) {
  const Reach reach = model != nullptr ? model->get_reach() : Reach{};
  const std::shared_ptr<const Domain> domain = model != nullptr ? make_domain(*model) : nullptr;
  std::vector<Region> regions;
  for (const RegionPlacement& region : layout.regions)
    regions.push_back({region.key, region.box,
                       domain ? domain->compute_ranges(region.key, region.box) : RegionRanges{},
                       region.owner});

  // From here on, an entity's ID is its index in `owners` and in `original_ids`.
  std::vector<EntityId> original_ids(entities.size());
  std::vector<NodeId> owners(entities.size());
  for (size_t index = 0; index < entities.size(); ++index)
    original_ids[index] = std::exchange(entities[index].id, index);
  const std::vector<EntityTransfer> transfers = route_entities(regions, reach, tick, entities, std::nullopt);
  std::vector<RegionPopulation> populations(regions.size());
  for (size_t index = 0; index < regions.size(); ++index) {
    const std::span<const Entity> owned = transfers[index].arrivals.entities;
    populations[index].agent_count = std::ranges::count_if(owned, &Entity::is_agent);
    for (const Entity& entity : owned) owners[entity.id] = regions[index].owner;
  }

  // After a step, a sender omits the pedestrians on lanes that are far from the vehicles that it knows.
  PreviousState previous = locate_wide_entities(regions, reach, tick - 1, previous_entities);
  for (size_t index = 0; index < regions.size(); ++index) {
    std::map<NodeId, std::vector<Entity>> candidates;
    for (const Entity& entity : transfers[index].ghosts.entities) {
      const NodeId owner = owners[entity.id];
      if (!entity.is_agent() || owner == regions[index].owner) continue;
      const auto sender = previous.pedestrian_owners.find(original_ids[entity.id]);
      candidates[sender != previous.pedestrian_owners.end() ? sender->second : owner].push_back(entity);
    }
    for (const auto& [sender, agents] : candidates) {
      const KnownVehicles vehicles =
          tick == 0 ? KnownVehicles() : KnownVehicles(previous.vehicle_positions[sender]);
      populations[index].ghost_count +=
          route_entities({&regions[index], 1}, reach, tick, agents, vehicles).front().ghosts.entities.size();
    }
  }
  return populations;
}

}  // namespace throng
