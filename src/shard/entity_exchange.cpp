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

}  // namespace

EntityExchange::EntityExchange(NodeId node, const Reach& reach, const RegionSet& sources,
                               const RegionSet& targets, ExchangeKind kind)
    : node_(node),
      reach_(reach),
      batch_inputs_(targets.batches.size()),
      halo_inputs_(targets.halo.batches.size()) {
  Linker linker = {targets, kind, list_local_targets(targets, kind.has_decision)};
  for (const RegionBatch& batch : sources.batches) {
    producers_.emplace_back();
    for (uint32_t source = batch.begin; source < batch.end; ++source)
      link_source(sources.regions[source], linker);
  }
  for (auto& [peer, inputs] : linker.receivers) {
    peers_.receivers.push_back(peer);
    receiver_inputs_.push_back(std::move(inputs));
  }
  kind.has_peers ? link_senders(*sources.map, linker) : link_halo(sources.halo, linker);
}

std::vector<EntityExchange::LocalTarget> EntityExchange::list_local_targets(const RegionSet& targets,
                                                                            bool has_decision) {
  std::vector<LocalTarget> local_targets;
  for (size_t batch = 0; batch < targets.batches.size(); ++batch) {
    for (uint32_t index = targets.batches[batch].begin; index < targets.batches[batch].end; ++index) {
      local_targets.push_back(
          {get_target_boxes(targets.regions[index], reach_, {0, has_decision}), &batch_inputs_[batch]});
    }
  }
  const Halo& halo = targets.halo;
  for (size_t batch = 0; batch < halo.batches.size(); ++batch) {
    for (uint32_t index = halo.batches[batch].begin; index < halo.batches[batch].end; ++index) {
      const HaloRegion& part = halo.regions[index];
      local_targets.push_back(
          {get_halo_target_boxes(*part.region, part.stepped, reach_, has_decision), &halo_inputs_[batch]});
    }
  }
  return local_targets;
}

uint32_t EntityExchange::link_last_producer(std::vector<Input>& inputs) {
  const auto producer = static_cast<uint32_t>(producers_.size() - 1);
  if (inputs.empty() || inputs.back().producer != producer)
    inputs.push_back({producers_.back().link_count++, producer});
  return inputs.back().link;
}

void EntityExchange::link_source(const Region& region, Linker& linker) {
  const RegionSet& targets = linker.targets;
  Source& source = sources_.emplace_back(
      Source{&region, get_source_boxes(region, reach_), targets.find_same_region(region)});
  if (source.successor != kNoIndex) source.interior = region.bounds;
  const auto link_target = [&](const TargetBoxes& boxes, std::vector<Input>& inputs, bool is_copy) {
    const uint32_t transfer = link_last_producer(inputs);
    source.router.add_target(boxes, source.boxes, reach_, transfer, is_copy);
    if (source.successor != kNoIndex && &inputs == linker.local_targets[source.successor].inputs) {
      source.successor_transfer = transfer;
      return;
    }
    for (const Box3& box : boxes.get_boxes(RangeClass::kNarrow).list_boxes())
      source.interior = exclude_box(source.interior, box);
  };
  const std::vector<Region>& regions = targets.map->get_regions();
  const ReadScope scope = linker.kind.has_peers ? get_exchange_scope(*targets.map, linker.kind.has_decision)
                                                : ReadScope{0, false};
  std::vector<uint32_t> indices = find_target_regions(region, *targets.map, reach_, scope, linker.can_reach);
  std::ranges::stable_sort(indices, {}, [&](uint32_t index) { return regions[index].owner; });
  for (const uint32_t index : indices) {
    const Region& target = regions[index];
    if (target.owner == node_) {
      const LocalTarget& local = linker.local_targets[targets.find_index(target.key)];
      if (local.boxes.intersects(source.boxes)) link_target(local.boxes, *local.inputs, false);
    } else if (linker.kind.has_peers) {
      producers_.back().has_receivers = true;
      link_target(get_target_boxes(target, reach_, scope), linker.receivers[target.owner], false);
    }
  }
  for (const LocalTarget& halo : std::span(linker.local_targets).subspan(targets.regions.size())) {
    if (halo.boxes.intersects(source.boxes)) link_target(halo.boxes, *halo.inputs, linker.kind.has_peers);
  }
}

