#include "runtime/process_memory.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>

namespace throng {

uint64_t read_private_memory_bytes() {
  uint64_t byte_count = 0;
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    // The copy of a world file is shared memory. The values are in KiB.
    if (line.starts_with("RssAnon:") || line.starts_with("RssShmem:"))
      byte_count += 1024 * std::stoull(line.substr(line.find(':') + 1));
  }
  return byte_count;
}

uint64_t read_memory_limit_bytes(const std::filesystem::path& root) {
  uint64_t limit_bytes = ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE);
  std::ifstream groups(root / "proc/self/cgroup");
  // A line is "ID:CONTROLLERS:PATH", without controllers for version 2.
  for (std::string id, controllers, path; std::getline(groups, id, ':') &&
                                          std::getline(groups, controllers, ':') &&
                                          std::getline(groups, path);) {
    if (!controllers.empty() && ("," + controllers + ",").find(",memory,") == std::string::npos) continue;
    const char* file_name = controllers.empty() ? "memory.max" : "memory.limit_in_bytes";
    for (auto group = std::filesystem::path(path).relative_path();; group = group.parent_path()) {
      // The file of a version 2 group without a limit has "max".
      if (uint64_t bytes = 0;
          std::ifstream(root / "sys/fs/cgroup" / controllers / group / file_name) >> bytes)
        limit_bytes = std::min(limit_bytes, bytes);
      if (group.empty()) break;
    }
  }
  return limit_bytes;
}

}  // namespace throng
