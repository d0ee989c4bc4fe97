#pragma once

#include <coroutine>
#include <cstddef>
#include <memory>
#include <span>

namespace throng {

/// A coroutine that follows a chain of dependent loads, and suspends after it has prefetched each link. While
/// several take turns on one thread, their cache misses overlap.
class PrefetchTask {
 public:
  struct promise_type {
    PrefetchTask get_return_object() { return PrefetchTask(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    std::suspend_always final_suspend() noexcept { return {}; }
    void return_void() {}
    [[noreturn]] void unhandled_exception() { throw; }
  };

  PrefetchTask() = default;

  /// Resumes `tasks` in turn until all have returned, or one throws.
  static void interleave_tasks(std::span<PrefetchTask> tasks) {
    while (!tasks.empty()) {
      for (size_t index = tasks.size(); index-- > 0;) {
        const Handle handle = Handle::from_address(tasks[index].frame_.get());
        handle.resume();
        if (!handle.done()) continue;
        tasks[index].frame_.swap(tasks.back().frame_);
        tasks = tasks.first(tasks.size() - 1);
      }
    }
  }

 private:
  using Handle = std::coroutine_handle<promise_type>;
  struct FrameDeleter {
    void operator()(void* frame) const { Handle::from_address(frame).destroy(); }
  };

  explicit PrefetchTask(Handle handle) : frame_(handle.address()) {}

  std::unique_ptr<void, FrameDeleter> frame_;
};

/// Prefetches the cache lines of the first `size` bytes at `address`.
[[gnu::always_inline]] inline void prefetch_bytes(const void* address, size_t size) {
  constexpr size_t kLineSize = 64;
  const char* const first = static_cast<const char*>(address);
  for (size_t offset = 0; offset < size; offset += kLineSize) __builtin_prefetch(first + offset);
  if (size > 0) __builtin_prefetch(first + size - 1);
}

/// Prefetches `objects`. A PrefetchTask awaits the result before it reads them.
template <typename... Objects>
[[gnu::always_inline]] inline std::suspend_always prefetch_objects(const Objects&... objects) {
  (prefetch_bytes(&objects, sizeof(Objects)), ...);
  return {};
}

}  // namespace throng
