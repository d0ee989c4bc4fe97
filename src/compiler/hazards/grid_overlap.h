#pragma once

#include <algorithm>
#include <cmath>
#include <span>
#include <vector>

#include "world/hazard_grid.h"

namespace throng {

/// Finds the cells of a grid whose interior an area overlaps.
class GridOverlap {
 public:
  explicit GridOverlap(const HazardGrid& grid) : grid_(grid) {}

  /// Adds an edge of the area, which may extend beyond the grid.
  void add_edge(const Point2& start, const Point2& end) {
    const auto [low, high] = start.y <= end.y ? std::pair(convert_point(start), convert_point(end))
                                              : std::pair(convert_point(end), convert_point(start));
    const auto find_x = [&](double y, double horizontal_x) {
      return low.y == high.y ? horizontal_x : low.x + (high.x - low.x) * (y - low.y) / (high.y - low.y);
    };
    const uint32_t end_row = clamp_index(std::ceil(high.y), grid_.row_count);
    for (uint32_t row = clamp_index(std::floor(low.y), grid_.row_count); row < end_row; ++row) {
      const auto [min_x, max_x] = std::minmax(
          {find_x(std::max<double>(low.y, row), low.x), find_x(std::min(high.y, row + 1.0), high.x)});
      add_run(row, std::floor(min_x), std::ceil(max_x));
      if (low.y <= row + 0.5 && row + 0.5 < high.y) crossings_.emplace_back(row, find_x(row + 0.5, 0));
    }
  }

  /// Calls `visit(row, first_column, end_column)` for runs, which may overlap, and removes all edges.
  template <typename Visitor>
  void visit_runs(const Visitor& visit) {
    // The cells that no edge passes through are inside if their centres are.
    std::ranges::sort(crossings_);
    for (size_t index = 0; index + 1 < crossings_.size(); index += 2) {
      add_run(crossings_[index].first, std::ceil(crossings_[index].second - 0.5),
              std::ceil(crossings_[index + 1].second - 0.5));
    }
    for (const Run& run : runs_) visit(run.row, run.first_column, run.end_column);
    crossings_.clear();
    runs_.clear();
  }

 private:
  /// In cells from the origin.
  struct Coordinates {
    double x = 0;
    double y = 0;
  };

  struct Run {
    uint32_t row = 0;
    uint32_t first_column = 0;
    uint32_t end_column = 0;
  };

  static uint32_t clamp_index(double index, uint32_t count) {
    return static_cast<uint32_t>(std::clamp<double>(index, 0, count));
  }

  Coordinates convert_point(const Point2& point) const {
    return {(static_cast<double>(point.x) - grid_.origin.x) / grid_.cell_size_mm,
            (static_cast<double>(point.y) - grid_.origin.y) / grid_.cell_size_mm};
  }

  void add_run(uint32_t row, double first_column, double end_column) {
    const Run run = {row, clamp_index(first_column, grid_.column_count),
                     clamp_index(end_column, grid_.column_count)};
    if (run.first_column < run.end_column) runs_.push_back(run);
  }

  const HazardGrid& grid_;
  std::vector<Run> runs_;
  /// The row and the x at which an edge crosses the middle of that row.
  std::vector<std::pair<uint32_t, double>> crossings_;
};

}  // namespace throng
