#include "report/map_labels.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "report/html.h"

namespace throng {
namespace {

/// Lines of text along the longer side of a map.
constexpr double kLineCount = 34;
/// In units of the font size.
constexpr double kCharacterWidth = 0.62;
constexpr double kMarkerRadius = 0.55;
constexpr std::array kLabelGaps = {0.6, 1.7, 3.0, 5.0};
constexpr size_t kMaxLabelCount = 40;
/// In bytes; about half of a map's longer side.
constexpr size_t kMaxLabelSize = 28;
/// A label of several letters covers no pixel with a greater weight.
constexpr double kMaxCoveredWeight = 10;
/// A gap of one line costs as much as covering this weight in a square of the font size.
constexpr double kGapCost = 2;

/// a to z, then aa, ab, ...
std::string format_key(size_t index) {
  const std::string letter(1, static_cast<char>('a' + index % 26));
  return index < 26 ? letter : format_key(index / 26 - 1) + letter;
}

}  // namespace

MapLabels::MapLabels(int width, int height)
    : width_(width),
      height_(height),
      font_size_(std::max(width, height) / kLineCount),
      weights_(static_cast<size_t>(width) * height) {}

void MapLabels::add_data(const Vertex& start, const Vertex& end, double weight) {
  const int step_count = static_cast<int>(std::hypot(end.x - start.x, end.y - start.y)) + 1;
  for (int step = 0; step <= step_count; ++step) {
    const double x = std::lerp(start.x, end.x, static_cast<double>(step) / step_count);
    const double y = std::lerp(start.y, end.y, static_cast<double>(step) / step_count);
    if (x < 0 || x >= width_ || y < 0 || y >= height_) continue;
    double& pixel = weights_[static_cast<size_t>(y) * width_ + static_cast<size_t>(x)];
    pixel = std::max(pixel, weight);
  }
}

MapLabels::Placement MapLabels::evaluate_box(const Rectangle& box) const {
  Placement placement = {box};
  for (int row = std::max(0, static_cast<int>(box[1])); row < height_ && row < box[3]; ++row) {
    for (int column = std::max(0, static_cast<int>(box[0])); column < width_ && column < box[2]; ++column) {
      const double weight = weights_[static_cast<size_t>(row) * width_ + column];
      const double area = (std::min(box[2], column + 1.0) - std::max<double>(box[0], column)) *
                          (std::min(box[3], row + 1.0) - std::max<double>(box[1], row));
      placement.max_weight = std::max(placement.max_weight, weight);
      placement.cost += weight * area / (font_size_ * font_size_);
    }
  }
  return placement;
}

std::optional<MapLabels::Placement> MapLabels::find_placement(const Vertex& point, double box_width) const {
  std::optional<Placement> best;
  const double margin = get_margin();
  if (point.x < 0 || point.x > width_ || point.y < 0 || point.y > height_ ||
      occupied_.size() >= kMaxLabelCount || box_width > width_ + 2 * margin)
    return best;
  constexpr std::array<std::pair<int, int>, 8> kDirections = {
      {{0, -1}, {0, 1}, {1, 0}, {-1, 0}, {1, -1}, {-1, -1}, {1, 1}, {-1, 1}}};
  for (const double gap : kLabelGaps) {
    for (const auto& [dx, dy] : kDirections) {
      const double left = std::max(
          -margin,
          std::min(point.x + dx * gap * font_size_ + (dx - 1) * box_width / 2, width_ + margin - box_width));
      const double top = point.y + (dy * gap + (dy - 1) * kMarkerRadius) * font_size_;
      const Rectangle box = {left, top, left + box_width, top + 2 * kMarkerRadius * font_size_};
      const auto overlaps = [&](const Rectangle& other) {
        return box[0] < other[2] && other[0] < box[2] && box[1] < other[3] && other[1] < box[3];
      };
      if (box[1] < -margin || box[3] > height_ + margin || overlaps({point.x, point.y, point.x, point.y}) ||
          std::ranges::any_of(occupied_, overlaps))
        continue;
      Placement placement = evaluate_box(box);
      placement.cost += kGapCost * gap;
      if (!best || placement.cost < best->cost) best = placement;
    }
  }
  return best;
}

void MapLabels::occupy_box(const Vertex& point, const Rectangle& box, std::string_view color) {
  occupied_.push_back(box);
  svg_ += fmt::format(R"(<path stroke="{}" stroke-width="{:.3f}" d="M{:.2f} {:.2f}L{:.2f} {:.2f}"/>)", color,
                      font_size_ / 14, point.x, point.y, std::clamp(point.x, box[0], box[2]),
                      std::clamp(point.y, box[1], box[3]));
}

void MapLabels::add_marker(const Vertex& point, size_t number) {
  const double radius = kMarkerRadius * font_size_;
  const std::optional<Placement> placement = find_placement(point, 2 * radius);
  if (!placement) return;
  occupy_box(point, placement->box, "#000");
  const auto [x, y] = placement->get_center();
  svg_ += fmt::format(
      R"(<circle cx="{0:.2f}" cy="{1:.2f}" r="{2:.3f}" fill="#fff" stroke="#000" stroke-width="{3:.3f}"/>)"
      R"(<text x="{0:.2f}" y="{1:.2f}" dy="0.35em" text-anchor="middle" style="font-size:{4:.3f}px;fill:#000">{5}</text>)",
      x, y, radius, radius / 8, 1.5 * radius, number);
}

void MapLabels::add_label(const Vertex& point, std::string_view text, std::string_view color) {
  const auto place_text = [&](std::string_view candidate) {
    return find_placement(point,
                          kCharacterWidth * font_size_ * (static_cast<double>(candidate.size()) + 0.5));
  };
  const std::string key = format_key(key_count_);
  std::optional<Placement> placement = text.size() <= kMaxLabelSize ? place_text(text) : std::nullopt;
  const bool has_key = text.size() > key.size() && (!placement || placement->max_weight > kMaxCoveredWeight);
  if (has_key) placement = place_text(key);
  if (!placement) return;
  if (has_key) {
    ++key_count_;
    key_html_ += fmt::format(R"(<div class="key" style="color:{}"><em>{}</em>: {}</div>)", color, key,
                             escape_html(text));
  }
  occupy_box(point, placement->box, color);
  // The width of the box is an estimate, so the text starts at the side that has the leader line.
  const auto [middle_x, y] = placement->get_center();
  const auto [x, anchor] = point.x < placement->box[0]   ? std::pair(placement->box[0], "start")
                           : point.x > placement->box[2] ? std::pair(placement->box[2], "end")
                                                         : std::pair(middle_x, "middle");
  svg_ += fmt::format(
      R"(<text x="{:.2f}" y="{:.2f}" dy="0.35em" text-anchor="{}" stroke="#fff" stroke-width="0.22em" stroke-linejoin="round" paint-order="stroke" style="font-size:{:.3f}px;fill:{}{}">{}</text>)",
      x, y, anchor, font_size_, color, has_key ? ";font-style:italic" : "",
      has_key ? key : escape_html(text));
}

}  // namespace throng
