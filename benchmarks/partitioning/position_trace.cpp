#include "position_trace.h"

#include <bit>
#include <fstream>

#include "base/hash.h"
#include "reference/reference_simulation.h"

namespace throng {
namespace {

constexpr uint64_t kMaxSampledEntityCount = 300'000;
constexpr Tick kMaxSampleCount = 200;
constexpr Tick kMinIntervalTicks = 10;

struct SampleHeader {
  Tick interval_ticks = 0;
  uint32_t weight = 0;
  uint32_t agent_count = 0;
  uint32_t spawn_point_count = 0;
};

/// The weight is a power of two, so the same entities stay in the sample.
PositionSample sample_entities(const ReferenceSimulation& simulation) {
  const uint64_t entity_count = simulation.get_summary().state.entity_count;
  PositionSample sample = {static_cast<uint32_t>(std::bit_ceil(entity_count / kMaxSampledEntityCount + 1))};
  for (const ReferenceSimulation::Tile& tile : simulation.get_tiles()) {
    for (const Entity& entity : tile.entities) {
      if (mix_bits(entity.id) % sample.weight == 0)
        (entity.is_agent() ? sample.agents : sample.spawn_points).push_back(entity.position);
    }
  }
  return sample;
}

template <typename Value>
void write_values(std::ostream& file, std::span<const Value> values) {
  file.write(reinterpret_cast<const char*>(values.data()), std::ssize(std::as_bytes(values)));
}

template <typename Value>
bool read_values(std::istream& file, std::span<Value> values) {
  return file.read(reinterpret_cast<char*>(values.data()), std::ssize(std::as_bytes(values))).good();
}

}  // namespace

void record_position_trace(const Model& model, ThreadPool& pool, Tick tick_count,
                           const std::filesystem::path& path) {
  std::ofstream file(path, std::ios::binary);
  file.exceptions(std::ios::failbit | std::ios::badbit);
  const Tick interval_ticks = std::max(kMinIntervalTicks, tick_count / kMaxSampleCount);
  ReferenceSimulation simulation(model, pool);
  for (Tick tick = 0; tick < tick_count && !simulation.is_finished(); ++tick, simulation.advance_tick()) {
    if (tick % interval_ticks != 0) continue;
    const PositionSample sample = sample_entities(simulation);
    const SampleHeader header = {interval_ticks, sample.weight, static_cast<uint32_t>(sample.agents.size()),
                                 static_cast<uint32_t>(sample.spawn_points.size())};
    write_values(file, std::span(&header, 1));
    write_values(file, std::span(sample.agents));
    write_values(file, std::span(sample.spawn_points));
  }
}

PositionTrace read_position_trace(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  PositionTrace trace;
  for (SampleHeader header; read_values(file, std::span(&header, 1));) {
    PositionSample sample = {header.weight, std::vector<Point3>(header.agent_count),
                             std::vector<Point3>(header.spawn_point_count)};
    // An interrupted recording ends with a part of a sample.
    if (!read_values<Point3>(file, sample.agents) || !read_values<Point3>(file, sample.spawn_points)) break;
    trace.interval_ticks = header.interval_ticks;
    trace.samples.push_back(std::move(sample));
  }
  if (trace.samples.empty()) throw Error("the trace {} has no sample", path.string());
  return trace;
}

}  // namespace throng
