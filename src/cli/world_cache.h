#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/thread_pool.h"
#include "scenario/scenario.h"
#include "world/world.h"

namespace throng {

/// As compile_world, for a `scenario` that was loaded from a file, but through the user's cache of large
/// worlds (docs/scenario.md). An entry is used only for the same path, the same contents of the file and of
/// those that it references, and the same program and libraries. A damaged or unwritable cache costs only
/// time.
std::shared_ptr<const World> compile_cached_world(const Scenario& scenario, ThreadPool& pool,
                                                  std::vector<std::string>& warnings);

}  // namespace throng
