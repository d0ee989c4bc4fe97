#include "partition/load_model.h"

#include <algorithm>
#include <cmath>
#include <unordered_map>
#include <utility>

#include "spatial/box_tree.h"

namespace throng {
namespace {

constexpr double kMaxCostScale = 2.5;
/// Bounds one estimate, because the ghosts of a nearly empty range do not grow with it.
constexpr double kMaxUnexplainedRatio = 1.4;
/// The errors of a range with this many foreign entities per own one are remembered, so that its location
/// does not exceed the bound again with the next cuts. They halve in about 240 reports.
constexpr double kRememberedRatio = 0.95;
constexpr double kRememberedSizeDecay = 0.997;
/// Locations differ in their time per counted cost a little more than machines do (journal/imbalance.md). So
/// this power of a node's ratio stays with its regions, and the rest, with all beyond the maximum, is its
/// speed.
constexpr double kLocationPower = 0.6;
constexpr double kMaxTimeRatio = 2;
constexpr uint32_t kMaxTimeSampleCount = 20;

BorderLoad estimate_border_load(const Leaf& reader, const Leaf& source, double source_cost,
                                Tick round_ticks) {
  if (!are_facing(reader.region.bounds, source.region.bounds)) return {};
  const auto [received, stepped] =
      estimate_border_fractions(reader.region, source.region, source.side_fractions, round_ticks);
  return {static_cast<float>(stepped * source_cost + received * source.entity_count * kReceivedEntityCost),
          static_cast<float>(std::max(received, stepped) * source.entity_count)};
}

}  // namespace

void LoadModel::add_report(const LoadReport& report) {
  for (const RegionLoad& load : report.regions) tree_.set_load(load, report.tick);
  // The entities of a region that has not been stepped count as received.
  if (report.round_ticks != 0 && std::ranges::count(report.regions, 0U, &RegionLoad::cost) == 0)
    reports_[report.node] = report;
}

double LoadModel::update_time_factors(const LoadReport& report, std::optional<double> time_ratio) {
  const double sample =
      std::pow(std::clamp(time_ratio.value_or(1), 1 / kMaxTimeRatio, kMaxTimeRatio), kLocationPower);
  double cost = 0;
  double time = 0;
  for (const RegionLoad& load : report.regions) {
    for (Leaf& leaf : tree_.find_leaves(load.key)) {
      TimeFactor& factor = leaf.time_factor;
      if (time_ratio) {
        factor.sample_count = std::min(factor.sample_count + 1, kMaxTimeSampleCount);
        factor.value = std::lerp(factor.value, sample, 1.0 / factor.sample_count);
      }
      cost += leaf.cost;
      time += leaf.cost * factor.value;
    }
  }
  return cost > 0 ? time / cost : 1;
}

void LoadModel::update_neighbors() {
  const std::vector<Leaf>& leaves = tree_.get_leaves();
  if (std::ranges::equal(keys_, leaves, {}, {}, [](const Leaf& leaf) { return leaf.region.key; })) return;
  keys_.clear();
  std::vector<Box2> footprints;
  for (const Leaf& leaf : leaves) {
    keys_.push_back(leaf.region.key);
    footprints.push_back(leaf.region.bounds.get_footprint());
  }
  const std::vector<Box2> nodes = BoxTree::build_nodes(std::move(footprints));
  neighbors_.assign(leaves.size(), {});
  for (uint32_t index = 0; index + 1 < leaves.size(); ++index) {
    const auto add_pair = [&](uint32_t other) {
      neighbors_[index].push_back(other);
      neighbors_[other].push_back(index);
    };
    add_pair(index + 1);
    const Region& region = leaves[index].region;
    const Box3 box = bound_border(region);
    BoxTree(nodes, leaves.size())
        .visit_items(box.get_footprint(), index + 2, leaves.size(), [&](uint32_t other) {
          const Box3& bounds = leaves[other].region.bounds;
          if (box.intersects(bounds) && are_facing(region.bounds, bounds)) add_pair(other);
        });
  }
}

void LoadModel::calibrate_leaves(const LoadReport& report) {
  std::vector<Leaf>& leaves = tree_.get_leaves();
  // The tree may be ahead of the report's map.
  std::vector<uint32_t> indices;
  for (const RegionLoad& load : report.regions) {
    auto key = std::ranges::lower_bound(keys_, get_first_key(load.key));
    if (key == keys_.end() || !contains_key(load.key, *key) || get_key_depth(*key) < get_key_depth(load.key))
      return;
    for (; key != keys_.end() && contains_key(load.key, *key); ++key) indices.push_back(key - keys_.begin());
  }
  double cost = 0;
  double foreign_count = 0;
  for (const uint32_t index : indices) {
    for (const uint32_t neighbor : neighbors_[index]) {
      if (std::ranges::binary_search(indices, neighbor)) continue;
      const Leaf& source = leaves[neighbor];
      const BorderLoad load = estimate_border_load(leaves[index], source, source.cost, report.round_ticks);
      cost += load.cost;
      foreign_count += load.foreign_count;
    }
  }
  const auto measured_count = static_cast<double>(report.get_foreign_count());
  const double entity_count = std::max(1.0, static_cast<double>(report.entity_count));
  const double unexplained_count =
      std::clamp(measured_count - foreign_count, 0.0, kMaxUnexplainedRatio * entity_count);
  const double size =
      std::pow(unexplained_count / compute_foreign_depth_mm(report.round_ticks), 2) / entity_count;
  for (const uint32_t index : indices) {
    BorderCorrection& correction = leaves[index].correction;
    correction = {
        .cost_scale = cost > 0 ? std::min(static_cast<double>(report.border_cost) / cost, kMaxCostScale) : 1,
        .count_scale = foreign_count > 0 ? std::min(measured_count / foreign_count, 1.0) : 1,
        .unexplained_size = size,
        .remembered_size = std::max(kRememberedSizeDecay * correction.remembered_size,
                                    measured_count > kRememberedRatio * entity_count ? size : 0)};
  }
}

std::vector<PlacementRegion> LoadModel::describe_regions(const NodeTable& nodes, Tick round_ticks,
                                                         MapLifetime forecast_ticks) {
  update_neighbors();
  for (const auto& [node, report] : std::exchange(reports_, {})) calibrate_leaves(report);
  const std::vector<Leaf>& leaves = tree_.get_leaves();
  // A region without a load is assumed to cost an equal part of an average node's share.
  std::unordered_map<NodeId, uint32_t> region_counts;
  double known_cost = 0;
  for (const Leaf& leaf : leaves) {
    ++region_counts[leaf.region.owner];
    known_cost += leaf.cost;
  }
  const double node_cost = std::max(1.0, known_cost / static_cast<double>(region_counts.size()));
  const double squared_depth = std::pow(compute_foreign_depth_mm(round_ticks), 2);
  std::vector<PlacementRegion> regions;
  regions.reserve(leaves.size());
  for (const Leaf& leaf : leaves) {
    regions.push_back(
        {leaf.has_load ? leaf.time_factor.value * leaf.forecast_cost(forecast_ticks)
                       : node_cost / region_counts[leaf.region.owner],
         leaf.entity_count,
         squared_depth * std::max(leaf.correction.unexplained_size, leaf.correction.remembered_size),
         nodes.find_index(leaf.region.owner)});
    regions.back().links.reserve(neighbors_[regions.size() - 1].size());
  }
  const auto estimate_load = [&](uint32_t reader, uint32_t source) {
    const BorderLoad load =
        estimate_border_load(leaves[reader], leaves[source], regions[source].cost, round_ticks);
    const BorderCorrection& correction = leaves[reader].correction;
    return BorderLoad{static_cast<float>(correction.cost_scale * load.cost),
                      static_cast<float>(correction.count_scale * load.foreign_count)};
  };
  for (uint32_t index = 0; index < leaves.size(); ++index) {
    for (const uint32_t neighbor : neighbors_[index]) {
      if (neighbor < index) continue;
      const bool is_near = neighbor == index + 1 || leaves[index]
                                                        .region.bounds.get_widened(kInteractionRangeMm)
                                                        .intersects(leaves[neighbor].region.bounds);
      const RegionLink link = {neighbor, estimate_load(index, neighbor), estimate_load(neighbor, index)};
      if (!is_near && link.own_load.cost + link.neighbor_load.cost == 0) continue;
      regions[index].links.push_back(link);
      regions[neighbor].links.push_back({index, link.neighbor_load, link.own_load});
    }
  }
  return regions;
}

}  // namespace throng
