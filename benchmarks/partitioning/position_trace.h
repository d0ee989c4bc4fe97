#pragma once

#include <filesystem>
#include <vector>

#include "model/model.h"

namespace throng {

/// A sample of the entities of one tick. Consecutive positions are close.
struct PositionSample {
  /// The entities that one position stands for.
  uint32_t weight = 1;
  std::vector<Point3> agents;
  std::vector<Point3> spawn_points;
};

/// Where a run's entities are, at every multiple of `interval_ticks`.
struct PositionTrace {
  Tick interval_ticks = 0;
  std::vector<PositionSample> samples;

  Tick get_tick_count() const { return static_cast<Tick>(samples.size()) * interval_ticks; }
};

/// Steps `model` for at most `tick_count` ticks, and writes its trace to `path`.
void record_position_trace(const Model& model, ThreadPool& pool, Tick tick_count,
                           const std::filesystem::path& path);

/// Throws Error.
PositionTrace read_position_trace(const std::filesystem::path& path);

}  // namespace throng
