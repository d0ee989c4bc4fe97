#include "shard/border_mask.h"

namespace throng {
namespace {

constexpr int kMinCellBits = 9;
constexpr int64_t kMaxCellCount = 1 << 14;
constexpr size_t kSampleStride = 16;

}  // namespace

BorderMask::BorderMask(std::span<const RegionState> sources, const RegionMap& target_map,
                       const Reach& reach) {
  Box3 bounds = kEmptyBox;
  std::vector<uint32_t> targets;
  bool is_near_lanes = false;
  for (const RegionState& source : sources) {
    bounds = bounds.get_union(source.region.bounds.get_grown(kInteractionRangeMm));
    is_near_lanes |= source.region.is_near_lanes;
    for (const uint32_t index : find_target_regions(source.region, target_map, reach)) {
      if (target_map.get_regions()[index].owner != source.region.owner) targets.push_back(index);
    }
  }
  std::ranges::sort(targets);
  targets.erase(std::ranges::unique(targets).begin(), targets.end());

  origin_ = bounds.min;
  for (cell_bits_ = kMinCellBits;; ++cell_bits_) {
    column_count_ = ((bounds.max.x - origin_.x) >> cell_bits_) + 1;
    row_count_ = ((bounds.max.y - origin_.y) >> cell_bits_) + 1;
    if (int64_t{column_count_} * row_count_ <= kMaxCellCount) break;
  }
  depths_.assign(static_cast<size_t>(column_count_) * row_count_, kFar);

  // A cell that touches a box extends beyond it by less than its size.
  const int32_t margin_mm = kInteractionRangeMm + (1 << cell_bits_);
  for (const auto& [depth, growth_mm] : {std::pair(kNear, margin_mm), {kInside, 0}, {kDeep, -margin_mm}}) {
    for (const uint32_t index : targets) {
      const Region& target = target_map.get_regions()[index];
      const int32_t range_mm =
          get_max_displacement(is_near_lanes, reach) +
          get_read_range(RangeClass::kWidePedestrian, is_near_lanes && target.is_near_lanes, reach);
      fill_box(target.bounds.get_grown(range_mm + growth_mm), depth);
    }
  }
}

void BorderMask::fill_box(const Box3& box, Depth depth) {
  if (box.min.x >= box.max.x || box.min.y >= box.max.y) return;
  const int32_t first_column = std::max((box.min.x - origin_.x) >> cell_bits_, 0);
  const int32_t last_column = std::min((box.max.x - 1 - origin_.x) >> cell_bits_, column_count_ - 1);
  const int32_t last_row = std::min((box.max.y - 1 - origin_.y) >> cell_bits_, row_count_ - 1);
  for (int32_t row = std::max((box.min.y - origin_.y) >> cell_bits_, 0); row <= last_row; ++row) {
    for (int32_t column = first_column; column <= last_column; ++column)
      depths_[row * column_count_ + column] = depth;
  }
}

double BorderMask::estimate_border_share(std::span<const RegionState> sources) const {
  double sample_count = 1;
  double border_count = 1;
  for (const RegionState& source : sources) {
    for (size_t index = 0; index < source.entities.size(); index += kSampleStride, ++sample_count)
      border_count += find_part(source.entities[index]) == kBorder ? 1 : 0;
  }
  return border_count / sample_count;
}

void BorderMask::merge_outputs(std::span<const RegionState> sources, const StepOutput& interior,
                               const StepOutput& border, StepOutput& output) const {
  output.candidate_count = interior.candidate_count + border.candidate_count;
  output.births = interior.births;
  output.births.insert(output.births.end(), border.births.begin(), border.births.end());
  output.next.resize(interior.next.size() + border.next.size());
  output.removed_indices.clear();
  // By Part.
  const Entity* const states[] = {interior.next.data(), border.next.data()};
  std::span<const uint32_t> removed_indices[] = {interior.removed_indices, border.removed_indices};
  const auto get_first = [](std::span<const uint32_t> indices) {
    return indices.empty() ? kNoIndex : indices[0];
  };
  uint32_t next_removed[] = {get_first(removed_indices[0]), get_first(removed_indices[1])};
  uint32_t merged_count = 0;
  uint32_t border_count = 0;
  for (const RegionState& source : sources) {
    for (const Entity& entity : source.entities) {
      const Part part = find_part(entity);
      const uint32_t index = part == kBorder ? border_count : merged_count - border_count;
      if (index == next_removed[part]) [[unlikely]] {
        output.removed_indices.push_back(merged_count);
        removed_indices[part] = removed_indices[part].subspan(1);
        next_removed[part] = get_first(removed_indices[part]);
      }
      output.next[merged_count++] = states[part][index];
      border_count += part;
    }
  }
}

void BorderMask::select_entities(Part part, std::span<const Entity> entities, std::vector<Entity>* selected,
                                 std::vector<Entity>& halo) const {
  // Indices first, because a branch per entity would often be mispredicted.
  thread_local std::vector<uint32_t> indices;
  indices.resize(std::max(indices.size(), 2 * entities.size()));
  uint32_t* const selected_indices = indices.data();
  uint32_t* const halo_indices = selected_indices + entities.size();
  size_t selected_count = 0;
  size_t halo_count = 0;
  const Depth unread_depth = part == kBorder ? kFar : kDeep;
  for (uint32_t index = 0; index < entities.size(); ++index) {
    const Entity& entity = entities[index];
    const bool is_selected = selected != nullptr && find_part(entity) == part;
    const bool is_read = entity.is_wide() || get_depth(entity.position) != unread_depth;
    selected_indices[selected_count] = halo_indices[halo_count] = index;
    selected_count += is_selected ? 1 : 0;
    halo_count += static_cast<size_t>(is_read) & static_cast<size_t>(!is_selected);
  }
  for (const uint32_t index : std::span(selected_indices, selected_count))
    selected->push_back(entities[index]);
  for (const uint32_t index : std::span(halo_indices, halo_count)) halo.push_back(entities[index]);
}

}  // namespace throng
