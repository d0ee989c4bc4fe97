#include "partition/planner.h"

#include <algorithm>
#include <unordered_map>
#include <unordered_set>
#include <utility>

#include "base/hash.h"
#include "partition/node_capacities.h"
#include "partition/range_sizes.h"
#include "partition/region_tree.h"

namespace throng {
namespace {

/// The adaptive split threshold: regions share the code tables of a delta, and each thread gets several.
constexpr uint32_t kMaxAdaptiveThreshold = 16384;
constexpr uint32_t kMinAdaptiveThreshold = 512;
constexpr uint32_t kRegionsPerThread = 4;
/// Up to this population, an exchange costs more than a second thread gains.
constexpr uint32_t kSingleRegionPopulation = 2048;
/// The adaptive threshold follows its target only when they differ by this ratio.
constexpr double kThresholdChangeRatio = 1.3;
constexpr uint32_t kSplitToMergeRatio = 3;
constexpr int32_t kAdaptiveMinSideMm = 4096;
/// Over the cluster's threads, the most spawn points in a first region. They weigh little until their first
/// births are reported, and meanwhile their owner holds up a large cluster of small nodes.
constexpr uint64_t kInitialSpawnPointBudget = 4'000'000;
/// Each map is stored whole, and some node is slow to take over a moved region, so maps follow at an interval
/// that grows with their size, unless the imbalance is severe. A map also adds an exchange.
constexpr Tick kMinMapIntervalReports = 2;
constexpr Tick kMinMapIntervalRounds = 4;
/// Even then, the nodes must complete a round under a map, or they report nothing about their halos.
constexpr Tick kSevereMapIntervalRounds = 3;
constexpr size_t kRegionsPerIntervalReport = 750;
constexpr double kSevereImbalance = 1.5;
/// The imbalance is a maximum over noisy speeds, so its usual value grows with the node count.
constexpr double kSevereImbalancePerNode = 0.003;
constexpr double kMaxSevereImbalance = 4.5;
/// With kDrawnRoundTicks.
constexpr Tick kMaxDrawnMapIntervalTicks = 40;

}  // namespace

struct Planner::State {
  std::shared_ptr<const Domain> domain;
  PlannerOptions options;
  RegionTree tree{domain};
  SplitRule split_rule;
  RoundPlanner rounds{{options.round_ticks != kDrawnRoundTicks ? options.round_ticks : 0,
                       is_fine_partition(options.split_threshold)}};
  /// As last given, and as a table.
  std::vector<PlannerNode> given_nodes;
  NodeTable node_table;
  NodeCapacities capacities;
  std::unordered_map<NodeId, NodeId> replicas;
  RegionMapPointer map;
  Tick plan_tick = 0;
  Tick map_tick = 0;
  /// From the latest reports to the middle of the next map's lifetime.
  Tick forecast_ticks = 0;
  uint64_t random_counter = 0;
  /// With kDrawnRoundTicks.
  Tick forced_change_tick = 0;

  /// Returns whether the nodes differ from the previous ones.
  bool set_nodes(std::span<const PlannerNode> nodes) {
    if (!nodes.empty() && std::ranges::equal(nodes, given_nodes)) return false;
    node_table = NodeTable(nodes);
    given_nodes.assign(nodes.begin(), nodes.end());
    return true;
  }

  bool has_all_loads() { return std::ranges::all_of(tree.get_leaves(), &Leaf::has_load); }

