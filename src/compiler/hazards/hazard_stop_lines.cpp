#include "compiler/hazards/hazard_stop_lines.h"

#include "compiler/hazards/hazard_closables.h"

namespace throng {
namespace {

/// A sample of a lane covers the square within this distance, so consecutive samples leave no gap.
constexpr int32_t kLaneSampleSpacingMm = 500;
/// A vehicle that a hazard overtakes stops within this distance.
constexpr int32_t kMaxStopLineSpacingMm = 10'000;

void sample_lane(const Hazards& hazards, LanePath path, int32_t offset_mm, BlockingDelays& delays) {
  const Point3 point = path[find_segment(path, offset_mm)].compute_point(offset_mm);
  for (size_t index = 0; index < hazards.records.size(); ++index) {
    const Hazard& hazard = hazards.records[index];
    if (hazard.grid.is_blocking == 0) continue;
    Tick delay = kNoTick;
    for (const int32_t x : {point.x - kLaneSampleSpacingMm, point.x + kLaneSampleSpacingMm}) {
      for (const int32_t y : {point.y - kLaneSampleSpacingMm, point.y + kLaneSampleSpacingMm})
        delay = std::min(delay, hazards.find_delay(hazard, {x, y}));
    }
    if (delay != kNoTick && hazards.find_road_level_index(hazard, point.z) != kNoIndex)
      delays.add_delay(index, delay);
  }
}

BlockingDelays sample_street(const Hazards& hazards, const RoadNetwork& network, const Street& street,
                             int32_t offset_mm) {
  BlockingDelays delays;
  for (const Lane& lane : street.lanes.select_from(network.lanes))
    sample_lane(hazards, network.get_path(lane), offset_mm, delays);
  return delays;
}

std::vector<StopLine> list_stop_lines(const Hazards& hazards, const RoadNetwork& network,
                                      const Street& street, HazardClosableTable& closables) {
  const std::span<const StopLine> other_lines = network.get_stop_lines(street);
  std::vector<StopLine> lines(other_lines.begin(), other_lines.end());
  // A car can park only once its rear has left the junction.
  const auto add_line = [&](int32_t offset_mm, const BlockingDelays& delays) {
    if (const uint32_t closable = closables.add_closable(delays); closable != kNoIndex)
      lines.push_back({std::min(std::max(offset_mm, kMinStreetLengthMm), street.length_mm), closable});
  };
  // A run of equal delays has a line at its start, and lines for a car whose centre is at its start or its
  // end.
  BlockingDelays run_delays;
  int32_t line_offset_mm = 0;
  for (int32_t offset_mm = kLaneSampleSpacingMm; offset_mm <= street.length_mm;
       offset_mm += kLaneSampleSpacingMm) {
    const BlockingDelays delays = sample_street(hazards, network, street, offset_mm);
    if (delays == run_delays && offset_mm < line_offset_mm + kMaxStopLineSpacingMm) continue;
    if (delays != run_delays) {
      add_line(offset_mm - kLaneSampleSpacingMm + kVehicleHalfLengthMm, run_delays);
      add_line(offset_mm + kVehicleHalfLengthMm, delays);
    }
    add_line(offset_mm, delays);
    run_delays = delays;
    line_offset_mm = offset_mm;
  }
  add_line(street.length_mm, run_delays);
  std::ranges::stable_sort(lines, {}, &StopLine::offset_mm);
  return lines;
}

/// By movement. A car that waited at the start of the next street would still be in the junction.
std::vector<BlockingDelays> sample_movements(const Hazards& hazards, const RoadNetwork& network) {
  std::vector<BlockingDelays> delays(network.movements.size());
  for (const Turn& turn : network.turns) {
    for (int32_t offset_mm = 0; offset_mm <= turn.length_mm; offset_mm += kLaneSampleSpacingMm)
      sample_lane(hazards, network.get_path(turn), offset_mm, delays[turn.movement]);
  }
  for (const Street& street : network.streets) {
    for (int32_t offset_mm = 0; offset_mm < kMinStreetLengthMm; offset_mm += kLaneSampleSpacingMm) {
      const BlockingDelays street_delays = sample_street(hazards, network, street, offset_mm);
      for (const uint32_t movement : network.get_incoming_movements(street))
        delays[movement].add_delays(street_delays);
    }
  }
  return delays;
}

void extend_closable_slice(RoadSlice& slice, uint32_t closable, std::vector<uint32_t>& closables) {
  const std::span<const uint32_t> members = slice.select_from<uint32_t>(closables);
  std::vector<uint32_t> extended(members.begin(), members.end());
  extended.push_back(closable);
  slice = append_slice(closables, extended);
}

}  // namespace

void add_hazard_stop_lines(const Scenario& scenario, const Hazards& hazards, RoadArrays& arrays,
                           WorldFileWriter& writer) {
  if (!hazards.has_blocking()) return;
  uint32_t first_closable = 0;
  visit_closable_sections(scenario,
                          [&](const ObjectSection&, const auto& specs) { first_closable += specs.size(); });
  HazardClosableTable closables(hazards, first_closable);
  const RoadNetwork network = arrays.get_view();
  const std::vector<BlockingDelays> movement_delays = sample_movements(hazards, network);
  std::vector<StopLine> stop_lines;
  for (Street& street : arrays.streets)
    street.stop_lines = append_slice(stop_lines, list_stop_lines(hazards, network, street, closables));
  arrays.stop_lines = std::move(stop_lines);
  for (size_t movement = 0; movement < movement_delays.size(); ++movement) {
    const uint32_t closable = closables.add_closable(movement_delays[movement]);
    if (closable == kNoIndex) continue;
    ClosableCondition& condition = arrays.movements[movement].closables;
    extend_closable_slice(condition.direct, closable, arrays.closables);
    if (condition.detour != kNoIndex)
      extend_closable_slice(arrays.detours[condition.detour].closables, closable, arrays.closables);
  }
  closables.write_section(Hazards::kRoadClosableSection, writer);
}

}  // namespace throng
