#include "query/run_transfer.h"
#include "simulation/cluster_state.h"

namespace throng {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

constexpr RunId kUploadedRun = 2;

/// Copies the finished TestCluster::kRun to kUploadedRun, through the calls that the HTTP routes make.
class UploadClient final : public TransferTarget {
 public:
  explicit UploadClient(TestCluster& cluster)
      : UploadClient(cluster, cluster.reference, cluster.reference.get_definition()) {}

  /// `reference` is that of TestCluster::kRun, whose ticks are uploaded under `definition`.
  UploadClient(TestCluster& cluster, const ReferenceRun& reference, const RunDefinition& definition)
      : cluster_(cluster), reference_(reference) {
    RunOptions options;
    options.is_uploaded = true;
    cluster.submit_run(reference, {kUploadedRun, definition, options});
    cluster.run_until_answered(kUploadedRun);
    cluster.call_leader([this](Coordinator& leader, const Callback<>& callback) {
      leader.open_run(TestCluster::kRun,
                      [this, callback](const std::exception_ptr& error, const RunView& view) {
                        if (!error)
                          view.access_history([this](const History& history) { copy_history(history); });
                        callback(error);
                      });
    });
  }

  /// Repeats failed attempts. Each window is within the horizon that the checker allows a computation.
  void upload_run() {
    constexpr Tick kWindowTickCount = 70;
    const auto source = make_run_reader(
        reference_.get_definition(), parse_catalog(reference_.get_world()->get_catalog_bytes()),
        [this](const auto& visit) { visit(history_); }, std::make_shared<Source>(cluster_));
    for (Tick tick_count = 0; tick_count < reference_.get_tick_count();) {
      try {
        for (tick_count = start_attempt(); tick_count < reference_.get_tick_count();) {
          history_.limit_committed_ticks(tick_count + kWindowTickCount);
          transfer_run(*source, {kUploadedRun, generation_, tick_count, 1}, *this,
                       [&](Tick copied_tick_count, Tick) { tick_count = copied_tick_count; });
        }
      } catch (const UnavailableError&) {
        ++failed_attempt_count;
      }
    }
  }

  void store_frames(NodeId owner, ByteSpan frames) override {
    send_part(UploadedFrames{owner, share_bytes(Bytes(frames.begin(), frames.end()))});
  }
  void commit_batch(HistoryBatch batch) override { send_part(std::move(batch)); }

  /// Called with each part before it is sent; the part is dropped unless it returns true.
  std::function<bool(UploadPart&)> filter_part = [](UploadPart&) { return true; };
  int failed_attempt_count = 0;

 private:
  struct Source final : RecordSource {
    explicit Source(TestCluster& test_cluster) : cluster(test_cluster) {}

    std::vector<Bytes> read_record_ranges(const RecordRangeQuery& range,
                                          std::span<const RegionPlacement> regions) override {
      const RecordQuery query{.run = TestCluster::kRun,
                              .generation = range.generation,
                              .tick = range.ticks.last_tick,
                              .regions = {regions.begin(), regions.end()},
                              .range = range};
      std::vector<Bytes> results;
      cluster.call_leader([&](Coordinator& leader, const Callback<>& callback) {
        leader.read_records(query,
                            [&results, callback](const std::exception_ptr& error, std::vector<Bytes> ranges) {
                              results = std::move(ranges);
                              callback(error);
                            });
      });
      return results;
    }
    std::vector<std::vector<Entity>> read_regions(Generation, Tick, std::span<const RegionPlacement>,
                                                  const Box3&) override {
      throw std::logic_error("a transfer reads no entities");
    }
    std::vector<Bytes> read_densities(Generation, Tick, std::span<const RegionPlacement>) override {
      throw std::logic_error("a transfer reads no single densities");
    }
    std::shared_ptr<const World> load_world() override {
      throw std::logic_error("a transfer recomputes no tick");
    }

    TestCluster& cluster;
  };

