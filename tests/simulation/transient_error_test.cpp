// Errors that pass, and so prove nothing about a record.

#include "protocol/node/store/manifest_files.h"
#include "simulation/metadata_loss_fixture.h"
#include "storage/run_directory.h"
#include "storage/segment_store.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

/// The opening of a file fails with `code`, after `success_count` more have succeeded.
void fail_opens(SimulatedDisk& disk, std::errc code, int success_count = 0) {
  disk.open_listener = [code, success_count](const std::string& path) mutable {
    if (success_count-- <= 0) throw std::system_error(std::make_error_code(code), path);
  };
}

/// A store with one snapshot at each of its ticks, each in a repair segment of its own.
class TransientErrorTest : public testing::Test {
 protected:
  static constexpr auto kGeneration = Generation(3);
  static constexpr uint64_t kRegion = 42;
  static constexpr Tick kTickCount = 3;

  TransientErrorTest() {
    SegmentStore writer(disk_, directory_, kRun);
    for (Tick tick = 0; tick < kTickCount; ++tick) append_snapshot(writer, tick);
  }

  static void append_snapshot(SegmentStore& store, Tick tick) {
    const Record record{{kRegion, RecordKind::kSnapshot}, {1, 2, 3}};
    store.append_frame(encode_frame({kRun, kGeneration, kRepairEpoch, tick}, {&record, 1}));
    store.close_segments();
  }

  static size_t count_chain_frames(const SegmentStore& store, Tick tick) {
    return store.read_chains(kGeneration, tick, {&kRegion, 1}).front().size();
  }

  const std::vector<RecordSpan> all_spans_ = {{kGeneration, kRegion, 0, kTickCount - 1}};
  const std::filesystem::path directory_ = get_segment_directory("/node", kRun);
  SimulatedDisk disk_;
  SegmentStore store_{disk_, directory_, kRun};
};

TEST_F(TransientErrorTest, AFailedReadLeavesTheRecordListed) {
  ASSERT_EQ(store_.list_spans(), all_spans_);
  for (const std::errc code : {std::errc::too_many_files_open, std::errc::too_many_files_open_in_system,
                               std::errc::not_enough_memory}) {
    fail_opens(disk_, code);
    std::set<uint64_t> regions = {kRegion};
    EXPECT_THROW(count_chain_frames(store_, 1), std::system_error);
    EXPECT_THROW(store_.read_densities(kGeneration, 1, {&kRegion, 1}), std::system_error);
    EXPECT_THROW(store_.take_whole_records(kGeneration, 1, regions), std::system_error);
    disk_.open_listener = nullptr;
    EXPECT_EQ(store_.list_spans(), all_spans_);
  }
}

TEST_F(TransientErrorTest, InterruptedIndexingStartsAgain) {
  // Each segment is opened for the index of frames, and again for that of spans.
  for (int success_count = 0; success_count < 2 * int{kTickCount}; ++success_count) {
    const SegmentStore store(disk_, directory_, kRun);
    fail_opens(disk_, std::errc::too_many_files_open, success_count);
    EXPECT_THROW(store.list_spans(), std::system_error);
    disk_.open_listener = nullptr;
    EXPECT_EQ(store.list_spans(), all_spans_);
    EXPECT_EQ(store.read_frames(kGeneration, 0, [](const RecordHeader&) { return true; }).size(), 1);
  }
}

TEST_F(TransientErrorTest, AReadFindsARecordWhoseSegmentIsRewrittenMeanwhile) {
  ASSERT_EQ(store_.list_spans(), all_spans_);
  bool is_rewritten = false;
  disk_.open_listener = [&](const std::string&) {
    if (std::exchange(is_rewritten, true)) return;
    append_snapshot(store_, 0);
    store_.list_repair_logs().front()->drop_segments({1});
  };
  EXPECT_EQ(count_chain_frames(store_, 0), 1);
  EXPECT_EQ(store_.list_spans(), all_spans_);
}

