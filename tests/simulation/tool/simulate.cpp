#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "simulation/simulator/seeded_simulation.h"

int main(int argument_count, char** arguments) try {
  CLI::App app("Runs the protocol under seeded faults, and prints each seed that breaks a promise.");
  uint64_t first_seed = 0;
  uint64_t seed_count = 1;
  uint64_t max_failure_count = 20;
  throng::SimulationOptions options;
  app.add_option("--seed", first_seed, "The first seed");
  app.add_option("--count", seed_count, "The number of consecutive seeds");
  app.add_option("--max-failures", max_failure_count, "Stop after this many failing seeds");
  app.add_flag("--crowd", options.is_crowd, "Run thousands of agents instead of dozens");
  app.add_option("--threads", options.thread_count,
                 "Compute threads; with several, a seed does not replay exactly");
  app.add_flag("--verbose", options.is_verbose, "Log the faults and the protocol's reactions");
  CLI11_PARSE(app, argument_count, arguments);

  std::map<std::string, uint64_t> counts;
  uint64_t failure_count = 0;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count && failure_count < max_failure_count;
       ++seed) {
    const throng::SimulationResult result = throng::simulate_seed(seed, options);
    for (const auto& [name, count] : result.counts) counts[name] += count;
    ++counts["seeds"];
    if (result.violation.empty()) continue;
    ++failure_count;
    fmt::print("seed {}: {}\n", seed, result.violation);
    std::fflush(stdout);
  }
  for (const auto& [name, count] : counts) fmt::print("{}={} ", name, count);
  fmt::print("failures={}\n", failure_count);
  return failure_count == 0 ? 0 : 1;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
