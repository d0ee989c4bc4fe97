#include "protocol/node/slices/slice_planner.h"

#include <algorithm>

namespace throng {
namespace {

/// The margin of a share, by which regions can move without a further request.
constexpr int32_t kShareMarginMm = 30'000;

}  // namespace

void SlicePlanner::add_map(Tick first_tick, const RegionMap& map) {
  while (!shares_.empty() && shares_.back().first_tick >= first_tick) shares_.pop_back();
  std::vector<Box2> boxes;
  for (const Region& region : map.get_regions()) {
    if (region.owner != node_) continue;
    const Box3 bounds =
        get_stepped_boxes(region, reach_, get_exchange_scope(map).halo_step_count).pedestrian_box;
    boxes.push_back({{bounds.min.x, bounds.min.y}, {bounds.max.x, bounds.max.y}});
  }
  const PatchList read_patches = patch_index_.list_read_patches(boxes, 0);
  if (!shares_.empty() && 2 * read_patches.size() >= shares_.back().read_count &&
      std::ranges::includes(*shares_.back().patches, read_patches))
    return;
  shares_.push_back({first_tick,
                     std::make_shared<const PatchList>(patch_index_.list_read_patches(boxes, kShareMarginMm)),
                     read_patches.size()});
}

void SlicePlanner::drop_earlier_shares(Tick tick) {
  while (shares_.size() > 1 && shares_[1].first_tick <= tick) shares_.pop_front();
}

void SlicePlanner::drop_expired_entries() {
  std::erase_if(coverages_, [](const auto& entry) { return entry.first.expired(); });
  for (Share& share : shares_)
    std::erase_if(share.planned_tables, [](const auto& table) { return table.expired(); });
}

std::vector<SliceItem> SlicePlanner::take_missing_items(const SlicedTablePointer& table) {
  const Tick first_tick = table->table->first_tick;
  std::vector<SliceItem> items;
  for (size_t index = 0; index < shares_.size(); ++index) {
    Share& share = shares_[index];
    const bool is_overlapping = share.first_tick < get_table_end_tick(first_tick) &&
                                (index + 1 == shares_.size() || shares_[index + 1].first_tick > first_tick);
    if (is_overlapping && !share.patches->empty() && share.planned_tables.insert(table).second)
      add_share_items(share, *table, items);
  }
  return items;
}

void SlicePlanner::add_share_items(Share& share, const SlicedTable& table, std::vector<SliceItem>& items) {
  const Extension& whole_share = ensure_extension(share, nullptr);
  for (uint32_t index = 0; index < table.fields.size(); ++index) {
    const TableField& field = table.fields[index];
    const FieldArea& area = field.costs->get_area();
    const bool is_unbounded = area.is_unbounded;
    if (!is_unbounded && !area.box.intersects(whole_share.missing_bounds)) continue;
    Coverage& coverage = coverages_[field.costs];
    const Extension& extension =
        coverage.is_unbounded == is_unbounded ? ensure_extension(share, coverage.patches) : whole_share;
    coverage = {extension.merged_patches, is_unbounded};
    const auto is_in_area = [&](uint32_t patch) {
      return is_unbounded || area.box.intersects(patch_index_.get_bounds(patch));
    };
    if (std::ranges::any_of(*extension.missing_patches, is_in_area))
      items.push_back({index, extension.missing_patches, share.patches, is_unbounded,
                       std::max(field.first_tick, share.first_tick)});
  }
}

const SlicePlanner::Extension& SlicePlanner::ensure_extension(Share& share,
                                                              const PatchListPointer& patches) const {
  const auto [entry, is_new] = share.extensions.try_emplace(patches);
  Extension& extension = entry->second;
  if (!is_new) return extension;
  const std::span<const uint32_t> present =
      patches != nullptr ? std::span(*patches) : std::span<const uint32_t>();
  PatchList missing;
  std::ranges::set_difference(*share.patches, present, std::back_inserter(missing));
  for (const uint32_t patch : missing) extension.missing_bounds.add_box(patch_index_.get_bounds(patch));
  PatchList merged;
  std::ranges::merge(present, missing, std::back_inserter(merged));
  extension.merged_patches = missing.empty() ? patches : std::make_shared<const PatchList>(std::move(merged));
  extension.missing_patches = missing.size() == share.patches->size()
                                  ? share.patches
                                  : std::make_shared<const PatchList>(std::move(missing));
  return extension;
}

void SlicePlanner::restore_items(const SlicedTable& table, std::span<const SliceItem> items) {
  for (const SliceItem& item : items) coverages_.erase(table.fields[item.field].costs);
  for (Share& share : shares_) share.planned_tables.clear();
}

}  // namespace throng
