// Runs a scenario on many shards in one process, and reports balance, ghost traffic and map churn
// (docs/partitioning.md). All figures but the CPU time are deterministic.

#include <CLI/CLI.hpp>
#include <algorithm>
#include <ctime>
#include <map>
#include <numeric>

#include "compiler/compiler.h"
#include "support/box_domain.h"
#include "support/shard_cluster.h"

namespace throng {
namespace {

constexpr Tick kReversalWindowTicks = 100;

double get_percentile(std::vector<double> values, double fraction) {
  if (values.empty()) return 0;
  std::ranges::sort(values);
  return values[std::min(values.size() - 1,
                         static_cast<size_t>(fraction * static_cast<double>(values.size())))];
}

double divide_counts(double numerator, double denominator) {
  return denominator > 0 ? numerator / denominator : 0;
}

/// What changes between consecutive maps.
class ChurnMeter {
 public:
  void add_change(const RegionMap& before, const ShardCluster& cluster,
                  const std::map<CellKey, uint32_t>& counts) {
    const RegionMap& after = *cluster.get_map();
    const Tick tick = cluster.get_tick();
    ++map_count_;
    diff_bytes_ += encode_region_map(after, before).size();
    const RegionMapChanges changes = count_map_changes(before, after);
    split_count_ += changes.split_count;
    merge_count_ += changes.merge_count;
    for (const Region& region : after.get_regions()) {
      const Region* previous = before.find_region(region.key);
      if (previous != nullptr && previous->owner != region.owner && counts.contains(region.key)) {
        moved_count_ += counts.at(region.key);
      }
      if (previous != nullptr) continue;
      const auto first = split_ticks_.lower_bound(get_first_key(region.key));
      const auto last = split_ticks_.upper_bound(get_last_key(region.key));
      reversal_count_ += std::count_if(
          first, last, [&](auto& entry) { return tick <= entry.second + kReversalWindowTicks; });
      split_ticks_.erase(first, last);
      for (CellKey key = region.key; key != kRootKey;) {
        key = get_parent_key(key);
        if (before.find_region(key) != nullptr) split_ticks_[key] = tick;
      }
    }
  }

  void print_summary(double agent_steps) const {
    fmt::print("maps: {}, mean diff {:.0f} bytes; splits: {}, reversed within {} ticks: {}; merges: {}\n",
               map_count_, divide_counts(diff_bytes_, map_count_), split_count_, kReversalWindowTicks,
               reversal_count_, merge_count_);
    fmt::print("agents moved by rebalancing per 100 agent-steps: {:.3f}\n",
               100 * divide_counts(moved_count_, agent_steps));
  }

 private:
  std::map<CellKey, Tick> split_ticks_;
  uint64_t map_count_ = 0;
  uint64_t diff_bytes_ = 0;
  uint64_t split_count_ = 0;
  uint64_t merge_count_ = 0;
  uint64_t reversal_count_ = 0;
  uint64_t moved_count_ = 0;
};

/// Named figures, sampled at every load report.
class Series {
 public:
  void add_sample(const ShardCluster& cluster, bool is_printed) {
    const std::vector<std::pair<std::string, double>> sample = measure_cluster(cluster);
    if (values_.empty()) {
      fmt::print("{:>6}", "tick");
      for (const auto& [name, value] : sample) fmt::print(" {:>13}", values_.emplace_back(name, 0).first);
      fmt::print("\n");
    }
    for (size_t index = 0; index < sample.size(); ++index)
      values_[index].second.push_back(sample[index].second);
    if (is_printed)
      print_row(std::to_string(cluster.get_tick()), [](const auto& values) { return values.back(); });
  }

  void print_summary() const {
    print_row("mean", [](const auto& values) {
      return divide_counts(std::reduce(values.begin(), values.end()), values.size());
    });
    for (const auto& [label, fraction] : {std::pair("median", 0.5), {"p95", 0.95}, {"max", 1.0}}) {
      print_row(label,
                [fraction = fraction](const auto& values) { return get_percentile(values, fraction); });
    }
  }

 private:
  template <typename Reducer>
  void print_row(const std::string& label, Reducer reduce_values) const {
    fmt::print("{:>6}", label);
    for (const auto& [name, values] : values_)
      fmt::print(" {:>13.7g}", std::round(1000 * reduce_values(values)) / 1000);
    fmt::print("\n");
    std::fflush(stdout);
  }