  void copy_history(const History& history) {
    HistoryBatch batch{.commits = history.list_commits(),
                       .final_tick = history.get_committed_tick_count() - 1};
    for (Tick tick = 0; tick < history.get_committed_tick_count(); ++tick) {
      batch.ticks.push_back(history.get_summary(tick));
      if (history.is_layout_start(tick))
        batch.layouts.emplace_back(history.get_layout(tick)).first_tick = tick;
    }
    history_.apply_batch(encode_history_batch(batch));
  }

  Tick start_attempt() {
    UploadStart start;
    const std::string refusal = cluster_.call_leader([&](Coordinator& leader, const Callback<>& callback) {
      leader.start_upload(kUploadedRun,
                          [&start, callback](const std::exception_ptr& error, UploadStart result) {
                            start = result;
                            callback(error);
                          });
    });
    generation_ = start.generation;
    // Only a run that has finished meanwhile is refused.
    return refusal.empty() ? start.tick_count : reference_.get_tick_count();
  }

  void send_part(UploadPart part) {
    if (!filter_part(part)) return;
    std::exception_ptr failure;
    cluster_.call_leader([&](Coordinator& leader, const Callback<>& callback) {
      leader.upload_part(kUploadedRun, generation_, part,
                         [&failure, callback](const std::exception_ptr& error) {
                           failure = error;
                           callback(nullptr);
                         });
    });
    if (failure) std::rethrow_exception(failure);
  }

  TestCluster& cluster_;
  const ReferenceRun& reference_;
  History history_;
  Generation generation_{};
};

SIMULATION_TEST(UploadTest, SurvivesCrashesOfNodesAndLeaders) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    TestCluster cluster({5, 5, 2}, seed);
    cluster.start_run();
    cluster.stop_server(cluster.find_busiest_node());
    cluster.finish_run();
    UploadClient client(cluster);
    uint64_t part_count = 0;
    client.filter_part = [&](UploadPart&) {
      ++part_count;
      if (part_count > 40 || part_count % 4 != seed) return true;
      Server& server = part_count % 3 == 0 ? *cluster.find_leader() : cluster.get_nodes()[part_count % 5];
      // The crash falls into the part's writes.
      cluster.get_system().events.schedule_event(std::chrono::milliseconds(part_count % 8), [&] {
        if (server.process) cluster.stop_server(server, true);
        cluster.start_server(server);
      });
      return true;
    };
    client.upload_run();
    EXPECT_GT(client.failed_attempt_count, 0);
    EXPECT_EQ(cluster.finish_run(kUploadedRun).committed_tick_count, cluster.reference.get_tick_count());
    cluster.read_tick(kUploadedRun, 100, std::nullopt);
  }
}

/// Uploads the ticks of `reference` under `definition`, and then removes all copies of their states.
void upload_and_lose_states(TestCluster& cluster, const ReferenceRun& reference,
                            const RunDefinition& definition) {
  cluster.submit_run(reference, reference.make_request(TestCluster::kRun, cluster.options));
  cluster.finish_run();
  UploadClient(cluster, reference, definition).upload_run();
  cluster.run_until_finished(kUploadedRun);
  cluster.has_damaged_disks = true;
  for (Server& node : cluster.get_nodes()) cluster.stop_server(node);
  for (Server& node : cluster.get_nodes()) {
    std::erase_if(node.disk.files, [](const auto& file) {
      return file.first.find(fmt::format("{:016x}/state-", kUploadedRun)) != std::string::npos;
    });
    cluster.start_server(node);
  }
}

SIMULATION_TEST(UploadTest, LostTicksPastTheEndOfATrappedRunAreRecomputed) {
  TestCluster cluster({2, 2, 1});
  const std::shared_ptr<const World>& world = get_test_run(0).get_world();
  RunDefinition trapped = get_test_run(0).get_definition();
  trapped.last_tick = 100;
  for (const char* const id : {"first", "second"}) add_closure(trapped, *world, id, 5);
  RunDefinition reopened = trapped;
  add_opening(reopened, *world, "first", 100);
  const ReferenceRun reference(world, reopened);
  ASSERT_LT(ReferenceRun(world, trapped).get_tick_count(), reference.get_tick_count());
  upload_and_lose_states(cluster, reference, trapped);
  cluster.read_tick(kUploadedRun, 100);
  cluster.run_until_replicated();
  EXPECT_EQ(cluster.run_until_finished(kUploadedRun).committed_tick_count, 101);
}

