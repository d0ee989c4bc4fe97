#pragma once

#include <fmt/format.h>

#include <string>

#include "support/compiled_world.h"

namespace throng {

inline constexpr int kDistrictCount = 3;

/// The west end of district `district`, in metres.
constexpr int get_district_x(int district) {
  return 400 + 1400 * district;
}

/// The `levels`, `exits` and `doors` of a strip of blocks, 3.7 km long, in which routes are far longer than a
/// cost slice. Each district has the exit "shelter-N" in its street at y = 80, 203 m east of get_district_x,
/// and the door "gate-N" across that street before it. The exit "first" is at the strip's west end.
inline std::string format_district_geometry() {
  constexpr int kColumnCount = 92;
  constexpr int kRowCount = 4;
  constexpr int kPitch = 40;
  constexpr int kStreetWidth = 6;
  std::string walkable = fmt::format("(0 0, {0} 0, {0} {1}, 0 {1}, 0 0)",
                                     kColumnCount * kPitch + kStreetWidth, kRowCount * kPitch + kStreetWidth);
  for (int block = 0; block < kColumnCount * kRowCount; ++block) {
    const int x = block / kRowCount * kPitch;
    const int y = block % kRowCount * kPitch;
    walkable += fmt::format(", ({0} {1}, {2} {1}, {2} {3}, {0} {3}, {0} {1})", x + kStreetWidth,
                            y + kStreetWidth, x + kPitch, y + kPitch);
  }
  std::string exits = fmt::format("  - {{id: first, area: {}}}\n", format_rectangle(0, 80, 1, 86));
  std::string doors;
  for (int district = 0; district < kDistrictCount; ++district) {
    const int x = get_district_x(district);
    exits += fmt::format("  - {{id: shelter-{}, area: {}}}\n", district,
                         format_rectangle(x + 202, 82, x + 204, 84));
    doors += fmt::format("  - {{id: gate-{0}, line: [[{1}, 80], [{1}, 86]], flow_limit: 0.1}}\n", district,
                         x + 190);
  }
  return fmt::format("levels: [{{id: ground, walkable: 'POLYGON ({})'}}]\nexits:\n{}doors:\n{}", walkable,
                     exits, doors);
}

}  // namespace throng