  void update_split_rule(uint64_t population) {
    if (options.split_threshold > 0) {
      split_rule = {options.split_threshold};
      return;
    }
    const uint64_t node_count = node_table.get_nodes().size();
    const uint64_t thread_count = node_table.get_thread_count() *
                                  std::min<uint64_t>(rounds.get_max_owner_count(), node_count) / node_count;
    uint64_t target = population / (kRegionsPerThread * thread_count);
    target = std::clamp<uint64_t>(target, kMinAdaptiveThreshold, kMaxAdaptiveThreshold);
    if (population <= kSingleRegionPopulation) target = kSingleRegionPopulation;
    target = std::clamp<uint64_t>(uint64_t{kSplitToMergeRatio} * options.merge_threshold, target, UINT32_MAX);
    const auto [low, high] = std::minmax<double>({static_cast<double>(target), 1.0 * split_rule.threshold});
    if (high > kThresholdChangeRatio * low) split_rule = {static_cast<uint32_t>(target), kAdaptiveMinSideMm};
  }

  void create_tree() {
    const std::vector<InitialBlock> blocks = domain->estimate_initial_population();
    uint64_t population = 0;
    for (const InitialBlock& block : blocks) population += block.count;
    update_split_rule(population);
    tree.create_leaves(blocks, split_rule, kInitialSpawnPointBudget / node_table.get_thread_count());
  }

  size_t draw_index(size_t count) { return mix_bits(++random_counter) % count; }

  /// Prefers leaves with entities.
  CellKey draw_leaf_key() {
    const std::vector<Leaf>& leaves = tree.get_leaves();
    const Leaf& first = leaves[draw_index(leaves.size())];
    const Leaf& second = leaves[draw_index(leaves.size())];
    return (first.weight >= second.weight ? first : second).region.key;
  }

  bool update_tree(Tick tick, bool is_forced) {
    uint64_t population = 0;
    for (const Leaf& leaf : tree.get_leaves()) population += leaf.weight;
    update_split_rule(population);
    const uint32_t default_merge_threshold = std::max(1U, split_rule.threshold / kSplitToMergeRatio);
    TreeUpdate update = {tick, split_rule,
                         options.merge_threshold > 0 ? options.merge_threshold : default_merge_threshold};
    if (is_forced) {
      update.forced_split_key = draw_leaf_key();
      const CellKey key = draw_leaf_key();
      if (key != kRootKey && draw_index(2) == 0) update.forced_merge_key = get_parent_key(key);
    }
    return tree.update_leaves(update) || split_rule != map->get_split_rule();
  }

  /// A region without a load is assumed to cost an equal part of an average node's share.
  PlacementProblem describe_placement() {
    std::unordered_map<NodeId, uint32_t> region_counts;
    double known_cost = 0;
    for (const Leaf& leaf : tree.get_leaves()) {
      ++region_counts[leaf.region.owner];
      known_cost += leaf.cost;
    }
    const double node_cost = std::max(1.0, known_cost / static_cast<double>(region_counts.size()));
    // Both options ask for a fine partition, whatever it costs.
    const bool limits_ghosts = !options.is_change_forced && split_rule.threshold >= kMinAdaptiveThreshold;
    PlacementProblem problem = {.speeds = capacities.list_capacities(node_table),
                                .hosts = node_table.get_hosts(),
                                .zones = node_table.get_zones(),
                                .max_owner_count = rounds.get_max_owner_count()};
    for (const Leaf& leaf : tree.get_leaves()) {
      problem.costs.push_back(leaf.has_load ? leaf.forecast_cost(forecast_ticks)
                                            : node_cost / region_counts[leaf.region.owner]);
      problem.owners.push_back(node_table.find_index(leaf.region.owner));
      problem.min_range_costs.push_back(limits_ghosts ? leaf.min_range_cost : 0);
    }
    return problem;
  }

  /// Returns whether the round length or the number of owners has changed.
  bool update_rounds(Tick tick, Tick delay_ticks, const RunTiming& timing) {
    if (options.is_change_forced || options.round_ticks == kDrawnRoundTicks) return false;
    const Tick round_ticks = rounds.get_intervals().round_ticks;
    const bool has_changed = rounds.update_choices(node_table, tick, delay_ticks, timing);
    if (rounds.get_intervals().round_ticks < round_ticks) tree.clear_min_range_costs();
    return has_changed;
  }

