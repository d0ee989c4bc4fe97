#include "runtime/local/supervisor.h"

#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <csignal>

namespace throng {
namespace {

constexpr int kMaxFailureCount = 4;
/// A process that ran for this long failed independently of its previous failure.
constexpr auto kStableUptime = std::chrono::seconds(60);

}  // namespace

Supervisor::Supervisor(const std::vector<LocalProcess>& processes) {
  // With an inherited SIG_IGN, the kernel would reap the children and waitpid would never report them.
  std::signal(SIGCHLD, SIG_DFL);
  for (const LocalProcess& process : processes) children_.items.emplace_back(process);
}

void Supervisor::restart_ended_processes() {
  for (Child& child : children_.items) child.restart_if_ended();
}

Supervisor::ChildList::~ChildList() {
  for (const Child& child : items) child.send_kill_signal();
}

Supervisor::Child::Child(LocalProcess process)
    : process_(std::move(process)), pid_(start_local_process(process_, false)), start_time_(Clock::now()) {}

Supervisor::Child::~Child() {
  if (pid_ != 0) ::waitpid(pid_, nullptr, 0);
}

void Supervisor::Child::send_kill_signal() const {
  if (pid_ != 0) ::kill(pid_, SIGKILL);
}

void Supervisor::Child::restart_if_ended() {
  int wait_status = 0;
  if (::waitpid(pid_, &wait_status, WNOHANG) != pid_) return;
  pid_ = 0;
  const std::string description = describe_process_exit(process_, wait_status);
  // A node exits with status 0 after SIGTERM.
  const bool is_killed = WIFSIGNALED(wait_status)
                             ? WTERMSIG(wait_status) == SIGKILL || WTERMSIG(wait_status) == SIGTERM
                             : process_.role == "node" && WEXITSTATUS(wait_status) == 0;
  if (Clock::now() - start_time_ > kStableUptime) failure_count_ = 0;
  if (!is_killed && ++failure_count_ >= kMaxFailureCount) throw Error("{}", description);
  spdlog::warn("restarting: {}", description);
  pid_ = start_local_process(process_, false);
  start_time_ = Clock::now();
}

}  // namespace throng
