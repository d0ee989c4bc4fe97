#include "model/vehicle/road_queues.h"

#include <algorithm>
#include <map>
#include <utility>

#include "entity/congestion_schedule.h"
#include "model/core/subsystem_id.h"

// The key of a sum is a lane. Its high half is the queue, and its low half the flow, in the units of
// LaneQueue. With kBlockedKeyBit, the sum is 1 plus the lane for which the head waits.
// The bytes are varints: the number of blocked lanes, the increase of the index of each, and then for each
// queue the increase of its lane's index, its size and its flow.

namespace throng {
namespace {

constexpr uint64_t kQueueUnitsPerVehicle = 64;
constexpr uint64_t kMillisecondsPerHour = 3'600'000;
/// The flow is measured on this much of the end of a lane.
constexpr int32_t kFlowLengthMm = 6 * kVehicleSpacingMm;
/// A new queue starts from the flow of a lane, and even a blocked one is expected to move.
constexpr uint64_t kInitialFlowPerHour = 1800;
constexpr uint64_t kMinFlowPerHour = 60;
constexpr uint64_t kMinQueueSize = kQueueUnitsPerVehicle * 3 / 4;
constexpr uint64_t kBlockedKeyBit = uint64_t{1} << 32;
constexpr uint64_t kMaxQueueDelayMs = 10 * kMillisecondsPerHour;

/// The time constants of the two averages. That of the flow spans a cycle of a signal.
constexpr Tick kSizeAverageTicks = 200;
constexpr Tick kFlowAverageTicks = 600;

/// Each further this many streets times destinations lengthen the sampling period by one table.
constexpr uint64_t kSearchSizePerTable = uint64_t{1} << 18;
constexpr uint64_t kMaxPeriodTableCount = 12;

struct LaneQueue {
  /// Each vehicle counts with the share by which it is below the speed limit.
  uint64_t size = 0;
  uint64_t flow_per_hour = kInitialFlowPerHour;
};

/// By lane.
std::map<uint64_t, LaneQueue> decode_lane_queues(const RoadNetwork& network, ByteSpan queue_bytes) {
  std::map<uint64_t, LaneQueue> queues;
  uint64_t lane = 0;
  for (ByteReader reader(queue_bytes); !reader.get_remaining().empty();) {
    lane += reader.read_varint();
    if (lane >= network.lanes.size())
      throw CorruptDataError("a queue is on lane {} of {}", lane, network.lanes.size());
    queues[lane] = {reader.read_varint(), reader.read_varint()};
  }
  return queues;
}

Tick compute_sample_period_ticks(const RoadNetwork& network) {
  const uint64_t search_size = uint64_t{network.streets.size()} * network.destinations.size();
  return kCongestionIntervalTicks * std::min(1 + search_size / kSearchSizePerTable, kMaxPeriodTableCount);
}

/// Moves the queues of `previous_bytes` towards those of `sums`, and appends the result to `bytes`.
void append_averaged_queues(const RoadNetwork& network, std::span<const KeyedSums::Entry> sums,
                            ByteSpan previous_bytes, Bytes& bytes) {
  // A sample is an instant, so it has at most half of the weight of a size, and a quarter of that of a flow.
  const Tick period_ticks = compute_sample_period_ticks(network);
  const uint64_t size_divisor = std::max<Tick>(kSizeAverageTicks / period_ticks, 2);
  const uint64_t flow_divisor = std::max<Tick>(kFlowAverageTicks / period_ticks, 4);
  std::map<uint64_t, LaneQueue> queues = decode_lane_queues(network, previous_bytes);
  for (const KeyedSums::Entry& entry : sums) queues.try_emplace(entry.key);
  auto entry = sums.begin();
  uint64_t previous_lane = 0;
  for (const auto& [lane, queue] : queues) {
    const uint64_t sum = entry != sums.end() && entry->key == lane ? entry++->sum : 0;
    const uint64_t size = (queue.size * (size_divisor - 1) + (sum >> 32)) / size_divisor;
    if (size < kMinQueueSize * 2 / size_divisor) continue;
    append_varint(bytes, lane - std::exchange(previous_lane, lane));
    append_varint(bytes, size);
    append_varint(bytes,
                  (queue.flow_per_hour * (flow_divisor - 1) + static_cast<uint32_t>(sum)) / flow_divisor);
  }
}

/// The lanes on the cycles of the graph that has one edge for each of `sums`; ascending.
std::vector<uint32_t> list_lanes_on_cycles(std::span<const KeyedSums::Entry> sums) {
  const auto find_successor = [&](size_t index) {
    const uint64_t key = kBlockedKeyBit | (sums[index].sum - 1);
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
      lanes.push_back(static_cast<uint32_t>(sums[index].key));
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

/// Whether `turn` crosses or merges with a turn for which `lane` is meant. On the turn's own street, only
/// another movement counts, and no U-turn.
bool is_rival_lane(const RoadNetwork& network, const Turn& turn, uint32_t lane) {
  const Street& street = network.get_street(turn.from_lane);
  return std::ranges::any_of(network.lanes[lane].turns.list_indices(), [&](uint32_t index) {
    const Turn& other = network.turns[index];
    const bool is_ignored =
        street.lanes.contains(lane) &&
        (other.movement == turn.movement || network.lanes[other.to_lane].street == street.opposite);
    return other.wrong_lane_count == 0 && !is_ignored && !network.movements[other.movement].is_bypass() &&
           (other.to_lane == turn.to_lane ||
            std::ranges::binary_search(network.get_conflicts(turn), index, {}, &TurnConflict::turn));
  });
}

/// A junction serves rival lanes in turn, so a vehicle from a shorter queue delays those in the longest, and
/// is charged with half of the difference. With all of it, the lanes beside a longer rival would have equal
/// delays whatever their own queues. Rival lanes of one street also block each other's lane changes.
uint32_t compute_turn_delay_ms(const RoadNetwork& network, const std::vector<uint32_t>& lane_delays_ms,
                               const Turn& turn) {
  constexpr uint32_t kOwnStreetWeight = 2;
  const Street& street = network.get_street(turn.from_lane);
  uint32_t own_street_ms = 0;
  uint32_t other_street_ms = 0;
  for (const uint32_t lane : network.junctions[street.end_junction].lanes.list_indices()) {
    uint32_t& rival_ms = street.lanes.contains(lane) ? own_street_ms : other_street_ms;
    if (lane_delays_ms[lane] > rival_ms && lane != turn.from_lane && is_rival_lane(network, turn, lane))
      rival_ms = lane_delays_ms[lane];
  }
  const uint32_t delay_ms = lane_delays_ms[turn.from_lane] + kOwnStreetWeight * own_street_ms;
  return (delay_ms + std::max(delay_ms, other_street_ms)) / 2;
}

/// The least over the lanes that are meant for `movement`.
uint32_t compute_movement_delay_ms(const RoadNetwork& network, const std::vector<uint32_t>& lane_delays_ms,
                                   uint32_t movement) {
  const Street& street = network.streets[network.movements[movement].from_street];
  uint32_t delay_ms = kMaxQueueDelayMs;
  for (const Lane& lane : street.lanes.select_from(network.lanes)) {
    const Turn& turn = network.turns[lane.turns.first + movement - street.movements.first];
    if (turn.wrong_lane_count == 0)
      delay_ms = std::min(delay_ms, compute_turn_delay_ms(network, lane_delays_ms, turn));
  }
  return delay_ms;
}

/// By lane. One that few vehicles use could pass more, so its flow counts as at least the mean of its street.
std::vector<uint32_t> compute_lane_delays_ms(const RoadNetwork& network, ByteSpan queue_bytes) {
  const std::map<uint64_t, LaneQueue> queues = decode_lane_queues(network, queue_bytes);
  std::vector<uint64_t> street_flows(network.streets.size());
  for (const auto& [lane, queue] : queues) street_flows[network.lanes[lane].street] += queue.flow_per_hour;
  std::vector<uint32_t> delays_ms(network.lanes.size());
  for (const auto& [lane, queue] : queues) {
    const uint64_t mean_flow =
        street_flows[network.lanes[lane].street] / network.get_street(lane).lanes.count;
    delays_ms[lane] = std::min(kDelayWeight * queue.size * kMillisecondsPerHour / kQueueUnitsPerVehicle /
                                   std::max({queue.flow_per_hour, mean_flow, kMinFlowPerHour}),
                               kMaxQueueDelayMs);
  }
  return delays_ms;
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

RoadDelays compute_road_delays(const RoadNetwork& network, ByteSpan queue_bytes) {
  if (queue_bytes.empty()) return {};
  RoadDelays delays = {std::vector<uint32_t>(network.streets.size()),
                       std::vector<uint32_t>(network.movements.size())};
  const std::vector<uint32_t> lane_delays_ms = compute_lane_delays_ms(network, queue_bytes);
  for (uint32_t lane = 0; lane < network.lanes.size(); ++lane)
    delays.street_delays_ms[network.lanes[lane].street] +=
        lane_delays_ms[lane] / network.get_street(lane).lanes.count;
  for (uint32_t index = 0; index < network.movements.size(); ++index)
    delays.movement_delays_ms[index] = compute_movement_delay_ms(network, lane_delays_ms, index);
  return delays;
}

}  // namespace throng
