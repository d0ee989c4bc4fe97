#include "shard/entity_exchange.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "storage/entity_codec.h"

namespace throng {
namespace {

/// Bounds a thread's scratch memory when whole regions move.
constexpr size_t kMaxSelectionSize = 2048;

/// Routes all of `entities`, and returns how many of them the router's targets own.
template <typename Entities>
size_t route_in_chunks(const EntityRouter& router, RouteSelection& selection, const Entities& entities, const KnownVehicles& vehicles,
                       Outboxes& outboxes) {
  size_t owned_count = 0;
  for (size_t begin = 0; begin < entities.size(); begin += kMaxSelectionSize) {
    selection.clear_selection(vehicles);
    for (size_t index = begin; index < std::min<size_t>(begin + kMaxSelectionSize, entities.size()); ++index)
      selection.select_entity(entities[index]);
    owned_count += router.route_selection(selection, outboxes);
  }
  return owned_count;
}

/// The largest part of `box` that lies on one side of `obstacle`.
Box3 exclude_box(const Box3& box, const Box3& obstacle) {
  if (!box.intersects(obstacle)) return box;
  Box3 best = kEmptyBox;
  double best_fraction = 0;
  for (const auto axis : {&Point3::x, &Point3::y, &Point3::z}) {
    Box3 parts[] = {box, box};
    parts[0].max.*axis = obstacle.min.*axis;
    parts[1].min.*axis = obstacle.max.*axis;
    for (const Box3& part : parts) {
      const double fraction =
          static_cast<double>(part.max.*axis - part.min.*axis) / (box.max.*axis - box.min.*axis);
      if (fraction > best_fraction) std::tie(best, best_fraction) = std::pair(part, fraction);
    }
  }
  return best;
}

}  // namespace

struct EntityExchange::Workspace {
  RouteSelection selection;
  std::vector<uint32_t> border_indices;
  /// The births, and the entities that leave their source.
  std::vector<const Entity*> movers;
};

EntityExchange::EntityExchange(NodeId node, const Reach& reach, const RegionSet& sources,
                               const RegionSet& targets)
    : node_(node), reach_(reach), batch_inputs_(targets.batches.size()) {
  for (uint32_t batch = 0; batch < targets.batches.size(); ++batch)
    target_batches_.resize(targets.batches[batch].end, batch);
  std::map<NodeId, std::vector<Input>> receivers;
  for (const Batch& batch : sources.batches) {
    producers_.push_back({link_count_});
    for (uint32_t source = batch.begin; source < batch.end; ++source)
      link_source(sources.regions[source], targets, receivers);
  }
  for (auto& [peer, inputs] : receivers) {
    peers_.receivers.push_back(peer);
    receiver_inputs_.push_back(std::move(inputs));
  }
  link_senders(*sources.map, targets);
}

EntityExchange::Workspace& EntityExchange::get_workspace() {
  thread_local Workspace workspace;
  return workspace;
}

uint32_t EntityExchange::link_last_producer(std::vector<Input>& inputs) {
  const auto producer = static_cast<uint32_t>(producers_.size() - 1);
  if (inputs.empty() || inputs.back().producer != producer) {
    inputs.push_back({link_count_++, producer});
    ++producers_.back().link_count;
  }
  return inputs.back().link - producers_.back().first_link;
}

void EntityExchange::link_source(const Region& region, const RegionSet& targets,
                                 std::map<NodeId, std::vector<Input>>& receivers) {
  Source& source = sources_.emplace_back(Source{&region, targets.find_same_region(region)});
  if (source.successor != kNoIndex) source.interior = region.bounds;
  const std::vector<Region>& regions = targets.map->get_regions();
  std::vector<uint32_t> indices = find_target_regions(region, *targets.map, reach_);
  std::ranges::stable_sort(indices, {}, [&](uint32_t index) { return regions[index].owner; });
  for (const uint32_t index : indices) {
    const Region& target = regions[index];
    const uint32_t batch = target.owner == node_ ? target_batches_[targets.find_index(target.key)] : kNoIndex;
    const uint32_t outbox =
        link_last_producer(batch != kNoIndex ? batch_inputs_[batch] : receivers[target.owner]);
    producers_.back().has_receivers |= batch == kNoIndex;
    source.router.add_target(target, &region, reach_, outbox);
    if (source.successor != kNoIndex && batch == target_batches_[source.successor]) {
      source.successor_outbox = outbox;
    } else {
      for (const Box3& box : get_read_boxes(target, RangeClass::kNarrow, reach_).list_boxes())
        source.interior = exclude_box(source.interior, box);
    }
  }
}

void EntityExchange::link_senders(const RegionMap& source_map, const RegionSet& targets) {
  std::map<NodeId, std::vector<uint32_t>> senders;
  for (uint32_t target = 0; target < targets.regions.size(); ++target) {
    for (const uint32_t index : find_source_regions(source_map, targets.regions[target], reach_)) {
      const NodeId peer = source_map.get_regions()[index].owner;
      if (peer != node_ && (senders[peer].empty() || senders[peer].back() != target))
        senders[peer].push_back(target);
    }
  }
  for (const auto& [peer, peer_targets] : senders) {
    peers_.senders.push_back(peer);
    producers_.push_back({link_count_});
    EntityRouter& router = sender_routers_.emplace_back();
    for (const uint32_t target : peer_targets) {
      router.add_target(targets.regions[target], nullptr, reach_,
                        link_last_producer(batch_inputs_[target_batches_[target]]));
    }
  }
}

void EntityExchange::route_source(size_t source_index, const SourceEntities& input, Outboxes& outboxes,
                                  std::vector<uint32_t>& departed_indices) const {
  const Source& source = sources_[source_index];
  Workspace& workspace = get_workspace();
  const std::span<const Entity> entities = input.entities;
  if (workspace.border_indices.size() < entities.size()) workspace.border_indices.resize(entities.size());
  uint32_t* const border_indices = workspace.border_indices.data();
  size_t border_count = 0;
  const BoxFilter interior(source.interior);
  for (size_t index = 0; index < entities.size(); ++index) {
    __builtin_prefetch(entities.data() + index + kPrefetchEntityCount);
    border_indices[border_count] = index;
    border_count +=
        static_cast<size_t>(entities[index].is_wide()) | (interior.contains(entities[index]) ? 0 : 1);
  }

  workspace.selection.clear_selection(input.vehicles);
  workspace.movers.clear();
  for (const Entity& birth : input.births) workspace.movers.push_back(&birth);
  departed_indices.clear();
  const BoxFilter retained(source.successor != kNoIndex ? source.region->bounds : kEmptyBox);
  auto removed = input.removed_indices.begin();
  const auto removed_end = input.removed_indices.end();
  for (const uint32_t index : std::span(border_indices, border_count)) {
    while (removed != removed_end && *removed < index) departed_indices.push_back(*removed++);
    if (removed != removed_end && *removed == index) continue;
    const Entity& entity = entities[index];
    // A wide entity in a region without lanes takes the movers' path, which rejects it.
    if (retained.contains(entity) && (source.region->ranges.has_lanes() || !entity.is_wide())) {
      workspace.selection.select_entity(entity);
    } else {
      departed_indices.push_back(index);
      workspace.movers.push_back(&entity);
    }
  }
  departed_indices.insert(departed_indices.end(), removed, removed_end);
  source.router.route_selection(workspace.selection, outboxes, source.successor_outbox);
  route_movers(source_index, input.vehicles, workspace, outboxes);
}

bool EntityExchange::is_within_reach(size_t source, const Entity& entity) const {
  return get_reachable_box(*sources_[source].region, get_range_class(entity), reach_).contains(entity.position);
}

void EntityExchange::route_movers(size_t source_index, const KnownVehicles& vehicles, Workspace& workspace, Outboxes& outboxes) const {
  const Source& source = sources_[source_index];
  const Region& region = *source.region;
  for (const Entity* mover : workspace.movers) {
    const Entity& entity = *mover;
    if (is_within_reach(source_index, entity)) continue;
    throw Error(
        "entity {} at ({}, {}, {}) mm is beyond the maximum displacement of {} mm from its region, or is "
        "wide but not near lanes",
        entity.id, entity.position.x, entity.position.y, entity.position.z,
        get_range_class(entity) == RangeClass::kVehicle ? reach_.max_wide_displacement_mm : reach_.max_displacement_mm);
  }
  const size_t owned_count = route_in_chunks(
      source.router, workspace.selection,
      workspace.movers | std::views::transform([](const Entity* mover) -> const Entity& { return *mover; }),
      vehicles, outboxes);
  if (owned_count != workspace.movers.size()) {
    throw Error("{} entities of region {:#x} moved to positions outside the walkable space and the lanes",
                workspace.movers.size() - owned_count, region.key);
  }
}

void EntityExchange::route_received_entities(size_t sender, std::span<const Entity> entities,
                                             Outboxes& outboxes) const {
  route_in_chunks(sender_routers_[sender], get_workspace().selection, entities, std::nullopt, outboxes);
}

}  // namespace throng