void EntityExchange::link_senders(const RegionMap& source_map, const Linker& linker) {
  const ReadScope scope = get_exchange_scope(*linker.targets.map, linker.kind.has_decision);
  std::map<NodeId, std::vector<const LocalTarget*>> senders;
  for (const Region& target : linker.targets.regions) {
    for (const uint32_t index :
         find_source_regions(source_map, get_target_boxes(target, reach_, scope), reach_))
      senders.try_emplace(source_map.get_regions()[index].owner);
  }
  senders.erase(node_);
  for (const LocalTarget& target : linker.local_targets) {
    for (const uint32_t index : find_source_regions(source_map, target.boxes, reach_)) {
      const auto sender = senders.find(source_map.get_regions()[index].owner);
      if (sender != senders.end() && (sender->second.empty() || sender->second.back() != &target))
        sender->second.push_back(&target);
    }
  }
  for (const auto& [peer, targets] : senders) {
    peers_.senders.push_back(peer);
    add_foreign_producer(kAnySource, targets);
  }
}

void EntityExchange::link_halo(const Halo& halo, const Linker& linker) {
  for (const HaloBatch& batch : halo.batches) {
    SteppedBoxes stepped;
    std::vector<SourceBoxes> sources;
    for (uint32_t index = batch.begin; index < batch.end; ++index) {
      stepped = stepped.get_union(halo.regions[index].stepped);
      sources.push_back(get_source_boxes(halo.regions[index].stepped, reach_));
    }
    const SourceBoxes all_sources = get_source_boxes(stepped, reach_);
    std::vector<const LocalTarget*> targets;
    for (const LocalTarget& target : linker.local_targets) {
      const auto is_linked = [&](const SourceBoxes& source) { return target.boxes.intersects(source); };
      if (is_linked(all_sources) && std::ranges::any_of(sources, is_linked)) targets.push_back(&target);
    }
    add_foreign_producer(all_sources, targets);
  }
}

void EntityExchange::add_foreign_producer(const SourceBoxes& boxes,
                                          std::span<const LocalTarget* const> targets) {
  producers_.emplace_back();
  EntityRouter& router = foreign_routers_.emplace_back();
  for (const LocalTarget* const target : targets)
    router.add_target(target->boxes, boxes, reach_, link_last_producer(*target->inputs));
}

void EntityExchange::route_source(size_t source_index, const SourceEntities& input,
                                  EntityTransferBuilder& transfers,
                                  std::vector<uint32_t>& departed_indices) const {
  const Source& source = sources_[source_index];
  thread_local ClassPositions selected;
  for (PositionColumns& columns : selected) columns.row_count = 0;
  // The births, and the entities that leave the source.
  std::vector<Entity> movers(input.births.begin(), input.births.end());
  departed_indices.clear();
  const Box3& retained = source.successor != kNoIndex ? source.region->bounds : kEmptyBox;
  // A wide entity in a region without lanes takes the movers' path, which rejects it.
  const SelectionRule rule = {retained, source.region->ranges.has_lanes() ? retained : kEmptyBox,
                              source.interior};
  for (size_t run = 0, begin = 0; run <= input.removed_indices.size(); ++run) {
    const bool is_last = run == input.removed_indices.size();
    const size_t end = is_last ? input.entities.size() : input.removed_indices[run];
    const size_t first_mover = departed_indices.size();
    select_positions(input.entities, begin, end, rule, selected, departed_indices);
    for (const uint32_t index : std::span(departed_indices).subspan(first_mover))
      movers.push_back(input.entities[index]);
    if (!is_last) departed_indices.push_back(end);
    begin = end + 1;
  }
  source.router.deliver_selection({input.entities, input.vehicles, transfers, source.successor_transfer},
                                  selected);
  route_movers(source_index, {transfers.retain_entities(std::move(movers)), input.vehicles, transfers});
}

bool EntityExchange::is_within_reach(size_t source, const Entity& entity) const {
  return sources_[source].boxes[static_cast<size_t>(get_range_class(entity))].contains(entity.position);
}

void EntityExchange::route_movers(size_t source_index, const EntityRouter::Delivery& movers) const {
  const Source& source = sources_[source_index];
  for (const Entity& entity : movers.entities) {
    if (is_within_reach(source_index, entity)) continue;
    throw Error(
        "entity {} at ({}, {}, {}) mm is beyond the maximum displacement of {} mm from its region, or is "
        "wide but not near lanes",
        entity.id, entity.position.x, entity.position.y, entity.position.z,
        get_range_class(entity) == RangeClass::kVehicle ? reach_.max_wide_displacement_mm
                                                        : reach_.max_displacement_mm);
  }
  const size_t arrival_count = source.router.deliver_entities(movers);
  if (arrival_count != movers.entities.size()) {
    throw Error("{} entities of region {:#x} moved to positions outside the walkable space and the lanes",
                movers.entities.size() - arrival_count, source.region->key);
  }
}

void EntityExchange::route_foreign_entities(size_t foreign_producer, std::span<const Entity> entities,
                                            EntityTransferBuilder& transfers) const {
  foreign_routers_[foreign_producer].deliver_entities({entities, std::nullopt, transfers});
}

}  // namespace throng
