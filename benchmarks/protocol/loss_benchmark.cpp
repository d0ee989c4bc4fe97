// What the loss of machines costs a run, in the simulator. Its tasks take the same time for any share of the
// agents, so it shows the protocol's part only.

#include <CLI/CLI.hpp>
#include <numeric>

#include "protocol/common/scheduler.h"
#include "simulation/simulator/simulated_cluster.h"
#include "storage/run_directory.h"
#include "storage/segment_store.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr RunId kRun = 1;
constexpr Duration kKillInterval = 10s;
constexpr int kKillCount = 6;
constexpr int kDrawCount = 100'000;

struct LossOptions {
  uint32_t node_count = 64;
  uint32_t agents_per_node = 20;
  uint32_t tick_rate = 30;
  /// A tenth of the default, to keep the simulation of many nodes short.
  Tick wide_checkpoint_interval_ticks = 400;
  bool is_verbose = false;
};

/// A run that uses all nodes. The promises are not checked, because that keeps an entry for each record.
class LossCluster : public SimulatedCluster {
 public:
  LossCluster(const LossOptions& options, const ReferenceRun& reference)
      : SimulatedCluster(0,
                         {.node_count = options.node_count,
                          .host_count = options.node_count,
                          .wide_checkpoint_interval_ticks = options.wide_checkpoint_interval_ticks},
                         options.is_verbose) {
    disable_checks();
    // A tick is three compute tasks.
    get_system().timing = {.network = 2ms,
                           .compute = Duration(1s) / options.tick_rate * 10 / 27,
                           .disk = 4ms,
                           .metadata = 4ms,
                           .table = 10ms};
    // Longer rounds have fewer tasks, so the planner's choice would change the rate more than any fault.
    submit_run(reference, reference.make_request(kRun, {.split_threshold = options.agents_per_node,
                                                        .initial_node_count = options.node_count,
                                                        .round_ticks = 1}));
    run_until_tick_count(2 * options.tick_rate);
  }

  Tick get_tick_count() { return find_run_status(kRun).value_or(RunStatus()).committed_tick_count; }

  void run_until_tick_count(Tick tick_count) {
    run_until("the ticks are committed", [&] { return get_tick_count() >= tick_count; }, 1h);
  }

  /// Ticks per second, with `inject_fault` applied to the node with the most regions at each interval.
  double measure_rate(const std::function<void(Server&)>& inject_fault) {
    const Tick first_count = get_tick_count();
    for (int index = 0; index < kKillCount; ++index) {
      inject_fault(find_busiest_node());
      run_for(kKillInterval);
    }
    require_condition(find_run_status(kRun)->state == RunState::kRunning, "the run has ended too early");
    return (get_tick_count() - first_count) / convert_to_seconds(kKillCount * kKillInterval);
  }

  void restart_later(Server& node, Duration delay) {
    get_system().events.schedule_event(delay, [this, &node] { start_server(node); });
  }

  /// The distinct sets of nodes that hold a region of `tick`.
  std::set<std::set<NodeId>> list_holder_sets(Tick tick) {
    const Generation generation = find_run_status(kRun)->generation;
    std::map<uint64_t, std::set<NodeId>> holders;
    for (Server& node : get_nodes()) {
      const SegmentStore store(node.disk, get_segment_directory(fmt::format("/nodes/{}", node.id), kRun),
                               kRun);
      for (const RecordSpan& span : store.list_spans()) {
        if (span.generation == generation && span.has_tick(tick)) holders[span.region].insert(node.id);
      }
    }
    std::set<std::set<NodeId>> sets;
    for (const auto& [region, nodes] : holders) sets.insert(nodes);
    return sets;
  }

  /// By node ID.
  std::vector<bool> draw_third() {
    std::vector<bool> is_lost(get_nodes().size());
    for (size_t count = 0; count < is_lost.size() / 3;) {
      const size_t node = get_system().random.draw_index(is_lost.size());
      count += is_lost[node] ? 0 : 1;
      is_lost[node] = true;
    }
    return is_lost;
  }
};

