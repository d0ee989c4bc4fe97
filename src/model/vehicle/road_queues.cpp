#include "model/vehicle/road_queues.h"

#include <algorithm>
#include <utility>

#include "entity/congestion_schedule.h"
#include "model/core/subsystem_id.h"

// The key of a sum is a lane. Its high half is the queue, and its low half the flow, in the units of
// LaneQueue. With kBlockedKeyBit, the low half is 1 plus the lane for which the head waits, and the high half
// is the same for the vehicle at its entry; each is 0 without such a vehicle.
// The bytes are varints: the number of blocked lanes, the increase of the index of each, and then for each
// queue the increase of its lane's index, its size and its flow.

namespace throng {
namespace {

/// The flow is measured on this much of the end of a lane.
constexpr int32_t kFlowLengthMm = 6 * kVehicleSpacingMm;
/// A new queue starts from the flow of a lane.
constexpr uint64_t kInitialFlowPerHour = 1800;
constexpr uint64_t kMinQueueSize = kQueueUnitsPerVehicle * 3 / 4;
constexpr uint64_t kBlockedKeyBit = uint64_t{1} << 32;

/// The time constants of the two averages. That of the flow spans a cycle of a signal.
constexpr Tick kSizeAverageTicks = 200;
constexpr Tick kFlowAverageTicks = 600;

/// Each further this many streets times searched destinations lengthen the sampling period by one table.
constexpr uint64_t kSearchSizePerTable = uint64_t{1} << 15;
constexpr uint64_t kMaxPeriodTableCount = 12;

Tick compute_sample_period_ticks(const RoadNetwork& network) {
  const uint64_t search_size =
      uint64_t{network.streets.size()} * std::min(network.destinations.size(), kMaxSearchedDestinationCount);
  return kCongestionIntervalTicks * std::min(1 + search_size / kSearchSizePerTable, kMaxPeriodTableCount);
}

/// Moves the queues of `previous_bytes` towards those of `sums`, and appends the result to `bytes`.
void append_averaged_queues(const RoadNetwork& network, std::span<const KeyedSums::Entry> sums,
                            ByteSpan previous_bytes, Bytes& bytes) {
  // A sample is an instant, so it has at most half of the weight of a size, and a quarter of that of a flow.
  const Tick period_ticks = compute_sample_period_ticks(network);
  const uint64_t size_divisor = std::max<Tick>(kSizeAverageTicks / period_ticks, 2);
  const uint64_t flow_divisor = std::max<Tick>(kFlowAverageTicks / period_ticks, 4);
  const std::vector<LaneQueue> queues = decode_lane_queues(network, previous_bytes);
  auto entry = sums.begin();
  uint64_t previous_lane = 0;
  for (auto next = queues.begin(); next != queues.end() || entry != sums.end();) {
    const LaneQueue queue = next != queues.end() && (entry == sums.end() || next->lane <= entry->key)
                                ? *next++
                                : LaneQueue{static_cast<uint32_t>(entry->key), 0, kInitialFlowPerHour};
    const uint64_t lane = queue.lane;
    const uint64_t sum = entry != sums.end() && static_cast<uint32_t>(entry->key) == lane ? entry++->sum : 0;
    const uint64_t size = (queue.size * (size_divisor - 1) + (sum >> 32)) / size_divisor;
    if (size < kMinQueueSize * 2 / size_divisor) continue;
    append_varint(bytes, lane - std::exchange(previous_lane, lane));
    append_varint(bytes, size);
    append_varint(bytes,
                  (queue.flow_per_hour * (flow_divisor - 1) + static_cast<uint32_t>(sum)) / flow_divisor);
  }
}

/// The lanes with a blocked head on the cycles of the graph that has one edge for each of `sums`; ascending.
std::vector<uint32_t> list_lanes_on_cycles(std::span<const KeyedSums::Entry> sums) {
  const auto get_head_term = [&](size_t index) { return static_cast<uint32_t>(sums[index].sum); };
  const auto find_successor = [&](size_t index) {
    const uint64_t term = get_head_term(index) != 0 ? get_head_term(index) : sums[index].sum >> 32;
    const uint64_t key = kBlockedKeyBit | (term - 1);
    const auto found = std::ranges::lower_bound(sums, key, {}, &KeyedSums::Entry::key);
    return found != sums.end() && found->key == key ? static_cast<size_t>(found - sums.begin()) : sums.size();
  };
  std::vector<uint32_t> lanes;
  // By index: the start of the walk that first reached it.
  std::vector<size_t> walk_starts(sums.size(), SIZE_MAX);
  for (size_t start = 0; start < sums.size(); ++start) {
    size_t index = start;
    for (; index < sums.size() && walk_starts[index] == SIZE_MAX; index = find_successor(index))
      walk_starts[index] = start;
    if (index == sums.size() || walk_starts[index] != start) continue;
    const size_t first = index;
    do {
      if (get_head_term(index) != 0) lanes.push_back(static_cast<uint32_t>(sums[index].key));
      index = find_successor(index);
    } while (index != first);
  }
  std::ranges::sort(lanes);
  return lanes;
}

/// The lane whose queue `vehicle` belongs to: the nearest one that is meant for its next movement. A queue
/// for a narrow street fills all lanes before the fork, and would otherwise delay every movement alike.
uint32_t find_queue_lane(const RoadNetwork& network, const Vehicle& vehicle) {
  if (vehicle.grants.is_empty() && vehicle.planned_turn == kNoIndex) return vehicle.lane;
  const uint32_t first_turn = network.lanes[vehicle.lane].turns.first;
  const uint32_t index =
      vehicle.grants.is_empty() ? vehicle.planned_turn - first_turn : vehicle.grants.get_first();
  const uint32_t lane_count = network.turns[first_turn + index].wrong_lane_count;
  for (const uint32_t lane : {vehicle.lane - lane_count, vehicle.lane + lane_count}) {
    if (network.get_street(vehicle.lane).lanes.contains(lane) &&
        network.turns[network.lanes[lane].turns.first + index].wrong_lane_count == 0)
      return lane;
  }
  return vehicle.lane;
}

}  // namespace

bool is_queue_sample_due(const RoadNetwork& network, Tick tick) {
  return tick % compute_sample_period_ticks(network) == 0;
}

void add_queue_term(const RoadNetwork& network, const Vehicle& vehicle, KeyedSums& sums) {
  const Street& street = network.get_street(vehicle.lane);
  const int32_t front_mm = vehicle.offset_mm + vehicle.length_mm;
  int32_t max_step_mm = street.max_step_mm;
  for (const SpeedLimit& limit : network.get_speed_limits(street)) {
    if (limit.offset_mm <= front_mm) max_step_mm = limit.step_mm;
  }
  const int32_t remaining_mm = street.length_mm - vehicle.offset_mm;
  // In a junction, a moving vehicle is limited by its turn, not by a queue.
  if (remaining_mm < 0 && vehicle.step_mm > 0) return;
  const uint64_t size = kQueueUnitsPerVehicle * std::max(max_step_mm - vehicle.step_mm, 0) / max_step_mm;
  const uint64_t millimetres_per_hour = uint64_t{3600} * kTicksPerSecond * vehicle.step_mm;
  const uint64_t flow_per_hour =
      remaining_mm < kFlowLengthMm ? millimetres_per_hour / std::min(kFlowLengthMm, street.length_mm) : 0;
  sums.add_term(make_congestion_key(SubsystemId::kVehicles, find_queue_lane(network, vehicle)),
                size << 32 | flow_per_hour);
}

void add_birth_queue_term(uint32_t lane, uint32_t count, KeyedSums& sums) {
  sums.add_term(make_congestion_key(SubsystemId::kVehicles, lane), kQueueUnitsPerVehicle * count << 32);
}

void add_blocked_term(uint32_t lane, uint32_t target_lane, KeyedSums& sums) {
  sums.add_term(make_congestion_key(SubsystemId::kVehicles, kBlockedKeyBit | lane), target_lane + 1);
}

void add_blocked_entry_term(uint32_t lane, uint32_t target_lane, KeyedSums& sums) {
  sums.add_term(make_congestion_key(SubsystemId::kVehicles, kBlockedKeyBit | lane),
                uint64_t{target_lane + 1} << 32);
}

Bytes encode_road_queues(const RoadNetwork& network, uint32_t index, std::span<const KeyedSums::Entry> sums,
                         ByteSpan previous_bytes) {
  const auto first_blocked = std::ranges::lower_bound(sums, kBlockedKeyBit, {}, &KeyedSums::Entry::key);
  const std::vector<uint32_t> blocked_lanes = list_lanes_on_cycles({first_blocked, sums.end()});
  Bytes bytes;
  append_varint(bytes, blocked_lanes.size());
  uint32_t previous_lane = 0;
  for (const uint32_t lane : blocked_lanes) append_varint(bytes, lane - std::exchange(previous_lane, lane));
  const ByteSpan previous_queues = RoadQueueSection(previous_bytes).queue_bytes;
  if (is_queue_sample_due(network, index * kCongestionIntervalTicks)) {
    append_averaged_queues(network, {sums.begin(), first_blocked}, previous_queues, bytes);
  } else {
    append_bytes(bytes, previous_queues);
  }
  if (bytes.size() == 1) bytes.clear();
  return bytes;
}

RoadQueueSection::RoadQueueSection(ByteSpan bytes) {
  if (bytes.empty()) return;
  ByteReader reader(bytes);
  uint64_t lane = 0;
  for (uint64_t count = reader.read_varint(); count > 0; --count) {
    lane += reader.read_varint();
    blocked_lanes.push_back(static_cast<uint32_t>(lane));
  }
  queue_bytes = reader.get_remaining();
}

std::vector<LaneQueue> decode_lane_queues(const RoadNetwork& network, ByteSpan queue_bytes) {
  std::vector<LaneQueue> queues;
  uint64_t lane = 0;
  for (ByteReader reader(queue_bytes); !reader.get_remaining().empty();) {
    lane += reader.read_varint();
    if (lane >= network.lanes.size())
      throw CorruptDataError("a queue is on lane {} of {}", lane, network.lanes.size());
    queues.push_back({static_cast<uint32_t>(lane), reader.read_varint(), reader.read_varint()});
  }
  return queues;
}

}  // namespace throng
