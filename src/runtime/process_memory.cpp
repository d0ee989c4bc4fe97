#include "runtime/process_memory.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

namespace throng {

uint64_t read_private_memory_bytes() {
  uint64_t total_page_count = 0;
  uint64_t resident_page_count = 0;
  uint64_t shared_page_count = 0;
  std::ifstream("/proc/self/statm") >> total_page_count >> resident_page_count >> shared_page_count;
  return (resident_page_count - std::min(resident_page_count, shared_page_count)) * ::sysconf(_SC_PAGESIZE);
}

uint64_t read_memory_limit_bytes() {
  uint64_t limit_bytes = ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE);
  constexpr std::string_view kGroupPrefix = "0::/";
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (!line.starts_with(kGroupPrefix)) continue;
    for (std::filesystem::path group = line.substr(kGroupPrefix.size());; group = group.parent_path()) {
      // The file of a group without a limit has "max".
      if (uint64_t bytes = 0; std::ifstream("/sys/fs/cgroup" / group / "memory.max") >> bytes)
        limit_bytes = std::min(limit_bytes, bytes);
      if (!group.has_relative_path()) break;
    }
  }
  return limit_bytes;
}

}  // namespace throng