  Tick get_map_interval() {
    const MapIntervals& intervals = map->get_intervals();
    const auto region_count = static_cast<Tick>(tree.get_leaves().size());
    return std::max(
        {kMinMapIntervalReports * intervals.report_ticks, kMinMapIntervalRounds * intervals.round_ticks,
         static_cast<Tick>(uint64_t{region_count} * intervals.report_ticks / kRegionsPerIntervalReport)});
  }

  bool is_severely_imbalanced() {
    const PlacementProblem problem = describe_placement();
    const double noise_margin = kSevereImbalancePerNode * static_cast<double>(problem.speeds.size());
    return compute_unplanned_imbalance(problem) >=
           std::min(kSevereImbalance + noise_margin, kMaxSevereImbalance);
  }

  /// Returns whether any owner changed.
  bool update_owners() {
    const PlacementProblem problem = describe_placement();
    const std::vector<uint32_t> owners = place_sized_ranges(problem);
    if (owners == problem.owners) return false;
    for (size_t index = 0; index < owners.size(); ++index) {
      tree.get_leaves()[index].region.owner = node_table.get_nodes()[owners[index]].id;
    }
    return true;
  }

  void update_replicas() {
    const std::vector<PlannerNode>& nodes = node_table.get_nodes();
    std::vector<uint32_t> indices;
    for (const PlannerNode& node : nodes) {
      indices.push_back(replicas.contains(node.id) ? node_table.find_index(replicas[node.id]) : kNoIndex);
    }
    indices = assign_replicas(node_table.get_domains(), std::move(indices));
    for (size_t index = 0; index < nodes.size(); ++index)
      replicas[nodes[index].id] = nodes[indices[index]].id;
  }

  void force_moves() {
    const std::vector<PlannerNode>& nodes = node_table.get_nodes();
    for (Leaf& leaf : tree.get_leaves()) {
      if (draw_index(4) == 0) leaf.region.owner = nodes[draw_index(nodes.size())].id;
    }
    replicas[nodes[draw_index(nodes.size())].id] = nodes[draw_index(nodes.size())].id;
  }

  RegionMapPointer publish_map() {
    std::vector<Region> regions;
    regions.reserve(tree.get_leaves().size());
    for (Leaf& leaf : tree.get_leaves()) {
      leaf.region.replica = replicas.at(leaf.region.owner);
      regions.push_back(leaf.region);
    }
    map_tick = plan_tick;
    MapIntervals intervals = rounds.get_intervals();
    if (options.round_ticks == kDrawnRoundTicks) {
      intervals.round_ticks = kRoundTickCounts[draw_index(kRoundTickCounts.size())];
      forced_change_tick = plan_tick + 1 + draw_index(kMaxDrawnMapIntervalTicks);
    }
    map = std::make_shared<const RegionMap>(domain->get_bounds(), split_rule, std::move(regions), intervals);
    return map;
  }

