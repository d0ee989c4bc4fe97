#pragma once

#include <memory>
#include <string>

#include "compiler/compiler.h"
#include "validation/world_validation.h"
#include "world/world.h"

namespace throng {

inline std::shared_ptr<const World> compile_test_world(const Scenario& scenario, size_t thread_count = 1) {
  ThreadPool pool(thread_count);
  std::shared_ptr<const World> world = make_world(compile_world(scenario, pool));
  validate_world(*world);
  return world;
}

/// The world of a scenario file with the contents `yaml`.
inline std::shared_ptr<const World> compile_test_world(const std::string& yaml, size_t thread_count = 1) {
  return compile_test_world(parse_scenario(yaml), thread_count);
}

/// WKT of a rectangle, in quotes.
inline std::string format_rectangle(double min_x, double min_y, double max_x, double max_y) {
  return fmt::format("'POLYGON (({0} {1}, {2} {1}, {2} {3}, {0} {3}, {0} {1}))'", min_x, min_y, max_x, max_y);
}

}  // namespace throng
