#include "cli/run_follower.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "cli/cluster_progress.h"
#include "report/density_reducer.h"
#include "runtime/open_run.h"

namespace throng {
namespace {

constexpr auto kFollowInterval = std::chrono::milliseconds(250);

/// A run of a URL that has a committed tick, with the reduction of its samples so far.
struct FollowedRun {
  explicit FollowedRun(RunReader& reader)
      : coverage(reader.get_catalog(), choose_density_grid(reader.get_catalog())),
        reducer(reader, coverage, get_stored_density_grid(reader), 0, false) {}

  WalkableCoverage coverage;
  DensityReducer reducer;
};

std::optional<FollowedDensity> follow_url(const std::string& url) {
  std::unique_ptr<RunReader> reader;
  std::optional<FollowedRun> run;
  // The last time at which the run was known to be live.
  for (Clock::time_point live_time = Clock::now();; std::this_thread::sleep_for(kFollowInterval)) {
    try {
      const bool is_live = is_run_live(url);
      if (is_live) live_time = Clock::now();
      if (!reader) reader = open_run(url);
      const RunProgress progress = reader->get_progress();
      if (!run && progress.committed_tick_count > 0 && has_stored_state(*reader, 0)) run.emplace(*reader);
      const Tick last_tick = progress.committed_tick_count - 1;
      if (!is_live || progress.is_finished)
        return run ? std::optional(FollowedDensity{last_tick, run->reducer.finish_summary(last_tick)})
                   : std::nullopt;
      if (run && progress.committed_tick_count > 0) run->reducer.add_earlier_samples(last_tick);
    } catch (const UnavailableError& error) {
      if (Clock::now() - live_time > kMaxUnavailableTime) throw;
      spdlog::debug("following {}: {}", url, error.what());
    }
  }
}

}  // namespace

std::optional<FollowedDensity> follow_run(const std::string& run) {
  if (is_run_url(run)) return follow_url(run);
  while (is_run_live(run)) std::this_thread::sleep_for(kFollowInterval);
  return std::nullopt;
}

}  // namespace throng
