#pragma once

#include <list>
#include <mutex>
#include <nlohmann/json_fwd.hpp>

#include "cli/console/command_process.h"
#include "cli/console/run_store.h"
#include "cli/console/scenario_upload.h"

namespace throng {

/// The commands that the console has started for its user, from the request until the run exists.
/// Thread-safe.
class JobQueue {
 public:
  explicit JobQueue(RunStore& store) : store_(store) {}

  /// Returns the job's ID. It keeps `upload` until the command has read it. Throws UnavailableError, without
  /// calling `prepare_command`, when too many jobs wait.
  uint64_t add_job(std::string name, const std::function<RunCommand()>& prepare_command,
                   std::shared_ptr<ScenarioUpload> upload = nullptr);

  /// Starts commands, and notes their runs and ends. The main thread calls it, because a command inherits the
  /// priority of the calling thread, which a connection's thread lowers for large reads.
  void update_jobs();

  /// The most recent first (docs/console.md).
  nlohmann::json list_jobs();

  /// Stops a job whose run does not exist yet, and removes it from the list.
  void dismiss_job(uint64_t id);

  /// Stops all jobs whose runs do not exist yet.
  void stop_pending_jobs();

 private:
  struct Job {
    uint64_t id = 0;
    std::string name;
    RunCommand command;
    std::shared_ptr<ScenarioUpload> upload;
    /// Null before the start and after the end.
    std::unique_ptr<CommandProcess> process;
    /// The ID in the store, once the run exists.
    std::optional<std::string> run;
    CommandLog log;
    bool has_ended = false;
    bool is_dismissed = false;

    bool is_pending() const { return !run && !has_ended; }
  };

  void update_job(Job& job);
  static void end_job(Job& job);
  static void stop_job(Job& job);

  RunStore& store_;
  std::mutex mutex_;
  std::list<Job> jobs_;
  uint64_t next_id_ = 1;
};

}  // namespace throng
