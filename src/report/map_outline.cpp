#include "report/map_outline.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace throng {
namespace {

constexpr double kOutlinePixelsPerSide = 700;
constexpr size_t kMaxSparseEdgeCount = 20'000;

}  // namespace

OutlinePath::OutlinePath(double width, double height)
    : width_(width), height_(height), pixel_size_(std::max(width, height) / kOutlinePixelsPerSide) {}

void OutlinePath::add_line(const std::vector<Vertex>& vertices) {
  constexpr double kMargin = 2;
  const Vertex* start = vertices.data();
  for (size_t index = 1; index < vertices.size(); ++index) {
    const Vertex& end = vertices[index];
    if (&end != &vertices.back() && std::hypot(end.x - start->x, end.y - start->y) < pixel_size_) continue;
    if (std::max(start->x, end.x) >= -kMargin && std::min(start->x, end.x) <= width_ + kMargin &&
        std::max(start->y, end.y) >= -kMargin && std::min(start->y, end.y) <= height_ + kMargin)
      edges_.emplace_back(*start, end);
    start = &end;
  }
}

bool OutlinePath::is_dense() const {
  return edges_.size() > kMaxSparseEdgeCount;
}

std::string OutlinePath::render_svg(std::string_view color, double width_px, double max_solid_share) const {
  if (edges_.empty()) return {};
  if (is_dense()) return render_pixels(color, max_solid_share);
  std::string path;
  const Vertex* previous_end = nullptr;
  for (const auto& [start, end] : edges_) {
    if (previous_end == nullptr || *previous_end != start)
      path += fmt::format("M{:.2f} {:.2f}", start.x, start.y);
    path += fmt::format("L{:.2f} {:.2f}", end.x, end.y);
    previous_end = &end;
  }
  return fmt::format(
      R"(<path fill="none" vector-effect="non-scaling-stroke" stroke-linejoin="round" stroke-linecap="round" stroke="{}" stroke-width="{}" d="{}"/>)",
      color, width_px, path);
}

std::string OutlinePath::render_pixels(std::string_view color, double max_solid_share) const {
  const auto column_count = static_cast<int64_t>(width_ / pixel_size_) + 1;
  const auto row_count = static_cast<int64_t>(height_ / pixel_size_) + 1;
  std::vector<uint8_t> is_covered(column_count * row_count);
  for (const auto& [start, end] : edges_) {
    const int step_count = static_cast<int>(std::hypot(end.x - start.x, end.y - start.y) / pixel_size_) + 1;
    for (int step = 0; step <= step_count; ++step) {
      const double share = static_cast<double>(step) / step_count;
      const int64_t column = std::lround(std::floor(std::lerp(start.x, end.x, share) / pixel_size_));
      const int64_t row = std::lround(std::floor(std::lerp(start.y, end.y, share) / pixel_size_));
      if (column >= 0 && column < column_count && row >= 0 && row < row_count)
        is_covered[row * column_count + column] = 1;
    }
  }
  double solid_count = 0;
  for (int64_t pixel = column_count; pixel < (row_count - 1) * column_count; ++pixel) {
    solid_count += is_covered[pixel] & is_covered[pixel - 1] & is_covered[pixel + 1] &
                   is_covered[pixel - column_count] & is_covered[pixel + column_count];
  }
  if (solid_count > max_solid_share * static_cast<double>(std::ranges::count(is_covered, 1))) return {};
  std::string path;
  for (int64_t row = 0; row < row_count; ++row) {
    path += fmt::format("M0 {}.5", row);
    const auto row_end = is_covered.begin() + (row + 1) * column_count;
    for (auto position = row_end - column_count;;) {
      const auto first = std::find(position, row_end, 1);
      if (first == row_end) break;
      const auto end = std::find(first, row_end, 0);
      path += fmt::format("m{} 0h{}", first - position, end - first);
      position = end;
    }
  }
  return fmt::format(R"svg(<path transform="scale({:.5f})" stroke="{}" d="{}"/>)svg", pixel_size_, color,
                     path);
}

}  // namespace throng