TEST_F(TransientErrorTest, AManifestThatCannotBeOpenedIsNotAbsent) {
  disk_.replace_file(directory_ / "manifest", Bytes(100));
  fail_opens(disk_, std::errc::too_many_files_open);
  EXPECT_THROW(read_manifest(disk_, "/node", kRun), std::system_error);
}

/// Both holders of a finished run fail one read with `code`.
void fail_one_read(TestCluster& cluster, std::errc code) {
  cluster.start_run();
  cluster.finish_run();
  for (Server& node : cluster.get_nodes()) fail_opens(node.disk, code);
  std::optional<bool> has_result;
  cluster.start_read(*cluster.find_leader(), kRun, 100, kEverywhere, [&](bool result) {
    has_result = result;
    for (Server& node : cluster.get_nodes()) node.disk.open_listener = nullptr;
  });
  cluster.run_until("the read ends", [&] { return has_result.has_value(); });
  ASSERT_FALSE(*has_result);
}

SIMULATION_TEST(DiskFaultTest, AShortageOfDescriptorsLosesNoRecordInALaterDrain) {
  TestCluster cluster({2, 2, 1});
  fail_one_read(cluster, std::errc::too_many_files_open);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_status().under_replicated_record_count, 0);
  for (const std::string host : {"new-host-0", "new-host-1"}) cluster.add_node(host);
  for (const NodeId node : {NodeId(0), NodeId(1)}) {
    request_drain(cluster, node);
    wait_until_drained(cluster, node);
    cluster.stop_server(cluster.get_nodes()[node]);
  }
  EXPECT_EQ(cluster.finish_run().counters.recovery_count, 0);
  EXPECT_EQ(cluster.count_refill_segments(), 0);
}

SIMULATION_TEST(DiskFaultTest, AScrubRestoresARecordWhoseReadErrorHasPassed) {
  TestCluster cluster({.node_count = 2, .host_count = 2, .coordinator_count = 1, .scrub_interval = 10s});
  fail_one_read(cluster, std::errc::io_error);
  cluster.run_for(20s);
  EXPECT_EQ(cluster.get_status().under_replicated_record_count, 0);
  EXPECT_EQ(cluster.count_refill_segments(), 0);
}

/// Both holders of a finished run fail a read with EIO. A disk check that met the error would index the run
/// again, so the fault starts after one.
void fail_reads_between_disk_checks(TestCluster& cluster) {
  cluster.start_run();
  cluster.finish_run();
  bool has_disk_check = false;
  cluster.get_nodes()[0].disk.open_listener = [&](const std::string&) { has_disk_check = true; };
  cluster.run_until("a disk check opens a file", [&] { return has_disk_check; });
  cluster.run_for(100ms);
  for (Server& node : cluster.get_nodes()) fail_opens(node.disk, std::errc::io_error);
  cluster.start_read(*cluster.find_leader(), kRun, 100, kEverywhere, [](bool) {});
  cluster.run_for(100ms);
  for (Server& node : cluster.get_nodes()) node.disk.open_listener = nullptr;
}

SIMULATION_TEST(DiskFaultTest, AReadErrorThatHasPassedOnBothHoldersLosesNoRecord) {
  TestCluster cluster({2, 2, 1});
  fail_reads_between_disk_checks(cluster);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_status().under_replicated_record_count, 0);
  cluster.run_for(1min);
  EXPECT_EQ(cluster.count_refill_segments(), 0);
}

SIMULATION_TEST(DiskFaultTest, LeavingNodesCopyARecordWhoseReadErrorHasPassed) {
  TestCluster cluster({2, 2, 1});
  fail_reads_between_disk_checks(cluster);
  for (const std::string host : {"new-host-0", "new-host-1"}) cluster.add_node(host);
  for (const int node : {0, 1}) cluster.give_notice(cluster.get_nodes()[node]);
  cluster.run_until("the nodes exit",
                    [&] { return !cluster.get_nodes()[0].process && !cluster.get_nodes()[1].process; });
  for (const int node : {0, 1}) EXPECT_TRUE(cluster.get_nodes()[node].has_exited_as_dispensable);
  cluster.check_disks(kRun, 2);
}

}  // namespace
}  // namespace throng
