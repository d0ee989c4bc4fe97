#include "compiler/doors/train_section.h"

#include <cmath>

#include "base/units.h"

namespace throng {

void add_train_section(const Scenario& scenario, std::span<const TokenBucket> buckets,
                       std::span<DoorPiece> pieces, WorldFileWriter& writer, CompileErrors& errors) {
  if (scenario.trains.empty()) return;
  // By train: the persons per second of all its doors, and those who alight at one arrival.
  std::vector<double> flows(scenario.trains.size());
  std::vector<double> alighting_counts(flows.size());
  for (const TokenBucket& bucket : buckets) {
    if (bucket.train != kNoIndex) flows[bucket.train] += bucket.flow;
  }
  for (const CohortSpec& source : scenario.sources) {
    if (source.train != kNoIndex)
      alighting_counts[source.train] += std::min(source.per_arrival, source.count);
  }
  const uint32_t first_startable = find_first_startable(scenario, kExitSection);
  std::vector<Train> trains;
  std::vector<double> mean_flow_shares;
  for (uint32_t index = 0; index < flows.size(); ++index) {
    const TrainSpec& spec = scenario.trains[index];
    const double dwell = convert_ticks_to_seconds(spec.dwell);
    const double alighting_time = flows[index] > 0 ? alighting_counts[index] / flows[index] : 0;
    if (alighting_time > dwell) {
      errors.add_error(
          spec.name, "{} persons need {:.1f} s to alight through its doors, which exceeds the dwell of {} s",
          alighting_counts[index], alighting_time, dwell);
    }
    trains.push_back({spec.exit, first_startable + index, spec.headway, spec.dwell,
                      static_cast<Tick>(std::lround(std::min(alighting_time, dwell) * kTicksPerSecond))});
    double boarding_time = dwell;
    if (const std::optional<uint32_t> capacity = scenario.exits[spec.exit].capacity;
        capacity && flows[index] > 0)
      boarding_time = std::min(boarding_time, *capacity / flows[index]);
    mean_flow_shares.push_back(boarding_time / convert_ticks_to_seconds(spec.headway));
  }
  for (DoorPiece& piece : pieces) {
    if (piece.is_limited() && buckets[piece.bucket].train != kNoIndex)
      piece.flow *= mean_flow_shares[buckets[piece.bucket].train];
  }
  writer.add_section(kTrainsSection, std::move(trains));
}

}  // namespace throng
