#include "partition/region_tree.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace throng {
namespace {

/// A cell that splits again within this time of being busy has a periodic load.
constexpr Tick kMaxPeriodTicks = 1500;
/// Neighbour pairs per entity, assumed until a region reports.
constexpr uint64_t kAssumedCandidateCount = 150;
/// The weight of the latest report in Leaf::cost_trend.
constexpr double kTrendWeight = 0.3;
/// Bounds a trend by the change of the weight. Other changes of a cost, such as new batches, do not continue.
constexpr double kMaxCostPerWeight = 400;
/// Wider cells are divided in the plane first, so that a building's floors stay together on the curve.
constexpr int32_t kMaxHalvedSideMm = 1 << 17;
/// A range that has all floors of a wider square has few ghosts, and a far smaller halo than one floor has.
constexpr double kMaxNarrowColumnSideMm = 40'000;

double get_volume(const Box3& box) {
  return static_cast<double>(box.max.x - box.min.x) * (box.max.y - box.min.y) * (box.max.z - box.min.z);
}

double estimate_cost(uint64_t agent_count, uint64_t spawn_point_count = 0) {
  return static_cast<double>(
      StepWork{agent_count, spawn_point_count, 0, agent_count * kAssumedCandidateCount}.get_cost());
}

/// The cost of a region of `weight` whose entities are like those of `leaf`.
double scale_cost(const Leaf& leaf, uint32_t weight) {
  if (!leaf.has_load) return estimate_cost(weight);
  return leaf.cost * estimate_cost(weight) / estimate_cost(leaf.weight);
}

/// Updates the trend, but not the weight.
void set_cost(Leaf& leaf, double cost, uint32_t weight, Tick tick) {
  if (tick > leaf.cost_tick) {
    const double max_change = kMaxCostPerWeight * (static_cast<double>(weight) - leaf.weight);
    const double change = std::clamp(cost - leaf.cost, std::min(max_change, 0.0), std::max(max_change, 0.0));
    leaf.cost_trend = std::lerp(leaf.cost_trend, change / (tick - leaf.cost_tick), kTrendWeight);
  }
  leaf.cost = cost;
  leaf.cost_tick = tick;
}

CellKey get_leaf_key(const Leaf& leaf) {
  return leaf.region.key;
}

/// The items, which are sorted by key, that lie within the cell `key`.
template <typename Item, typename KeyGetter>
std::span<Item> select_descendants(std::span<Item> items, CellKey key, KeyGetter get_key) {
  return {std::ranges::lower_bound(items, get_first_key(key), {}, get_key),
          std::ranges::upper_bound(items, get_last_key(key), {}, get_key)};
}

template <typename Item>
uint32_t sum_weights(std::span<Item> items) {
  uint32_t weight = 0;
  for (const Item& item : items) weight += item.weight;
  return weight;
}

}  // namespace

RegionTree::RegionTree(std::shared_ptr<const Domain> domain)
    : domain_(std::move(domain)), root_(make_root_cell(domain_->get_bounds())) {}

void RegionTree::create_leaves(std::span<const InitialBlock> blocks, const SplitRule& rule,
                               uint64_t max_spawn_point_count) {
  leaves_.clear();
  append_initial_leaves(root_, blocks, rule, max_spawn_point_count);
}

bool RegionTree::restore_leaves(const RegionMap& map) {
  std::vector<Leaf> restored;
  for (const Region& region : map.get_regions()) {
    if (!contains_key(kRootKey, region.key) || std::countr_zero(region.key) % 3 != 0) return false;
    if (root_.get_descendant(region.key).box.get_intersection(region.bounds) != region.bounds) return false;
    const Leaf* known = find_leaf(region.key);
    restored.push_back(known != nullptr ? *known : Leaf{.has_load = false});
    restored.back().region = region;
  }
  leaves_ = std::move(restored);
  return true;
}

double Leaf::forecast_cost(MapLifetime ticks) const {
  const Tick tick = cost_trend > 0 ? ticks.last_tick : ticks.first_tick;
  return std::max(cost / 2, cost + cost_trend * (tick - std::min(cost_tick, tick)));
}

std::span<Leaf> RegionTree::find_leaves(CellKey key) {
  const std::span<Leaf> leaves = select_descendants(std::span(leaves_), key, get_leaf_key);
  // The key of a merged ancestor may lie among those of the descendants.
  return leaves.empty() || get_key_depth(leaves.front().region.key) < get_key_depth(key) ? std::span<Leaf>()
                                                                                         : leaves;
}

