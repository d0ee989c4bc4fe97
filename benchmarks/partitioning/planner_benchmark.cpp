// Runs the planner against a recorded run on noisy machines in virtual time (docs/partitioning.md). All
// figures but the planner's CPU time are deterministic.

#include <CLI/CLI.hpp>
#include <ctime>
#include <deque>
#include <numeric>

#include "base/hash.h"
#include "compiler/compiler.h"
#include "map_load.h"
#include "noisy_machine.h"
#include "partition/peers.h"
#include "partition/placement_problem.h"
#include "protocol/coordinator/execution/horizon_window.h"
#include "support/box_domain.h"

namespace throng {
namespace {

// Costs are in the unit of StepWork::get_cost, and times in seconds.
constexpr double kTickCost = 300'000;
constexpr double kMessageCost = 100'000;
/// Of a map on every node, and of an entity on the nodes between which it moves.
constexpr double kMapCost = 4'000'000;
constexpr double kMoveCost = 1000;
/// From the computation of a tick to its commit.
constexpr double kCommitLatency = 0.1;
/// Per region, the time of a plan that makes a map; the leader then pauses for five times as long.
constexpr double kPlanTimePerRegion = 30e-6;
/// Of the logarithm of the ratio between the time and the counted cost, which is constant within a square.
constexpr double kCostDeviation = 0.15;
constexpr int32_t kCostSquareSideMm = 400'000;
constexpr Tick kRateWindowTicks = 100;

struct Options {
  uint32_t node_count = 64;
  PlannerOptions planner;
  double round_trip_ms = 2.5;
  double noise = 1;
  bool reports_steal = true;
  bool is_verbose = false;
};

/// Sums over the ticks of all runs.
struct Totals {
  double tick_count = 0;
  double time = 0;
  double worst_window_time = 0;
  double first_window_time = 0;
  double busy_time = 0;
  /// The greatest work of a node over the mean, by cost and the machines' lasting speeds.
  double max_load = 0;
  double owner_count = 0;
  double round_ticks = 0;
  double entity_count = 0;
  double halo_count = 0;
  double peer_count = 0;
  double ghost_heavy_count = 0;
  double moved_count = 0;
  double map_count = 0;
  double owner_change_count = 0;
  double planner_time = 0;
};

std::chrono::microseconds convert_seconds(double seconds) {
  return std::chrono::microseconds(std::llround(1e6 * seconds));
}

double get_cost_error(const Box3& bounds) {
  const auto get_square = [](int32_t coordinate) {
    return static_cast<uint32_t>(coordinate / kCostSquareSideMm);
  };
  // The sum of three uniform values is nearly normal.
  uint64_t bits = mix_bits(uint64_t{get_square(bounds.min.x)} << 32 | get_square(bounds.min.y));
  double sum = 0;
  for (int index = 0; index < 3; ++index, bits >>= 16) sum += static_cast<double>(bits & 0xffff) / 0x8000 - 1;
  return std::exp(kCostDeviation * sum);
}

/// One run. A node starts a round when its senders' messages have arrived, and overlaps nothing.
class VirtualRun {
 public:
  VirtualRun(const Model& model, const PositionTrace& trace, const Options& options, uint64_t seed,
             Totals& totals)
      : reach_(model.get_reach()),
        trace_(trace),
        options_(options),
        totals_(totals),
        planner_nodes_(make_planner_nodes(options.node_count, 1, NoisyMachine::kThreadCount)),
        planner_(make_domain(model), options.planner) {
    for (const PlannerNode& node : planner_nodes_) nodes_.push_back({{seed << 32 | node.id, options.noise}});
    update_contention();
  }

  void run_ticks() {
    start_map(planner_.plan_initial_map(planner_nodes_, {convert_seconds(options_.round_trip_ms / 1000)}), 0);
    for (Tick tick = 1; tick < trace_.get_tick_count(); ++tick) {
      const bool starts_map = !pending_maps_.empty() && pending_maps_.front().first <= tick;
      if (starts_map) {
        start_map(pending_maps_.front().second, tick);
        pending_maps_.pop_front();
      } else if (tick % trace_.interval_ticks == 0) {
        update_loads(*map_, tick);
      }
      step_nodes(tick);
      if (starts_map || tick % map_->get_intervals().round_ticks == 0) exchange_messages();
      if (tick % map_->get_intervals().report_ticks == 0) send_reports(tick);
      plan_map(tick);
    }
    totals_.time += finish_times_.back();
    totals_.first_window_time += finish_times_.at(kRateWindowTicks);
    double worst_time = 0;
    for (Tick tick = kRateWindowTicks; tick < finish_times_.size(); ++tick)
      worst_time = std::max(worst_time, finish_times_[tick] - finish_times_[tick - kRateWindowTicks]);
    totals_.worst_window_time += worst_time;
  }

 private:
  struct Node {
    NoisyMachine machine;
    std::vector<NodeId> senders;
    double time = 0;
    /// Work that precedes the next step.
    double pending_cost = 0;
    /// Since the last report.
    double busy_time = 0;
    uint64_t completed_cost = 0;
    /// The work of its range over the counted cost.
    double cost_error = 1;
  };

