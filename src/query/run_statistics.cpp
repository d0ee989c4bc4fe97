#include "query/run_statistics.h"

#include <nlohmann/json.hpp>

#include "model/model.h"

namespace throng {

nlohmann::ordered_json collect_run_statistics(RunReader& reader) {
  const RunProgress progress = reader.get_progress();
  const std::vector<CommitMark> commits = reader.list_commits();
  std::vector<double> commit_seconds;
  for (const CommitMark& commit : commits) {
    // Clocks of successive leaders may disagree, but commits never go back in time.
    const double seconds =
        std::max(static_cast<double>(commit.unix_time_us - commits.front().unix_time_us) / 1e6,
                 commit_seconds.empty() ? 0 : commit_seconds.back());
    commit_seconds.resize(std::min(commit.tick + 1, progress.committed_tick_count), seconds);
  }
  TickSummary totals;
  uint64_t agent_steps = 0;
  std::vector<uint64_t> agent_counts;
  std::vector<uint64_t> neighbor_counts;
  visit_summaries(reader, progress.committed_tick_count, [&](const TickSummary& summary) {
    if (!agent_counts.empty()) agent_steps += agent_counts.back();
    agent_counts.push_back(summary.state.agent_count);
    const bool is_counted = neighbor_counts.empty() || is_neighbor_count_due(summary.tick - 1);
    neighbor_counts.push_back(is_counted ? summary.tally.neighbor_count : neighbor_counts.back());
    totals.tally.neighbor_count += neighbor_counts.back();
    totals.ghost_count += summary.ghost_count;
    totals.ghost_bytes += summary.ghost_bytes;
    totals.stored_bytes += summary.stored_bytes;
  });
  return {{"agent_steps", agent_steps},
          {"cpu_seconds", progress.counters.cpu_seconds},
          {"mean_neighbor_count",
           static_cast<double>(totals.tally.neighbor_count) / std::max<double>(agent_steps, 1)},
          {"recovery_count", progress.counters.recovery_count},
          {"split_count", progress.counters.split_count},
          {"merge_count", progress.counters.merge_count},
          {"max_region_depth", progress.max_region_depth},
          {"ghost_count", totals.ghost_count},
          {"ghost_bytes", totals.ghost_bytes},
          {"stored_bytes", totals.stored_bytes},
          {"commit_seconds", commit_seconds},
          {"agent_counts", agent_counts},
          {"neighbor_counts", neighbor_counts}};
}

}  // namespace throng
