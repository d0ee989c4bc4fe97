#pragma once

#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "query/run_reader.h"

namespace throng {

/// The output of `stats`.
nlohmann::ordered_json collect_run_statistics(RunReader& reader);

struct RegionPopulation {
  uint64_t agent_count = 0;
  /// Agents of other nodes within the interaction range of the region, along every axis.
  uint64_t ghost_count = 0;
};

/// One result for each region of `layout`; `entities` are all those of one tick.
std::vector<RegionPopulation> count_region_populations(const Layout& layout,
                                                       std::span<const Entity> entities);

}  // namespace throng