  void update_contention() {
    for (PlannerNode& node : planner_nodes_)
      node.is_contended = options_.reports_steal && nodes_[node.id].machine.is_excluded(finish_times_.back());
  }

  void update_loads(const RegionMap& map, Tick tick) {
    loads_ = compute_map_load(map, get_sample(tick), reach_, nodes_.size());
    for (const LoadReport& load : loads_) {
      double cost = 0;
      double work = 0;
      for (const RegionLoad& region : load.regions) {
        cost += static_cast<double>(region.cost);
        work += static_cast<double>(region.cost) * get_cost_error(map.find_region(region.key)->bounds);
      }
      nodes_[load.node].cost_error = cost > 0 ? work / cost : 1;
    }
  }

  const PositionSample& get_sample(Tick tick) const { return trace_.samples[tick / trace_.interval_ticks]; }

  size_t count_owners() const {
    return std::ranges::count_if(loads_, [](const LoadReport& load) { return !load.regions.empty(); });
  }

  void start_map(const RegionMapPointer& map, Tick tick) {
    const size_t previous_owner_count = count_owners();
    update_loads(*map, tick);
    const std::vector<uint64_t> moved_counts =
        count_moved_entities(map_ ? *map_ : *map, *map, get_sample(tick), nodes_.size());
    for (NodeId id{}; id < nodes_.size(); ++id) {
      Node& node = nodes_[id];
      node.senders = find_peers(*map, *map, reach_, get_exchange_scope(*map), id).senders;
      node.pending_cost += kMapCost + kMoveCost * static_cast<double>(moved_counts[id]);
      if (loads_[id].regions.empty()) node.pending_cost = 0;
      node.time = std::max(node.time, finish_times_.at(tick - std::min(tick, window_.get_size())));
    }
    const double moved_count = static_cast<double>(std::reduce(moved_counts.begin(), moved_counts.end())) / 2;
    totals_.moved_count += moved_count;
    totals_.map_count += 1;
    totals_.owner_change_count += map_ && count_owners() != previous_owner_count ? 1 : 0;
    map_ = map;
  }

  void step_nodes(Tick tick) {
    double finish_time = finish_times_.back();
    const double grant_time =
        tick > window_.get_size() ? finish_times_[tick - window_.get_size()] + kCommitLatency : 0;
    std::vector<double> work_loads;
    for (const LoadReport& load : loads_) {
      if (load.regions.empty()) continue;
      Node& node = nodes_[load.node];
      uint64_t cost = load.border_cost;
      for (const RegionLoad& region : load.regions) cost += region.cost;
      const double work = kTickCost + node.cost_error * static_cast<double>(cost);
      work_loads.push_back(work * node.machine.get_base_slowdown());
      node.time = std::max(node.time, grant_time);
      const double work_time =
          node.machine.draw_work_time(node.time, work + std::exchange(node.pending_cost, 0));
      node.time += work_time;
      node.busy_time += work_time;
      node.completed_cost += cost;
      finish_time = std::max(finish_time, node.time);
      totals_.busy_time += work_time / static_cast<double>(nodes_.size());
      totals_.owner_count += 1;
      totals_.entity_count += static_cast<double>(load.entity_count);
      totals_.halo_count += static_cast<double>(load.get_halo_count());
      totals_.peer_count += static_cast<double>(node.senders.size());
      totals_.ghost_heavy_count += load.is_ghost_heavy() ? 1 : 0;
    }
    finish_times_.resize(tick + 1, finish_time);
    totals_.tick_count += 1;
    totals_.max_load +=
        std::ranges::max(work_loads) * static_cast<double>(work_loads.size()) / sum_values(work_loads);
    totals_.round_ticks += map_->get_intervals().round_ticks;
  }

  void exchange_messages() {
    const double latency = options_.round_trip_ms / 2000;
    std::vector<double> send_times;
    for (const Node& node : nodes_) send_times.push_back(node.time);
    for (Node& node : nodes_) {
      if (node.senders.empty()) continue;
      double arrival_time = 0;
      for (const NodeId sender : node.senders)
        arrival_time =
            std::max(arrival_time, send_times[sender] + latency + node.machine.draw_exponential(latency));
      if (arrival_time > node.time) node.time = arrival_time + node.machine.draw_wake_time();
      node.pending_cost += kMessageCost * static_cast<double>(node.senders.size());
    }
  }

  void send_reports(Tick tick) {
    for (LoadReport report : loads_) {
      if (report.regions.empty()) continue;
      Node& node = nodes_[report.node];
      report.tick = tick;
      report.completed_cost = std::exchange(node.completed_cost, 0);
      report.busy_time_us = convert_seconds(std::exchange(node.busy_time, 0)).count();
      report.peer_count = node.senders.size();
      pending_reports_.push_back(std::move(report));
    }
  }

  /// The last tick that all nodes had computed `age` ago.
  Tick find_finished_tick(double age) const {
    const auto end = std::ranges::upper_bound(finish_times_, std::max(0.0, finish_times_.back() - age));
    return end - finish_times_.begin() - 1;
  }