void measure_churn(const LossOptions& options) {
  const auto tick_count = static_cast<Tick>(2 * options.tick_rate * (kKillCount + 1) * (kKillInterval / 1s));
  const auto reference = make_square_run(options.node_count * options.agents_per_node, tick_count, 4000);
  const double full_rate = LossCluster(options, *reference).measure_rate([](Server&) {});
  fmt::print("no fault: {:.1f} ticks/s\n", full_rate);
  const auto measure_fault = [&](const char* name, void (*inject_fault)(LossCluster&, Server&)) {
    LossCluster cluster(options, *reference);
    const double rate = cluster.measure_rate(std::bind_front(inject_fault, std::ref(cluster)));
    fmt::print("{}: {:.1f}% of that, with {} recoveries\n", name, 100 * rate / full_rate,
               cluster.find_run_status(kRun)->counters.recovery_count);
    std::fflush(stdout);
  };
  measure_fault("killed, and restarted after 1 s", [](LossCluster& cluster, Server& node) {
    cluster.stop_server(node);
    cluster.restart_later(node, 1s);
  });
  measure_fault("silent, and replaced by an empty one after 5 s", [](LossCluster& cluster, Server& node) {
    cluster.stop_server(node, true);
    node.disk.files.clear();
    node.address += "'";
    cluster.restart_later(node, 5s);
  });
  measure_fault("given notice, and restarted after 5 s", [](LossCluster& cluster, Server& node) {
    cluster.give_notice(node, 4s);
    cluster.restart_later(node, 5s);
  });
}

void measure_loss_of_third(const LossOptions& options) {
  const Tick wide_tick = options.wide_checkpoint_interval_ticks;
  const auto reference =
      make_square_run(options.node_count * options.agents_per_node, wide_tick + 60 * options.tick_rate, 50);
  LossCluster cluster(options, *reference);
  cluster.run_until_tick_count(wide_tick + 2 * options.tick_rate);
  const Tick tick_count = cluster.get_tick_count();
  const auto wide_bytes = static_cast<double>(cluster.count_stored_bytes("-repair-"));
  const std::set<std::set<NodeId>> holder_sets = cluster.list_holder_sets(wide_tick);
  fmt::print("at tick {}, tick {} is on {} sets of at least {} nodes, for {:.1f}% more disk\n", tick_count,
             wide_tick, holder_sets.size(), std::ranges::min(holder_sets, {}, &std::set<NodeId>::size).size(),
             100 * wide_bytes / (static_cast<double>(cluster.count_stored_bytes(".segment")) - wide_bytes));
  int loss_count = 0;
  for (int draw = 0; draw < kDrawCount; ++draw) {
    const std::vector<bool> is_lost = cluster.draw_third();
    loss_count +=
        std::ranges::any_of(holder_sets,
                            [&](const std::set<NodeId>& nodes) {
                              return std::ranges::all_of(nodes, [&](NodeId node) { return is_lost[node]; });
                            })
            ? 1
            : 0;
  }
  fmt::print("it outlasts {:.2f}% of {} random thirds\n", 100.0 * (kDrawCount - loss_count) / kDrawCount,
             kDrawCount);
  const std::vector<bool> is_lost = cluster.draw_third();
  for (Server& node : cluster.get_nodes()) {
    if (is_lost[node.id]) cluster.stop_server(node, true);
  }
  const Time loss_time = cluster.get_time();
  cluster.run_for(1s);
  cluster.run_until_tick_count(cluster.get_tick_count() + 1);
  fmt::print("after the loss of one such third, commits stopped for {:.1f} s\n",
             convert_to_seconds(cluster.get_time() - loss_time));
}

}  // namespace
}  // namespace throng

int main(int argument_count, char** arguments) try {
  CLI::App app("Measures what the loss of machines costs on a simulated cluster.");
  app.require_subcommand(1)->fallthrough();
  throng::LossOptions options;
  app.add_option("--nodes", options.node_count, "Simulated nodes")->check(CLI::Range(9, 10000));
  app.add_option("--agents-per-node", options.agents_per_node, "Also the split threshold")
      ->check(CLI::Range(2, 1000));
  app.add_option("--rate", options.tick_rate, "Ticks per second that a node can compute")
      ->check(CLI::Range(1, 1000));
  app.add_option("--interval", options.wide_checkpoint_interval_ticks, "Ticks between wide checkpoints");
  app.add_flag("--verbose", options.is_verbose, "Print the log");
  app.add_subcommand("churn", "The rate while a node fails every 10 s")->callback([&] {
    throng::measure_churn(options);
  });
  app.add_subcommand("third", "The loss of a random third of the nodes")->callback([&] {
    throng::measure_loss_of_third(options);
  });
  CLI11_PARSE(app, argument_count, arguments);
  return 0;
} catch (const throng::Violation& violation) {
  std::fprintf(stderr, "%s\n", violation.message.c_str());
  return 1;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
