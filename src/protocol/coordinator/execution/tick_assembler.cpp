#include "protocol/coordinator/execution/tick_assembler.h"

#include "shard/layout.h"

namespace throng {

PlannedMap::PlannedMap(RegionMapPointer region_map, const RegionMapPointer& previous,
                       const std::map<NodeId, std::string>& hosts)
    : map(std::move(region_map)),
      encoding(previous ? encode_region_map(*map, *previous) : encode_region_map(*map)),
      changes(previous ? count_map_changes(*previous, *map) : RegionMapChanges()),
      layout{.regions = list_placements(*map)} {
  for (const Region& region : map->get_regions()) {
    ++owned_region_counts[region.owner];
    region_key_hash += mix_bits(region.key);
    for (const NodeId node : {region.owner, region.replica}) layout.hosts.try_emplace(node, hosts.at(node));
    THRONG_CHECK(hosts.at(region.owner) != hosts.at(region.replica));
  }
}

TickAssembler::TickAssembler(Generation generation, Tick first_tick, const TickSummary& previous,
                             Epoch first_epoch, std::shared_ptr<const PlannedMap> first_map)
    : generation_(generation),
      next_tick_(first_tick),
      previous_state_(previous.state),
      progress_(previous.progress) {
  const size_t share_count = first_map->owned_region_counts.size();
  epochs_.add_epoch({first_epoch, first_tick, {std::move(first_map), share_count}});
}

void TickAssembler::add_epoch(Tick first_tick, std::shared_ptr<const PlannedMap> map) {
  size_t share_count = map->owned_region_counts.size();
  for (const auto& [owner, count] : get_last_map().owned_region_counts) {
    share_count += map->owned_region_counts.contains(owner) ? 0 : 1;
  }
  epochs_.add_epoch({Epoch(get_last_epoch() + 1), first_tick, {std::move(map), share_count}});
}

void TickAssembler::add_shares(ByteSpan bytes) {
  auto next = partial_ticks_.end();
  decode_tick_shares(bytes, [&](const TickShare& share) {
    const auto entry = partial_ticks_.try_emplace(next, share.summary.tick);
    entry->second.sum += share;
    ++entry->second.share_count;
    next = std::next(entry);
  });
}

size_t TickAssembler::count_shares(Tick tick) const {
  const auto* const epoch = epochs_.find_epoch(tick);
  if (epoch == nullptr) throw Error("tick {} is reported after tick {}", tick, next_tick_ - 1);
  return tick == epoch->first_tick ? epoch->value.first_share_count
                                   : epoch->value.map->owned_region_counts.size();
}

void TickAssembler::verify_tick(const TickShare& tick, const PlannedMap& map) const {
  if (tick.region_count != map.layout.regions.size() || tick.region_key_hash != map.region_key_hash) {
    throw Error("the {} regions reported for tick {} do not tile its map of {}", tick.region_count,
                next_tick_, map.layout.regions.size());
  }
  const StateSummary& state = tick.summary.state;
  const StepTally& tally = tick.summary.tally;
  const uint64_t expected_count = previous_state_.agent_count + tally.birth_count - tally.removal_count;
  if (state.agent_count != expected_count) {
    throw Error("tick {} has {} agents, expected {}", next_tick_, state.agent_count, expected_count);
  }
  if (state.id_hash_sum != previous_state_.id_hash_sum + tally.id_hash_change) {
    throw Error("the entity IDs of tick {} do not balance against its births and removals", next_tick_);
  }
}

std::optional<AssembledTick> TickAssembler::take_tick() {
  const auto entry = partial_ticks_.find(next_tick_);
  if (entry == partial_ticks_.end() || entry->second.share_count < count_shares(next_tick_))
    return std::nullopt;
  const bool starts_epoch = epochs_.find_epoch(next_tick_)->epoch != get_current_epoch();
  epochs_.drop_earlier_epochs(next_tick_);
  verify_tick(entry->second.sum, get_current_map());
  AssembledTick tick{std::move(entry->second.sum.summary)};
  partial_ticks_.erase(entry);
  tick.summary.tick = next_tick_++;
  tick.summary.generation = generation_;
  previous_state_ = tick.summary.state;
  tick.summary.progress = progress_ = advance_progress_mark(progress_, tick.summary.tick, tick.summary.tally);
  if (std::exchange(is_first_tick_, false) || starts_epoch) {
    tick.layout = get_current_map().layout;
    tick.layout->epoch = get_current_epoch();
    tick.layout->first_tick = tick.summary.tick;
    tick.changes = get_current_map().changes;
  }
  return tick;
}

}  // namespace throng
