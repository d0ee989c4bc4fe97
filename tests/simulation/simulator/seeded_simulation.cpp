#include "simulation/simulator/seeded_simulation.h"

#include <spdlog/spdlog.h>

#include "partition/planner.h"
#include "partition/speed_estimator.h"
#include "protocol/common/messenger.h"
#include "simulation/simulator/client_workload.h"
#include "simulation/simulator/fault_injector.h"
#include "storage/density.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr RunId kRun = 1;
constexpr RunId kFork = 2;
constexpr uint32_t kVariantCount = 4;
constexpr int kFinalReadCount = 6;
constexpr Duration kScrubInterval = 30s;
/// So that the short runs have several checkpoints.
constexpr Tick kMaxRollbackTickCount = 60;
constexpr std::array<uint32_t, 5> kZoneCounts = {0, 0, 0, 2, 3};
/// Half of the seeds share their searches, although their worlds are small.
constexpr std::array<uint64_t, 2> kMinSharedAnchorCounts = {0, UINT64_MAX};

ClusterShape draw_shape(Random& random, uint64_t seed, const SimulationOptions& options) {
  const uint32_t node_count = options.is_crowd ? random.draw_between(5, 9) : random.draw_between(2, 7);
  return {node_count,
          random.draw_between(2, node_count),
          random.draw_between(1, 3),
          kScrubInterval,
          random.draw_percent(50) ? kMaxRollbackTickCount : CoordinatorConfig().max_rollback_tick_count,
          options.is_crowd ? 0 : kMaxTableSendBytes,
          options.thread_count,
          kZoneCounts[mix_bits(seed) % kZoneCounts.size()],
          ClusterShape().wide_checkpoint_interval_ticks,
          kMinSharedAnchorCounts[mix_bits(seed) % kMinSharedAnchorCounts.size()]};
}

Timing draw_timing(Random& random) {
  return {random.draw_log_duration(200us, 8ms), random.draw_log_duration(4ms, 64ms),
          random.draw_log_duration(500us, 60ms), random.draw_log_duration(2ms, 30ms)};
}

RunOptions draw_options(Random& random, const ClusterShape& shape, bool is_crowd) {
  RunOptions options = {.ticks_per_second = random.draw_percent(15) ? random.draw_between(10, 40) : 0.0,
                        .split_threshold = random.draw_between(5, 24),
                        .initial_node_count = random.draw_percent(70) ? shape.node_count : 0,
                        .changes_epoch_every_tick = random.draw_percent(20),
                        .retained_tick_count = random.draw_percent(20) ? random.draw_between(1, 60) : 0};
  // Without a further draw, so that a seed keeps its faults.
  options.round_ticks =
      std::array{Tick{0}, kDrawnRoundTicks, kMaxRoundTicks, kDrawnRoundTicks}[options.split_threshold % 4];
  if (is_crowd) {
    // Either option would turn the bound on ghosts off.
    options.split_threshold = 0;
    options.changes_epoch_every_tick = false;
  }
  return options;
}

class SeededSimulation {
 public:
  SeededSimulation(uint64_t seed, const SimulationOptions& options, SimulationResult& result)
      : result_(result),
        random_(~seed),
        reference_(options.is_crowd
                       ? get_crowd_run()
                       : get_test_run(seed % kTestScenarioCount, seed / kTestScenarioCount % kVariantCount)),
        shape_(draw_shape(random_, seed, options)),
        options_(draw_options(random_, shape_, options.is_crowd)),
        cluster_(seed, shape_, options.is_verbose),
        injector_(cluster_, kRun),
        workload_(cluster_, random_.draw_bits(), options_) {
    cluster_.get_system().timing = draw_timing(random_);
    if (options.is_crowd) {
      // So that some tables are loaded after their first tick is due.
      cluster_.get_system().timing.table = random_.draw_log_duration(50ms, 10s);
      cluster_.get_system().traffic_listener = [this](const Address& sender, const Message& message) {
        count_traffic(sender, message);
      };
    }
    spdlog::info("{} ticks on {} nodes, {} hosts and {} coordinators", reference_.get_tick_count(),
                 shape_.node_count, shape_.host_count, shape_.coordinator_count);
  }

