#include "model/vehicle/road_queues.h"

#include <algorithm>
#include <map>

#include "entity/congestion_schedule.h"
#include "model/core/subsystem_id.h"

// The key of a sum is a link. Its high half is the queue, and its low half the flow, in the units of Queue.
// With kImmobileKeyBit, the sum is the link's number of immobile vehicles. With kTrappedKeyBit, the key is a
// component, and the sum is its number of trapped vehicles.
// The bytes are three varints for each queue: the increase of the link index, the size plus kImmobileUnit for
// each immobile vehicle, and the flow.

namespace throng {
namespace {

constexpr uint64_t kQueueUnitsPerVehicle = 64;
constexpr uint64_t kMillisecondsPerHour = 3'600'000;
/// The flow is measured on this much of the end of a link.
constexpr int32_t kFlowLengthMm = 6 * kVehicleSpacingMm;
/// A new queue starts from the flow of a lane, and even a blocked one is expected to move.
constexpr uint64_t kInitialFlowPerHour = 1800;
constexpr uint64_t kMinFlowPerHour = 60;
constexpr uint64_t kMinQueueSize = kQueueUnitsPerVehicle * 3 / 4;
constexpr uint64_t kImmobileKeyBit = uint64_t{1} << 32;
constexpr uint64_t kTrappedKeyBit = uint64_t{1} << 33;
constexpr uint64_t kImmobileUnit = uint64_t{1} << 30;
constexpr uint64_t kMaxDelayMs = 10 * kMillisecondsPerHour;

/// Each further this many links times destinations lengthen the sampling period by one table.
constexpr uint64_t kSearchSizePerTable = uint64_t{1} << 18;
constexpr uint64_t kMaxPeriodTableCount = 12;

struct Queue {
  /// Each vehicle counts with the share by which it is below the speed limit.
  uint64_t size = 0;
  uint64_t flow_per_hour = 0;
  uint64_t immobile_count = 0;
};

/// By link.
std::map<uint64_t, Queue> decode_queues(const RoadNetwork& network, ByteSpan bytes) {
  std::map<uint64_t, Queue> queues;
  uint64_t link = 0;
  for (ByteReader reader(bytes); !reader.get_remaining().empty();) {
    link += reader.read_varint();
    if (link >= network.links.size())
      throw CorruptDataError("a queue is on link {} of {}", link, network.links.size());
    const uint64_t size = reader.read_varint();
    queues[link] = {size % kImmobileUnit, reader.read_varint(), size / kImmobileUnit};
  }
  return queues;
}

uint64_t compute_term(const RoadNetwork& network, const Vehicle& vehicle) {
  const Lane& lane = network.links[vehicle.link].lane;
  const int32_t remaining_mm = lane.length_mm - vehicle.offset_mm;
  int32_t max_step_mm = lane.max_step_mm;
  if (remaining_mm < 0) {
    const LanePath path = network.get_path(network.turns[vehicle.turn].lane);
    max_step_mm = path[find_segment(path, -remaining_mm)].max_step_mm;
  }
  const uint64_t size = kQueueUnitsPerVehicle * std::max(max_step_mm - vehicle.step_mm, 0) / max_step_mm;
  const bool is_leaving = remaining_mm >= 0 && remaining_mm < kFlowLengthMm;
  const uint64_t millimetres_per_hour = uint64_t{3600} * kTicksPerSecond * vehicle.step_mm;
  return size << 32 | (is_leaving ? millimetres_per_hour / std::min(kFlowLengthMm, lane.length_mm) : 0);
}

uint64_t count_slots(const Link& link, int32_t from_offset_mm) {
  return (link.lane.length_mm - from_offset_mm) / kVehicleSpacingMm + 1;
}

/// The links of the components in which trapped vehicles leave at most the one slot that no vehicle may
/// enter. `trapped_counts` is by component.
std::vector<uint32_t> list_links_of_full_components(const VehicleRouter& router, uint32_t state,
                                                    const std::map<uint32_t, uint64_t>& trapped_counts) {
  if (trapped_counts.empty()) return {};
  const RoadNetwork& network = router.get_network(state);
  const auto components = router.find_components(state);
  const auto get_component = [&](uint32_t link) {
    return components != nullptr ? (*components)[link] : network.links[link].component;
  };
  std::vector<uint32_t> links;
  std::map<uint32_t, uint64_t> slot_counts;
  for (uint32_t link = 0; link < network.links.size(); ++link) {
    if (!trapped_counts.contains(get_component(link))) continue;
    links.push_back(link);
    slot_counts[get_component(link)] += count_slots(network.links[link], network.find_entry_offset_mm(link));
  }
  // A vehicle without a route also makes way onto links from which it can return only after a closure.
  for (const uint32_t link : links) {
    for (const uint32_t turn : std::views::iota(network.links[link].first_turn) |
                                   std::views::take(network.links[link].turn_count)) {
      const uint32_t to_link = network.turns[turn].to_link;
      if (to_link != kNoIndex && get_component(to_link) != get_component(link) &&
          network.links[to_link].component == network.links[link].component &&
          is_turn_open(network, turn, router.get_closures(state)))
        slot_counts[get_component(link)] = UINT64_MAX;
    }
  }
  std::erase_if(links, [&](uint32_t link) {
    return trapped_counts.at(get_component(link)) + 1 < slot_counts[get_component(link)];
  });
  return links;
}

Tick compute_sample_period_ticks(const RoadNetwork& network) {
  const uint64_t search_size = uint64_t{network.links.size()} * network.destinations.size();
  return kCongestionIntervalTicks * std::min(1 + search_size / kSearchSizePerTable, kMaxPeriodTableCount);
}

}  // namespace

bool is_queue_sample_due(const RoadNetwork& network, Tick tick) {
  return tick % compute_sample_period_ticks(network) == 0;
}

Tick compute_queue_sample_tick(const RoadNetwork& network, Tick tick) {
  const Tick latest_tick = tick - std::min(tick, kCongestionLagTicks);
  return latest_tick - latest_tick % compute_sample_period_ticks(network);
}

void add_queue_terms(const RoadNetwork& network, std::span<const Vehicle> vehicles, KeyedSums& sums) {
  uint64_t sum = 0;
  for (size_t index = 0; index < vehicles.size(); ++index) {
    const Vehicle& vehicle = vehicles[index];
    if (vehicle.owned_index != kNoIndex && !network.links[vehicle.link].is_origin()) {
      sum += compute_term(network, vehicle);
      if (vehicle.has_flag(kImmobileFlag))
        sums.add_term(make_congestion_key(SubsystemId::kVehicles, kImmobileKeyBit | vehicle.link), 1);
    }
    if (sum != 0 && (index + 1 == vehicles.size() || vehicles[index + 1].link != vehicle.link))
      sums.add_term(make_congestion_key(SubsystemId::kVehicles, vehicle.link), std::exchange(sum, 0));
  }
}

void add_trapped_term(uint32_t component, KeyedSums& sums) {
  sums.add_term(make_congestion_key(SubsystemId::kVehicles, kTrappedKeyBit | component), 1);
}

void add_birth_queue_term(const Turn& turn, uint32_t count, KeyedSums& sums) {
  constexpr uint32_t kMaxCount = 30;
  if (turn.to_link == kNoIndex) return;
  sums.add_term(make_congestion_key(SubsystemId::kVehicles, turn.to_link),
                kQueueUnitsPerVehicle * std::min(count, kMaxCount) << 32);
}

Bytes encode_road_queues(const VehicleRouter& router, uint32_t index, std::span<const KeyedSums::Entry> sums,
                         ByteSpan previous_bytes) {
  const RoadNetwork& network = router.get_network(0);
  const Tick sample_tick = index * kCongestionIntervalTicks;
  if (!is_queue_sample_due(network, sample_tick)) return {previous_bytes.begin(), previous_bytes.end()};
  // The size follows a sample by a half. The flow, which is that of a few vehicles, follows by a quarter.
  std::map<uint64_t, Queue> queues = decode_queues(network, previous_bytes);
  for (auto& [link, queue] : queues) queue = {queue.size / 2, queue.flow_per_hour * 3 / 4};
  std::map<uint32_t, uint64_t> trapped_counts;
  for (const auto& [key, sum] : sums) {
    if ((key & kTrappedKeyBit) != 0) {
      trapped_counts[key & ~kTrappedKeyBit] = sum;
      continue;
    }
    Queue& queue =
        queues.try_emplace(key & ~kImmobileKeyBit, Queue{0, kInitialFlowPerHour * 3 / 4}).first->second;
    if ((key & kImmobileKeyBit) != 0) {
      queue.immobile_count = sum;
    } else {
      queue.size += (sum >> 32) / 2;
      queue.flow_per_hour += static_cast<uint32_t>(sum) / 4;
    }
  }
  for (const uint32_t link :
       list_links_of_full_components(router, router.find_state(sample_tick), trapped_counts))
    queues[link].immobile_count = count_slots(network.links[link], 0);
  Bytes bytes;
  uint64_t previous_link = 0;
  for (const auto& [link, queue] : queues) {
    if (queue.size < kMinQueueSize && queue.immobile_count == 0) continue;
    append_varint(bytes, link - std::exchange(previous_link, link));
    append_varint(bytes, queue.size + kImmobileUnit * queue.immobile_count);
    append_varint(bytes, queue.flow_per_hour);
  }
  return bytes;
}

BlockedLinks decode_blocked_links(const RoadNetwork& network, ByteSpan bytes) {
  BlockedLinks blocked_links;
  for (const auto& [link, queue] : decode_queues(network, bytes)) {
    if (queue.immobile_count == 0) continue;
    const int32_t length_mm = network.links[link].lane.length_mm;
    blocked_links[link] = length_mm - static_cast<int32_t>(std::min<uint64_t>(
                                          queue.immobile_count * kVehicleSpacingMm, length_mm + 1));
  }
  return blocked_links;
}

std::vector<uint32_t> compute_turn_delays_ms(const RoadNetwork& network, ByteSpan bytes) {
  if (bytes.empty()) return {};
  std::vector<uint32_t> link_delays_ms(network.links.size());
  std::vector<bool> is_blocked(network.links.size());
  for (const auto& [link, queue] : decode_queues(network, bytes)) {
    is_blocked[link] = queue.immobile_count > 0;
    link_delays_ms[link] = std::min(kDelayWeight * queue.size * kMillisecondsPerHour / kQueueUnitsPerVehicle /
                                        std::max(queue.flow_per_hour, kMinFlowPerHour),
                                    kMaxDelayMs);
  }
  // A junction serves its streets in turn, so a vehicle from a shorter queue delays those in the longest one.
  std::vector<uint32_t> slowest_links(network.junction_turn_counts.size(), kNoIndex);
  const auto get_delay_ms = [&](uint32_t link) { return link == kNoIndex ? 0 : link_delays_ms[link]; };
  for (uint32_t link = 0; link < network.links.size(); ++link) {
    const uint32_t junction = network.links[link].end_junction;
    if (junction != kNoIndex && !is_blocked[link] &&
        link_delays_ms[link] > get_delay_ms(slowest_links[junction]))
      slowest_links[junction] = link;
  }
  std::vector<uint32_t> turn_delays_ms;
  turn_delays_ms.reserve(network.turns.size());
  for (const Turn& turn : network.turns) {
    const Link& link = network.links[turn.from_link];
    const uint32_t slowest_link = link.end_junction == kNoIndex ? kNoIndex : slowest_links[link.end_junction];
    const bool is_competing = !is_blocked[turn.from_link] && slowest_link != kNoIndex &&
                              network.links[slowest_link].carriageway != link.carriageway;
    turn_delays_ms.push_back(
        get_delay_ms(turn.to_link) + get_delay_ms(turn.bypassed_link) +
        (is_competing ? link_delays_ms[slowest_link] - link_delays_ms[turn.from_link] : 0));
  }
  return turn_delays_ms;
}

}  // namespace throng