  void plan_map(Tick tick) {
    const Tick committed_tick = find_finished_tick(kCommitLatency);
    const double time = finish_times_.back();
    window_.record_commit(convert_seconds(time), committed_tick + 1, convert_seconds(kCommitLatency),
                          nodes_.size());
    if (time < next_plan_time_ || committed_tick == 0) return;
    const Tick window_ticks = window_.get_size();
    update_contention();
    const std::clock_t start_time = std::clock();
    for (; !pending_reports_.empty() && pending_reports_.front().tick <= committed_tick;
         pending_reports_.pop_front())
      planner_.add_load_report(pending_reports_.front());
    const RunTiming timing = {convert_seconds(options_.round_trip_ms / 1000 * (1.5 + options_.noise)),
                              window_.get_tick_duration()};
    if (RegionMapPointer map = planner_.plan_next_map(planner_nodes_, committed_tick, window_ticks, timing)) {
      const double plan_time = kPlanTimePerRegion * static_cast<double>(map->get_regions().size());
      next_plan_time_ = time + 5 * plan_time;
      const auto plan_ticks =
          static_cast<Tick>(convert_seconds(plan_time) / std::max(timing.tick_duration, Duration(1)));
      const Tick earliest_tick = pending_maps_.empty() ? tick : pending_maps_.back().first;
      pending_maps_.emplace_back(std::max(earliest_tick + 1, committed_tick + window_ticks + plan_ticks),
                                 std::move(map));
      if (options_.is_verbose)
        fmt::print("{:.2f} s: from tick {}, {}\n", finish_times_.back(), pending_maps_.back().first,
                   planner_.describe_last_map());
    }
    totals_.planner_time += static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC;
  }

  const Reach reach_;
  const PositionTrace& trace_;
  const Options& options_;
  Totals& totals_;
  std::vector<PlannerNode> planner_nodes_;
  Planner planner_;
  std::vector<Node> nodes_;
  RegionMapPointer map_;
  std::vector<LoadReport> loads_;
  /// By tick, when all nodes had computed it.
  std::vector<double> finish_times_ = {0};
  HorizonWindow window_;
  double next_plan_time_ = 0;
  std::deque<LoadReport> pending_reports_;
  std::deque<std::pair<Tick, RegionMapPointer>> pending_maps_;
};

void print_totals(const Totals& totals, double run_count) {
  fmt::print(
      "ticks/s {:.1f}, worst {:.1f}, first {:.1f}; busy {:.2f}; max load {:.2f}; k {:.1f}; owners {:.1f}, "
      "changed {:.0f}; "
      "maps {:.0f}, moved {:.3f}%/tick; halo {:.2f}; peers {:.1f}; ghost-heavy {:.2f}; planner {:.0f}% of a "
      "core\n",
      totals.tick_count / totals.time, run_count * kRateWindowTicks / totals.worst_window_time,
      run_count * kRateWindowTicks / totals.first_window_time, totals.busy_time / totals.time,
      totals.max_load / totals.tick_count, totals.round_ticks / totals.tick_count,
      totals.owner_count / totals.tick_count, totals.owner_change_count / run_count,
      totals.map_count / run_count, 100 * totals.moved_count / totals.entity_count,
      totals.halo_count / totals.entity_count, totals.peer_count / totals.owner_count,
      totals.ghost_heavy_count / totals.tick_count, 100 * totals.planner_time / totals.time);
}

int run_program(int argument_count, char** arguments) {
  CLI::App program("Measures the planner on noisy machines in virtual time");
  std::string scenario_path;
  std::filesystem::path trace_path;
  Tick recorded_tick_count = 0;
  size_t thread_count = get_core_count();
  uint64_t run_count = 3;
  Options options;
  program.add_option("SCENARIO", scenario_path)->required();
  program.add_option("TRACE", trace_path, "The positions of the scenario's run")->required();
  program.add_option("--record", recorded_tick_count, "First write TRACE, with this many ticks");
  program.add_option("--threads", thread_count, "For compiling and recording");
  program.add_option("--runs", run_count, "Each has other machines")->capture_default_str();
  program.add_option("--nodes", options.node_count)->capture_default_str();
  program.add_option("--round-ticks", options.planner.round_ticks, "Default: adaptive");
  program.add_option("--round-trip-ms", options.round_trip_ms)->capture_default_str();
  program.add_option("--noise", options.noise, "Scales steal time and speed differences")
      ->capture_default_str();
  program.add_flag("!--ignore-steal", options.reports_steal, "Treat no machine as contended");
  program.add_flag("--verbose", options.is_verbose, "Print each map");
  CLI11_PARSE(program, argument_count, arguments);

  ThreadPool pool(thread_count);
  const auto world = make_world(compile_world(load_scenario(scenario_path), pool));
  const Model model(world, make_run_definition(*world));
  if (recorded_tick_count > 0) record_position_trace(model, pool, recorded_tick_count, trace_path);
  const PositionTrace trace = read_position_trace(trace_path);
  Totals totals;
  for (uint64_t seed = 0; seed < run_count; ++seed)
    VirtualRun(model, trace, options, seed, totals).run_ticks();
  print_totals(totals, static_cast<double>(run_count));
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
