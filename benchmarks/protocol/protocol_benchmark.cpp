// The protocol's own cost on a large cluster, in the simulator: traffic and event loop time per simulated
// second, and the commit gap after a fault. The simulator has no system calls and no bandwidth limit.

#include <CLI/CLI.hpp>

#include "protocol/common/messenger.h"
#include "simulation/simulator/simulated_cluster.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr RunId kRun = 1;
constexpr uint32_t kNodesPerHost = 10;

constexpr uint32_t kSplitThreshold = 24;

struct BenchmarkOptions {
  uint32_t node_count = 1000;
  uint32_t agents_per_node = 40;
  uint32_t tick_rate = 30;
  Tick tick_count = 100;
  uint32_t network_us = 2000;
  uint32_t disk_ms = 4;
  Tick round_ticks = 1;
  bool is_verbose = false;
};

struct Traffic {
  double message_count = 0;
  double byte_count = 0;
};

void measure_steady_state(SimulatedCluster& cluster, Tick tick_count) {
  const Server& leader = *cluster.find_leader();
  Traffic sent;
  Traffic received;
  cluster.get_system().send_listener = [&](const Address& from, const Address& to, const Message& message) {
    if (from != leader.address && to != leader.address) return;
    Traffic& traffic = from == leader.address ? sent : received;
    ++traffic.message_count;
    traffic.byte_count += message.envelope.size() + (message.payload ? message.payload->size() : 0);
  };
  const auto sum_node_loop_time = [&] {
    std::chrono::duration<double> sum{};
    for (const Server& node : cluster.get_nodes()) sum += node.process->get_real_loop_time();
    return sum;
  };
  const Time start_time = cluster.get_time();
  const Tick start_count = cluster.get_checker().get_committed_tick_count(kRun);
  const Epoch start_epoch = cluster.find_run_status(kRun)->epoch;
  const std::chrono::duration<double> leader_time = leader.process->get_real_loop_time();
  const auto node_time = sum_node_loop_time();
  cluster.run_until_committed(kRun, start_count + tick_count);
  cluster.get_system().send_listener = nullptr;
  const double seconds = convert_to_seconds(cluster.get_time() - start_time);
  const RunStatus status = *cluster.find_run_status(kRun);
  fmt::print("{} regions, {:.1f} ticks/s, {:.1f} epochs/s\n", status.region_count,
             (status.committed_tick_count - start_count) / seconds, (status.epoch - start_epoch) / seconds);
  fmt::print("leader receives {:.0f} messages/s ({:.2f} MB/s) and sends {:.0f} ({:.2f} MB/s)\n",
             received.message_count / seconds, received.byte_count / seconds / 1e6,
             sent.message_count / seconds, sent.byte_count / seconds / 1e6);
  fmt::print("event loop: leader {:.1f}% of a core, node {:.3f}%\n",
             100 * std::chrono::duration<double>(leader.process->get_real_loop_time() - leader_time).count() /
                 seconds,
             100 * (sum_node_loop_time() - node_time).count() / seconds / cluster.get_nodes().size());
  std::fflush(stdout);
}

void measure_commit_gap(SimulatedCluster& cluster, const char* name,
                        const std::function<void()>& inject_fault) {
  const size_t first_index = cluster.get_commit_times().size();
  const Generation generation = cluster.find_run_status(kRun)->generation;
  uint64_t start_bytes = 0;
  cluster.get_system().send_listener = [&](const Address&, const Address&, const Message& message) {
    if (parse_message<wire::Envelope>(message.envelope).has_start_generation())
      start_bytes += message.payload->size();
  };
  inject_fault();
  cluster.run_until("the run has recovered", [&] {
    const std::optional<RunStatus> status = cluster.find_run_status(kRun);
    return status && status->generation > generation && !status->is_recovering;
  });
  cluster.run_until_committed(kRun, cluster.get_checker().get_committed_tick_count(kRun) + 10);
  const Duration gap = cluster.get_longest_commit_gap(first_index);
  cluster.get_system().send_listener = nullptr;
  fmt::print("commit gap, {}: {:.2f} s, with {:.2f} MB of first maps\n", name, convert_to_seconds(gap),
             start_bytes / 1e6);
  std::fflush(stdout);
}

void run_benchmark(const BenchmarkOptions& options) {
  const auto [node_count, agents_per_node, tick_rate, tick_count, network_us, disk_ms, round_ticks,
              is_verbose] = options;
  const uint32_t agent_count = node_count * agents_per_node;
  const Tick last_tick = 2 * tick_count + 5 * std::min(tick_rate, 1000U) + 1000;
  // So large that most agents stay until the last tick.
  const double area_per_agent = std::max(8.0, std::pow(0.45 * last_tick, 2) / agent_count);
  const auto reference = make_square_run(agent_count, last_tick, area_per_agent);
  SimulatedCluster cluster(0, {node_count, std::max(node_count / kNodesPerHost, 2U), 2}, is_verbose);
  const std::string world_path = get_cached_world_path("/worlds", reference->get_definition().world_hash);
  for (Server& node : cluster.get_nodes())
    node.disk.shared_files[world_path] = {reference->get_world()->get_file().get_bytes(),
                                          reference->get_world()};
  // A tick is three compute tasks.
  cluster.get_system().timing = {.network = network_us * 1us,
                                 .compute = Duration(1s) / tick_rate * 10 / 27,
                                 .disk = disk_ms * 1ms,
                                 .metadata = disk_ms * 1ms,
                                 .table = 10ms};
  cluster.submit_run(*reference, reference->make_request(kRun, {.split_threshold = kSplitThreshold,
                                                                .initial_node_count = node_count,
                                                                .round_ticks = round_ticks}));
  cluster.run_until_committed(kRun, tick_count);
  measure_steady_state(cluster, tick_count);
  measure_commit_gap(cluster, "node killed", [&] { cluster.stop_server(cluster.find_busiest_node()); });
  measure_commit_gap(cluster, "node paused", [&] { cluster.find_busiest_node().process->pause_process(); });
  measure_commit_gap(cluster, "leader killed", [&] { cluster.stop_server(*cluster.find_leader()); });
}

}  // namespace
}  // namespace throng

int main(int argument_count, char** arguments) try {
  CLI::App app("Measures the protocol on a simulated cluster.");
  throng::BenchmarkOptions options;
  app.add_option("--nodes", options.node_count, "Simulated nodes")->check(CLI::Range(4, 100000));
  app.add_option("--agents-per-node", options.agents_per_node, "About 9 make a region")
      ->check(CLI::Range(1, 1000));
  app.add_option("--rate", options.tick_rate, "Ticks per second that a node can compute")
      ->check(CLI::Range(1, 5000));
  app.add_option("--ticks", options.tick_count, "Ticks to measure, after as many others")
      ->check(CLI::Range(10, 100000));
  app.add_option("--network-us", options.network_us, "The longest latency of a message");
  app.add_option("--disk-ms", options.disk_ms, "The longest time of a disk operation or a write to etcd");
  app.add_option("--round-ticks", options.round_ticks, "Ticks per exchange")
      ->check(CLI::IsMember({1, 2, 5, 10}));
  app.add_flag("--verbose", options.is_verbose, "Print the log");
  CLI11_PARSE(app, argument_count, arguments);
  throng::run_benchmark(options);
  return 0;
} catch (const throng::Violation& violation) {
  std::fprintf(stderr, "%s\n", violation.message.c_str());
  return 1;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
