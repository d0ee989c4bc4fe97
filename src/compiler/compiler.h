#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/thread_pool.h"
#include "scenario/scenario.h"

namespace throng {

/// Compiles `scenario` to the contents of a world file. The bytes do not depend on the thread count.
/// Throws InputError for faults that only geometry reveals, such as an exit inside a pillar.
/// Sets `warnings` to a line for each likely mistake.
Bytes compile_world(const Scenario& scenario, ThreadPool& pool, std::vector<std::string>& warnings);

/// The same, but drops the warnings.
Bytes compile_world(const Scenario& scenario, ThreadPool& pool);

/// For each level, the convex pieces from which the first group of `scenario` has no route to an exit.
std::vector<Area> find_unreachable_areas(const Scenario& scenario, ThreadPool& pool);

/// The indices of the exits that get a warning because they reach too far in front of a doorway.
std::vector<uint32_t> list_protruding_exits(const Scenario& scenario, ThreadPool& pool);

}  // namespace throng