SIMULATION_TEST(UploadTest, ARecomputationWithoutProgressIsNotRepeatedWithoutLimit) {
  TestCluster cluster({2, 2, 1});
  // No node computes a tick after this one.
  RunDefinition definition = cluster.reference.get_definition();
  definition.last_tick = 40;
  upload_and_lose_states(cluster, cluster.reference, definition);
  // The failed recomputation is logged as an error.
  cluster.disable_checks();
  const uint64_t first_generation = read_cluster_state(cluster).last_generation();
  cluster.run_for(1min);
  const uint64_t last_generation = read_cluster_state(cluster).last_generation();
  ASSERT_GT(last_generation, first_generation);
  cluster.run_for(1min);
  EXPECT_EQ(read_cluster_state(cluster).last_generation(), last_generation);
  const RunStatus status = cluster.find_run_status(kUploadedRun).value();
  EXPECT_EQ(status.state, RunState::kFinished);
  EXPECT_EQ(status.waiting_reason, "");
}

/// Calls `disturb` with the holders of a region before part `part_index` of the second window or later is
/// sent.
void upload_with_disturbance(TestCluster& cluster, uint64_t part_index,
                             const std::function<void(const std::vector<NodeId>&)>& disturb) {
  cluster.start_run();
  cluster.finish_run();
  UploadClient client(cluster);
  bool has_committed = false;
  uint64_t part_count = 0;
  client.filter_part = [&](UploadPart& part) {
    if (has_committed && part_count++ == part_index) disturb(cluster.list_holders(kUploadedRun));
    has_committed |= std::holds_alternative<HistoryBatch>(part);
    return true;
  };
  client.upload_run();
  ASSERT_GT(part_count, part_index);
}

void check_upload_is_stored(TestCluster& cluster) {
  for (Server& node : cluster.get_nodes()) {
    if (!node.process) node.disk.files.clear();
  }
  cluster.check_disks(kUploadedRun, 2);
}

SIMULATION_TEST(UploadTest, LeavingNodesTakeNoCopyWithThem) {
  for (uint64_t part_index = 0; part_index < 9; ++part_index) {
    TestCluster cluster({6, 6, 1}, part_index);
    std::vector<NodeId> nodes;
    upload_with_disturbance(cluster, part_index, [&](const std::vector<NodeId>& holders) {
      for (const NodeId node : nodes = holders) cluster.give_notice(cluster.get_nodes()[node]);
    });
    cluster.run_until(
        "the nodes exit",
        [&] {
          return std::ranges::none_of(
              nodes, [&](NodeId node) { return cluster.get_nodes()[node].process != nullptr; });
        },
        60s);
    check_upload_is_stored(cluster);
  }
}

SIMULATION_TEST(UploadTest, DrainedNodesReceiveNoCommittedTick) {
  for (uint64_t part_index = 0; part_index < 9; ++part_index) {
    TestCluster cluster({6, 6, 1}, part_index);
    std::vector<NodeId> nodes;
    upload_with_disturbance(cluster, part_index, [&](const std::vector<NodeId>& holders) {
      for (const NodeId node : nodes = holders) {
        cluster.call_leader([&](Coordinator& leader, const Callback<>& callback) {
          leader.set_draining(node, true, callback);
        });
      }
      cluster.run_until("the nodes are drained",
                        [&] { return cluster.get_status().drained_nodes.size() == 2; });
    });
    for (const NodeId node : nodes) cluster.stop_server(cluster.get_nodes()[node]);
    check_upload_is_stored(cluster);
  }
}

