#include "report/map_axes.h"

#include <fmt/format.h>

#include <cmath>

#include "report/chart.h"

namespace throng {
namespace {

/// In units of the font size.
constexpr double kAxisThickness = 1.5;
constexpr double kMinTickSpacing = 6;

/// An axis that runs right from the origin of `transform`, from the value `first` to `last`. Its text is
/// below it, or with `side` -1 above.
std::string render_axis(const std::string& transform, double first, double last, double length, double side,
                        double font_size) {
  const double step = choose_round_step((last - first) * kMinTickSpacing * font_size / length);
  std::string path = fmt::format("M0 0H{:.2f}", length);
  std::string texts;
  for (auto index = static_cast<int64_t>(std::ceil(first / step)); index * step <= last; ++index) {
    const double value = static_cast<double>(index) * step;
    const double offset = (value - first) / (last - first) * length;
    path += fmt::format("M{:.2f} 0v{:.3f}", offset, side * font_size / 4);
    texts += fmt::format(
        R"(<text x="{:.2f}" y="{:.3f}" dy="0.35em" text-anchor="middle" style="font-size:{:.3f}px">{:.10g}</text>)",
        offset, side * 0.85 * font_size, 0.85 * font_size, value);
  }
  return fmt::format(
      R"(<g class="axis" transform="{}"><path stroke="#8a95a3" stroke-width="{:.3f}" d="{}"/>{}</g>)",
      transform, font_size / 20, path, texts);
}

}  // namespace

std::string MapAxes::format_view_box() const {
  const double thickness = kAxisThickness * font_size;
  return fmt::format("{:.2f} {:.2f} {:.2f} {:.2f}", -margin - thickness, -margin,
                     width + 2 * margin + thickness, height + 2 * margin + thickness);
}

std::string MapAxes::render_svg() const {
  std::string svg;
  // Longitudes do not ascend across the antimeridian.
  if (top_left.x < bottom_right.x) {
    svg += render_axis(fmt::format("translate(0 {:.2f})", height + margin), top_left.x, bottom_right.x, width,
                       1, font_size);
  }
  if (bottom_right.y < top_left.y) {
    svg += render_axis(fmt::format("translate({:.2f} {:.2f}) rotate(-90)", -margin, height), bottom_right.y,
                       top_left.y, height, -1, font_size);
  }
  return svg;
}

}  // namespace throng
