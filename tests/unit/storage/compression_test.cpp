#include "storage/compression.h"

#include <gtest/gtest.h>

#define ZSTD_STATIC_LINKING_ONLY
#include <zstd.h>

#include <cstdlib>
#include <functional>
#include <thread>

namespace throng {
namespace {

/// How many more of zstd's allocations succeed on this thread.
thread_local size_t remaining_allocation_count = SIZE_MAX;

void* allocate_bytes(void*, size_t size) {
  if (remaining_allocation_count == 0) return nullptr;
  --remaining_allocation_count;
  return std::malloc(size);
}

constexpr ZSTD_customMem kLimitedAllocator{allocate_bytes, [](void*, void* address) { std::free(address); },
                                           nullptr};

/// Calls `function` on a new thread, which has no zstd context: first with `allocation_count` allocations,
/// and then without a limit.
void expect_allocation_failure(size_t allocation_count, const std::function<void()>& function) {
  const std::jthread thread([&] {
    remaining_allocation_count = allocation_count;
    EXPECT_THROW(function(), std::bad_alloc);
    remaining_allocation_count = SIZE_MAX;
    function();
  });
}

TEST(CompressionTest, AFailedAllocationThrowsBadAllocAndTheNextCallSucceeds) {
  const Bytes bytes(1000, 7);
  Bytes block;
  // The first allocation is the context, and the second its workspace.
  for (const size_t allocation_count : {0, 1}) {
    block.clear();
    expect_allocation_failure(allocation_count, [&] { append_block(bytes, block); });
  }
  Bytes output(bytes.size());
  expect_allocation_failure(0, [&] {
    ByteReader reader(block);
    copy_block(reader, output);
  });
  EXPECT_EQ(output, bytes);
}

}  // namespace
}  // namespace throng

// NOLINTBEGIN(bugprone-reserved-identifier): the names of the linker's --wrap, which replace zstd's functions
extern "C" ZSTD_CCtx* __wrap_ZSTD_createCCtx() {
  return ZSTD_createCCtx_advanced(throng::kLimitedAllocator);
}

extern "C" ZSTD_DCtx* __wrap_ZSTD_createDCtx() {
  return ZSTD_createDCtx_advanced(throng::kLimitedAllocator);
}
// NOLINTEND(bugprone-reserved-identifier)
