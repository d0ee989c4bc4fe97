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

/// The cumulative count against seconds up to `last_tick`, with a bounded number of points.
Curve make_cumulative_curve(std::string label, const EventSeries& series, Tick last_tick);

/// Events per second against seconds up to `last_tick`, averaged over intervals that suit the duration.
Curve make_flow_curve(std::string label, const EventSeries& series, Tick last_tick);

/// An SVG figure of lines against time, with a legend.
std::string render_chart(std::string_view caption, const std::vector<Curve>& curves);

}  // namespace throng
