#include "model/vehicle/routes/road_delays.h"

#include <algorithm>

namespace throng {
namespace {

constexpr uint64_t kMillisecondsPerHour = 3'600'000;
/// Even a blocked queue is expected to move.
constexpr uint64_t kMinFlowPerHour = 60;
constexpr uint32_t kMaxQueueDelayMs = 10 * kMillisecondsPerHour;

/// Whether `other`, which crosses or merges with `turn`, makes its lane a rival. On the street of `turn`,
/// only another movement counts, and no U-turn.
bool is_rival_turn(const RoadNetwork& network, const Turn& turn, const Turn& other) {
  const Street& street = network.get_street(turn.from_lane);
  const Movement& movement = network.movements[other.movement];
  const bool is_ignored = street.lanes.contains(other.from_lane) &&
                          (other.movement == turn.movement || movement.to_street == street.opposite);
  return other.from_lane != turn.from_lane && other.wrong_lane_count == 0 && !movement.is_bypass() &&
         !is_ignored;
}

/// Replaces `lanes` with the rivals of `turn`.
void list_rival_lanes(const RoadNetwork& network, const Turn& turn, std::vector<uint32_t>& lanes) {
  lanes.clear();
  const auto add_turn = [&](const Turn& other) {
    if (is_rival_turn(network, turn, other)) lanes.push_back(other.from_lane);
  };
  for (const TurnConflict& conflict : network.get_conflicts(turn)) add_turn(network.turns[conflict.turn]);
  for (const Turn& other :
       network.junctions[network.get_street(turn.from_lane).end_junction].turns.select_from(network.turns)) {
    if (other.to_lane == turn.to_lane) add_turn(other);
  }
  std::ranges::sort(lanes);
  lanes.erase(std::ranges::unique(lanes).begin(), lanes.end());
}

}  // namespace

RoadDelayRules::RoadDelayRules(const RoadNetwork& network) : network_(network) {
  std::vector<uint32_t> lanes;
  for (const Turn& turn : network.turns) {
    if (turn.wrong_lane_count != 0) continue;
    list_rival_lanes(network, turn, lanes);
    const RoadSlice& own_lanes = network.get_street(turn.from_lane).lanes;
    const auto other_count = static_cast<uint32_t>(
        std::ranges::partition(lanes, [&](uint32_t lane) { return own_lanes.contains(lane); }).size());
    movement_lanes_.push_back(
        {turn.movement, turn.from_lane, static_cast<uint32_t>(lanes.size()) - other_count, other_count});
    rival_lanes_.insert(rival_lanes_.end(), lanes.begin(), lanes.end());
  }
}

RoadDelays RoadDelayRules::compute_delays(std::span<const LaneQueue> queues) const {
  RoadDelays delays = {std::vector<uint32_t>(network_.streets.size()),
                       std::vector<uint32_t>(network_.movements.size(), kMaxQueueDelayMs)};
  std::vector<uint32_t> lane_delays_ms(network_.lanes.size());
  while (!queues.empty()) {
    const uint32_t street = network_.lanes[queues[0].lane].street;
    const RoadSlice& lanes = network_.streets[street].lanes;
    size_t count = 0;
    uint64_t street_flow = 0;
    for (; count < queues.size() && lanes.contains(queues[count].lane); ++count)
      street_flow += queues[count].flow_per_hour;
    // A lane that few vehicles use could pass more, so its flow counts as at least the mean of its street.
    const uint64_t min_flow = std::max(street_flow / lanes.count, kMinFlowPerHour);
    for (const LaneQueue& queue : queues.first(count)) {
      lane_delays_ms[queue.lane] =
          std::min<uint64_t>(kDelayWeight * queue.size * kMillisecondsPerHour / kQueueUnitsPerVehicle /
                                 std::max(queue.flow_per_hour, min_flow),
                             kMaxQueueDelayMs);
      delays.street_delays_ms[street] += lane_delays_ms[queue.lane] / lanes.count;
    }
    queues = queues.subspan(count);
  }
  auto rival = rival_lanes_.begin();
  const auto take_longest_ms = [&](uint32_t count) {
    uint32_t longest_ms = 0;
    for (; count > 0; --count) longest_ms = std::max(longest_ms, lane_delays_ms[*rival++]);
    return longest_ms;
  };
  // A junction serves rival lanes in turn, so a vehicle from a shorter queue delays those in the longest, and
  // is charged with half of the difference. With all of it, the lanes beside a longer rival would have equal
  // delays whatever their own queues. Rival lanes of one street also block each other's lane changes.
  constexpr uint32_t kOwnStreetWeight = 2;
  for (const MovementLane& entry : movement_lanes_) {
    const uint32_t own_ms =
        lane_delays_ms[entry.lane] + kOwnStreetWeight * take_longest_ms(entry.own_rival_count);
    uint32_t& delay_ms = delays.movement_delays_ms[entry.movement];
    delay_ms = std::min(delay_ms, (own_ms + std::max(own_ms, take_longest_ms(entry.other_rival_count))) / 2);
  }
  return delays;
}

}  // namespace throng
