#include "shard/halo.h"

#include <algorithm>
#include <map>

namespace throng {
namespace {

/// An entity of a halo batch is tested against a box of each own region near that batch.
constexpr size_t kMaxHaloBatchRegionCount = 48;

double get_area(const Box3& box) {
  return box.is_empty() ? 0 : static_cast<double>(box.max.x - box.min.x) * (box.max.y - box.min.y);
}

/// Adds `box` unless it is empty or one of `boxes` contains it, and removes those that it contains.
void add_maximal_box(std::vector<Box3>& boxes, const Box3& box) {
  const auto contains_box = [&](const Box3& other) { return other.get_union(box) == other; };
  if (box.is_empty() || std::ranges::any_of(boxes, contains_box)) return;
  std::erase_if(boxes, [&](const Box3& other) { return other.get_union(box) == box; });
  boxes.push_back(box);
}

HaloBatch::StepBoxes list_step_boxes(std::span<const HaloRegion> halo_regions,
                                     std::span<const SteppedBoxes> own_boxes) {
  std::map<uint32_t, SteppedBoxes> parts;
  for (const HaloRegion& halo : halo_regions) {
    for (const uint32_t own : halo.own_indices)
      parts[own] = parts[own].get_union(own_boxes[own].clip_to_region(*halo.region));
  }
  HaloBatch::StepBoxes boxes;
  for (const auto& [own, part] : parts) {
    add_maximal_box(boxes.pedestrian_boxes, part.pedestrian_box);
    add_maximal_box(boxes.traffic_boxes, part.traffic_box);
  }
  return boxes;
}

std::vector<HaloRegion> list_halo_regions(const RegionMap& map, std::span<const Region> own_regions,
                                          const Reach& reach, Tick halo_step_count) {
  std::map<uint32_t, HaloRegion> parts;
  std::vector<uint32_t> indices;
  for (uint32_t own = 0; own < own_regions.size(); ++own) {
    const SteppedBoxes boxes = get_stepped_boxes(own_regions[own], reach, halo_step_count);
    indices.clear();
    map.find_intersecting_regions(boxes.pedestrian_box.get_union(boxes.traffic_box), indices);
    for (const uint32_t index : indices) {
      const Region& region = map.get_regions()[index];
      const SteppedBoxes part = boxes.clip_to_region(region);
      if (region.owner == own_regions[own].owner || part.is_empty()) continue;
      HaloRegion& halo = parts[index];
      halo.region = &region;
      halo.stepped = halo.stepped.get_union(part);
      halo.own_indices.push_back(own);
    }
  }
  std::vector<HaloRegion> regions;
  for (auto& [index, halo] : parts) regions.push_back(std::move(halo));
  return regions;
}

}  // namespace

Halo::Halo(const RegionMap& map, std::span<const Region> own_regions, const Reach& reach,
           size_t max_batch_entity_count) {
  const Tick max_step_count = get_exchange_scope(map).halo_step_count;
  if (max_step_count == 0) return;
  regions = list_halo_regions(map, own_regions, reach, max_step_count);
  for (uint32_t index = 0; index < regions.size(); ++index) {
    // Only its owner knows a region's population.
    const double fraction =
        get_area(regions[index].stepped.pedestrian_box) / get_area(regions[index].region->bounds);
    const auto count = static_cast<size_t>(fraction * map.get_split_rule().threshold / 2);
    if (batches.empty() || batches.back().entity_count + count > max_batch_entity_count ||
        index - batches.back().begin == kMaxHaloBatchRegionCount) {
      batches.push_back({index});
    }
    batches.back().end = index + 1;
    batches.back().entity_count += count;
  }
  std::vector<SteppedBoxes> own_boxes(own_regions.size());
  for (Tick step_count = 1; step_count <= max_step_count; ++step_count) {
    for (size_t own = 0; own < own_regions.size(); ++own)
      own_boxes[own] = get_stepped_boxes(own_regions[own], reach, step_count);
    for (HaloBatch& batch : batches) {
      batch.step_boxes.push_back(
          list_step_boxes(std::span(regions).subspan(batch.begin, batch.end - batch.begin), own_boxes));
    }
  }
}

}  // namespace throng