void RegionTree::set_parent_load(const RegionLoad& load, Tick tick) {
  const std::span<Leaf> leaves = find_leaves(load.key);
  if (load.cost == 0 || !std::ranges::all_of(leaves, &Leaf::is_cost_inherited)) return;
  double cost = 0;
  for (const Leaf& leaf : leaves) cost += leaf.cost;
  const double weight_ratio = load.weight / std::max<double>(sum_weights(leaves), 1);
  for (Leaf& leaf : leaves) {
    const auto weight = static_cast<uint32_t>(std::lround(leaf.weight * weight_ratio));
    set_cost(leaf, leaf.cost / cost * static_cast<double>(load.cost), weight, tick);
    leaf.weight = weight;
    leaf.entity_count *= weight_ratio;
  }
}

void RegionTree::set_load(const RegionLoad& load, Tick tick) {
  Leaf* leaf = find_leaf(load.key);
  if (leaf == nullptr) return set_parent_load(load, tick);
  if (load.cost == 0) {
    leaf->cost = scale_cost(*leaf, load.weight);
    if (leaf->cost_tick != kNoTick) leaf->cost_tick = tick;
  } else {
    // The difference from an estimate is no trend.
    if (std::exchange(leaf->is_cost_inherited, false)) leaf->cost_tick = kNoTick;
    set_cost(*leaf, static_cast<double>(load.cost), load.weight, tick);
  }
  leaf->entity_count = std::max(load.entity_count, load.weight);
  leaf->side_fractions = load.side_fractions;
  leaf->weight = load.weight;
  leaf->has_load = true;
  leaf->proposed_cells = load.proposed_cells;
}

bool RegionTree::update_leaves(const TreeUpdate& update) {
  std::vector<Leaf> previous = std::exchange(leaves_, {});
  leaves_.reserve(previous.size());
  has_changed_ = false;
  append_updated_leaves(root_, previous, update);
  std::erase_if(histories_, [&](const auto& entry) {
    return entry.second.is_merged && update.tick > entry.second.busy_tick + 2 * kMaxPeriodTicks;
  });
  return has_changed_;
}

Leaf* RegionTree::find_leaf(CellKey key) {
  const auto leaf = std::ranges::lower_bound(leaves_, key, {}, get_leaf_key);
  return leaf != leaves_.end() && leaf->region.key == key ? &*leaf : nullptr;
}

bool RegionTree::should_halve(const OctreeCell& cell, uint32_t weight) const {
  const double column_side_mm =
      cell.get_side_mm() * std::sqrt(static_cast<double>(node_weight_) / std::max(weight, 1U));
  return cell.is_half_rank(kLowerHalfRank) &&
         (column_side_mm < kMaxNarrowColumnSideMm || is_within_half(cell.key)) &&
         cell.get_side_mm() <= std::max(kMaxHalvedSideMm, (cell.box.max.z - cell.box.min.z) / 2) &&
         domain_->has_stacked_floors(cell.box);
}

void RegionTree::append_leaf(const OctreeCell& cell, Leaf leaf) {
  leaf.region.key = cell.key;
  leaf.region.bounds = domain_->clip_box(cell.box);
  if (leaf.region.bounds.is_empty()) return;
  leaf.region.ranges = domain_->compute_ranges(cell.key, leaf.region.bounds);
  leaf.side_fractions = measure_side_fractions(leaf.region.bounds, {});
  leaves_.push_back(std::move(leaf));
}

void RegionTree::append_initial_leaves(const OctreeCell& cell, std::span<const InitialBlock> blocks,
                                       const SplitRule& rule, uint64_t max_spawn_point_count) {
  std::vector<InitialBlock> overlapping;
  double agent_count = 0;
  double spawn_point_count = 0;
  for (const InitialBlock& block : blocks) {
    if (!block.box.intersects(cell.box)) continue;
    overlapping.push_back(block);
    (block.has_spawn_points ? spawn_point_count : agent_count) +=
        block.count * get_volume(block.box.get_intersection(cell.box)) / get_volume(block.box);
  }
  const auto agents = static_cast<uint64_t>(std::llround(agent_count));
  const auto spawn_points = static_cast<uint64_t>(std::llround(spawn_point_count));
  const uint32_t weight = rule.compute_weight(agents, spawn_points);
  if (!rule.should_split(cell, spawn_points > max_spawn_point_count ? UINT64_MAX : weight)) {
    append_leaf(cell, {.region = {.owner = NodeId(kNoIndex), .replica = NodeId(kNoIndex)},
                       .weight = weight,
                       .cost = estimate_cost(agents, spawn_points),
                       .entity_count = agent_count + spawn_point_count});
    return;
  }
  for (const OctreeCell& child : cell.list_children(should_halve(cell, weight)))
    append_initial_leaves(child, overlapping, rule, max_spawn_point_count);
}