  void run_phases() {
    cluster_.submit_run(reference_, reference_.make_request(kRun, options_));
    schedule_read();
    if (shape_.host_count >= 4 && random_.draw_percent(30)) {
      lose_two_hosts();
    } else if (shape_.host_count >= 4 && shape_.zone_count > 0 && random_.draw_percent(50)) {
      lose_zone();
    }
    injector_.start_faults();
    const Time deadline = cluster_.get_time() + random_.draw_duration(10s, 100s);
    const bool has_fork = random_.draw_percent(options_.retained_tick_count == 0 ? 15 : 50);
    const bool has_workload = random_.draw_percent(30);
    std::optional<Time> finish_time;
    while (cluster_.get_time() < std::min(deadline, finish_time.value_or(deadline) + 3s)) {
      cluster_.run_for(500ms);
      if (has_fork && !fork_reference_ && random_.draw_percent(20)) submit_fork();
      if (has_workload && random_.draw_percent(25)) workload_.start_operation();
      check_shared_ticks();
      const RunId last_run = fork_reference_ ? kFork : kRun;
      if (!finish_time && cluster_.get_checker().get_committed_tick_count(last_run) ==
                              cluster_.get_checker().get_reference(last_run).get_tick_count()) {
        finish_time = cluster_.get_time();
      }
    }
    workload_.check_stored_ticks();
    injector_.heal_faults();
    check_liveness(kRun);
    if (fork_reference_ && cluster_.run_until_answered(kFork)) check_liveness(kFork);
    workload_.check_runs();
    if (cluster_.count_stored_bytes("-repair-") > 0 && random_.draw_percent(50)) remove_surplus_copies();
    // Only what was synced counts as a copy.
    cluster_.run_until_replicated();
    for (Server& node : cluster_.get_nodes()) node.disk.lose_power(random_);
    cluster_.check_disks(kRun, 2);
    for (const auto& [name, count] : workload_.get_counts()) result_.counts[name] += count;
    result_.counts.insert(injector_.get_fault_counts().begin(), injector_.get_fault_counts().end());
    result_.fingerprint =
        cluster_.get_system().random.draw_bits() ^ cluster_.get_system().events.get_event_count();
  }

 private:
  /// Counts the messages that show the mechanisms which only a crowd reaches.
  void count_traffic(const Address& sender, const Message& message) {
    const auto envelope = parse_message<wire::Envelope>(message.envelope);
    if (envelope.has_peer_entities())
      result_.counts["moved_snapshots"] += ByteReader(*message.payload).read_varint();
    if (envelope.has_table_delivery())
      result_.counts["relayed_tables"] += std::ranges::count(cluster_.get_nodes(), sender, &Server::address);
    for (const std::string& report : envelope.heartbeat().progress().reports().load_reports()) {
      const LoadReport load = decode_load_report(view_as_bytes(report));
      result_.counts["ghost_heavy_reports"] += load.is_ghost_heavy() ? 1 : 0;
      SpeedEstimator& estimator = speed_estimators_[load.node];
      estimator.add_report(load);
      result_.counts["speed_estimates"] += estimator.get_speed(load.tick) ? 1 : 0;
    }
  }

  /// Before any other fault, so that the rollback must be within its limit.
  void lose_two_hosts() {
    cluster_.run_until_committed(
        kRun, random_.draw_between(kMaxRollbackTickCount, reference_.get_tick_count() * 3 / 4));
    std::vector<NodeId> nodes;
    for (const NodeId holder : cluster_.list_holders(kRun)) {
      for (const Server& node : cluster_.get_nodes()) {
        if (node.host == cluster_.get_nodes().at(holder).host) nodes.push_back(node.id);
      }
    }
    result_.counts["recomputed_ticks"] += cluster_.destroy_nodes(kRun, nodes);
    for (const NodeId node : nodes) cluster_.start_server(cluster_.get_nodes().at(node));
  }

  /// Before any other fault, so that nothing may be lost.
  void lose_zone() {
    cluster_.run_until_committed(kRun, random_.draw_between(1, reference_.get_tick_count() * 3 / 4));
    for (const NodeId node : cluster_.destroy_zone(kRun, random_.draw_element(cluster_.get_nodes()).zone))
      cluster_.start_server(cluster_.get_nodes().at(node));
    ++result_.counts["lost_zones"];
  }

  void submit_fork() {
    const Tick tick_count = cluster_.get_checker().get_committed_tick_count(kRun);
    if (tick_count == 0) return;
    // Under retention, most forks share recent ticks, which the parent's thinning must spare.
    const Tick choice_count = options_.retained_tick_count == 0 || tick_count % 3 == 0
                                  ? tick_count
                                  : std::min(tick_count, options_.retained_tick_count);
    const auto tick = static_cast<Tick>(tick_count - 1 - random_.draw_index(choice_count));
    spdlog::info("forking at tick {}", tick);
    fork_reference_ = make_closure_run(reference_, tick);
    cluster_.submit_run(*fork_reference_, fork_reference_->make_fork_request(kFork, options_, kRun, tick));
    ++result_.counts["forks"];
  }

