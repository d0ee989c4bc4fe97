#include "base/stop_signals.h"

#include <unistd.h>

#include <atomic>
#include <csignal>
#include <random>

#include "base/error.h"
#include "base/number_text.h"

namespace throng {
namespace {

constexpr std::array kStopSignals = {SIGINT, SIGTERM, SIGHUP};
constexpr std::array kFatalSignals = {SIGINT, SIGTERM, SIGHUP, SIGQUIT, SIGXCPU, SIGXFSZ};
constexpr int kSignalStatusOffset = 128;
constexpr std::string_view kTemporaryPrefix = "throng-";
/// Further files that exist at the same time are removed only by their destructors.
constexpr size_t kMaxTemporaryFileCount = 64;

std::atomic<int> received_signal = 0;
std::array<std::atomic<const char*>, kMaxTemporaryFileCount> temporary_paths{};
std::atomic<bool> is_ending = false;

/// Async-signal-safe.
void end_process(int signal) {
  is_ending = true;
  for (const auto& entry : temporary_paths) {
    if (const char* path = entry) ::unlink(path);
  }
  std::signal(signal, SIG_DFL);
  sigset_t signals{};
  ::sigemptyset(&signals);
  ::sigaddset(&signals, signal);
  ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  std::raise(signal);
  // The first process of a container ignores its own signals.
  ::_exit(kSignalStatusOffset + signal);
}

void replace_temporary_path(const char* old_path, const char* new_path) {
  for (auto& entry : temporary_paths) {
    if (const char* expected = old_path; entry.compare_exchange_strong(expected, new_path)) break;
  }
  // A handler on another thread may be reading `old_path`, or have missed `new_path`.
  while (is_ending) ::pause();
}

/// Processes of different containers or machines can have the same ID.
std::string make_temporary_name() {
  std::random_device random;
  return fmt::format("{}{}-{:08x}{:08x}.tmp", kTemporaryPrefix, ::getpid(), random(), random());
}

}  // namespace

TemporaryFile::TemporaryFile(std::filesystem::path target)
    : target_(std::move(target)), path_(target_.parent_path() / make_temporary_name()) {
  for (const int signal : kFatalSignals) {
    struct sigaction action{};
    if (::sigaction(signal, nullptr, &action) == 0 && action.sa_handler == SIG_DFL)
      std::signal(signal, end_process);
  }
  replace_temporary_path(nullptr, path_.c_str());
}

TemporaryFile::~TemporaryFile() {
  ::unlink(path_.c_str());
  replace_temporary_path(path_.c_str(), nullptr);
}

void TemporaryFile::replace_target() const {
  std::filesystem::rename(path_, target_);
}

bool is_temporary_file(const std::filesystem::path& path) {
  return path.filename().native().starts_with(kTemporaryPrefix) && path.extension() == ".tmp";
}

void remove_abandoned_temporary_files(const std::filesystem::path& directory) {
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(directory, ignored)) {
    const std::string name = entry.path().filename();
    if (!is_temporary_file(name)) continue;
    const std::string_view numbers = std::string_view(name).substr(kTemporaryPrefix.size());
    const std::optional<pid_t> pid = convert_to_number<pid_t>(numbers.substr(0, numbers.find('-')));
    // Signal 0 only tests whether the process exists.
    if (pid > 0 && ::kill(*pid, 0) != 0 && errno == ESRCH) std::filesystem::remove(entry.path(), ignored);
  }
}

DeferredSignals::DeferredSignals() {
  for (size_t index = 0; index < kStopSignals.size(); ++index) {
    previous_handlers_[index] =
        std::signal(kStopSignals[index], [](int signal) { received_signal = signal; });
    // Under nohup, SIGHUP stays ignored.
    if (kStopSignals[index] == SIGHUP && previous_handlers_[index] == SIG_IGN) std::signal(SIGHUP, SIG_IGN);
  }
}

DeferredSignals::~DeferredSignals() {
  for (size_t index = 0; index < kStopSignals.size(); ++index)
    std::signal(kStopSignals[index], previous_handlers_[index]);
  if (has_received_signal()) end_process(received_signal);
}

bool DeferredSignals::has_received_signal() {
  return received_signal != 0;
}

}  // namespace throng
