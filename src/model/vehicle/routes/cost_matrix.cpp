#include "model/vehicle/routes/cost_matrix.h"

#include "entity/highway_options.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/vehicle/routes/cost_matrix.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h must precede the per-target headers.
#include <hwy/highway.h>

#include <algorithm>

HWY_BEFORE_NAMESPACE();
namespace throng::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<PathCost, kCostColumnAlignment> kCostTag;
using CostVector = hn::Vec<decltype(kCostTag)>;

/// Floyd and Warshall's algorithm over the pivots, on the pivot rows.
void close_pivot_rows(const CostMatrixShape& shape, PathCost* matrix) {
  const size_t width = shape.get_width();
  const size_t pivot_count = shape.pivot_count;
  for (size_t pivot = 0; pivot < pivot_count; ++pivot) {
    const PathCost* const pivot_row = matrix + pivot * width;
    for (PathCost* row = matrix; row != matrix + pivot_count * width; row += width) {
      if (row == pivot_row || row[pivot] == kNoPathCost) continue;
      const CostVector leg = hn::Set(kCostTag, row[pivot]);
      for (size_t column = 0; column < width; column += hn::Lanes(kCostTag)) {
        hn::StoreU(
            hn::Min(hn::LoadU(kCostTag, row + column), hn::Add(leg, hn::LoadU(kCostTag, pivot_row + column))),
            kCostTag, row + column);
      }
    }
  }
}

/// The Schur complement, for kRowCount border rows from `rows` on.
template <size_t kRowCount>
void relax_border_rows(const CostMatrixShape& shape, const PathCost* matrix, PathCost* rows) {
  const size_t width = shape.get_width();
  const size_t pivot_count = shape.pivot_count;
  for (size_t column = shape.pivot_width; column < width; column += hn::Lanes(kCostTag)) {
    CostVector costs[kRowCount];
    for (size_t row = 0; row < kRowCount; ++row)
      costs[row] = hn::LoadU(kCostTag, rows + row * width + column);
    for (size_t pivot = 0; pivot < pivot_count; ++pivot) {
      const CostVector rest = hn::LoadU(kCostTag, matrix + pivot * width + column);
#pragma GCC unroll 4
      for (size_t row = 0; row < kRowCount; ++row)
        costs[row] = hn::Min(costs[row], hn::Add(hn::Set(kCostTag, rows[row * width + pivot]), rest));
    }
    for (size_t row = 0; row < kRowCount; ++row)
      hn::StoreU(costs[row], kCostTag, rows + row * width + column);
  }
}

}  // namespace

void eliminate_target_pivots(const CostMatrixShape& shape, PathCost* matrix) {
  constexpr size_t kBlockRowCount = 4;
  close_pivot_rows(shape, matrix);
  size_t row = shape.pivot_count;
  for (; row + kBlockRowCount <= shape.get_row_count(); row += kBlockRowCount)
    relax_border_rows<kBlockRowCount>(shape, matrix, matrix + row * shape.get_width());
  for (; row < shape.get_row_count(); ++row)
    relax_border_rows<1>(shape, matrix, matrix + row * shape.get_width());
}

void relax_target_rows(const PathCost* rows, size_t stride, size_t row_count, const PathCost* costs,
                       size_t width, PathCost* results) {
  for (size_t row = 0; row < row_count; ++row, rows += stride) {
    CostVector least = hn::Set(kCostTag, results[row]);
    for (size_t column = 0; column < width; column += hn::Lanes(kCostTag))
      least =
          hn::Min(least, hn::Add(hn::LoadU(kCostTag, rows + column), hn::LoadU(kCostTag, costs + column)));
    results[row] = hn::GetLane(hn::MinOfLanes(kCostTag, least));
  }
}

}  // namespace throng::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace throng {

HWY_EXPORT(eliminate_target_pivots);
HWY_EXPORT(relax_target_rows);

void eliminate_pivots(const CostMatrixShape& shape, PathCost* matrix) {
  HWY_DYNAMIC_DISPATCH(eliminate_target_pivots)(shape, matrix);
}

void relax_rows(const PathCost* rows, size_t stride, size_t row_count, const PathCost* costs, size_t width,
                PathCost* results) {
  HWY_DYNAMIC_DISPATCH(relax_target_rows)(rows, stride, row_count, costs, width, results);
}

}  // namespace throng
#endif
