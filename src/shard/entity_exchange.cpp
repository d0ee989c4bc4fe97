#include "shard/entity_exchange.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "shard/region_state.h"

namespace throng {
namespace {

/// Bounds a thread's scratch memory when whole regions move.
constexpr size_t kMaxSelectionSize = 2048;

/// Routes all of `entities`, and returns how many of them the router's targets own.
template <typename Entities>
size_t route_in_chunks(EntityRouter& router, RouteSelection& selection, const Entities& entities) {
  size_t owned_count = 0;
  for (size_t begin = 0; begin < entities.size(); begin += kMaxSelectionSize) {
    selection.clear_selection();
    for (size_t index = begin; index < std::min<size_t>(begin + kMaxSelectionSize, entities.size()); ++index)
      selection.select_entity(entities[index]);
    owned_count += router.route_selection(selection);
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

void append_entities(std::vector<Entity>& output, std::span<const Entity> entities) {
  output.insert(output.end(), entities.begin(), entities.end());
}

/// Contains the entities of `region` after a step.
Box3 get_reachable_box(const Region& region, const Reach& reach) {
  return region.bounds.get_grown(get_max_displacement(region.is_near_lanes, reach));
}

}  // namespace

EntityExchange::EntityExchange(NodeId node, const Reach& reach) : node_(node), reach_(reach) {}

void EntityExchange::set_maps(const RegionMap& source_map, const RegionMap& target_map,
                              std::span<const BatchRange> batches) {
  sources_.clear();
  targets_.clear();
  for (const Region& region : source_map.get_regions()) {
    if (region.owner == node_) sources_.push_back({region});
  }
  for (const Region& region : target_map.get_regions()) {
    if (region.owner == node_) targets_.push_back({region});
  }
  batches_.assign(batches.size(), {});
  for (uint32_t batch = 0; batch < batches.size(); ++batch) {
    for (uint32_t target = batches[batch].begin; target < batches[batch].end; ++target)
      targets_.at(target).batch = batch;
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
  const Region* successor = target_map.find_region(source.region.key);
  if (successor != nullptr && successor->owner == node_ && successor->bounds == source.region.bounds) {
    source.successor = find_target(successor->key);
    source.interior = successor->bounds;
  }
  uint32_t outbox = kNoIndex;
  for (const uint32_t index : indices) {
    const Region& region = regions[index];
    const uint32_t batch = region.owner == node_ ? targets_[find_target(region.key)].batch : kNoIndex;
    auto& inputs = batch != kNoIndex ? batches_[batch].inputs : receivers_[region.owner].inputs;
    if (inputs.empty() || inputs.back().router != &source.router) {
      outbox = source.router.add_outbox();
      inputs.push_back({&source.router, outbox});
    }
    source.has_receivers |= batch == kNoIndex;
    source.router.add_target(region, get_reachable_box(source.region, reach_), reach_);
    if (source.successor != kNoIndex && batch == targets_[source.successor].batch) {
      source.successor_outbox = outbox;
    } else {
      source.interior = exclude_box(source.interior, region.bounds.get_grown(kInteractionRangeMm));
    }
  }
}

void EntityExchange::link_senders(const RegionMap& source_map) {
  std::map<NodeId, Sender> previous = std::exchange(senders_, {});
  for (const Target& target : targets_) {
    std::set<NodeId> peers;
    for (const uint32_t index : find_source_regions(source_map, target.region, reach_)) {
      peers.insert(source_map.get_regions()[index].owner);
    }
    peers.erase(node_);
    Batch& batch = batches_[target.batch];
    for (const NodeId peer : peers) {
      batch.has_senders = true;
      EntityRouter& router = senders_[peer].router;
      if (std::ranges::count(batch.inputs, &router, &OutboxReference::router) == 0)
        batch.inputs.push_back({&router, router.add_outbox()});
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
  for (size_t index = 0; index < entities.size(); ++index) {
    __builtin_prefetch(entities.data() + index + kPrefetchEntityCount);
    border_indices[border_count] = index;
    border_count +=
        static_cast<size_t>(entities[index].is_wide()) | (interior.contains(entities[index]) ? 0 : 1);
  }

  source.router.clear_outboxes();
  workspace.selection.clear_selection();
  workspace.movers.clear();
  for (const Entity& birth : input.births) workspace.movers.push_back(&birth);
  departed_indices.clear();
  const BoxFilter retained(source.successor != kNoIndex ? source.region.bounds : kEmptyBox);
  auto removed = input.removed_indices.begin();
  const auto removed_end = input.removed_indices.end();
  for (const uint32_t index : std::span(border_indices, border_count)) {
    while (removed != removed_end && *removed < index) departed_indices.push_back(*removed++);
    if (removed != removed_end && *removed == index) continue;
    const Entity& entity = entities[index];
    // A wide entity in a region that is not near lanes takes the movers' path, which rejects it.
    if (retained.contains(entity) && (source.region.is_near_lanes || !entity.is_wide())) {
      workspace.selection.select_entity(entity);
    } else {
      departed_indices.push_back(index);
      workspace.movers.push_back(&entity);
    }
  }
  departed_indices.insert(departed_indices.end(), removed, removed_end);
  source.router.route_selection(workspace.selection, source.successor_outbox);
  route_movers(source_index, workspace);
}

bool EntityExchange::is_within_reach(size_t source, const Entity& entity) const {
  const Region& region = sources_[source].region;
  return get_reachable_box(region, reach_).contains(entity.position) &&
         (region.is_near_lanes || !entity.is_wide());
}

void EntityExchange::route_movers(size_t source_index, Workspace& workspace) {
  Source& source = sources_[source_index];
  const Region& region = source.region;
  for (const Entity* mover : workspace.movers) {
    const Entity& entity = *mover;
    if (is_within_reach(source_index, entity)) continue;
    throw Error(
        "entity {} at ({}, {}, {}) mm is beyond the maximum displacement of {} mm from its region, or is "
        "wide but not near lanes",
        entity.id, entity.position.x, entity.position.y, entity.position.z,
        get_max_displacement(region.is_near_lanes, reach_));
  }
  const size_t owned_count = route_in_chunks(
      source.router, workspace.selection,
      workspace.movers | std::views::transform([](const Entity* mover) -> const Entity& { return *mover; }));
  if (owned_count != workspace.movers.size()) {
    throw Error("{} entities of region {:#x} moved to positions outside the walkable space and the lanes",
                workspace.movers.size() - owned_count, region.key);
  }
}

size_t EntityExchange::count_entities(std::span<const OutboxReference> inputs) {
  size_t count = 0;
  for (const OutboxReference& input : inputs)
    count += input.get_outbox().arrivals.size() + input.get_outbox().ghosts.size();
  return count;
}

Bytes EntityExchange::encode_message(NodeId peer) {
  Receiver& receiver = receivers_.at(peer);
  std::vector<Entity> entities;
  entities.reserve(count_entities(receiver.inputs));
  for (const OutboxReference& input : receiver.inputs) {
    append_entities(entities, input.get_outbox().arrivals);
    append_entities(entities, input.get_outbox().ghosts);
  }
  Bytes payload;
  receiver.encoder.encode_set(entities, payload);
  return payload;
}

uint64_t EntityExchange::count_sent_entities() const {
  uint64_t count = 0;
  for (const auto& [peer, receiver] : receivers_) count += count_entities(receiver.inputs);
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
  sender.router.clear_outboxes();
  route_in_chunks(sender.router, get_workspace().selection, sender.entities);
}

void EntityExchange::collect_batch(size_t batch, std::vector<Entity>& arrivals,
                                   std::vector<Entity>& ghosts) const {
  arrivals.clear();
  ghosts.clear();
  size_t ghost_count = 0;
  for (const OutboxReference& input : batches_[batch].inputs) ghost_count += input.get_outbox().ghosts.size();
  fit_capacity(ghosts, ghost_count);
  for (const OutboxReference& input : batches_[batch].inputs) {
    append_entities(arrivals, input.get_outbox().arrivals);
    append_entities(ghosts, input.get_outbox().ghosts);
  }
}

}  // namespace throng