  RegionMapPointer place_first_map() {
    update_owners();
    update_replicas();
    return publish_map();
  }
};

bool is_fine_partition(uint32_t split_threshold) {
  return split_threshold != 0 && split_threshold < kMinAdaptiveThreshold;
}

void check_round_ticks(Tick round_ticks) {
  if (round_ticks != 0 && round_ticks != kDrawnRoundTicks &&
      std::ranges::count(kRoundTickCounts, round_ticks) == 0)
    throw InputError("round_ticks is {}, expected 1, 2, 5 or 10, or 0 to adapt it", round_ticks);
}

Planner::Planner(std::shared_ptr<const Domain> domain, PlannerOptions options)
    : state_(new State{std::move(domain), options}) {
  if (options.split_threshold > 0 && options.merge_threshold >= options.split_threshold) {
    throw InputError("the merge threshold ({}) must be below the split threshold ({})",
                     options.merge_threshold, options.split_threshold);
  }
  check_round_ticks(options.round_ticks);
}

Planner::~Planner() = default;

RegionMapPointer Planner::plan_initial_map(std::span<const PlannerNode> nodes) {
  state_->set_nodes(nodes);
  state_->rounds.start_generation();
  state_->create_tree();
  return state_->place_first_map();
}

RegionMapPointer Planner::plan_recovery_map(const RegionMap& stored_map, std::span<const PlannerNode> nodes) {
  State& state = *state_;
  state.set_nodes(nodes);
  state.rounds.start_generation();
  if (!state.tree.restore_leaves(stored_map)) return plan_initial_map(nodes);
  // Until the population is known, assume one that causes no split proposals beyond the necessary.
  if (state.split_rule.threshold == 0) state.update_split_rule(UINT32_MAX);
  std::unordered_set<uint32_t> owner_indices;
  for (const Region& region : stored_map.get_regions()) {
    if (region.replica != region.owner) state.replicas[region.owner] = region.replica;
    owner_indices.insert(state.node_table.find_index(region.owner));
  }
  if (owner_indices.contains(kNoIndex) || 2 * owner_indices.size() < nodes.size())
    return state.place_first_map();
  state.update_replicas();
  state.publish_map();
  // The map may be unbalanced, so its successor is due at once.
  state.map_tick = 0;
  return state.map;
}

void Planner::add_load_report(const LoadReport& report) {
  state_->capacities.add_report(report);
  state_->rounds.add_report(report);
  const bool has_larger_halo = report.round_ticks > state_->map->get_intervals().round_ticks;
  const double min_range_cost = has_larger_halo ? 0 : estimate_min_range_cost(report);
  for (const RegionLoad& load : report.regions) state_->tree.set_load(load, report.tick, min_range_cost);
}

LoadBalance Planner::get_balance() const {
  LoadBalance balance = state_->capacities.get_balance();
  balance.round_ticks = state_->map ? state_->map->get_intervals().round_ticks : 0;
  balance.useful_node_count = state_->rounds.get_useful_node_count();
  return balance;
}

RegionMapPointer Planner::plan_next_map(std::span<const PlannerNode> nodes, Tick tick, Tick delay_ticks,
                                        const RunTiming& timing) {
  State& state = *state_;
  THRONG_CHECK(state.map != nullptr);
  const bool is_forced = state.options.is_change_forced ||
                         (state.options.round_ticks == kDrawnRoundTicks && tick >= state.forced_change_tick);
  const bool is_urgent = state.set_nodes(nodes) || is_forced;
  const Tick report_ticks = state.map->get_intervals().report_ticks;
  if (!is_urgent && (tick < state.plan_tick + report_ticks || !state.has_all_loads())) return nullptr;
  state.plan_tick = tick;
  state.capacities.update_capacities(state.node_table, tick, report_ticks / kMinReportIntervalTicks);
  const bool has_new_rounds = state.update_rounds(tick, delay_ticks, timing);
  const Tick interval_ticks = state.get_map_interval();
  state.forecast_ticks = delay_ticks + interval_ticks / 2;
  const Tick severe_interval_ticks = kSevereMapIntervalRounds * (state.map->get_intervals().round_ticks - 1);
  if (!is_urgent && !has_new_rounds && tick < state.map_tick + interval_ticks &&
      (tick < state.map_tick + severe_interval_ticks || !state.is_severely_imbalanced()))
    return nullptr;
  const bool has_new_tree = state.has_all_loads() && state.update_tree(tick, is_forced);
  const bool has_new_owners = state.update_owners();
  if (is_forced) state.force_moves();
  if (is_urgent) state.update_replicas();
  const bool has_new_intervals = state.options.round_ticks != kDrawnRoundTicks &&
                                 state.rounds.get_intervals() != state.map->get_intervals();
  if (!is_urgent && !has_new_tree && !has_new_owners && !has_new_intervals) return nullptr;
  const RegionMapPointer previous = state.map;
  return *state.publish_map() != *previous || is_forced ? state.map : nullptr;
}

}  // namespace throng
