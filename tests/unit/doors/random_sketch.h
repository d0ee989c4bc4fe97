#pragma once

#include <gtest/gtest.h>

#include <random>
#include <span>
#include <string>
#include <vector>

#include "support/crowd_invariants.h"
#include "support/crowd_scenarios.h"
#include "support/seed_range.h"

namespace throng {

/// An empty sketch at a random angle, and a generator of lengths in metres. Every third seed is not rotated.
struct RandomSketch : ScenarioSketch {
  explicit RandomSketch(uint32_t seed)
      : ScenarioSketch(seed % 3 == 0 ? 0 : static_cast<double>(mix_bits(seed) % 6000) / 1000 - 3),
        generator(seed) {}

  /// A whole number of centimetres.
  double draw_length(double min, double max) {
    return std::round(100 * (min + (max - min) * static_cast<double>(generator()) / std::mt19937::max())) /
           100;
  }

  void add_closure(const std::string& id, double time_s = 0) {
    add_item("events", fmt::format("time: {:.1f}, close: {}", time_s, id));
  }

  std::mt19937 generator;
};

struct SketchOutcome {
  /// The tick of each removal, ascending.
  std::vector<Tick> removal_ticks;
  uint64_t trapped_count = 0;
  StepTally total;

  /// The time until 90% have left, which the slowest walker does not decide.
  double get_time_s() const {
    return static_cast<double>(removal_ticks.at(removal_ticks.size() * 9 / 10)) / kTicksPerSecond;
  }

  /// In persons per second, from 30% to 90% of the removals.
  double get_flow() const {
    const size_t first = removal_ticks.size() * 3 / 10;
    const size_t last = removal_ticks.size() * 9 / 10;
    return static_cast<double>((last - first) * kTicksPerSecond) /
           (removal_ticks.at(last) - removal_ticks.at(first));
  }

  uint32_t count_door_crossings() const {
    uint32_t count = 0;
    for (const SparseCounts::Entry& entry : total.door_counts.get_entries()) count += entry.count;
    return count;
  }
};

/// The most by which the passages of any interval exceed `flow` persons per second.
inline double measure_burst(std::span<const Tick> ticks, double flow) {
  double max_excess = 0;
  double excess = 0;
  for (size_t index = 1; index < ticks.size(); ++index) {
    excess = std::max(excess + 1 - flow * (ticks[index] - ticks[index - 1]) / kTicksPerSecond, 0.0);
    max_excess = std::max(max_excess, excess);
  }
  return max_excess;
}

/// Runs `sketch`, and expects that every agent has left or is trapped within 600 s. With `is_inspected`, it
/// also expects the invariants of each step.
inline SketchOutcome run_sketch(const ScenarioSketch& sketch, bool is_inspected = false) {
  const std::string scenario = sketch.format_scenario(600);
  CrowdSimulation simulation(scenario);
  const StepInspector inspector(simulation);
  SketchOutcome outcome;
  std::string violation;
  while (!simulation.is_finished() && violation.empty()) {
    simulation.advance_tick();
    if (is_inspected) violation = inspector.find_violation();
    outcome.removal_ticks.resize(simulation.get_total().removal_count, simulation.get_tick());
  }
  outcome.trapped_count = simulation.get_output().tally.trapped_count;
  outcome.total = simulation.get_total();
  EXPECT_EQ(violation, "") << scenario;
  EXPECT_EQ(outcome.trapped_count, simulation.get_agent_count()) << scenario;
  return outcome;
}

/// The mean evacuation time over the seeds below `seed_count`. Expects that every agent leaves.
inline double measure_mean_time_s(const std::string& scenario_text, uint64_t seed_count) {
  Tick total_ticks = 0;
  for (uint64_t seed = 0; seed < seed_count; ++seed) {
    CrowdSimulation simulation(scenario_text, seed);
    simulation.advance_to_end();
    EXPECT_EQ(simulation.get_agent_count(), 0);
    total_ticks += simulation.get_tick();
  }
  return static_cast<double>(total_ticks) / kTicksPerSecond / static_cast<double>(seed_count);
}

}  // namespace throng
