#include "report/chart.h"

#include <array>
#include <cmath>

#include "base/units.h"
#include "report/html.h"

namespace throng {
namespace {

constexpr double kLeft = 64;
constexpr double kTop = 10;
constexpr double kWidth = 420;
constexpr double kHeight = 240;
constexpr Tick kCumulativePointCount = 300;
constexpr Tick kFlowPointCount = 60;
constexpr Tick kMinFlowIntervalTicks = 50;
/// Distinguishable with every common form of colour blindness.
constexpr std::array kColors = {"#0072b2", "#d55e00", "#009e73", "#cc79a7",
                                "#e69f00", "#56b4e9", "#333333", "#999933"};

/// An axis from zero, with round steps.
struct Axis {
  explicit Axis(double max_value) {
    const double min_step = (max_value > 0 ? max_value : 1) / 6;
    const double magnitude = std::pow(10, std::floor(std::log10(min_step)));
    for (const double factor : {10, 5, 2, 1}) {
      if (factor * magnitude >= min_step) step = factor * magnitude;
    }
    step_count = std::max(1, static_cast<int>(std::ceil(max_value / step)));
  }

  double get_fraction(double value) const { return value / (step * step_count); }

  double step = 1;
  int step_count = 1;
};

}  // namespace

Curve make_cumulative_curve(std::string label, const EventSeries& series, Tick last_tick) {
  Curve curve{std::move(label)};
  for (uint64_t index = 0; index <= kCumulativePointCount; ++index) {
    const auto tick = static_cast<Tick>(index * last_tick / kCumulativePointCount);
    curve.points.emplace_back(convert_ticks_to_seconds(tick), series.count_events(tick));
  }
  return curve;
}

Curve make_flow_curve(std::string label, const EventSeries& series, Tick last_tick) {
  Curve curve{std::move(label)};
  // Equal intervals: a short last one would turn a single event into a peak.
  const uint64_t interval_count = std::clamp<Tick>(last_tick / kMinFlowIntervalTicks, 1, kFlowPointCount);
  for (uint64_t index = 0; index < interval_count && last_tick > 0; ++index) {
    const auto start = static_cast<Tick>(index * last_tick / interval_count);
    const auto end = static_cast<Tick>((index + 1) * last_tick / interval_count);
    const auto count = static_cast<double>(series.count_events(end) - series.count_events(start));
    curve.points.emplace_back(convert_ticks_to_seconds(start + end) / 2,
                              count / convert_ticks_to_seconds(end - start));
  }
  return curve;
}

std::string render_chart(std::string_view caption, const std::vector<Curve>& curves) {
  double max_x = 0;
  double max_y = 0;
  for (const Curve& curve : curves) {
    for (const auto& [x, y] : curve.points) {
      max_x = std::max(max_x, x);
      max_y = std::max(max_y, y);
    }
  }
  const Axis x_axis(max_x);
  const Axis y_axis(max_y);
  const auto get_x = [&](double value) { return kLeft + kWidth * x_axis.get_fraction(value); };
  const auto get_y = [&](double value) { return kTop + kHeight * (1 - y_axis.get_fraction(value)); };
  std::string svg;
  for (int index = 0; index <= y_axis.step_count; ++index) {
    svg += fmt::format(
        R"(<path d="M{0} {1:.1f}h{2}" stroke="#e3e7ec"/><text x="{3}" y="{1:.1f}" dy="4" text-anchor="end">{4:.9g}</text>)",
        kLeft, get_y(index * y_axis.step), kWidth, kLeft - 6, index * y_axis.step);
  }
  for (int index = 0; index <= x_axis.step_count; ++index) {
    svg += fmt::format(R"(<text x="{:.1f}" y="{}" text-anchor="middle">{:.9g} s</text>)",
                       get_x(index * x_axis.step), kTop + kHeight + 18, index * x_axis.step);
  }
  std::string legend;
  for (size_t index = 0; index < curves.size(); ++index) {
    const char* color = kColors[index % kColors.size()];
    svg += fmt::format(R"(<polyline fill="none" stroke-width="1.8" stroke="{}" points=")", color);
    for (const auto& [x, y] : curves[index].points) svg += fmt::format("{:.1f},{:.1f} ", get_x(x), get_y(y));
    svg += "\"/>";
    legend += render_legend_entry(color, curves[index].label);
  }
  return fmt::format(
      R"(<figure><figcaption>{}</figcaption><svg role="img" viewBox="0 0 {} {}">{}</svg>{}</figure>)",
      escape_html(caption), kLeft + kWidth + 30, kTop + kHeight + 26, svg, legend);
}

}  // namespace throng
