#pragma once

#include <span>
#include <vector>

#include "model/model.h"
#include "storage/history.h"

namespace throng {

struct RegionPopulation {
  uint64_t agent_count = 0;
  /// The agents of other nodes that an exchange in every tick delivers for the region.
  uint64_t ghost_count = 0;
};

/// One result for each region of `layout`; `entities` are all those of `tick`, and `previous_entities` those
/// of the tick before. If `model` is null, every region has the default RegionRanges, and so reads
/// kInteractionRangeMm along every axis.
std::vector<RegionPopulation> count_region_populations(const Layout& layout, Tick tick,
                                                       std::vector<Entity> entities,
                                                       std::span<const Entity> previous_entities,
                                                       const Model* model);

}  // namespace throng
