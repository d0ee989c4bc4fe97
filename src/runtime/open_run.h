#pragma once

#include <memory>
#include <string>

#include "query/run_reader.h"
#include "world/world.h"

namespace throng {

/// Whether `run` is an http:// or https:// URL, as opposed to a directory.
bool is_run_url(const std::string& run);

/// Opens a run's output directory, or `http(s)://HOST:PORT/runs/ID` on a live cluster. An https URL uses the
/// credentials directory that the environment variable THRONG_CREDENTIALS names.
std::unique_ptr<RunReader> open_run(const std::string& run);

/// Throws UnavailableError if `run` has stopped and awaited nodes may hold further ticks of it. Call it
/// before reading all ticks from `reader`, because those would pass for the complete run.
void check_stopped_run(const std::string& run, RunReader& reader);

struct RunActivity {
  /// Whether a process computes the run in a directory, or a cluster has it queued or running.
  bool is_live = false;
  /// False until the lost ticks are refilled, which follows the commit of the last tick.
  bool may_be_finished = false;
};

/// Call it before reading the run's progress: a run that is neither live nor finished afterwards has stopped.
RunActivity read_run_activity(const std::string& run);

/// The world of `run`, whose `definition` has this program's model version.
std::shared_ptr<const World> open_run_world(const std::string& run, const RunDefinition& definition);

}  // namespace throng
