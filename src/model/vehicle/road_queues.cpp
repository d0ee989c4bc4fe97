#include "model/vehicle/road_queues.h"

#include <algorithm>
#include <map>

#include "entity/congestion_schedule.h"
#include "model/congestion_table.h"

// The key of a sum is a link. Its high half is the queue, and its low half the flow, in the units of Queue.
// The link count plus the index of a RoadBottleneck is the key of the vehicles before it that are in no
// queue. The bytes are three varints for each queue: the increase of the link index, the size and the flow.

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
/// With a shorter queue, the flow through a bottleneck is its demand and not its capacity.
constexpr uint64_t kMinSaturatedQueueSize = 4 * kQueueUnitsPerVehicle;
/// Added to the size of a queue whose first vehicle cannot leave the stop line until a road or an exit opens.
constexpr uint64_t kBlockedSize = uint64_t{1} << 30;
constexpr uint64_t kMaxDelayMs = 10 * kMillisecondsPerHour;

/// Each further this many links times destinations lengthen the sampling period by one table.
constexpr uint64_t kSearchSizePerTable = uint64_t{1} << 18;
constexpr uint64_t kMaxPeriodTableCount = 12;

struct Queue {
  /// Each vehicle counts with the share by which it is below the speed limit.
  uint64_t size = 0;
  uint64_t flow_per_hour = 0;
};

/// By link.
std::map<uint64_t, Queue> decode_queues(const RoadNetwork& network, ByteSpan bytes) {
  std::map<uint64_t, Queue> queues;
  uint64_t link = 0;
  for (ByteReader reader(bytes); !reader.get_remaining().empty();) {
    link += reader.read_varint();
    if (link >= network.links.size())
      throw CorruptDataError("a queue is on link {} of {}", link, network.links.size());
    queues[link] = {reader.read_varint(), reader.read_varint()};
  }
  return queues;
}

bool is_blocking_link(const RoadNetwork& network, const Vehicle& vehicle) {
  return vehicle.has_flag(kImmobileFlag) && vehicle.offset_mm == network.links[vehicle.link].lane.length_mm;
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

/// The queue of each link in `sums`. Before a bottleneck, it is the queue that a vehicle will meet that
/// enters its streets now: those ahead, less those that leave while it drives there. The present queue would
/// lag behind the choices by that time, and the routes' shares would oscillate.
std::map<uint64_t, Queue> predict_queues(const RoadBottlenecks& bottlenecks,
                                         std::span<const KeyedSums::Entry> sums) {
  std::map<uint64_t, Queue> queues;
  const size_t link_count = bottlenecks.link_items.size();
  // By index of a bottleneck that has vehicles.
  std::map<uint64_t, uint64_t> moving_sizes;
  for (const auto& [key, sum] : sums) {
    if (key >= link_count) {
      moving_sizes[key - link_count] = sum;
      continue;
    }
    queues[key] = {(sum >> 32) % kBlockedSize, static_cast<uint32_t>(sum)};
    if (bottlenecks.link_items[key] != kNoIndex) moving_sizes.try_emplace(bottlenecks.link_items[key]);
  }
  for (const auto& [item, moving_size] : moving_sizes) {
    const RoadBottleneck& bottleneck = bottlenecks.items.at(item);
    const auto last_links = std::span(bottleneck.links).first(bottleneck.lane_count);
    Queue total;
    for (const uint32_t link : bottleneck.links) total.size += std::exchange(queues[link].size, 0);
    for (const uint32_t link : last_links) total.flow_per_hour += queues[link].flow_per_hour;
    if (total.size < kMinSaturatedQueueSize) total.flow_per_hour = bottleneck.capacity_per_hour;
    const uint64_t leaving_size = kQueueUnitsPerVehicle *
                                  std::min(total.flow_per_hour, bottleneck.capacity_per_hour) *
                                  bottleneck.travel_ms / kMillisecondsPerHour;
    total.size = std::max(total.size + moving_size, leaving_size) - leaving_size;
    for (const uint32_t link : last_links)
      queues[link] = {total.size / last_links.size(), total.flow_per_hour / last_links.size()};
  }
  return queues;
}

}  // namespace

