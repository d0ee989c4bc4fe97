#pragma once

#include <utility>
#include <vector>

#include "spatial/plane_geometry.h"

namespace throng {

/// Counts how often a pedestrian is back within `revisit_mm` of a position that it left by `excursion_mm`.
class UTurnCounter {
 public:
  UTurnCounter(double revisit_mm, double excursion_mm)
      : revisit_mm_(revisit_mm), excursion_mm_(excursion_mm) {}

  int get_count() const { return count_; }

  void add_position(const Point2& position) {
    for (auto& [earlier, was_left] : positions_) {
      was_left = was_left || compute_distance(earlier, position) > excursion_mm_;
      if (!was_left || compute_distance(earlier, position) > revisit_mm_) continue;
      ++count_;
      positions_.clear();
      break;
    }
    if (positions_.empty() || compute_distance(positions_.back().first, position) > revisit_mm_ / 4)
      positions_.emplace_back(position, false);
  }

 private:
  double revisit_mm_;
  double excursion_mm_;
  /// Since the last U-turn, each with whether the pedestrian has left it by `excursion_mm_`.
  std::vector<std::pair<Point2, bool>> positions_;
  int count_ = 0;
};

}  // namespace throng
