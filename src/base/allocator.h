#pragma once

#include <malloc.h>

#include <cstddef>

namespace throng {

/// Tunes malloc for a process with `thread_count` compute threads; call it before they start. Regions move
/// between threads, so an arena per thread would keep each thread's peak (journal/committed-step.md).
inline void configure_allocator(size_t thread_count) {
  constexpr size_t kThreadsPerArena = 12;
  constexpr int kMaxHeapBlockBytes = 4 << 20;
  mallopt(M_ARENA_MAX, static_cast<int>(1 + thread_count / kThreadsPerArena));
  mallopt(M_MMAP_THRESHOLD, kMaxHeapBlockBytes);
  mallopt(M_TRIM_THRESHOLD, 2 * kMaxHeapBlockBytes);
}

}  // namespace throng
