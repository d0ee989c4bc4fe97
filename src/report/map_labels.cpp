#include "report/map_labels.h"

#include <fmt/format.h>

#include <algorithm>

#include "report/html.h"

namespace throng {
namespace {

/// Lines of text along the longer side of a map.
constexpr double kLineCount = 34;
/// In units of the font size.
constexpr double kCharacterWidth = 0.58;
constexpr double kMarkerRadius = 0.55;
constexpr size_t kMaxLabelCount = 40;

}  // namespace

MapLabels::MapLabels(double width, double height)
    : width_(width), height_(height), font_size_(std::max(width, height) / kLineCount) {}

void MapLabels::add_marker(double x, double y, size_t number) {
  if (!contains(x, y)) return;
  const double radius = kMarkerRadius * font_size_;
  occupied_.push_back({x - radius, y - radius, x + radius, y + radius});
  svg_ += fmt::format(
      R"(<circle cx="{0:.2f}" cy="{1:.2f}" r="{2:.3f}" fill="#fff" stroke="#000" stroke-width="{3:.3f}"/>)"
      R"(<text x="{0:.2f}" y="{1:.2f}" dy="0.35em" text-anchor="middle" style="font-size:{4:.3f}px;fill:#000">{5}</text>)",
      x, y, radius, radius / 8, 1.5 * radius, number);
}

void MapLabels::add_label(double x, double y, std::string_view text, std::string_view color) {
  if (!contains(x, y) || occupied_.size() >= kMaxLabelCount) return;
  const double half_width = kCharacterWidth * font_size_ * static_cast<double>(text.size()) / 2;
  const double middle_x =
      std::max(half_width - get_margin(), std::min(x, width_ + get_margin() - half_width));
  for (const double line : {-1, 1, -2, 2}) {
    const double middle_y = y + line * 1.1 * font_size_;
    const Rectangle box = {middle_x - half_width, middle_y - font_size_ / 2, middle_x + half_width,
                           middle_y + font_size_ / 2};
    const auto overlaps = [&](const Rectangle& other) {
      return box[0] < other[2] && other[0] < box[2] && box[1] < other[3] && other[1] < box[3];
    };
    if (box[1] < -get_margin() || box[3] > height_ + get_margin() || std::ranges::any_of(occupied_, overlaps))
      continue;
    occupied_.push_back(box);
    svg_ += fmt::format(R"(<path stroke="{}" stroke-width="{:.3f}" d="M{:.2f} {:.2f}V{:.2f}"/>)", color,
                        font_size_ / 20, x, y, line < 0 ? box[3] : box[1]);
    svg_ += fmt::format(
        R"(<text x="{:.2f}" y="{:.2f}" dy="0.35em" text-anchor="middle" stroke="#fff" stroke-width="0.22em" stroke-linejoin="round" paint-order="stroke" style="font-size:{:.3f}px;fill:{}">{}</text>)",
        middle_x, middle_y, font_size_, color, escape_html(text));
    return;
  }
}

}  // namespace throng
