#pragma once

#include <span>
#include <vector>

#include "compiler/compile_errors.h"
#include "world/mesh.h"
#include "world/population.h"

namespace throng {

/// Reports each exit and zone that has no cell, or that the centre of a body of `radius_mm` cannot enter.
void check_exits_and_zones(const Scenario& scenario, const Mesh& mesh, uint32_t radius_mm,
                           CompileErrors& errors);

/// An exit of `cohort` that its largest bodies cannot enter.
struct ShallowExit {
  uint32_t cohort = 0;
  uint32_t exit = 0;
  uint32_t radius_mm = 0;
  /// Whether the cohort has another exit that they can enter.
  bool has_alternative = false;
};

/// Omits the exits for which `errors` has an error.
std::vector<ShallowExit> list_shallow_exits(const Scenario& scenario, const Mesh& mesh,
                                            const Population& population, const CompileErrors& errors);

/// Reports each of `exits`: as an error if its cohort has no alternative or has an error, which the exit may
/// have caused, and otherwise as a warning.
void report_shallow_exits(const Scenario& scenario, std::span<const ShallowExit> exits,
                          CompileErrors& errors);

}  // namespace throng
