#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace throng {

struct SimulationResult {
  /// Empty if every promise was kept, and the run finished once the faults ended.
  std::string violation;
  /// Equal in every replay of the seed.
  uint64_t fingerprint = 0;
  /// Of injected faults by kind, and of other events that a test should cover.
  std::map<std::string, uint64_t> counts;
};

struct SimulationOptions {
  /// Thousands of agents in regions of the default size, instead of dozens in small ones.
  bool is_crowd = false;
  /// As in ClusterShape.
  size_t thread_count = 1;
  bool is_verbose = false;
};

/// Runs one scenario on a cluster, all drawn from `seed`: first with faults and concurrent reads, then
/// without faults until the run is finished, replicated and readable.
SimulationResult simulate_seed(uint64_t seed, const SimulationOptions& options = {});

}  // namespace throng