void RegionTree::append_updated_leaves(const OctreeCell& cell, std::span<Leaf> leaves,
                                       const TreeUpdate& update) {
  if (leaves.empty()) return;
  if (Leaf& leaf = leaves.front(); leaf.region.key == cell.key) {
    const bool is_forced = cell.key == update.forced_split_key && update.split_rule.can_split(cell);
    if (is_forced || (!leaf.proposed_cells.empty() && update.split_rule.should_split(cell, leaf.weight))) {
      append_split_leaves(cell, leaf, leaf.proposed_cells, update);
    } else {
      leaves_.push_back(std::move(leaf));
    }
    return;
  }
  CellHistory& history = histories_.try_emplace(cell.key, CellHistory{update.tick}).first->second;
  if (history.is_merged || sum_weights(leaves) >= update.merge_threshold) history.busy_tick = update.tick;
  history.is_merged =
      update.tick >= history.busy_tick + history.merge_delay_ticks || cell.key == update.forced_merge_key;
  if (history.is_merged) {
    append_merged_leaf(cell, leaves);
    return;
  }
  const bool is_halved = cell.is_half_rank(get_child_rank(cell.key, leaves.front().region.key));
  for (const OctreeCell& child : cell.list_children(is_halved))
    append_updated_leaves(child, select_descendants(leaves, child.key, get_leaf_key), update);
}

void RegionTree::append_split_leaves(const OctreeCell& cell, const Leaf& parent,
                                     std::span<const CellCount> counts, const TreeUpdate& update) {
  record_split(cell.key, update.tick);
  const bool is_halved = should_halve(cell, sum_weights(counts));
  const std::vector<OctreeCell> children = cell.list_children(is_halved);
  const auto is_occupiable = [&](const OctreeCell& half) { return !domain_->clip_box(half.box).is_empty(); };
  // Owners propose no halves, so those share the weight equally until they report.
  const auto half_weight = static_cast<uint32_t>(
      is_halved ? sum_weights(counts) / std::ranges::count_if(children, is_occupiable) : 0);
  for (const OctreeCell& child : children) {
    const CellCount half_count = {child.key, half_weight};
    const auto child_counts =
        is_halved ? std::span(&half_count, 1) : select_descendants(counts, child.key, &CellCount::key);
    const uint32_t weight = sum_weights(child_counts);
    if (update.split_rule.should_split(child, weight) &&
        (child_counts.front().key != child.key || should_halve(child, weight))) {
      append_split_leaves(child, parent, child_counts, update);
    } else {
      Leaf leaf = {parent.region, weight, scale_cost(parent, weight)};
      leaf.cost_trend = parent.cost_trend * leaf.cost / parent.cost;
      leaf.cost_tick = parent.cost_tick;
      leaf.is_cost_inherited = true;
      leaf.entity_count = parent.entity_count * weight / std::max(parent.weight, 1U);
      leaf.correction = parent.correction;
      leaf.time_factor = parent.time_factor;
      append_leaf(child, std::move(leaf));
    }
  }
}

void RegionTree::append_merged_leaf(const OctreeCell& cell, std::span<const Leaf> leaves) {
  has_changed_ = true;
  const Leaf& costliest = *std::ranges::max_element(leaves, {}, &Leaf::cost);
  Leaf merged = {.region = costliest.region,
                 .weight = sum_weights(leaves),
                 .correction = costliest.correction,
                 .time_factor = costliest.time_factor};
  for (const Leaf& leaf : leaves) {
    merged.cost += leaf.cost;
    merged.entity_count += leaf.entity_count;
    for (CellKey key = get_parent_key(leaf.region.key); key != cell.key; key = get_parent_key(key)) {
      histories_[key].is_merged = true;
    }
  }
  append_leaf(cell, std::move(merged));
}

void RegionTree::record_split(CellKey key, Tick tick) {
  has_changed_ = true;
  CellHistory& history = histories_[key];
  // A periodic load: remain split through an idle time like the one that has just ended.
  const bool is_periodic = history.is_merged && tick <= history.busy_tick + kMaxPeriodTicks;
  const Tick idle_ticks = is_periodic && tick > history.busy_tick ? tick - history.busy_tick : 0;
  history = {tick, std::max(kMinMergeDelayTicks, idle_ticks + idle_ticks / 2)};
}

}  // namespace throng
