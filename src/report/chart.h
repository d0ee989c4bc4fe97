#pragma once

#include <string>
#include <vector>

#include "query/evacuation_report.h"

namespace throng {

struct Curve {
  std::string label;
  /// (x, y), neither negative.
  std::vector<std::pair<double, double>> points;
};

inline constexpr size_t kMaxCurveCount = 8;

/// The least of 1, 2 or 5 times a power of ten that is at least `min_step`, which is positive.
double choose_round_step(double min_step);

/// The indices of the `max_count` largest positive weights, in descending order of weight.
std::vector<size_t> select_largest(const std::vector<double>& weights, size_t max_count);

/// The cumulative count against seconds up to `last_tick`, with a bounded number of points.
Curve make_cumulative_curve(std::string label, const EventSeries& series, Tick last_tick);

/// Events per second against seconds up to `last_tick`, averaged over intervals that suit the duration.
Curve make_flow_curve(std::string label, const EventSeries& series, Tick last_tick);

/// An SVG figure of lines against time, with a legend.
std::string render_chart(std::string_view caption, const std::vector<Curve>& curves);

}  // namespace throng
