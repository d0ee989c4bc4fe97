#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "report/map_outline.h"

namespace throng {

/// Lays out SVG text beside points, with leader lines, without overlaps, and where it covers the least data.
/// Lengths are in the units of the view box.
class MapLabels {
 public:
  using Vertex = OutlinePath::Vertex;

  /// The map spans from (0, 0) to (`width`, `height`), in unit pixels.
  MapLabels(int width, int height);

  double get_font_size() const { return font_size_; }
  /// The labels may extend this far beyond the map.
  double get_margin() const { return 1.8 * font_size_; }

  /// The pixels along the segment show data that later labels avoid, the more the greater `weight` is.
  void add_data(const Vertex& start, const Vertex& end, double weight);

  /// A numbered disc beside the point.
  void add_marker(const Vertex& point, size_t number);

  /// A text that is long, or would cover dense data, is a letter on the map and an entry of the key. Does
  /// nothing if the point is outside the map, or earlier labels leave no room.
  void add_label(const Vertex& point, std::string_view text, std::string_view color);

  const std::string& get_svg() const { return svg_; }
  const std::string& get_key_html() const { return key_html_; }

 private:
  /// The minimum x and y, then the maximum.
  using Rectangle = std::array<double, 4>;

  struct Placement {
    Rectangle box;
    /// The greatest weight of a pixel that it covers.
    double max_weight = 0;
    double cost = 0;

    Vertex get_center() const { return {(box[0] + box[2]) / 2, (box[1] + box[3]) / 2}; }
  };

  /// Absent if the point is outside the map, or there is no room.
  std::optional<Placement> find_placement(const Vertex& point, double box_width) const;
  Placement evaluate_box(const Rectangle& box) const;
  /// Reserves the box, and draws its leader line.
  void occupy_box(const Vertex& point, const Rectangle& box, std::string_view color);

  int width_;
  int height_;
  double font_size_;
  /// By pixel, row by row.
  std::vector<double> weights_;
  std::vector<Rectangle> occupied_;
  size_t key_count_ = 0;
  std::string svg_;
  std::string key_html_;
};

}  // namespace throng
