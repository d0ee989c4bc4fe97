#include "shard/layout.h"

#include <algorithm>

namespace throng {

std::vector<RegionPlacement> list_placements(const RegionMap& map) {
  std::vector<RegionPlacement> placements;
  placements.reserve(map.get_regions().size());
  for (const Region& region : map.get_regions()) {
    placements.push_back(
        {region.key, get_key_depth(region.key), region.bounds, region.owner, region.replica});
  }
  return placements;
}

RegionMapPointer restore_region_map(const Layout& layout, const Domain& domain, const RegionMap* recent_map) {
  std::vector<Region> regions;
  regions.reserve(layout.regions.size());
  for (const RegionPlacement& placement : layout.regions) {
    const Region* const recent = recent_map != nullptr ? recent_map->find_region(placement.key) : nullptr;
    const bool is_known = recent != nullptr && recent->bounds == placement.box;
    regions.push_back({placement.key, placement.box,
                       is_known ? recent->ranges : domain.compute_ranges(placement.key, placement.box),
                       placement.owner, placement.replica});
  }
  std::ranges::sort(regions, {}, &Region::key);
  return std::make_shared<const RegionMap>(domain.get_bounds(), SplitRule{}, std::move(regions));
}

}  // namespace throng