  std::vector<std::pair<std::string, double>> measure_cluster(const ShardCluster& cluster) {
    ghost_heavy_ticks_.resize(cluster.get_nodes().size());
    std::map<std::string, double> sums;
    std::vector<double> costs;
    std::vector<double> peer_counts;
    uint32_t depth = 0;
    for (const auto& [pool, shard, inbox, output, report] : cluster.get_nodes()) {
      sums["owned"] += output.state.entity_count;
      sums["sent"] += output.ghost_count;
      sums["bytes"] += output.ghost_bytes;
      sums["received"] += report.received_ghost_count;
      sums["halo_pedestrians"] += report.halo_pedestrian_count;
      sums["halo_traffic"] += report.halo_traffic_count;
      const bool is_ghost_heavy = report.is_ghost_heavy();
      Tick& heavy_ticks = ghost_heavy_ticks_[costs.size()];
      heavy_ticks = is_ghost_heavy ? heavy_ticks + report.interval_ticks : 0;
      sums["ghost_heavy"] += is_ghost_heavy ? 1 : 0;
      sums["idle"] += report.regions.empty() ? 1 : 0;
      sums["peers"] += peer_counts.emplace_back(inbox.size());
      sums["cost"] += costs.emplace_back(report.completed_cost);
      for (const RegionLoad& region : report.regions) {
        sums["halo"] += region.ghost_count;
        depth = std::max(depth, get_key_depth(region.key));
      }
    }
    const double mean_cost = sums["cost"] / static_cast<double>(costs.size());
    return {
        {"entities", sums["owned"]},
        {"regions", cluster.get_map()->get_regions().size()},
        {"max_depth", depth},
        {"load_p95", divide_counts(get_percentile(costs, 0.95), mean_cost)},
        {"load_max", divide_counts(get_percentile(costs, 1), mean_cost)},
        {"node_ghosts", divide_counts(sums["received"], sums["owned"])},
        {"halo_steps", divide_counts(sums["halo_pedestrians"] + sums["halo_traffic"], sums["owned"])},
        {"halo_traffic", divide_counts(sums["halo_traffic"], sums["owned"])},
        {"step_ghosts", divide_counts(sums["halo"], sums["owned"])},
        {"ghost_bytes", divide_counts(sums["bytes"], sums["sent"])},
        {"nodes_over_1", sums["ghost_heavy"]},
        {"ticks_over_1", std::ranges::max(ghost_heavy_ticks_)},
        {"idle_nodes", sums["idle"]},
        {"cost_max_us", get_percentile(costs, 1) / (1000 * cluster.get_map()->get_intervals().report_ticks)},
        {"peers_mean", sums["peers"] / static_cast<double>(costs.size())},
        {"peers_max", get_percentile(peer_counts, 1)}};
  }

  std::vector<std::pair<std::string, std::vector<double>>> values_;
  /// Per node, the time for which it has exceeded the bound on ghosts.
  std::vector<Tick> ghost_heavy_ticks_;
};

void run_benchmark(const Model& model, ShardCluster& cluster, Tick tick_count, Tick print_interval) {
  cluster.start_run();
  Series series;
  ChurnMeter churn;
  std::map<CellKey, uint32_t> weights;
  double agent_steps = 0;
  const std::clock_t start_time = std::clock();
  for (bool is_finished = false; !is_finished && cluster.get_tick() < tick_count;) {
    const RegionMapPointer map = cluster.get_map();
    cluster.advance_tick();
    const Tick tick = cluster.get_tick();
    if (cluster.get_map() != map) churn.add_change(*map, cluster, weights);
    StepTally tally;
    for (const ShardCluster::Node& node : cluster.get_nodes()) {
      agent_steps += static_cast<double>(node.output.state.agent_count);
      tally.active_count += node.output.tally.active_count;
      tally.trapped_count += node.output.tally.trapped_count;
    }
    is_finished = model.is_finished(tick, tally);
    if (tick % cluster.get_map()->get_intervals().report_ticks != 0) continue;
    series.add_sample(cluster, tick % print_interval == 0);
    for (const ShardCluster::Node& node : cluster.get_nodes()) {
      for (const RegionLoad& region : node.report.regions) weights[region.key] = region.weight;
    }
  }
  series.print_summary();
  churn.print_summary(agent_steps);
  fmt::print("digest of tick {}: {}\n", cluster.get_tick(), format_hash(cluster.sum_states().digest));
  const double cpu_seconds = static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC;
  fmt::print("CPU time per agent-step: {:.1f} ns\n", divide_counts(1e9 * cpu_seconds, agent_steps));
}

int run_program(int argument_count, char** arguments) {
  CLI::App program("Measures partitioning with all nodes in one process");
  std::string scenario_path;
  uint32_t node_count = 100;
  size_t thread_count = get_core_count();
  Tick tick_count = 1900;
  Tick print_interval = 100;
  ShardCluster::Options options = {.map_delay_ticks = 20};
  program.add_option("SCENARIO", scenario_path)->required();
  program.add_option("--nodes", node_count)->capture_default_str();
  program.add_option("--threads", thread_count, "Of the process; each node has one");
  program.add_option("--ticks", tick_count)->capture_default_str();
  program.add_option("--print-every", print_interval)->check(CLI::PositiveNumber)->capture_default_str();
  program.add_option("--split-threshold", options.planner.split_threshold);
  program.add_option("--round-ticks", options.planner.round_ticks, "Default: 1");
  program.add_option("--map-delay", options.map_delay_ticks, "Ticks from a plan to its effect")
      ->capture_default_str();
  program.add_flag("!--fixed", options.is_adaptive, "Keep the initial partition");
  CLI11_PARSE(program, argument_count, arguments);

  ThreadPool pool(thread_count);
  const auto world = make_world(compile_world(load_scenario(scenario_path), pool));
  const Model model(world, make_run_definition(*world));
  options.nodes = make_planner_nodes(node_count);
  ShardCluster cluster(model, pool, options);
  run_benchmark(model, cluster, tick_count, print_interval);
  return 0;
}

}  // namespace
}  // namespace throng

int main(int argument_count, char** arguments) {
  try {
    return throng::run_program(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fputs(error.what(), stderr);
    return 1;
  }
}
