#pragma once

#include <string>
#include <vector>

// Lines of a map as SVG, in a bounded number of bytes. Coordinates are those of the view box.

namespace throng {

class OutlinePath {
 public:
  struct Vertex {
    double x = 0;
    double y = 0;

    bool operator==(const Vertex&) const = default;
  };

  /// The map spans from (0, 0) to (`width`, `height`).
  OutlinePath(double width, double height);

  /// Omits what is outside the map, and steps that a screen would not show.
  void add_line(const std::vector<Vertex>& vertices);

  const std::vector<std::pair<Vertex, Vertex>>& get_edges() const { return edges_; }

  /// Whether it has so many edges that lines of a fixed width would cover the map.
  bool is_dense() const;

  /// A path element; empty without a visible edge. A dense one consists of the pixels that its edges touch.
  /// It is empty too if more than `max_solid_share` of those have no empty neighbour.
  std::string render_svg(std::string_view color, double width_px, double max_solid_share = 1) const;

 private:
  std::string render_pixels(std::string_view color, double max_solid_share) const;

  double width_;
  double height_;
  /// The side of a pixel.
  double pixel_size_;
  std::vector<std::pair<Vertex, Vertex>> edges_;
};

}  // namespace throng
