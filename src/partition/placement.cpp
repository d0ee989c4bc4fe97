#include "partition/placement.h"

#include <algorithm>
#include <map>

#include "base/hash.h"
#include "base/types.h"

namespace throng {
namespace {

// The search minimizes a sum whose unit is a mean node's step time (journal/placement-search.md).
/// Each sweep tries one move per region. Large maps get fewer sweeps.
constexpr size_t kMaxSweepCount = 60;
constexpr size_t kMinSweepCount = 20;
constexpr size_t kMaxMoveCount = 600'000;
/// The first temperature, and the weight of a link between two owners, per typical region's cost.
constexpr double kTemperaturePerCost = 0.3;
constexpr double kCutLinkWeightPerCost = 0.25;
/// Of a border's cost, in addition to its effect on the step times.
constexpr double kBorderWeight = 1;
constexpr double kMoveWeight = 0.3;
/// Of a range's excess over kPlannedForeignRatio. It grows with each sweep until the excess has gone.
constexpr double kFirstExcessWeight = 2;
constexpr double kWeightGrowth = 1.3;
constexpr double kToleratedForeignRatio = (kPlannedForeignRatio + kMaxForeignRatio) / 2;

/// The weight of a longer step time grows too, so that a surplus region passes through full neighbours,
/// unless its range is near the bound on ghosts.
constexpr double kToleratedStepTimeRatio = 1.18;
constexpr double kShrinkableForeignRatio = 0.7;

/// Without the bound on ghosts, a node has a region unless that makes a step this much slower.
constexpr double kFinePartitionSlowdown = 2;
constexpr double kMinFillRatio = 0.6;

/// With this power, one of 64 nodes at 1.3 times the step time of the others costs 4%, and at 1.5 times 16%.
constexpr int kStepTimePower = 16;

double raise_step_time(double ratio) {
  for (int power = 1; power < kStepTimePower; power *= 2) ratio *= ratio;
  return ratio;
}

void add_region(RangeLoad& load, const PlacementRegion& region, int sign) {
  load.cost += sign * region.cost;
  load.entity_count += sign * region.entity_count;
  load.squared_unexplained_count += sign * region.entity_count * region.unexplained_size;
  load.region_count += sign;
}

void add_border(RangeLoad& load, const BorderLoad& border, float sign) {
  load.cost += sign * border.cost;
  load.linked_foreign_count += sign * border.foreign_count;
}

}  // namespace

Placement::Placement(const PlacementProblem& problem, std::span<const uint32_t> owners)
    : problem_(&problem), orphan_node_(problem.speeds.size()), loads_(orphan_node_ + 1) {
  for (const uint32_t owner : owners) owners_.push_back(std::min(owner, orphan_node_));
  for (size_t index = 0; index < owners_.size(); ++index) {
    RangeLoad& load = loads_[owners_[index]];
    add_region(load, problem.regions[index], 1);
    for (const RegionLink& link : problem.regions[index].links) {
      if (owners_[link.neighbor] != owners_[index]) add_border(load, link.own_load, 1);
    }
  }
}

Placement::Move Placement::describe_move(uint32_t region, uint32_t target) const {
  const uint32_t source = owners_[region];
  Move move = {loads_[source], loads_[target]};
  add_region(move.source, problem_->regions[region], -1);
  add_region(move.target, problem_->regions[region], 1);
  for (const RegionLink& link : problem_->regions[region].links) {
    const uint32_t owner = owners_[link.neighbor];
    owner == source ? add_border(move.source, link.neighbor_load, 1)
                    : add_border(move.source, link.own_load, -1);
    owner == target ? add_border(move.target, link.neighbor_load, -1)
                    : add_border(move.target, link.own_load, 1);
    move.cut_link_change += (owner == source ? 1 : 0) - (owner == target ? 1 : 0);
  }
  if (move.source.region_count == 0) move.source = {};
  return move;
}

void Placement::apply_move(uint32_t region, uint32_t target, const Move& move) {
  loads_[owners_[region]] = move.source;
  loads_[target] = move.target;
  owners_[region] = target;
}

std::vector<uint32_t> Placement::list_regions(uint32_t node) const {
  std::vector<uint32_t> regions;
  for (uint32_t region = 0; region < owners_.size(); ++region) {
    if (owners_[region] == node) regions.push_back(region);
  }
  return regions;
}

uint32_t Placement::count_owners() const {
  return std::ranges::count_if(get_loads(), [](const RangeLoad& load) { return load.region_count > 0; });
}

uint32_t Placement::count_filled_owners() const {
  const double min_time = kMinFillRatio * compute_balanced_time();
  uint32_t count = 0;
  for (uint32_t node = 0; node < orphan_node_; ++node) count += get_step_time(node) >= min_time ? 1 : 0;
  return count;
}

double Placement::compute_balanced_time() const {
  double cost = loads_.back().cost;
  double speed = 0;
  for (uint32_t node = 0; node < orphan_node_; ++node) {
    cost += loads_[node].cost;
    speed += loads_[node].region_count > 0 ? problem_->speeds[node] : 0;
  }
  return speed > 0 ? cost / speed : cost;
}

double Placement::estimate_step_time() const {
  const double balanced_time = compute_balanced_time();
  double sum = 0;
  for (uint32_t node = 0; node < orphan_node_; ++node)
    sum += raise_step_time(get_step_time(node) / balanced_time);
  return balanced_time * std::pow(sum, 1.0 / kStepTimePower);
}

double Placement::estimate_balanced_step_time() const {
  return compute_balanced_time() * std::pow(count_owners(), 1.0 / kStepTimePower);
}

double Placement::compute_foreign_ratio() const {
  RangeLoad sum;
  for (const RangeLoad& load : get_loads()) {
    sum.entity_count += load.entity_count;
    sum.linked_foreign_count += load.count_foreign_entities();
  }
  return sum.get_foreign_ratio();
}

uint32_t Placement::find_ghost_heavy_node() const {
  if (!problem_->bounds_ghosts || count_owners() < 2) return kNoIndex;
  const std::span<const RangeLoad> loads = get_loads();
  const auto load = std::ranges::max_element(loads, {}, &RangeLoad::get_foreign_ratio);
  return load->get_foreign_ratio() > kMaxForeignRatio ? load - loads.begin() : kNoIndex;
}

double Placement::compute_moved_fraction() const {
  double moved_cost = 0;
  double cost = 0;
  for (size_t index = 0; index < owners_.size(); ++index) {
    const PlacementRegion& region = problem_->regions[index];
    cost += region.cost;
    if (region.owner != owners_[index]) moved_cost += region.cost;
  }
  return moved_cost / cost;
}

void Placement::remove_owner(uint32_t node) {
  for (const uint32_t region : list_regions(node)) move_region(region, orphan_node_);
}

void Placement::add_owner(uint32_t node) {
  const std::vector<double>& speeds = problem_->speeds;
  if (const double share = speeds[node] * compute_balanced_time(); loads_.back().cost > share / 2) {
    for (const uint32_t region : list_regions(orphan_node_)) {
      if (loads_[node].cost + problem_->regions[region].cost / 2 > share) break;
      move_region(region, node);
    }
    return;
  }
  uint32_t donor = kNoIndex;
  for (uint32_t other = 0; other < orphan_node_; ++other) {
    if (loads_[other].region_count > 1 && problem_->zones[other] == problem_->zones[node] &&
        (donor == kNoIndex || get_step_time(other) > get_step_time(donor)))
      donor = other;
  }
  if (donor == kNoIndex) return;
  for (const uint32_t region : list_regions(donor)) {
    const bool is_required = !problem_->bounds_ghosts && loads_[node].region_count == 0;
    const double max_time = (is_required ? kFinePartitionSlowdown : 1) * get_step_time(donor);
    const Move move = describe_move(region, node);
    if (move.source.region_count == 0 || move.target.cost / speeds[node] >= max_time) {
      if (loads_[node].region_count > 0) return;
    } else {
      apply_move(region, node, move);
    }
  }
}

void Placement::assign_orphans() {
  for (std::vector<uint32_t> orphans = list_regions(orphan_node_); !orphans.empty();) {
    // One layer at a time, so that each neighbour takes the nearest ones.
    std::vector<std::pair<uint32_t, uint32_t>> moves;
    for (const uint32_t region : orphans) {
      uint32_t target = kNoIndex;
      for (const RegionLink& link : problem_->regions[region].links) {
        const uint32_t owner = owners_[link.neighbor];
        if (owner != orphan_node_ && (target == kNoIndex || get_step_time(owner) < get_step_time(target)))
          target = owner;
      }
      if (target != kNoIndex) moves.emplace_back(region, target);
    }
    for (const auto& [region, target] : moves) move_region(region, target);
    THRONG_CHECK(!moves.empty());
    std::erase_if(orphans, [&](uint32_t region) { return owners_[region] != orphan_node_; });
  }
}

void Placement::swap_owners(uint32_t first_node, uint32_t second_node) {
  std::swap(loads_[first_node], loads_[second_node]);
  for (uint32_t& owner : owners_)
    owner = owner == first_node ? second_node : owner == second_node ? first_node : owner;
}

void Placement::merge_fragments() {
  struct Fragment {
    std::vector<uint32_t> regions;
    double cost = 0;
    /// By neighbouring owner of the same zone.
    std::map<uint32_t, int> link_counts;
  };
  std::vector<std::vector<Fragment>> fragments(orphan_node_);
  std::vector<bool> is_visited(owners_.size());
  for (uint32_t first = 0; first < owners_.size(); ++first) {
    if (is_visited[first]) continue;
    const uint32_t node = owners_[first];
    Fragment& fragment = fragments[node].emplace_back(Fragment{{first}});
    is_visited[first] = true;
    for (size_t index = 0; index < fragment.regions.size(); ++index) {
      const PlacementRegion& region = problem_->regions[fragment.regions[index]];
      fragment.cost += region.cost;
      for (const RegionLink& link : region.links) {
        const uint32_t owner = owners_[link.neighbor];
        if (owner != node && problem_->zones[owner] == problem_->zones[node]) ++fragment.link_counts[owner];
        if (owner != node || is_visited[link.neighbor]) continue;
        is_visited[link.neighbor] = true;
        fragment.regions.push_back(link.neighbor);
      }
    }
  }
  for (std::vector<Fragment>& parts : fragments) {
    std::ranges::stable_sort(parts, std::greater(), &Fragment::cost);
    for (size_t index = 1; index < parts.size(); ++index) {
      const std::map<uint32_t, int>& counts = parts[index].link_counts;
      if (counts.empty()) continue;
      const uint32_t target =
          std::ranges::max_element(counts, {}, &std::pair<const uint32_t, int>::second)->first;
      for (const uint32_t region : parts[index].regions) move_region(region, target);
    }
  }
}

void Placement::refine_borders() {
  merge_fragments();
  const std::vector<PlacementRegion>& regions = problem_->regions;
  const double balanced_time = compute_balanced_time();
  double total_cost = 0;
  double squared_cost = 0;
  for (const PlacementRegion& region : regions) {
    total_cost += region.cost;
    squared_cost += region.cost * region.cost;
  }
  const double share = total_cost / count_owners();
  const double typical_cost = std::min(squared_cost / total_cost / share, 0.1);
  std::vector<double> excess_weights;
  for (const RangeLoad& load : get_loads())
    excess_weights.push_back(problem_->bounds_ghosts ? kFirstExcessWeight / std::max(load.entity_count, 1.0)
                                                     : 0);
  std::vector<double> time_weights(orphan_node_, 1.0 / kStepTimePower);
  const auto get_term = [&](uint32_t node, const RangeLoad& load) {
    const double excess_count = load.count_foreign_entities() - kPlannedForeignRatio * load.entity_count;
    return time_weights[node] * raise_step_time(load.cost / (problem_->speeds[node] * balanced_time)) +
           kBorderWeight * load.cost / share + excess_weights[node] * std::max(0.0, excess_count);
  };
  const auto sweep_count =
      static_cast<int>(std::clamp(kMaxMoveCount / regions.size(), kMinSweepCount, kMaxSweepCount));
  uint64_t counter = 0;
  for (int sweep = 0; sweep < sweep_count; ++sweep) {
    if (problem_->is_cancelled != nullptr && *problem_->is_cancelled) return;
    // The last fifth of the sweeps only descends.
    const double temperature =
        kTemperaturePerCost * typical_cost * std::max(0.0, 1 - 1.25 * sweep / sweep_count);
    for (uint32_t index = 0; index < regions.size(); ++index) {
      const PlacementRegion& region = regions[index];
      if (region.links.empty()) continue;
      const uint64_t bits = mix_bits(++counter);
      const uint32_t source = owners_[index];
      const uint32_t target = owners_[region.links[(bits >> 32) * region.links.size() >> 32].neighbor];
      if (target == source || problem_->zones[target] != problem_->zones[source]) continue;
      const Move move = describe_move(index, target);
      if (move.source.region_count == 0 &&
          get_step_time(source) < kFinePartitionSlowdown * move.target.cost / problem_->speeds[target] &&
          !problem_->bounds_ghosts)
        continue;
      const int move_change = (source == region.owner ? 1 : 0) - (target == region.owner ? 1 : 0);
      const double change = get_term(source, move.source) - get_term(source, loads_[source]) +
                            (get_term(target, move.target) - get_term(target, loads_[target])) +
                            kCutLinkWeightPerCost * typical_cost * move.cut_link_change +
                            kMoveWeight * move_change * region.cost / share;
      if (change < 0 || (change < 10 * temperature &&
                         static_cast<uint32_t>(bits) < 0x1p32 * std::exp(-change / temperature)))
        apply_move(index, target, move);
    }
    for (uint32_t node = 0; node < orphan_node_; ++node) {
      const double foreign_ratio = problem_->bounds_ghosts ? loads_[node].get_foreign_ratio() : 0;
      if (foreign_ratio > kToleratedForeignRatio) excess_weights[node] *= kWeightGrowth;
      if (foreign_ratio < kShrinkableForeignRatio &&
          get_step_time(node) > kToleratedStepTimeRatio * balanced_time)
        time_weights[node] *= kWeightGrowth;
    }
  }
}

std::vector<std::vector<uint32_t>> Placement::list_peers() const {
  std::vector<std::vector<uint32_t>> peers(orphan_node_);
  for (size_t index = 0; index < owners_.size(); ++index) {
    std::vector<uint32_t>& own_peers = peers[owners_[index]];
    for (const RegionLink& link : problem_->regions[index].links) {
      const uint32_t owner = owners_[link.neighbor];
      if (owner != owners_[index] && std::ranges::count(own_peers, owner) == 0) own_peers.push_back(owner);
    }
  }
  return peers;
}

}  // namespace throng
