#pragma once

#include <cstddef>
#include <cstdint>

#include "model/vehicle/routes/path_costs.h"

// Dense matrices of path costs, by rows, in the semiring whose sum is the minimum and whose product is the
// sum. Every SIMD target gives the same results.

namespace throng {

/// Every width is a multiple of this.
inline constexpr uint32_t kCostColumnAlignment = 8;

/// The first rows and columns of the matrix are its pivots. Its other columns start at `pivot_width`.
struct CostMatrixShape {
  uint32_t pivot_count = 0;
  uint32_t border_row_count = 0;
  uint32_t pivot_width = 0;
  uint32_t border_width = 0;

  size_t get_width() const { return pivot_width + border_width; }
  size_t get_row_count() const { return pivot_count + border_row_count; }
};

/// Adds the paths through the pivots to the pivot rows, and to the border columns of the border rows.
void eliminate_pivots(const CostMatrixShape& shape, PathCost* matrix);

/// Lowers each of `row_count` `results` to the least sum of an element of its row and that of `costs`, over
/// `width` columns. The rows start `stride` apart.
void relax_rows(const PathCost* rows, size_t stride, size_t row_count, const PathCost* costs, size_t width,
                PathCost* results);

}  // namespace throng
