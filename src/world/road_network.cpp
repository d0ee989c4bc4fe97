#include "world/road_network.h"

#include <vector>

namespace throng {

bool RoadNetwork::is_open(const JunctionDetour& detour, const ClosureState& closures) const {
  if (!are_open(detour.closables, closures)) return false;
  std::vector<bool> is_reached(size_t{2} * detour.arcs.count);
  is_reached[detour.from_node] = true;
  for (bool has_changed = true; has_changed && !is_reached[detour.to_node];) {
    has_changed = false;
    for (const JunctionArc& arc : detour.arcs.select_from(junction_arcs)) {
      if (is_reached[arc.from_node] && !is_reached[arc.to_node] && are_open(arc.closables, closures))
        is_reached[arc.to_node] = has_changed = true;
    }
  }
  return is_reached[detour.to_node];
}

bool RoadNetwork::is_on_routes(uint32_t node, uint32_t movement, const ClosureState& closures) const {
  const auto is_usable = [&](uint32_t index) {
    return get_successor(node, index) != kNoIndex && is_open(movements[index].closables, closures);
  };
  for (uint32_t index = movement; movements[index].is_bypass();) {
    index = movements[index].shorter_movement;
    if (is_usable(index)) return false;
  }
  return is_usable(movement);
}

uint32_t RoadNetwork::compute_travel_ms(const Street& street, int32_t offset_mm) const {
  int64_t time_ms = 0;
  for (const SpeedLimit& limit : get_speed_limits(street) | std::views::reverse) {
    if (limit.offset_mm >= offset_mm) continue;
    time_ms += int64_t{offset_mm - limit.offset_mm} * (1000 / kTicksPerSecond) / limit.step_mm;
    offset_mm = limit.offset_mm;
  }
  return static_cast<uint32_t>(std::min<int64_t>(time_ms, INT32_MAX));
}

// The lanes of both directions have one segment for each segment of the centre line.
int32_t RoadNetwork::find_opposite_offset_mm(const Street& street, int32_t offset_mm) const {
  const LanePath path = get_path(lanes[street.lanes.first]);
  const LanePath opposite_path = get_path(lanes[streets[street.opposite].lanes.first]);
  const size_t index = find_segment(path, offset_mm);
  const LaneSegment& opposite = opposite_path[opposite_path.size() - 1 - index];
  const int64_t along_mm = offset_mm - path[index].offset_mm;
  return opposite.get_end_offset_mm() -
         static_cast<int32_t>(along_mm * opposite.length_mm / path[index].length_mm);
}

FixedPhase RoadNetwork::find_fixed_phase(const Junction& junction, uint32_t second) const {
  const std::span<const uint32_t> ends =
      phase_end_seconds.subspan(junction.first_phase_end, junction.phase_count);
  const uint32_t cycle_second = (second + ends.back() - junction.offset_seconds) % ends.back();
  const auto phase = static_cast<uint32_t>(std::ranges::upper_bound(ends, cycle_second) - ends.begin());
  return {phase, cycle_second - (phase == 0 ? 0 : ends[phase - 1])};
}

RoadNetwork view_road_network(const WorldFile& file) {
  RoadNetwork network;
  network.header = ByteReader(file.get_section_bytes(kRoadHeaderSection)).read_value<RoadHeader>();
  visit_road_sections([&]<typename T>(std::string_view name,
                                      std::span<const T>& array) { array = file.get_section<T>(name); },
                      network);
  return network;
}

}  // namespace throng
