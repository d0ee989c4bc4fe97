#include "partition/planner.h"

#include <fmt/format.h>

#include <algorithm>
#include <unordered_map>
#include <unordered_set>
#include <utility>

#include "base/hash.h"
#include "partition/failure_domains.h"
#include "partition/load_model.h"
#include "partition/node_capacities.h"
#include "partition/placement_search.h"
#include "partition/region_tree.h"
#include "partition/replicas.h"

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
/// Ratios of the step time to that which the last search reached. Above the first, a map is due once the
/// excess has cost as much as a map does: one step time, and kMapCost in the unit of StepWork::get_cost.
constexpr double kMinStepTimeExcess = 1.04;
constexpr double kSevereStepTimeExcess = 1.5;
constexpr double kMapCost = 20e6;
/// Splits, merges and smaller gains wait for this long.
constexpr std::chrono::microseconds kSearchInterval = std::chrono::seconds(3);
/// The least gains of other owners: for a map of their own, and in a map that is due anyway.
constexpr double kMinMapGainRatio = 1.03;
constexpr double kMinOwnersGainRatio = 1.01;
/// Under a load that has changed less than this, only one search of so many takes place.
constexpr double kMinStepTimeChange = 0.002;
constexpr uint64_t kMaxSkippedSearchCount = 8;
/// New cuts of the curve are tried in one search of this many.
constexpr uint64_t kSearchesPerNewCuts = 4;
/// With kDrawnRoundTicks.
constexpr Tick kMaxDrawnMapIntervalTicks = 40;

double compute_imbalance(const Placement& placement) {
  return placement.estimate_step_time() / placement.estimate_balanced_step_time();
}

WorkEstimate describe_work(const PlacementProblem& problem, const Placement& placement) {
  WorkEstimate work = {.step_time = placement.estimate_step_time(),
                       .balanced_step_time = placement.estimate_balanced_step_time(),
                       .owner_count = placement.count_owners()};
  for (const PlacementRegion& region : problem.regions) work.own_cost += region.cost;
  const double total_speed = sum_values(problem.speeds);
  work.min_step_time =
      work.own_cost / total_speed * work.balanced_step_time / placement.compute_balanced_time();
  work.foreign_ratio = placement.compute_foreign_ratio();
  work.max_owner_count =
      estimate_usable_speed(problem, placement) / total_speed * static_cast<double>(problem.speeds.size());
  return work;
}

}  // namespace

struct Planner::State {
  std::shared_ptr<const Domain> domain;
  PlannerOptions options;
  RegionTree tree{domain};
  LoadModel load_model{tree};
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
  /// Of the last search for a placement, which left this imbalance and step time.
  Tick search_tick = 0;
  double searched_imbalance = 1;
  double searched_step_time = 1;
  uint64_t search_count = 0;
  uint64_t skipped_search_count = 0;
  std::string map_description;
  std::atomic<bool> is_cancelled = false;
  /// The expected lifetime of the next map.
  MapLifetime forecast_ticks;
  uint64_t random_counter = 0;
  /// With kDrawnRoundTicks.
  Tick forced_change_tick = 0;

  /// Returns whether the nodes differ from the previous ones.
  bool set_nodes(std::span<const PlannerNode> nodes) {
    if (!nodes.empty() && std::ranges::equal(nodes, given_nodes)) return false;
    node_table = NodeTable(omit_contended_nodes(nodes));
    given_nodes.assign(nodes.begin(), nodes.end());
    return true;
  }

  /// Whether `nodes` differ from the previous ones by more than their contention.
  bool has_urgent_change(std::span<const PlannerNode> nodes) const {
    return nodes.empty() ||
           !std::ranges::equal(nodes, given_nodes, [](PlannerNode node, const PlannerNode& previous) {
             node.is_contended = previous.is_contended;
             return node == previous;
           });
  }

  /// `nodes` have no urgent change.
  bool has_new_contention(std::span<const PlannerNode> nodes) const {
    return !std::ranges::equal(nodes, given_nodes, std::less_equal(), &PlannerNode::is_contended,
                               &PlannerNode::is_contended);
  }

  bool has_all_loads() { return std::ranges::all_of(tree.get_leaves(), &Leaf::has_load); }