bool is_queue_sample_due(const RoadNetwork& network, Tick tick) {
  const uint64_t search_size = uint64_t{network.links.size()} * network.destinations.size();
  return tick % (kCongestionIntervalTicks *
                 std::min(1 + search_size / kSearchSizePerTable, kMaxPeriodTableCount)) ==
         0;
}

void add_queue_terms(const RoadNetwork& network, const RoadBottlenecks& bottlenecks,
                     std::span<const Vehicle> vehicles, KeyedSums& sums) {
  uint64_t sum = 0;
  for (size_t index = 0; index < vehicles.size(); ++index) {
    const Vehicle& vehicle = vehicles[index];
    if (vehicle.owned_index != kNoIndex && !network.links[vehicle.link].is_origin()) {
      const uint64_t term = compute_term(network, vehicle);
      sum += term + (is_blocking_link(network, vehicle) ? kBlockedSize << 32 : 0);
      if (const uint32_t item = bottlenecks.link_items[vehicle.link]; item != kNoIndex)
        sums.add_term(make_congestion_key(CongestionSection::kVehicles, network.links.size() + item),
                      kQueueUnitsPerVehicle - (term >> 32));
    }
    if (sum != 0 && (index + 1 == vehicles.size() || vehicles[index + 1].link != vehicle.link))
      sums.add_term(make_congestion_key(CongestionSection::kVehicles, vehicle.link), std::exchange(sum, 0));
  }
}

void add_birth_queue_term(const Turn& turn, uint32_t count, KeyedSums& sums) {
  constexpr uint32_t kMaxCount = 30;
  if (turn.to_link == kNoIndex) return;
  sums.add_term(make_congestion_key(CongestionSection::kVehicles, turn.to_link),
                kQueueUnitsPerVehicle * std::min(count, kMaxCount) << 32);
}

Bytes encode_road_queues(const RoadNetwork& network, const RoadBottlenecks& bottlenecks, uint32_t index,
                         std::span<const KeyedSums::Entry> sums, ByteSpan previous_bytes) {
  if (!is_queue_sample_due(network, index * kCongestionIntervalTicks))
    return {previous_bytes.begin(), previous_bytes.end()};
  // The size follows a sample by a half. The flow, which is that of a few vehicles, follows by a quarter.
  std::map<uint64_t, Queue> queues = decode_queues(network, previous_bytes);
  for (auto& [link, queue] : queues) queue = {queue.size % kBlockedSize / 2, queue.flow_per_hour * 3 / 4};
  for (const auto& [link, sample] : predict_queues(bottlenecks, sums)) {
    Queue& queue = queues.try_emplace(link, Queue{0, kInitialFlowPerHour * 3 / 4}).first->second;
    queue.size += sample.size / 2;
    queue.flow_per_hour += sample.flow_per_hour / 4;
  }
  for (const auto& [key, sum] : sums) {
    if (sum >> 32 >= kBlockedSize) queues[key].size += kBlockedSize;
  }
  // A destination on the link may still be reachable.
  for (const Arrival& arrival : network.arrivals) {
    if (const auto entry = queues.find(arrival.link); entry != queues.end() && arrival.turn == kNoIndex)
      entry->second.size %= kBlockedSize;
  }
  Bytes bytes;
  uint64_t previous_link = 0;
  for (const auto& [link, queue] : queues) {
    if (queue.size < kMinQueueSize) continue;
    append_varint(bytes, link - std::exchange(previous_link, link));
    append_varint(bytes, queue.size);
    append_varint(bytes, queue.flow_per_hour);
  }
  return bytes;
}

std::vector<uint32_t> compute_turn_delays_ms(const RoadNetwork& network, ByteSpan bytes) {
  if (bytes.empty()) return {};
  std::vector<uint32_t> link_delays_ms(network.links.size());
  std::vector<bool> is_blocked(network.links.size());
  for (const auto& [link, queue] : decode_queues(network, bytes)) {
    is_blocked[link] = queue.size >= kBlockedSize;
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
