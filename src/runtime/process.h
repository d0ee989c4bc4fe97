#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"

namespace throng {

using Clock = std::chrono::steady_clock;
using CommandLine = std::vector<std::string>;

/// Polls `condition` until it holds, and returns false if `timeout` passes first.
bool wait_until(const std::function<bool()>& condition, Clock::duration timeout);

/// The login name of this process's user, or else its numeric ID.
std::string get_user_name();

/// The file `name` in the directory of the running executable.
std::filesystem::path get_sibling_executable(const std::string& name);

/// Creates `directory` for this user alone, or checks that it is such a directory.
void create_private_directory(const std::filesystem::path& directory);

/// Locks `path` until the descriptor is closed or the process ends; exec keeps the lock. Throws InputError
/// when another process still holds it after `timeout`. The process must not open `path` again.
FileDescriptor acquire_lock_file(const std::filesystem::path& path, Clock::duration timeout);

/// The other process that holds the lock of acquire_lock_file.
std::optional<pid_t> find_lock_holder(const std::filesystem::path& path);

/// Whether another process, of any machine or container, holds that lock.
bool is_file_locked(const std::filesystem::path& path);

/// Whether the process `pid` has received SIGKILL, and still exists.
bool is_process_killed(pid_t pid);

/// Returns a check of whether `path` no longer names its current file, which must stay open.
std::function<bool()> make_replacement_check(const std::filesystem::path& path);

/// Starts a thread that kills process `pid`, the holder of `lock_path`, once that file is moved, removed or
/// replaced. The process opens files by path, so it would write to whatever directory has the path then.
void watch_lock_file(const std::filesystem::path& lock_path, pid_t pid);

/// Replaces this process with `executable`, which is looked up in PATH unless it has a slash.
[[noreturn]] void replace_process(const std::string& executable, const CommandLine& command);

/// Starts `executable` in a process group of its own, or in a session of its own if `is_detached`. Its output
/// is appended to `log_path`, and it inherits no other descriptor.
pid_t spawn_process(const std::filesystem::path& executable, const CommandLine& command,
                    const std::filesystem::path& log_path, bool is_detached);

/// Starts `executable` with `input` as its standard input. It inherits standard output and standard error.
pid_t spawn_child_process(const std::filesystem::path& executable, const CommandLine& command,
                          const FileDescriptor& input);

/// Has the kernel kill this process when `parent`, which started it, ends.
void bind_lifetime_to_parent(pid_t parent);

/// Makes a write to a closed socket fail instead of ending the process; cpp-httplib and OpenSSL do not use
/// MSG_NOSIGNAL. A closed pipe on standard output still ends it silently, as `throng read | head` needs.
void ignore_socket_sigpipe();

/// Raises the calling thread's nice value, so that reads yield the processor to steps and commits.
void lower_thread_priority(int nice_increment = 10);

/// A waking thread preempts one with a longer time slice; the shares of the processor stay the same. Linux
/// before 6.12 ignores the value.
void set_thread_time_slice(std::chrono::microseconds time_slice);

}  // namespace throng