SIMULATION_TEST(UploadTest, WaitsWhileOnlyDrainedNodesCouldBeTheSecondHost) {
  TestCluster cluster({4, 4, 1});
  cluster.start_run();
  cluster.finish_run();
  UploadClient client(cluster);
  for (const NodeId node : {NodeId{0}, NodeId{1}}) {
    cluster.call_leader(
        [&](Coordinator& leader, const Callback<>& callback) { leader.set_draining(node, true, callback); });
  }
  cluster.run_until("the nodes are drained", [&] { return cluster.get_status().drained_nodes.size() == 2; });
  cluster.stop_server(cluster.get_nodes()[3]);
  cluster.run_for(5s);
  client.filter_part = [&, part_count = 0](UploadPart&) mutable {
    cluster.run_for(100ms);
    if (++part_count == 50) cluster.start_server(cluster.get_nodes()[3]);
    return true;
  };
  client.upload_run();
  EXPECT_GT(client.failed_attempt_count, 0);
  EXPECT_THAT(cluster.list_holders(kUploadedRun), testing::UnorderedElementsAre(NodeId{2}, NodeId{3}));
}

SIMULATION_TEST(UploadTest, ANodeDoesNotExitWhileTicksOnItAreBeingCommitted) {
  TestCluster cluster({6, 6, 1});
  cluster.start_run();
  cluster.finish_run();
  UploadClient client(cluster);
  std::vector<NodeId> nodes;
  client.filter_part = [&](UploadPart& part) {
    const auto* const batch = std::get_if<HistoryBatch>(&part);
    if (batch == nullptr || !batch->final_tick) return true;
    nodes = cluster.list_holders(kUploadedRun);
    // The notice arrives while the window's batch is being appended to the history.
    for (Server& node : cluster.get_nodes()) node.process->disk_delay = 400ms;
    cluster.get_system().events.schedule_event(50ms, [&] {
      for (const NodeId node : nodes) cluster.give_notice(cluster.get_nodes()[node]);
    });
    return true;
  };
  client.upload_run();
  cluster.run_until(
      "the nodes exit",
      [&] {
        return std::ranges::none_of(
            nodes, [&](NodeId node) { return cluster.get_nodes()[node].process != nullptr; });
      },
      60s);
  check_upload_is_stored(cluster);
}

SIMULATION_TEST(UploadTest, ACommitThatAwaitsASecondHostKeepsNoLeavingNode) {
  for (const bool is_in_last_window : {false, true}) {
    TestCluster cluster({2, 2, 1});
    cluster.start_run();
    cluster.finish_run();
    UploadClient client(cluster);
    const std::array nodes = {&cluster.get_nodes()[0], &cluster.get_nodes()[1]};
    client.filter_part = [&](UploadPart& part) {
      const auto* const batch = std::get_if<HistoryBatch>(&part);
      if (batch == nullptr || batch->final_tick.has_value() != is_in_last_window || nodes[0]->disk.is_full)
        return true;
      for (Server* const node : nodes) node->disk.is_full = true;
      auto& events = cluster.get_system().events;
      events.schedule_event(3s, [&] { cluster.add_node("new-host"); });
      events.schedule_event(8s, [&] {
        for (Server* const node : nodes) cluster.give_notice(*node, 20s);
      });
      events.schedule_event(30s, [&] { cluster.add_node("second-new-host"); });
      return true;
    };
    client.upload_run();
    for (Server* const node : nodes) EXPECT_TRUE(node->has_exited_as_dispensable);
    cluster.run_until_replicated();
    check_upload_is_stored(cluster);
  }
}

SIMULATION_TEST(UploadTest, TicksThatLoseBothHoldersDuringTheUploadAreSentAgain) {
  for (const bool is_in_last_window : {true, false}) {
    TestCluster cluster({6, 6, 1});
    cluster.start_run();
    cluster.finish_run();
    UploadClient client(cluster);
    client.filter_part = [&, is_destroyed = false](UploadPart& part) mutable {
      const auto* const batch = std::get_if<HistoryBatch>(&part);
      if (batch == nullptr || batch->ticks.front().tick == 0 ||
          batch->final_tick.has_value() != is_in_last_window || std::exchange(is_destroyed, true))
        return true;
      cluster.disable_checks();
      for (const NodeId id : cluster.list_holders(kUploadedRun)) {
        Server& node = cluster.get_nodes()[id];
        if (!is_in_last_window) cluster.stop_server(node);
        // The client reads its source from the same disks.
        node.disk.remove_path(fmt::format("/nodes/{}/runs/{:016x}", id, kUploadedRun));
        if (!is_in_last_window) cluster.start_server(node);
      }
      return true;
    };
    client.upload_run();
    EXPECT_GT(client.failed_attempt_count, 0);
    cluster.check_disks(kUploadedRun, 1);
  }
}

