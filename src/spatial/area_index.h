#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "spatial/polygon.h"

namespace throng {

/// Locates points in an area exactly, by the even-odd rule. A point on a boundary belongs to the side with
/// the greater x, or for a horizontal edge the greater y, so adjacent areas never share a point.
class AreaIndex {
 public:
  struct Edge {
    Point2 start;
    Point2 end;
  };

  /// The edges of all rings of `area`.
  static std::vector<Edge> list_edges(const Area& area);

  /// `edges` form closed rings, and may be in any order.
  explicit AreaIndex(std::span<const Edge> edges);
  explicit AreaIndex(const Area& area) : AreaIndex(list_edges(area)) {}

  const Box2& get_box() const { return box_; }
  bool contains(const Point2& point) const;

 private:
  size_t find_band(int32_t y) const { return static_cast<size_t>(y - box_.min.y) >> band_shift_; }

  Box2 box_;
  /// The binary logarithm of the height of a horizontal band.
  int band_shift_ = 0;
  /// By band, and one more: the first of `band_edges_` that meets it.
  std::vector<uint32_t> band_offsets_;
  /// Each leads upwards.
  std::vector<Edge> band_edges_;
};

}  // namespace throng
