#include "cli/console/command_process.h"

#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <fstream>

#include "runtime/open_run.h"

namespace throng {
namespace {

constexpr std::string_view kLogName = "command.log";
constexpr std::string_view kErrorPrefix = "error: ";
constexpr std::string_view kWarningMarker = "] [warning] ";
constexpr size_t kMaxKeptWarningCount = 101;

}  // namespace

CommandProcess::CommandProcess(CommandLine arguments) {
  for (const std::string& argument : arguments) THRONG_CHECK(argument.find('\0') == std::string::npos);
  arguments.insert(arguments.begin(), "throng");
  pid_ =
      spawn_process(get_sibling_executable("throng"), arguments, log_directory_.get_path() / kLogName, true);
}

void CommandProcess::reap_process(int wait_options) {
  if (wait_status_) return;
  int status = 0;
  const pid_t result = TEMP_FAILURE_RETRY(::waitpid(pid_, &status, wait_options));
  if (result < 0) throw_system_error("waitpid failed");
  if (result > 0) wait_status_ = status;
}

bool CommandProcess::has_ended() {
  reap_process(WNOHANG);
  return wait_status_.has_value();
}

bool CommandProcess::has_ended_by(int signal) const {
  return wait_status_ && WIFSIGNALED(*wait_status_) && WTERMSIG(*wait_status_) == signal;
}

void CommandProcess::wait_for_end() {
  reap_process(0);
}

void CommandProcess::stop_process() {
  if (!has_ended()) ::kill(pid_, SIGTERM);
}

CommandLog CommandProcess::read_log() const {
  CommandLog log;

  std::ifstream file(log_directory_.get_path() / kLogName);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(kErrorPrefix)) {
      // The message is the rest of the log.
      std::string other_lines;
      std::getline(file, other_lines, '\0');
      log.error = line.substr(kErrorPrefix.size()) + "\n" + other_lines;
      log.error.erase(log.error.find_last_not_of('\n') + 1);
    } else if (const size_t index = line.find(kWarningMarker); index != std::string::npos) {
      if (log.warnings.size() < kMaxKeptWarningCount)
        log.warnings.push_back(line.substr(index + kWarningMarker.size()));
    } else if (is_run_url(line)) {
      log.url = line;
    }
  }
  const int status = wait_status_.value_or(0);
  if (status == 0) {
    log.error.clear();
  } else if (log.error.empty()) {
    log.error = WIFSIGNALED(status)
                    ? fmt::format("the command was ended by SIG{}", ::sigabbrev_np(WTERMSIG(status)))
                    : fmt::format("the command ended with status {}", WEXITSTATUS(status));
  }
  return log;
}

}  // namespace throng
