#pragma once

#include <cstdint>
#include <functional>

namespace throng {

/// Calls `function`, in which allocation number `allocation_index` of this thread throws std::bad_alloc.
/// Returns false if `function` makes too few allocations for that.
bool run_with_allocation_failure(int64_t allocation_index, const std::function<void()>& function);

}  // namespace throng
