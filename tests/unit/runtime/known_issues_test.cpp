// Open bugs of the runtime. Each expected failure states the right value.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <fstream>

#include "runtime/process_memory.h"
#include "storage/memory_copy.h"
#include "support/temporary_directory.h"

namespace throng {
namespace {

/// The resident memory of this process that the kernel cannot reclaim without swap.
uint64_t read_unreclaimable_bytes() {
  uint64_t total_bytes = 0;
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("RssAnon:") || line.starts_with("RssShmem:"))
      total_bytes += 1024 * std::stoull(line.substr(line.find(':') + 1));
  }
  return total_bytes;
}

// L12.
TEST(RuntimeKnownIssueTest, TheMemoryOfAProcessIncludesItsCopyOfAWorldFile) {
  constexpr uint64_t kFileBytes = 128 << 20;
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "world.bin";
  std::ofstream(path).close();
  std::filesystem::resize_file(path, kFileBytes);
  const MappedBytes copy = map_memory_copy(path);
  // A node reads every page when it verifies the copy.
  for (size_t offset = 0; offset < kFileBytes; offset += 4096) ASSERT_EQ(copy.bytes[offset], 0);
  // The kernel's counters are approximate.
  const uint64_t min_bytes = read_unreclaimable_bytes() - kFileBytes / 2;
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(read_private_memory_bytes(), min_bytes), "min_bytes");
}

}  // namespace
}  // namespace throng
