#include "protocol/node/slices/solver_assignment.h"

#include <numeric>

#include "base/hash.h"

namespace throng {

std::vector<NodeId> assign_solvers(std::span<const NodeId> solvers, std::span<const uint32_t> replica_counts,
                                   NodeId requester) {
  const size_t search_count = std::accumulate(replica_counts.begin(), replica_counts.end(), size_t{0});
  const size_t max_load = (search_count + solvers.size() - 1) / solvers.size();
  std::vector<size_t> loads(solvers.size());
  std::vector<NodeId> assignment;
  for (uint64_t destination = 0; destination < replica_counts.size(); ++destination) {
    for (uint32_t replica = 0; replica < replica_counts[destination]; ++replica) {
      // Rendezvous hashing among the solvers that have room.
      const uint64_t search_hash = mix_bits(destination << 32 | replica);
      size_t best = 0;
      uint64_t best_score = 0;
      for (size_t index = 0; index < solvers.size(); ++index) {
        const uint64_t score = loads[index] < max_load ? mix_bits(search_hash + solvers[index]) | 1 : 0;
        if (score <= best_score) continue;
        best_score = score;
        best = index;
      }
      ++loads[best];
      if (replica == requester % replica_counts[destination]) assignment.push_back(solvers[best]);
    }
  }
  return assignment;
}

}  // namespace throng
