#include "allocation_failure.h"

#include <new>

namespace throng {
namespace {

/// The allocations that succeed before the next failure; negative if none is due.
thread_local int64_t remaining_allocation_count = -1;

void count_allocation() {
  if (remaining_allocation_count-- == 0) throw std::bad_alloc();
}

}  // namespace

// The linker's --wrap option defines these symbol names.
void* call_real_new(std::size_t size) asm("__real__Znwm");
void* call_real_aligned_new(std::size_t size, std::align_val_t alignment) asm("__real__ZnwmSt11align_val_t");
void* intercept_new(std::size_t size) asm("__wrap__Znwm");
void* intercept_aligned_new(std::size_t size, std::align_val_t alignment) asm("__wrap__ZnwmSt11align_val_t");

void* intercept_new(std::size_t size) {
  count_allocation();
  return call_real_new(size);
}

void* intercept_aligned_new(std::size_t size, std::align_val_t alignment) {
  count_allocation();
  return call_real_aligned_new(size, alignment);
}

bool run_with_allocation_failure(int64_t allocation_index, const std::function<void()>& function) {
  remaining_allocation_count = allocation_index;
  try {
    function();
  } catch (const std::bad_alloc&) {
    if (remaining_allocation_count >= 0) throw;
  }
  const bool has_failed = remaining_allocation_count < 0;
  remaining_allocation_count = -1;
  return has_failed;
}

}  // namespace throng