  /// With a loss of power at any point of it.
  void remove_surplus_copies() {
    const size_t byte_count = cluster_.count_stored_bytes("-repair-");
    cluster_.get_system().send_listener = [this](const Address&, const Address& receiver,
                                                 const Message& message) {
      if (!parse_message<wire::Envelope>(message.envelope).has_surplus_request() || random_.draw_percent(70))
        return;
      const auto node = std::ranges::find(cluster_.get_nodes(), receiver, &Server::address);
      cluster_.get_system().events.schedule_event(random_.draw_log_duration(1ms, 200ms),
                                                  [this, &node = *node] {
                                                    cluster_.stop_server(node, true);
                                                    cluster_.start_server(node);
                                                  });
    };
    cluster_.run_for(12s);
    cluster_.get_system().send_listener = nullptr;
    cluster_.run_for(2s);
    result_.counts["surplus_removals"] += cluster_.count_stored_bytes("-repair-") < byte_count ? 1 : 0;
    if (fork_reference_ && cluster_.find_run_status(kFork)) {
      cluster_.run_until_replicated();
      cluster_.check_disks(kFork, 2);
    }
  }

  /// Once, near the end of the main run: its thinning has spared the ticks of its queued fork.
  void check_shared_ticks() {
    const PromiseChecker& checker = cluster_.get_checker();
    if (!fork_reference_ || cluster_.has_damaged_disks ||
        checker.get_committed_tick_count(kRun) < reference_.get_tick_count() * 3 / 4 ||
        std::exchange(has_checked_shared_ticks_, true))
      return;
    cluster_.check_disks(kFork, 1);
  }

  /// A box, or nothing to read the density.
  std::optional<Box3> draw_box(Tick& tick) {
    if (random_.draw_percent(15)) {
      tick -= tick %
              choose_density_grid(parse_catalog(reference_.get_world()->get_catalog_bytes())).interval_ticks;
      return std::nullopt;
    }
    const std::vector<Entity> entities =
        reference_.list_entities(std::min(tick, reference_.get_tick_count() - 1), kEverywhere);
    if (entities.empty() || random_.draw_percent(30)) return kEverywhere;
    const Box3 point = make_point_box(random_.draw_element(entities).position);
    return point.get_grown(random_.draw_between(0, 8000));
  }

  /// Reads go to any coordinator, so also to a deposed leader.
  void schedule_read() {
    cluster_.get_system().events.schedule_event(random_.draw_duration(0s, 1s), [this] {
      if (!is_reading_) return;
      schedule_read();
      const RunId run = fork_reference_ && random_.draw_percent(50) ? kFork : kRun;
      const Tick tick_count = cluster_.get_checker().get_committed_tick_count(run);
      if (tick_count == 0) return;
      Tick tick = random_.draw_percent(50) ? tick_count - 1 : random_.draw_index(tick_count);
      const std::optional<Box3> box = draw_box(tick);
      cluster_.start_read(
          random_.draw_element(cluster_.get_coordinators()), run, tick, box,
          [this](bool has_result) { ++result_.counts[has_result ? "reads" : "refused_reads"]; });
    });
  }

  void check_liveness(RunId run) {
    // A late rollback of the metadata store, or a restart, is noticed within this time.
    cluster_.run_for(2s);
    const RunCounters counters = cluster_.run_until_finished(run).counters;
    is_reading_ = false;
    result_.counts["refill_segments"] += cluster_.count_refill_segments();
    result_.counts["recoveries"] += counters.recovery_count;
    result_.counts["splits"] += counters.split_count;
    result_.counts["merges"] += counters.merge_count;
    for (int index = 0; index < kFinalReadCount; ++index) {
      Tick tick = random_.draw_index(cluster_.get_checker().get_reference(run).get_tick_count());
      const std::optional<Box3> box = draw_box(tick);
      cluster_.read_tick(run, tick, box);
    }
    // Damage that no read has touched is found by the next scrub.
    if (injector_.get_fault_counts().contains("flip_bits")) cluster_.run_for(3 * kScrubInterval);
    cluster_.run_until_replicated();
    cluster_.check_disks(run, 2);
  }

  SimulationResult& result_;
  Random random_;
  const ReferenceRun& reference_;
  std::unique_ptr<ReferenceRun> fork_reference_;
  const ClusterShape shape_;
  const RunOptions options_;
  bool is_reading_ = true;
  bool has_checked_shared_ticks_ = false;
  std::map<NodeId, SpeedEstimator> speed_estimators_;
  SimulatedCluster cluster_;
  FaultInjector injector_;
  ClientWorkload workload_;
};

}  // namespace

SimulationResult simulate_seed(uint64_t seed, const SimulationOptions& options) {
  SimulationResult result;
  try {
    SeededSimulation(seed, options, result).run_phases();
  } catch (const Violation& violation) {
    result.violation = violation.message;
  } catch (const std::exception& error) {
    result.violation = fmt::format("unhandled exception: {}", error.what());
  }
  return result;
}

}  // namespace throng
