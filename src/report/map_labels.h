#pragma once

#include <array>
#include <string>
#include <vector>

namespace throng {

/// Lays out SVG text beside points, without overlaps. Lengths are in the units of the view box.
class MapLabels {
 public:
  /// The map spans from (0, 0) to (`width`, `height`).
  MapLabels(double width, double height);

  /// The labels may extend this far beyond the map.
  double get_margin() const { return 1.5 * font_size_; }

  /// A numbered disc at the point.
  void add_marker(double x, double y, size_t number);

  /// Does nothing if the point is outside the map, or earlier labels leave no room.
  void add_label(double x, double y, std::string_view text, std::string_view color);

  const std::string& get_svg() const { return svg_; }

 private:
  /// The minimum x and y, then the maximum.
  using Rectangle = std::array<double, 4>;

  bool contains(double x, double y) const { return x >= 0 && x <= width_ && y >= 0 && y <= height_; }

  double width_;
  double height_;
  double font_size_;
  std::vector<Rectangle> occupied_;
  std::string svg_;
};

}  // namespace throng
