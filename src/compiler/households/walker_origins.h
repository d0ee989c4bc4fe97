#pragma once

#include <vector>

#include "compiler/households/household_plan.h"
#include "compiler/population/origins.h"

namespace throng {

/// The origins of the households that walk.
struct WalkerOrigins {
  /// By level.
  std::vector<std::vector<SpawnPoint>> points;
  /// Population::origin_agent_ids.
  std::vector<EntityId> agent_ids;
};

/// `finders` is by level.
WalkerOrigins place_walker_origins(const Scenario& scenario, const HouseholdPlan& plan, const Mesh& mesh,
                                   const Population& population, std::span<const OriginFinder> finders,
                                   CompileErrors& errors, ThreadPool& pool);

}  // namespace throng
