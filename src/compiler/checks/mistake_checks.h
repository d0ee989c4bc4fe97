#pragma once

#include <span>

#include "base/thread_pool.h"
#include "compiler/compile_errors.h"
#include "compiler/population/reachability.h"

// Warnings about scenarios that are valid, but probably not what was meant.

namespace throng {

/// Levels that overlap by more than kMaxOverlapM2 need this much height between them.
inline constexpr int32_t kMinStoreyMm = 2000;
inline constexpr double kMaxOverlapM2 = 1;

Polygon make_cell_polygon(const Mesh& mesh, uint32_t cell);

/// A position of a group, or a spawn point of a source.
struct StartPoint {
  uint32_t cohort = 0;
  uint32_t cell = 0;
  Point2 position;
};

/// Warns of `via` zones that a cohort cannot reach, and of exits that nobody can.
void check_targets(const Scenario& scenario, const Reachability& reachability,
                   std::span<const StartPoint> starts, CompileErrors& errors);

/// Warns of the mistakes in the levels, connectors, exits, groups, vehicles and times of `scenario`.
void check_likely_mistakes(const Scenario& scenario, const Mesh& mesh, uint32_t min_radius_mm,
                           CompileErrors& errors, ThreadPool& pool);

}  // namespace throng
