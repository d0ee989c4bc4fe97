#include "compiler/roads/road_cycles.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "compiler/disjoint_sets.h"

namespace throng {
namespace {

/// The movement into `start` that closes the shortest cycle of one-way streets, or kNoIndex.
uint32_t find_feeding_movement(const RoadNetwork& network,
                               std::span<const std::vector<MovementPlan>> movements, uint32_t start) {
  constexpr int32_t kMaxCycleLengthMm = 600'000;
  // The length up to the start of a street, and the movement into it.
  std::set<std::pair<int32_t, uint32_t>> queue;
  std::set<uint32_t> visited_streets;
  const auto expand_street = [&](uint32_t index, int32_t length_mm) {
    const Street& street = network.streets[index];
    if (street.opposite != kNoIndex || !visited_streets.insert(index).second) return;
    for (uint32_t choice = 0; choice < street.movements.count; ++choice) {
      const MovementPlan& plan = movements[index][choice];
      const int64_t total_mm = int64_t{length_mm} + street.length_mm + get_path_length_mm(plan.turns[0].path);
      if (!plan.is_u_turn() && !plan.is_bypass() && total_mm < kMaxCycleLengthMm)
        queue.emplace(total_mm, street.movements.first + choice);
    }
  };
  for (expand_street(start, 0); !queue.empty();) {
    const auto [length_mm, movement] = queue.extract(queue.begin()).value();
    if (network.movements[movement].to_street == start) return movement;
    expand_street(network.movements[movement].to_street, length_mm);
  }
  return kNoIndex;
}

/// The turn of `movement` into `to_lane`, or else into the nearest lane.
uint32_t find_nearest_turn(const RoadNetwork& network, uint32_t movement, uint32_t to_lane) {
  const Street& street = network.streets[network.movements[movement].from_street];
  const auto get_turn = [&](uint32_t lane) {
    return network.lanes[lane].turns.first + movement - street.movements.first;
  };
  return get_turn(std::ranges::min(street.lanes.list_indices(), {}, [&](uint32_t lane) {
    const Turn& turn = network.turns[get_turn(lane)];
    return std::pair(std::max(turn.to_lane, to_lane) - std::min(turn.to_lane, to_lane),
                     turn.wrong_lane_count);
  }));
}

/// `streets` are the connected streets of roundabouts.
bool is_small_ring(const RoadArrays& arrays, std::span<const uint32_t> streets) {
  constexpr int32_t kMaxShortestStreetMm = 20'000;
  // Bounds what a junction of the ring reads.
  constexpr int64_t kMaxRingLengthMm = 200'000;
  int64_t length_mm = 0;
  int32_t min_length_mm = INT32_MAX;
  std::multiset<uint32_t> starts;
  std::multiset<uint32_t> ends;
  for (const uint32_t index : streets) {
    const Street& street = arrays.streets[index];
    length_mm += street.length_mm;
    min_length_mm = std::min(min_length_mm, street.length_mm);
    starts.insert(street.start_junction);
    ends.insert(street.end_junction);
  }
  return starts == ends && streets.size() > 1 && min_length_mm < kMaxShortestStreetMm &&
         length_mm <= kMaxRingLengthMm;
}

}  // namespace

void mark_feeders(std::span<const std::vector<MovementPlan>> movements, ThreadPool& pool,
                  RoadArrays& arrays) {
  const RoadNetwork network = arrays.get_view();
  std::vector<uint32_t> feeding_movements(network.streets.size());
  pool.run_loop(feeding_movements.size(), [&](size_t street, size_t) {
    feeding_movements[street] = find_feeding_movement(network, movements, street);
  });
  for (Turn& turn : arrays.turns) {
    const uint32_t movement = feeding_movements[network.lanes[turn.to_lane].street];
    if (movement != kNoIndex &&
        network.movements[movement].from_street != network.lanes[turn.from_lane].street)
      turn.feeder = find_nearest_turn(network, movement, turn.to_lane);
  }
}

void add_small_rings(const RoadLayout& layout, RoadArrays& arrays) {
  DisjointSets junction_sets(arrays.junctions.size());
  std::vector<uint32_t> ring_streets;
  for (uint32_t index = 0; index < arrays.streets.size(); ++index) {
    const Street& street = arrays.streets[index];
    if (!layout.is_on_roundabout(index) || street.start_junction == kNoIndex ||
        street.end_junction == kNoIndex)
      continue;
    junction_sets.unite_sets(street.start_junction, street.end_junction);
    ring_streets.push_back(index);
  }
  std::map<uint32_t, std::vector<uint32_t>> roundabouts;
  for (const uint32_t street : ring_streets)
    roundabouts[junction_sets.find_root(arrays.streets[street].end_junction)].push_back(street);
  for (const auto& [root, streets] : roundabouts) {
    if (!is_small_ring(arrays, streets)) continue;
    for (const uint32_t street : streets)
      arrays.junctions[arrays.streets[street].end_junction].ring = arrays.streets[street].ring =
          arrays.rings.size();
    arrays.rings.push_back({append_slice(arrays.ring_streets, streets)});
  }
}

}  // namespace throng
