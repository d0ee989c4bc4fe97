#include "runtime/process.h"

#include <fcntl.h>
#include <poll.h>
#include <pwd.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <array>
#include <csignal>
#include <fstream>
#include <thread>

namespace throng {
namespace {

constexpr auto kPollInterval = std::chrono::milliseconds(10);
constexpr auto kWatchInterval = std::chrono::milliseconds(50);
constexpr mode_t kFileMode = 0666;

/// The argv array of `command`, which must outlive it.
std::vector<char*> make_argument_pointers(const CommandLine& command) {
  std::vector<char*> pointers;
  for (const std::string& argument : command) pointers.push_back(const_cast<char*>(argument.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

/// Destroys `actions`, which set up the standard descriptors. The process inherits no other.
pid_t spawn_with_actions(const std::filesystem::path& executable, const CommandLine& command,
                         posix_spawn_file_actions_t& actions, int16_t flags) {
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, flags);
  pid_t pid = 0;
  const int error = ::posix_spawn(&pid, executable.c_str(), &actions, &attributes,
                                  make_argument_pointers(command).data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0)
    throw std::system_error(error, std::generic_category(), "cannot start " + executable.string());
  return pid;
}

/// The holder of the lock on `path`; not positive for a process of another machine or container.
std::optional<pid_t> query_lock(const std::filesystem::path& path) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0 && errno == ENOENT) return std::nullopt;
  const FileDescriptor file(descriptor, "cannot open " + path.string());
  struct flock lock{.l_type = F_WRLCK};
  if (::fcntl(file.get(), F_GETLK, &lock) != 0)
    throw_system_error("cannot query the lock on " + path.string());
  return lock.l_type == F_UNLCK ? std::nullopt : std::optional(lock.l_pid);
}

}  // namespace

bool wait_until(const std::function<bool()>& condition, Clock::duration timeout) {
  const Clock::time_point deadline = Clock::now() + timeout;
  while (!condition()) {
    if (Clock::now() >= deadline) return false;
    std::this_thread::sleep_for(kPollInterval);
  }
  return true;
}

std::string get_user_name() {
  passwd entry{};
  passwd* result = nullptr;
  std::array<char, 16 << 10> buffer{};
  ::getpwuid_r(::geteuid(), &entry, buffer.data(), buffer.size(), &result);
  return result != nullptr ? entry.pw_name : std::to_string(::geteuid());
}

std::filesystem::path get_sibling_executable(const std::string& name) {
  return std::filesystem::read_symlink("/proc/self/exe").parent_path() / name;
}

void create_private_directory(const std::filesystem::path& directory) {
  struct stat status{};
  if ((::mkdir(directory.c_str(), S_IRWXU) != 0 && errno != EEXIST) ||
      ::lstat(directory.c_str(), &status) != 0) {
    throw_system_error("cannot create " + directory.string());
  }
  if (!S_ISDIR(status.st_mode) || status.st_uid != ::geteuid() ||
      (status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    throw Error("{} must be a directory of user {} with mode 700", directory.string(), ::geteuid());
  }
}

FileDescriptor acquire_lock_file(const std::filesystem::path& path, Clock::duration timeout) {
  std::filesystem::create_directories(std::filesystem::absolute(path).parent_path());
  FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT, kFileMode), "cannot open " + path.string());
  const auto try_lock = [&] {
    struct flock lock{.l_type = F_WRLCK};
    if (::fcntl(file.get(), F_SETLK, &lock) == 0) return true;
    if (errno != EACCES && errno != EAGAIN) throw_system_error("cannot lock " + path.string());
    return false;
  };
  if (!wait_until(try_lock, timeout)) {
    throw InputError("{} is locked by process {}, which is still running", path.string(),
                     find_lock_holder(path).value_or(0));
  }
  return file;
}

std::optional<pid_t> find_lock_holder(const std::filesystem::path& path) {
  const std::optional<pid_t> holder = query_lock(path);
  if (holder && *holder <= 0)
    throw Error("{} is locked by a process of another machine or container", path.string());
  return holder;
}

bool is_process_killed(pid_t pid) {
  constexpr std::string_view kPendingSignalsKey = "ShdPnd:";
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(kPendingSignalsKey))
      return (std::stoull(line.substr(kPendingSignalsKey.size()), nullptr, 16) >> (SIGKILL - 1) & 1) != 0;
  }
  return false;
}

bool is_file_locked(const std::filesystem::path& path) {
  return query_lock(path).has_value();
}

std::function<bool()> make_replacement_check(const std::filesystem::path& path) {
  struct stat original{};
  if (::stat(path.c_str(), &original) != 0) throw_system_error("cannot read the status of " + path.string());
  return [path, original] {
    struct stat current{};
    if (::stat(path.c_str(), &current) != 0) return errno == ENOENT || errno == ENOTDIR;
    return current.st_dev != original.st_dev || current.st_ino != original.st_ino;
  };
}

void watch_lock_file(const std::filesystem::path& lock_path, pid_t pid) {
  std::thread([lock_path, pid, is_replaced = make_replacement_check(lock_path)] {
    while (!is_replaced()) std::this_thread::sleep_for(kWatchInterval);
    spdlog::error("stopping, because {} was moved, removed or replaced", lock_path.string());
    ::kill(pid, SIGKILL);
  }).detach();
}

void replace_process(const std::string& executable, const CommandLine& command) {
  ::execvp(executable.c_str(), make_argument_pointers(command).data());
  throw_system_error("cannot execute " + executable);
}

pid_t spawn_process(const std::filesystem::path& executable, const CommandLine& command,
                    const std::filesystem::path& log_path, bool is_detached) {
  std::filesystem::create_directories(log_path.parent_path());
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND,
                                   kFileMode);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  return spawn_with_actions(executable, command, actions,
                            is_detached ? POSIX_SPAWN_SETSID : POSIX_SPAWN_SETPGROUP);
}

pid_t spawn_child_process(const std::filesystem::path& executable, const CommandLine& command,
                          const FileDescriptor& input) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input.get(), STDIN_FILENO);
  return spawn_with_actions(executable, command, actions, 0);
}

void bind_lifetime_to_parent(pid_t parent) {
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0) throw_system_error("prctl(PR_SET_PDEATHSIG) failed");
  if (::getppid() != parent) throw Error("the parent process {} has ended", parent);
}

void ignore_socket_sigpipe() {
  struct sigaction action{};
  if (::sigaction(SIGPIPE, nullptr, &action) != 0 || action.sa_handler != SIG_DFL) return;
  std::signal(SIGPIPE, [](int) {
    const int saved_errno = errno;
    if (pollfd output{STDOUT_FILENO, POLLOUT, 0};
        ::poll(&output, 1, 0) == 1 && (output.revents & POLLERR) != 0) {
      std::signal(SIGPIPE, SIG_DFL);
      std::raise(SIGPIPE);
    }
    errno = saved_errno;
  });
}

void lower_thread_priority(int nice_increment) {
  ::setpriority(PRIO_PROCESS, ::gettid(), ::getpriority(PRIO_PROCESS, ::getpid()) + nice_increment);
}

void set_thread_time_slice(std::chrono::microseconds time_slice) {
  // The struct of sched_setattr(2), for which glibc 2.36 has no declaration.
  struct {
    uint32_t size;
    uint32_t policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t runtime_ns;
    uint64_t deadline_ns;
    uint64_t period_ns;
  } attributes{};
  if (::syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) != 0) return;
  attributes.runtime_ns = std::chrono::nanoseconds(time_slice).count();
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace throng
