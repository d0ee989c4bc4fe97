// A copy is a sealed memfd. Each process that has one announces it by a read lock on the file, whose offset
// holds the process ID and the descriptor, so that others can open it through /proc. Nothing outlives the
// processes.

#include "storage/memory_copy.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/sendfile.h>

#include <optional>
#include <thread>

#include "base/file_descriptor.h"

namespace throng {
namespace {

constexpr int kSeals = F_SEAL_SEAL | F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_WRITE;
constexpr int kDescriptorBits = 32;
/// Bounds the wait for a process that is paused while it makes the copy.
constexpr int kLockAttemptCount = 400;
constexpr auto kLockRetryDelay = std::chrono::milliseconds(5);

struct MemoryCopy {
  /// Holds the announcement.
  FileDescriptor file;
  FileDescriptor memory;
  MappedBytes mapping;
};

std::optional<FileDescriptor> open_announced_copy(int file) {
  struct flock lock = {.l_type = F_WRLCK};
  if (::fcntl(file, F_OFD_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return std::nullopt;
  const std::string path =
      fmt::format("/proc/{}/fd/{}", lock.l_start >> kDescriptorBits, static_cast<uint32_t>(lock.l_start));
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  if (descriptor < 0) return std::nullopt;
  FileDescriptor memory(descriptor, path);
  return ::fcntl(descriptor, F_GET_SEALS) == kSeals ? std::optional(std::move(memory)) : std::nullopt;
}

FileDescriptor create_copy(int file, const std::string& context) {
  FileDescriptor memory(::memfd_create("throng", MFD_CLOEXEC | MFD_ALLOW_SEALING), context);
  ssize_t count = 1;
  while (count > 0) count = ::sendfile(memory.get(), file, nullptr, INT32_MAX);
  if (count < 0 || ::fcntl(memory.get(), F_ADD_SEALS, kSeals) != 0) throw_system_error(context);
  return memory;
}

}  // namespace

MappedBytes map_memory_copy(const std::filesystem::path& path) {
  const std::string context = fmt::format("cannot copy {} to memory", path.string());
  FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC), context);
  for (int attempt = 0;
       attempt < kLockAttemptCount && ::flock(file.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;
       ++attempt)
    std::this_thread::sleep_for(kLockRetryDelay);
  std::optional<FileDescriptor> memory = open_announced_copy(file.get());
  if (!memory) memory = create_copy(file.get(), context);
  // Without the announcement, other processes only make copies of their own.
  struct flock lock = {
      .l_type = F_RDLCK, .l_start = off_t{::getpid()} << kDescriptorBits | memory->get(), .l_len = 1};
  ::fcntl(file.get(), F_OFD_SETLK, &lock);
  ::flock(file.get(), LOCK_UN);
  const MappedBytes mapping =
      get_system_file_system().map_file(fmt::format("/proc/self/fd/{}", memory->get()));
  return {mapping.bytes,
          std::make_shared<MemoryCopy>(MemoryCopy{std::move(file), std::move(*memory), mapping})};
}

}  // namespace throng