SIMULATION_TEST(UploadTest, IsNotListedWhileOnlyDrainedNodesCouldStoreItsManifest) {
  TestCluster cluster({3, 3, 1});
  cluster.start_run();
  cluster.finish_run();
  cluster.call_leader([&](Coordinator& leader, const Callback<>& callback) {
    leader.set_draining(NodeId{0}, true, callback);
  });
  cluster.run_until("the node is drained", [&] { return cluster.get_status().drained_nodes.size() == 1; });
  cluster.stop_server(cluster.get_nodes()[2]);
  cluster.run_for(5s);
  RunOptions options;
  options.is_uploaded = true;
  cluster.submit_run(cluster.reference, cluster.reference.make_request(kUploadedRun, options));
  cluster.run_for(30s);
  EXPECT_FALSE(cluster.find_run_status(kUploadedRun).has_value());
  cluster.start_server(cluster.get_nodes()[2]);
  cluster.run_until_answered(kUploadedRun);
}

SIMULATION_TEST(UploadTest, CopiesAreInTwoZonesWhenTheUploadEnds) {
  TestCluster cluster({.node_count = 12, .host_count = 12, .zone_count = 3});
  cluster.start_run();
  cluster.finish_run();
  UploadClient(cluster).upload_run();
  cluster.check_disks(kUploadedRun, 2);
}

SIMULATION_TEST(UploadTest, CopiesAreOnTwoHostsWhoseNodeIdsAreDistant) {
  TestCluster cluster({.node_count = 21, .host_count = 3});
  for (size_t index = 5; index < 20; ++index) cluster.stop_server(cluster.get_nodes()[index]);
  cluster.options.initial_node_count = 6;
  cluster.start_run();
  cluster.finish_run();
  UploadClient(cluster).upload_run();
  cluster.check_disks(kUploadedRun, 2);
}

SIMULATION_TEST(UploadTest, RefusesCountersThatAStatusCannotHold) {
  TestCluster cluster;
  cluster.start_run();
  cluster.finish_run();
  UploadClient client(cluster);
  using Limits = std::numeric_limits<double>;
  for (const double seconds : {Limits::quiet_NaN(), Limits::infinity(), Limits::max(), -1.0}) {
    client.filter_part = [seconds](UploadPart& part) {
      if (auto* const batch = std::get_if<HistoryBatch>(&part)) batch->counters.cpu_seconds = seconds;
      return true;
    };
    EXPECT_THAT([&] { client.upload_run(); }, testing::ThrowsMessage<InputError>(HasSubstr("cpu_seconds")));
  }
  EXPECT_EQ(cluster.find_run_status(kUploadedRun).value().committed_tick_count, 0);
}

SIMULATION_TEST(UploadTest, CommitsNoTickWhoseRecordsDoNotMatchItsSummary) {
  TestCluster cluster;
  cluster.start_run();
  cluster.finish_run();
  UploadClient client(cluster);
  const auto expect_refusal = [&] {
    EXPECT_THAT(
        [&] { client.upload_run(); },
        testing::ThrowsMessage<InputError>(HasSubstr("do not have its regions and its committed digest")));
    cluster.run_for(std::chrono::seconds(5));
    const RunStatus status = cluster.find_run_status(kUploadedRun).value();
    EXPECT_EQ(status.committed_tick_count, 0);
    EXPECT_EQ(status.waiting_kind, WaitReason::kUpload);
  };
  client.filter_part = [part_count = 0](UploadPart&) mutable { return part_count++ > 0; };
  expect_refusal();
  client.filter_part = [](UploadPart& part) {
    if (auto* const batch = std::get_if<HistoryBatch>(&part)) ++batch->ticks.back().state.digest.low;
    return true;
  };
  expect_refusal();
}

}  // namespace
}  // namespace throng