  void update_split_rule(uint64_t population) {
    const uint64_t node_count = node_table.get_nodes().size();
    tree.set_node_weight(is_fine_partition(options.split_threshold) ? 0 : population / node_count);
    if (options.split_threshold > 0) {
      split_rule = {options.split_threshold};
      return;
    }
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

  PlacementProblem describe_placement(Tick round_ticks, uint32_t max_owner_count) {
    return {.regions = load_model.describe_regions(node_table, round_ticks, forecast_ticks),
            .speeds = capacities.list_capacities(node_table),
            .hosts = node_table.get_hosts(),
            .zones = node_table.get_zones(),
            // Both options ask for a fine partition, whatever it costs.
            .bounds_ghosts = !options.is_change_forced && split_rule.threshold >= kMinAdaptiveThreshold,
            .max_owner_count = max_owner_count,
            .is_cancelled = &is_cancelled};
  }

  PlacementProblem describe_placement() {
    return describe_placement(rounds.get_intervals().round_ticks, rounds.get_max_owner_count());
  }

  WorkEstimator get_work_estimator() {
    return [this](Tick round_ticks, uint32_t max_owner_count) {
      const PlacementProblem problem = describe_placement(round_ticks, max_owner_count);
      return describe_work(problem, search_placement(problem, false));
    };
  }

  Tick get_map_interval() {
    const MapIntervals& intervals = map->get_intervals();
    const auto region_count = static_cast<Tick>(tree.get_leaves().size());
    return std::max(
        {kMinMapIntervalReports * intervals.report_ticks, kMinMapIntervalRounds * intervals.round_ticks,
         static_cast<Tick>(uint64_t{region_count} * intervals.report_ticks / kRegionsPerIntervalReport)});
  }

  /// Returns why a new map should be considered at `tick`, or else an empty text.
  std::string_view find_map_reason(std::span<const PlannerNode> nodes, Tick tick, Tick delay_ticks,
                                   const RunTiming& timing) {
    const PlacementProblem problem = describe_placement();
    const Placement placement = get_current_placement(problem);
    if (placement.has_orphans()) return "other nodes";
    if (options.round_ticks != kDrawnRoundTicks && !options.is_change_forced &&
        rounds.update_choices(node_table, tick, delay_ticks, timing, describe_work(problem, placement),
                              get_work_estimator()))
      return "another round or owner count";
    const Tick age_ticks = tick - std::min(search_tick, tick);
    const double excess = compute_imbalance(placement) / searched_imbalance;
    if (excess >= kSevereStepTimeExcess &&
        age_ticks >= kSevereMapIntervalRounds * (map->get_intervals().round_ticks - 1))
      return "a severe imbalance";
    if (age_ticks < get_map_interval()) return {};
    if (has_new_contention(nodes)) return "a contended node";
    if (placement.find_ghost_heavy_node() != kNoIndex) return "the bound on ghosts";
    const double step_time = placement.estimate_step_time();
    if (excess >= kMinStepTimeExcess && age_ticks * step_time * (1 - 1 / excess) >= step_time + kMapCost)
      return "an imbalance";
    const bool has_interval = options.split_threshold == 0 && timing.tick_duration.count() > 0;
    return !has_interval || age_ticks * timing.tick_duration >= kSearchInterval ? "the interval" : "";
  }

  /// Keeps valid owners unless others are faster, or use more nodes and are as fast. Without `is_due`, the
  /// gain must also pay for a map. Returns whether any owner changed.
  bool update_owners(bool is_due) {
    const PlacementProblem problem = describe_placement();
    const Placement current = get_current_placement(problem);
    // A search would only repeat the last one.
    if (std::abs(current.estimate_step_time() / searched_step_time - 1) < kMinStepTimeChange && !is_due &&
        is_valid_placement(problem, current) && ++skipped_search_count % kMaxSkippedSearchCount != 0) {
      search_tick = plan_tick;
      return false;
    }
    const double min_gain_ratio = is_due ? kMinOwnersGainRatio : kMinMapGainRatio;
    const Placement found = search_placement(problem, ++search_count % kSearchesPerNewCuts == 0);
    const double gain_ratio =
        current.has_orphans() ? 1 : current.estimate_step_time() / found.estimate_step_time();
    const bool uses_more_nodes = found.count_owners() > current.count_owners() ||
                                 found.count_filled_owners() > current.count_filled_owners();
    const bool is_kept =
        is_valid_placement(problem, current) && gain_ratio <= (uses_more_nodes ? 1 : min_gain_ratio);
    const Placement& chosen = is_kept ? current : found;
    search_tick = plan_tick;
    searched_imbalance = compute_imbalance(chosen);
    searched_step_time = chosen.estimate_step_time();
    map_description = fmt::format(
        "{} regions, {} owners and {} ticks per round; {:.1f}% of the load moves, for a gain of {:.0f}%; "
        "imbalance {:.2f}",
        problem.regions.size(), chosen.count_owners(), rounds.get_intervals().round_ticks,
        100 * chosen.compute_moved_fraction(), is_kept ? 0 : 100 * (gain_ratio - 1), searched_imbalance);
    for (size_t index = 0; index < problem.regions.size(); ++index)
      tree.get_leaves()[index].region.owner = node_table.get_nodes()[chosen.get_owners()[index]].id;
    return !is_kept;
  }

  void update_replicas() {
    const std::vector<PlannerNode>& nodes = node_table.get_nodes();
    std::vector<uint32_t> indices;
    for (const PlannerNode& node : nodes) {
      indices.push_back(replicas.contains(node.id) ? node_table.find_index(replicas[node.id]) : kNoIndex);
    }
    std::vector<bool> has_regions(nodes.size());
    for (const Leaf& leaf : tree.get_leaves())
      has_regions.at(node_table.find_index(leaf.region.owner)) = true;
    indices = assign_replicas(node_table.get_domains(), std::move(indices), has_regions);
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
    MapIntervals intervals = rounds.get_intervals();
    if (options.round_ticks == kDrawnRoundTicks) {
      intervals.round_ticks = kRoundTickCounts[draw_index(kRoundTickCounts.size())];
      forced_change_tick = plan_tick + 1 + draw_index(kMaxDrawnMapIntervalTicks);
    }
    map = std::make_shared<const RegionMap>(domain->get_bounds(), split_rule, std::move(regions), intervals);
    return map;
  }

  RegionMapPointer place_first_map() {
    update_owners(true);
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

RegionMapPointer Planner::plan_initial_map(std::span<const PlannerNode> nodes, const RunTiming& timing) {
  state_->is_cancelled = false;
  state_->set_nodes(nodes);
  state_->rounds.start_generation();
  state_->create_tree();
  if (state_->options.round_ticks == 0 && !state_->options.is_change_forced)
    state_->rounds.choose_first_round(state_->node_table, timing, state_->get_work_estimator());
  return state_->place_first_map();
}

RegionMapPointer Planner::plan_recovery_map(const RegionMap& stored_map, std::span<const PlannerNode> nodes) {
  State& state = *state_;
  state.is_cancelled = false;
  // Contended owners stay until the next map, because moving their regions would lengthen the recovery.
  std::unordered_set<NodeId> owners;
  for (const Region& region : stored_map.get_regions()) owners.insert(region.owner);
  std::vector<PlannerNode> usable_nodes(nodes.begin(), nodes.end());
  for (PlannerNode& node : usable_nodes) node.is_contended &= !owners.contains(node.id);
  state.set_nodes(usable_nodes);
  state.rounds.start_generation();
  state.forecast_ticks = {};
  if (!state.tree.restore_leaves(stored_map)) return plan_initial_map(nodes);
  // Until the population is known, assume one that causes no split proposals beyond the necessary.
  if (state.split_rule.threshold == 0) state.update_split_rule(UINT32_MAX);
  for (const Region& region : stored_map.get_regions()) {
    if (region.replica != region.owner) state.replicas[region.owner] = region.replica;
  }
  const auto is_lost = [&](NodeId owner) { return state.node_table.find_index(owner) == kNoIndex; };
  // A planner that has searched before has chosen so few owners itself.
  if (std::ranges::any_of(owners, is_lost) || (2 * owners.size() < nodes.size() && state.search_count == 0))
    return state.place_first_map();
  state.update_replicas();
  state.publish_map();
  // The map may be unbalanced, so its successor is due at once.
  state.search_tick = 0;
  return state.map;
}

void Planner::cancel_searches() {
  state_->is_cancelled = true;
}

void Planner::add_load_report(const LoadReport& report) {
  const double factor =
      state_->load_model.update_time_factors(report, state_->capacities.compute_time_ratio(report));
  state_->capacities.add_report(report, factor);
  state_->rounds.add_report(report);
  state_->load_model.add_report(report);
}

const std::string& Planner::describe_last_map() const {
  return state_->map_description;
}

LoadBalance Planner::get_balance() const {
  LoadBalance balance = state_->capacities.get_balance();
  balance.idle_node_count += state_->given_nodes.size() - state_->node_table.get_nodes().size();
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
  const bool is_urgent = (state.has_urgent_change(nodes) && state.set_nodes(nodes)) || is_forced;
  const Tick report_ticks = state.map->get_intervals().report_ticks;
  if (!is_urgent && (tick < state.plan_tick + report_ticks || !state.has_all_loads())) return nullptr;
  state.plan_tick = tick;
  state.capacities.update_capacities(state.node_table, tick, report_ticks / kMinReportIntervalTicks);
  state.forecast_ticks = {tick + delay_ticks, tick + delay_ticks + state.get_map_interval()};
  const std::string_view reason =
      is_urgent ? "other nodes" : state.find_map_reason(nodes, tick, delay_ticks, timing);
  if (reason.empty()) return nullptr;
  const bool has_new_nodes = state.set_nodes(nodes) || is_urgent;
  const bool has_new_tree = state.has_all_loads() && state.update_tree(tick, is_forced);
  const bool has_new_intervals = state.options.round_ticks != kDrawnRoundTicks &&
                                 state.rounds.get_intervals() != state.map->get_intervals();
  const bool is_due = has_new_nodes || has_new_tree || has_new_intervals;
  if (!state.update_owners(is_due) && !is_due) return nullptr;
  state.map_description += fmt::format("; planned for {}", reason);
  if (is_forced) state.force_moves();
  if (has_new_nodes) state.update_replicas();
  const RegionMapPointer previous = state.map;
  return *state.publish_map() != *previous || is_forced ? state.map : nullptr;
}

}  // namespace throng
