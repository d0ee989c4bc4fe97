#pragma once

#include <string>

#include "scenario/scenario.h"
#include "spatial/plane_geometry.h"
#include "support/crowd_scenarios.h"

namespace throng {

/// `yaml` and a hazard with `keys`. It covers four random triangles, on the roads or else on the first level,
/// at random times up to `max_seconds`.
inline std::string add_random_hazard(const std::string& yaml, uint64_t seed, double max_seconds,
                                     std::string_view keys) {
  const Scenario scenario = parse_scenario(yaml);
  Box2 box = scenario.roads.empty() ? compute_area_box(scenario.levels[0].walkable) : Box2();
  for (const RoadSpec& road : scenario.roads) {
    for (const Point2& point : road.lines[0]) box.add_point(point);
  }
  SeededValues values(~seed);
  const double size = std::max(box.max.x - box.min.x, box.max.y - box.min.y) / 8000.0;
  std::vector<std::string> arrivals;
  for (int index = 0; index < 4; ++index) {
    const double x = values.draw_uniform(box.min.x - 1, box.max.x + 1) / 1000;
    const double y = values.draw_uniform(box.min.y - 1, box.max.y + 1) / 1000;
    const double skew = values.draw_uniform(-size, size);
    arrivals.push_back(fmt::format("{{area: [[{0}, {1}], [{2}, {3}], [{4}, {5}], [{0}, {1}]], time: {6}}}",
                                   x - size, y, x + size, y - size / 2, x + skew, y + size,
                                   values.draw_uniform(0, max_seconds)));
  }
  return fmt::format("{}\nhazards: [{{id: random-hazard, start: 2.5, arrival: [{}], {}}}]\n", yaml,
                     fmt::join(arrivals, ", "), keys);
}

}  // namespace throng
