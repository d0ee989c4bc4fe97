#include "shard/entity_exchange.h"

#include <algorithm>
#include <utility>

namespace throng {
namespace {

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

/// Contains the entities of `region` after a step.
Box3 get_reachable_box(const Region& region, const Reach& reach) {
  return region.bounds.get_grown(get_max_displacement(region.is_near_lanes, reach));
}

}  // namespace

EntityExchange::EntityExchange(NodeId node, const Reach& reach) : node_(node), reach_(reach) {}

void EntityExchange::set_maps(const RegionMap& source_map, const RegionMap& target_map) {
  sources_.clear();
  targets_.clear();
  for (const Region& region : source_map.get_regions()) {
    if (region.owner == node_) sources_.push_back({region});
  }
  for (const Region& region : target_map.get_regions()) {
    if (region.owner == node_) targets_.push_back({region});
  }
  for (auto& [peer, receiver] : receivers_) receiver.inputs.clear();
  for (Source& source : sources_) link_source(source, target_map);
  std::erase_if(receivers_, [](const auto& entry) { return entry.second.inputs.empty(); });
  link_senders(source_map);
}

EntityExchange::Workspace& EntityExchange::get_workspace() {
  thread_local Workspace workspace;
  return workspace;
}

uint32_t EntityExchange::find_target(CellKey key) const {
  return std::ranges::lower_bound(targets_, key, {}, [](const Target& target) { return target.region.key; }) -
         targets_.begin();
}

void EntityExchange::link_source(Source& source, const RegionMap& target_map) {
  const std::vector<Region>& regions = target_map.get_regions();
  std::vector<uint32_t> indices = find_target_regions(source.region, target_map, reach_);
  std::ranges::stable_sort(indices, {}, [&](uint32_t index) { return regions[index].owner; });
  Box3 interior = source.region.bounds;
  NodeId previous_owner = node_;
  for (const uint32_t index : indices) {
    const Region& region = regions[index];
    if (region.owner == node_) {
      const OutboxReference input = {&source.router, source.router.add_outbox()};
      targets_[find_target(region.key)].inputs.push_back(input);
      if (region.key == source.region.key && region.bounds == source.region.bounds) {
        source.successor = find_target(region.key);
        source.successor_outbox = input.outbox;
      }
    } else if (region.owner != previous_owner) {
      receivers_[region.owner].inputs.push_back({&source.router, source.router.add_outbox()});
      source.has_receivers = true;
    }
    previous_owner = region.owner;
    source.router.add_target(region, get_reachable_box(source.region, reach_), reach_);
    if (region.key != source.region.key)
      interior = exclude_box(interior, region.bounds.get_grown(kInteractionRangeMm));
  }
  if (source.successor != kNoIndex) source.interior = interior;
}

void EntityExchange::link_senders(const RegionMap& source_map) {
  std::map<NodeId, Sender> previous = std::exchange(senders_, {});
  for (Target& target : targets_) {
    for (const uint32_t index : find_source_regions(source_map, target.region, reach_)) {
      const NodeId peer = source_map.get_regions()[index].owner;
      if (peer == node_) continue;
      target.has_senders = true;
      EntityRouter& router = senders_[peer].router;
      if (std::ranges::count(target.inputs, &router, &OutboxReference::router) > 0) continue;
      target.inputs.push_back({&router, router.add_outbox()});
      router.add_target(target.region, kEverywhere, reach_);
    }
  }
  for (auto& [peer, sender] : senders_) {
    sender.entities = std::move(previous[peer].entities);
    sender.entities.shrink_to_fit();
  }
}

Peers EntityExchange::list_peers() const {
  Peers peers;
  for (const auto& [peer, receiver] : receivers_) peers.receivers.push_back(peer);
  for (const auto& [peer, sender] : senders_) peers.senders.push_back(peer);
  return peers;
}

void EntityExchange::route_source(size_t source_index, const SourceEntities& input,
                                  std::vector<uint32_t>& departed_indices) {
  Source& source = sources_[source_index];
  Workspace& workspace = get_workspace();
  const std::span<const Entity> entities = input.entities;
  if (workspace.border_indices.size() < entities.size()) workspace.border_indices.resize(entities.size());
  uint32_t* const border_indices = workspace.border_indices.data();
  size_t border_count = 0;
  const BoxFilter interior(source.interior);
  for (uint32_t index = 0; index < entities.size(); ++index) {
    border_indices[border_count] = index;
    border_count += static_cast<size_t>(entities[index].is_wide()) |
                    (interior.contains(entities[index].position) ? 0 : 1);
  }

  source.router.clear_outboxes();
  workspace.batch.reset_batch(entities);
  workspace.entities.assign(input.births.begin(), input.births.end());
  departed_indices.clear();
  const BoxFilter retained(source.successor != kNoIndex ? source.region.bounds : kEmptyBox);
  auto removed = input.removed_indices.begin();
  const auto removed_end = input.removed_indices.end();
  for (const uint32_t index : std::span(border_indices, border_count)) {
    while (removed != removed_end && *removed < index) departed_indices.push_back(*removed++);
    if (removed != removed_end && *removed == index) continue;
    const Entity& entity = entities[index];
    // A wide entity in a region that is not near lanes takes the movers' path, which rejects it.
    if (retained.contains(entity.position) && (source.region.is_near_lanes || !entity.is_wide())) {
      workspace.batch.select_entity(index);
    } else {
      departed_indices.push_back(index);
      workspace.entities.push_back(entity);
    }
  }
  departed_indices.insert(departed_indices.end(), removed, removed_end);
  source.router.route_batch(workspace.batch, source.successor_outbox);
  route_movers(source, workspace);
}

void EntityExchange::route_movers(Source& source, Workspace& workspace) const {
  const Region& region = source.region;
  const Box3 reachable = get_reachable_box(region, reach_);
  for (const Entity& entity : workspace.entities) {
    if (!reachable.contains(entity.position)) {
      throw Error(
          "entity {} moved to ({}, {}, {}) mm, more than the maximum displacement of {} mm from its region",
          entity.id, entity.position.x, entity.position.y, entity.position.z,
          get_max_displacement(region.is_near_lanes, reach_));
    }
    if (entity.is_wide() && !region.is_near_lanes)
      throw Error("entity {} is wide, but is not near lanes", entity.id);
  }
  workspace.batch.select_entities(workspace.entities);
  const size_t owned_count = source.router.route_batch(workspace.batch);
  if (owned_count != workspace.entities.size()) {
    throw Error("{} entities of region {:#x} moved to positions outside the walkable space and the lanes",
                workspace.entities.size() - owned_count, region.key);
  }
}

Bytes EntityExchange::encode_message(NodeId peer) {
  Receiver& receiver = receivers_.at(peer);
  std::vector<Entity>& entities = get_workspace().entities;
  entities.clear();
  for (const OutboxReference& input : receiver.inputs) {
    entities.insert(entities.end(), input.get_entities().begin(), input.get_entities().end());
  }
  Bytes payload;
  receiver.encoder.encode_set(entities, payload);
  return payload;
}

uint64_t EntityExchange::count_sent_entities() const {
  uint64_t count = 0;
  for (const auto& [peer, receiver] : receivers_) {
    for (const OutboxReference& input : receiver.inputs) count += input.get_entities().size();
  }
  return count;
}

uint64_t EntityExchange::count_received_entities() const {
  uint64_t count = 0;
  for (const auto& [peer, sender] : senders_) count += sender.entities.size();
  return count;
}

void EntityExchange::decode_message(const PeerMessage& message) {
  Sender& sender = senders_.at(message.peer);
  ByteReader reader(message.payload);
  apply_delta(reader, sender.entities);
  RouteBatch& batch = get_workspace().batch;
  batch.select_entities(sender.entities);
  sender.router.clear_outboxes();
  sender.router.route_batch(batch);
}

void EntityExchange::collect_target(size_t target, std::vector<Entity>& arrivals,
                                    std::vector<Entity>& ghosts) const {
  arrivals.clear();
  ghosts.clear();
  const BoxFilter owned(targets_[target].region.bounds);
  for (const OutboxReference& input : targets_[target].inputs) {
    for (const Entity& entity : input.get_entities()) {
      (owned.contains(entity.position) ? arrivals : ghosts).push_back(entity);
    }
  }
}

}  // namespace throng
