#pragma once

#include "cli/console/scratch_directory.h"
#include "runtime/process.h"

namespace throng {

/// What a command has written to standard output and standard error.
struct CommandLog {
  std::vector<std::string> warnings;
  /// The last line that is a URL; empty without one.
  std::string url;
  /// Empty unless the command has failed.
  std::string error;
};

/// A `throng` command in a session of its own, so that it outlives this object and this process. The console
/// does all its work through such commands: a compilation then returns its memory, and a crash is contained.
class CommandProcess {
 public:
  /// `arguments` start with the subcommand.
  explicit CommandProcess(CommandLine arguments);

  /// Reaps the process if it has ended.
  bool has_ended();
  bool has_ended_by(int signal) const;
  void wait_for_end();
  /// Sends SIGTERM, unless it has ended.
  void stop_process();

  CommandLog read_log() const;

 private:
  void reap_process(int wait_options);

  ScratchDirectory log_directory_;
  pid_t pid_ = 0;
  /// As waitpid reports it.
  std::optional<int> wait_status_;
};

}  // namespace throng
