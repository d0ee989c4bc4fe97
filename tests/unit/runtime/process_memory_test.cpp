#include "runtime/process_memory.h"

#include <gtest/gtest.h>

#include <fstream>
#include <map>

#include "storage/memory_copy.h"
#include "support/temporary_directory.h"

namespace throng {
namespace {

/// The resident memory of this process that the kernel cannot reclaim without swap.
uint64_t read_unreclaimable_memory_bytes() {
  std::map<std::string, std::string> fields;
  std::ifstream status("/proc/self/status");
  for (std::string name; std::getline(status, name, ':');) std::getline(status, fields[name]);
  return 1024 * (std::stoull(fields.at("VmRSS")) - std::stoull(fields.at("RssFile")));
}

TEST(ProcessMemoryTest, TheMemoryOfAProcessIncludesItsCopyOfAWorldFile) {
  constexpr uint64_t kFileBytes = 128 << 20;
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "world.bin";
  std::ofstream(path).close();
  std::filesystem::resize_file(path, kFileBytes);
  const MappedBytes copy = map_memory_copy(path);
  // A node reads every page when it verifies the copy.
  for (size_t offset = 0; offset < kFileBytes; offset += 4096) ASSERT_EQ(copy.bytes[offset], 0);
  // The kernel's counters are approximate.
  const uint64_t min_bytes = read_unreclaimable_memory_bytes() - kFileBytes / 2;
  EXPECT_GE(read_private_memory_bytes(), min_bytes);
}

/// The limit for the text `groups` of /proc/self/cgroup, and the texts of `files` under /sys/fs/cgroup.
uint64_t read_limit_of_groups(const char* groups, const std::map<std::string, std::string>& files) {
  const TemporaryDirectory root;
  const auto write_file = [&](const std::string& name, const std::string& text) {
    std::filesystem::create_directories((root.get_path() / name).parent_path());
    std::ofstream(root.get_path() / name) << text;
  };
  write_file("proc/self/cgroup", groups);
  for (const auto& [name, text] : files) write_file("sys/fs/cgroup/" + name, text);
  return read_memory_limit_bytes(root.get_path());
}

TEST(ProcessMemoryTest, TheLimitIsTheLowestOfTheControlGroupsOfEitherVersion) {
  EXPECT_EQ(read_limit_of_groups("0::/a/b:c\n", {{"a/b:c/memory.max", "max\n"}, {"a/memory.max", "7000\n"}}),
            7000);
  EXPECT_EQ(read_limit_of_groups("5:cpu:/other\n4:memory:/a/b\n0::/\n",
                                 {{"memory/a/b/memory.limit_in_bytes", "9223372036854771712\n"},
                                  {"memory/a/memory.limit_in_bytes", "5000\n"},
                                  {"memory/other/memory.limit_in_bytes", "1\n"}}),
            5000);
  // In a container, the root of the mount is the process's group.
  EXPECT_EQ(
      read_limit_of_groups("4:cpu,memory:/docker/a\n", {{"cpu,memory/memory.limit_in_bytes", "3000\n"}}),
      3000);
}

}  // namespace
}  // namespace throng
