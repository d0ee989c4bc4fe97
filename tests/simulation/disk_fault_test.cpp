// A copy that is damaged, or on a failed disk, stops counting. Each test keeps its fault, waits until the
// leader reports nothing as under-replicated, and then examines the disks.

#include "protocol/common/messenger.h"
#include "protocol/node/store/frame_writer.h"
#include "simulation/cluster_state.h"
#include "storage/frame_layout.h"
#include "storage/segment_store.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr RunId kRun = TestCluster::kRun;
constexpr RunId kFork = 2;

std::vector<SimulatedDisk::File*> find_files(Server& node, std::string_view name_part) {
  std::vector<SimulatedDisk::File*> files;
  for (auto& [path, file] : node.disk.files) {
    if (path.find(name_part) != std::string::npos) files.push_back(&file);
  }
  require_condition(!files.empty(), "node {} has no file named {}", node.id, name_part);
  return files;
}

/// Flips a bit of each frame of `tick` in the node's segments of `log_name`, in its prefix or else in its
/// last payload.
void damage_frames(Server& node, RunId run, Tick tick, bool is_in_prefix,
                   std::string_view log_name = "state") {
  for (SimulatedDisk::File* const file : find_files(node, fmt::format("{:016x}/{}-", run, log_name))) {
    for (size_t offset = 0; offset < file->bytes.size();) {
      const FramePrefix prefix = parse_frame_prefix(ByteSpan(file->bytes).subspan(offset)).value();
      if (prefix.tick == tick) file->bytes[offset + (is_in_prefix ? 0 : prefix.get_frame_size() - 1)] ^= 1;
      offset += prefix.get_frame_size();
    }
  }
}

/// Gives the fork its own copies of its parent's first `tick_count` ticks, as its repair does when the
/// parent's fails.
void copy_frames_to_fork(Server& node, Tick tick_count) {
  const auto file = std::ranges::find_if(node.disk.files, [](const auto& entry) {
    return entry.first.find(fmt::format("{:016x}/state-", kRun)) != std::string::npos;
  });
  require_condition(file != node.disk.files.end(), "node {} has no records of the parent", node.id);
  const std::filesystem::path directory = std::filesystem::path(file->first).parent_path();
  SegmentStore parent(node.disk, directory, kRun);
  SegmentStore fork(node.disk, directory.parent_path() / fmt::format("{:016x}", kFork), kFork);
  std::set<Generation> generations;
  for (const RecordSpan& span : parent.list_spans()) generations.insert(span.generation);
  for (const Generation generation : generations) {
    for (Tick tick = 0; tick < tick_count; ++tick) {
      for (Frame& frame : parent.read_frames(generation, tick, [](const RecordHeader&) { return true; })) {
        frame.header.run = kFork;
        fork.append_frame(encode_frame(frame.header, frame.records));
      }
    }
  }
  fork.sync_frames();
}

void wait_for_repair(TestCluster& cluster) {
  cluster.run_for(3s);
  cluster.run_until_replicated();
}

void erase_disk(TestCluster& cluster, Server& node) {
  cluster.stop_server(node);
  node.disk.files.clear();
  cluster.start_server(node);
  wait_for_repair(cluster);
}

void drain_node(TestCluster& cluster, NodeId node) {
  cluster.call_leader(
      [&](Coordinator& leader, const Callback<>& callback) { leader.set_draining(node, true, callback); });
  cluster.run_until("the node is drained",
                    [&] { return cluster.get_node_status(node).state == NodeState::kDrained; });
}

SIMULATION_TEST(DiskFaultTest, CopiesOnAFailedDiskAreReplaced) {
  for (const auto& [error, has_read_errors] : {std::pair(std::errc::io_error, true),
                                               {std::errc::io_error, false},
                                               {std::errc::read_only_file_system, false}}) {
    TestCluster cluster({3, 3, 1});
    cluster.start_run();
    cluster.finish_run();
    Server& node = cluster.get_nodes()[0];
    node.disk.write_error = error;
    node.disk.has_read_errors = has_read_errors;
    wait_for_repair(cluster);
    cluster.stop_server(node);
    cluster.check_disks(kRun, 2);
  }
}

SIMULATION_TEST(DiskFaultTest, CopiesOnAFailedDiskCountAgainWhenItWorks) {
  TestCluster cluster({2, 2, 1});
  cluster.start_run();
  const Tick tick_count = cluster.finish_run().committed_tick_count;
  SimulatedDisk& disk = cluster.get_nodes()[0].disk;
  disk.write_error = std::errc::io_error;
  cluster.run_for(10s);
  EXPECT_GT(cluster.get_status().under_replicated_record_count, 2 * tick_count);
  disk.write_error.reset();
  cluster.run_until_replicated();
  cluster.check_disks(kRun, 2);
}

SIMULATION_TEST(DiskFaultTest, FramesWhoseSyncFailedAreNoCopiesInALaterProcess) {
  for (const bool has_truncation_errors : {false, true}) {
    TestCluster cluster({2, 2, 1});
    cluster.start_run();
    cluster.finish_run();
    Server& node = cluster.get_nodes()[0];
    cluster.stop_server(node);
    std::erase_if(node.disk.files,
                  [](const auto& entry) { return entry.first.find("/state-") != std::string::npos; });
    node.disk.has_sync_errors = true;
    node.disk.has_truncation_errors = has_truncation_errors;
    cluster.start_server(node);
    cluster.run_for(20s);
    const auto files = find_files(node, "/state-");
    EXPECT_EQ(std::ranges::all_of(files, [](const auto* file) { return file->bytes.empty(); }),
              !has_truncation_errors);
    cluster.stop_server(node);
    node.disk.has_sync_errors = false;
    cluster.start_server(node);
    wait_for_repair(cluster);
    node.disk.lose_power(cluster.get_system().random);
    cluster.check_disks(kRun, 2);
  }
}

SIMULATION_TEST(DiskFaultTest, NoFrameOfAFailedBatchCountsAsACopy) {
  TestCluster cluster({2, 2, 1});
  cluster.options.retained_tick_count = 25;
  cluster.start_run();
  // The frames go to three logs, and the sync of the first one fails.
  Bytes frames;
  for (const SimulatedDisk::File* const file : find_files(cluster.get_nodes()[0], ".segment"))
    append_bytes(frames, file->bytes);
  SimulatedDisk disk;
  const auto process = std::make_shared<SimulatedProcess>(cluster.get_system(), "writer", disk);
  const auto stores = std::make_shared<RecordStores>(disk, std::vector<std::filesystem::path>{"/node"});
  FrameWriter writer(*process, stores);
  for (const bool has_sync_errors : {true, false}) {
    disk.has_sync_errors = has_sync_errors;
    std::optional<std::string> error;
    writer.write_frames(kRun, share_bytes(Bytes(frames)), [&](const std::string& result) { error = result; });
    cluster.run_until("the write ends", [&] { return error.has_value(); });
    EXPECT_EQ(error->empty(), !has_sync_errors);
    EXPECT_EQ(stores->get_own_store(kRun)->list_spans().empty(), has_sync_errors);
    for (const auto& [path, file] : disk.files) EXPECT_EQ(file.synced_size, file.bytes.size()) << path;
  }
}

SIMULATION_TEST(DiskFaultTest, RetainedTicksAreRepairedFromANodeWithADamagedAndAnIntactCopy) {
  TestCluster cluster({2, 2, 1});
  cluster.has_damaged_disks = true;
  cluster.options.retained_tick_count = 25;
  cluster.start_run();
  cluster.finish_run();
  Server& source = cluster.get_nodes()[0];
  cluster.stop_server(source);
  for (SimulatedDisk::File* const file : find_files(source, "/retained-")) {
    const Bytes intact_frames = file->bytes;
    size_t frame_offset = 0;
    visit_frames(intact_frames, [&](ByteSpan frame) {
      for (const DirectoryEntry& entry : verify_frame(frame).second) {
        if (entry.header.is_state() && entry.size > 0) file->bytes[frame_offset + entry.offset] ^= 1;
      }
      frame_offset += frame.size();
    });
    append_bytes(file->bytes, intact_frames);
    file->synced_size = file->bytes.size();
  }
  cluster.start_server(source);
  // The target needs only tick 0, so no recent tick keeps a segment of its repair from being removed.
  Server& target = cluster.get_nodes()[1];
  cluster.stop_server(target);
  damage_frames(target, kRun, 0, true, "retained");
  cluster.start_server(target);
  wait_for_repair(cluster);
  // A restarted node thins its segments again.
  cluster.stop_server(target);
  cluster.start_server(target);
  wait_for_repair(cluster);
  cluster.check_disks(kRun, 2);
}

SIMULATION_TEST(DiskFaultTest, SegmentsThatCouldNotBeOpenedAreIndexedLater) {
  TestCluster cluster({2, 2, 1});
  cluster.start_run();
  cluster.finish_run();
  for (const bool has_errors : {true, false}) {
    for (Server& node : cluster.get_nodes()) node.disk.has_open_errors = has_errors;
    cluster.run_for(5s);
  }
  cluster.read_tick(kRun, 21);
  EXPECT_EQ(cluster.get_status().under_replicated_record_count, 0);
  EXPECT_EQ(cluster.find_run_status(kRun)->counters.recovery_count, 0);
}

SIMULATION_TEST(DiskFaultTest, AnOpenSegmentThatLosesOneByteIsRepaired) {
  TestCluster cluster({2, 2, 1});
  cluster.has_damaged_disks = true;
  cluster.start_run(50);
  SimulatedDisk::File& file = *find_files(cluster.get_nodes()[0], "/state-").back();
  file.bytes.resize(--file.synced_size);
  cluster.finish_run();
}

SIMULATION_TEST(DiskFaultTest, TruncatedInputsAndTombstonesAreStoredAgain) {
  TestCluster cluster({2, 2, 1});
  cluster.start_run();
  cluster.finish_run();
  Server& node = cluster.get_nodes()[0];
  for (const char* const name_part : {"/files/", "/manifest", "/tombstones"}) {
    Bytes& bytes = find_files(node, name_part).front()->bytes;
    const Bytes expected = bytes;
    bytes.pop_back();
    wait_for_repair(cluster);
    EXPECT_EQ(find_files(node, name_part).front()->bytes, expected) << name_part;
  }
}

SIMULATION_TEST(DiskFaultTest, ANodeWithAFullOrFailedDiskCanBeDrained) {
  for (const bool is_full : {true, false}) {
    TestCluster cluster({3, 3, 1});
    cluster.start_run();
    cluster.finish_run();
    Server& node = cluster.get_nodes()[0];
    node.disk.is_full = is_full;
    node.disk.has_read_errors = !is_full;
    if (!is_full) node.disk.write_error = std::errc::io_error;
    cluster.run_for(3s);
    ASSERT_EQ(cluster.get_node_status(node.id).state, NodeState::kDiskFull);
    drain_node(cluster, node.id);
    cluster.stop_server(node);
    cluster.check_disks(kRun, 2);
  }
}

SIMULATION_TEST(DiskFaultTest, ARunThatOneNodeCannotRemoveBlocksNoOtherRemoval) {
  TestCluster cluster({3, 3, 1});
  cluster.start_run();
  cluster.finish_run();
  auto& nodes = cluster.get_nodes();
  const std::string name = fmt::format("{:016x}", kRun);
  const auto is_removed = [&](const Server& node) {
    return std::ranges::none_of(
        node.disk.files, [&](const auto& entry) { return entry.first.find(name) != std::string::npos; });
  };
  nodes[0].disk.unremovable_name = name;
  cluster.stop_server(nodes[1]);
  EXPECT_EQ(cluster.delete_run(kRun), "");
  cluster.stop_server(nodes[0]);
  for (const size_t index : {0, 1}) cluster.start_server(nodes[index]);
  cluster.run_until("node 1 has removed the run", [&] { return is_removed(nodes[1]); });
  drain_node(cluster, nodes[1].id);
  EXPECT_FALSE(is_removed(nodes[0]));
  nodes[0].disk.unremovable_name.reset();
  cluster.run_until("node 0 has removed the run", [&] { return is_removed(nodes[0]); });
}

SIMULATION_TEST(DiskFaultTest, ARestartedNodeVerifiesItsPayloads) {
  TestCluster cluster({2, 2, 1});
  cluster.start_run();
  cluster.finish_run();
  Server& node = cluster.get_nodes()[0];
  cluster.stop_server(node);
  damage_frames(node, kRun, 101, false);
  cluster.start_server(node);
  wait_for_repair(cluster);
  cluster.check_disks(kRun, 2);
}

SIMULATION_TEST(DiskFaultTest, RepairCopiesAForksOwnRecordsAndItsParentsRefilledOnes) {
  const auto square = make_square_run(40, 900, 1500);
  const ReferenceRun reference(square->get_world(), square->get_definition());
  TestCluster cluster({2, 2, 1});
  cluster.has_damaged_disks = true;
  cluster.options.split_threshold = 1000;
  cluster.options.ticks_per_second = 5;
  cluster.submit_run(reference, reference.make_request(kRun, cluster.options));
  cluster.run_until_committed(kRun, 100);
  cluster.submit_run(reference, reference.make_fork_request(kFork, cluster.options, kRun, 90));
  cluster.run_until_committed(kFork, 91);
  cluster.call_leader(
      [](Coordinator& leader, const Callback<>& callback) { leader.cancel_run(kFork, callback); });
  std::deque<Server>& nodes = cluster.get_nodes();
  erase_disk(cluster, nodes[1]);

  for (Server& node : nodes) cluster.stop_server(node);
  copy_frames_to_fork(nodes[1], 91);
  damage_frames(nodes[0], kRun, 21, true);
  for (const RunId run : {kRun, kFork}) damage_frames(nodes[1], run, 21, true);
  for (Server& node : nodes) cluster.start_server(node);
  cluster.read_tick(kRun, 21);
  cluster.run_for(5s);
  ASSERT_GT(cluster.count_refill_segments(), 0);
  EXPECT_EQ(cluster.delete_run(kRun), "");
  erase_disk(cluster, nodes[0]);
  cluster.check_disks(kFork, 2);
}

/// The factor by which a drain grows the records of a run with ten forks.
double measure_drain_growth(bool is_parent_deleted) {
  TestCluster cluster({3, 3, 1});
  cluster.start_run();
  const Tick tick = cluster.finish_run().committed_tick_count - 2;
  for (RunId fork = kFork; fork < kFork + 10; ++fork) {
    cluster.submit_run(cluster.reference,
                       cluster.reference.make_fork_request(fork, cluster.options, kRun, tick - fork % 3));
    cluster.finish_run(fork);
  }
  const auto count_state_bytes = [&] {
    size_t byte_count = 0;
    for (Server& node : cluster.get_nodes()) {
      for (const SimulatedDisk::File* const file : find_files(node, "/state-"))
        byte_count += file->bytes.size();
    }
    return byte_count;
  };
  const size_t initial_byte_count = count_state_bytes();
  const auto delete_parent = [&] { EXPECT_EQ(cluster.delete_run(kRun), ""); };
  if (is_parent_deleted) delete_parent();
  drain_node(cluster, NodeId{0});
  const double growth = static_cast<double>(count_state_bytes()) / static_cast<double>(initial_byte_count);
  if (!is_parent_deleted) delete_parent();
  cluster.run_for(1s);
  cluster.stop_server(cluster.get_nodes()[0]);
  for (RunId fork = kFork + 9; fork >= kFork; --fork) {
    cluster.check_disks(fork, 2);
    EXPECT_EQ(cluster.delete_run(fork), "");
    cluster.run_for(1s);
  }
  EXPECT_FALSE(cluster.has_files(kRun));
  EXPECT_EQ(cluster.get_status().unlisted_run_count, 0);
  return growth;
}

SIMULATION_TEST(DiskFaultTest, RepairCopiesSharedTicksOnceForAllForks) {
  EXPECT_LT(measure_drain_growth(false), 2);
}

SIMULATION_TEST(DiskFaultTest, RepairCopiesSharedTicksOnceAfterTheParentIsDeleted) {
  EXPECT_LT(measure_drain_growth(true), 2);
}

SIMULATION_TEST(DiskFaultTest, ADrainKeepsTheThirdCopyOfTheLastCheckpoint) {
  const auto reference = make_square_run(40, 1500, 1500);
  TestCluster cluster({3, 3, 1});
  cluster.options.split_threshold = 1000;
  cluster.options.ticks_per_second = 20;
  cluster.submit_run(*reference, reference->make_request(kRun, cluster.options));
  cluster.run_until_committed(kRun, 850);
  const std::vector<NodeId> holders = cluster.list_holders(kRun);
  const auto third_node = NodeId(3 - holders[0] - holders[1]);
  for (const char* const host : {"host-3", "host-4"}) cluster.add_node(host);
  cluster.run_for(1s);
  drain_node(cluster, third_node);
  cluster.stop_server(cluster.get_nodes()[third_node]);
  ASSERT_LT(cluster.find_run_status(kRun)->committed_tick_count, 1100);
  EXPECT_THAT(cluster.destroy_nodes(kRun, holders), testing::AllOf(testing::Gt(0), testing::Lt(300)));
}

SIMULATION_TEST(DiskFaultTest, ACheckpointWhoseOwnerCannotReadItIsCopiedFromTheReplica) {
  const auto reference = make_square_run(40, 1500, 1500);
  TestCluster cluster({4, 4, 1});
  cluster.options.split_threshold = 1000;
  cluster.options.ticks_per_second = 20;
  cluster.submit_run(*reference, reference->make_request(kRun, cluster.options));
  cluster.run_until_committed(kRun, 1);
  const std::vector<NodeId> holders = cluster.list_holders(kRun);
  cluster.run_until("900 ticks are committed", [&] {
    for (SimulatedDisk::File* const file : find_files(cluster.get_nodes()[holders[0]], "/state-"))
      std::ranges::fill(file->bytes, 0);
    return cluster.find_run_status(kRun)->committed_tick_count >= 900;
  });
  EXPECT_THAT(cluster.destroy_nodes(kRun, holders), testing::AllOf(testing::Gt(0), testing::Lt(300)));
}

SIMULATION_TEST(DiskFaultTest, LostTicksOfAFailedRunAreRecomputed) {
  TestCluster cluster({2, 2, 1});
  cluster.has_damaged_disks = true;
  cluster.start_run(60);
  Server& coordinator = cluster.get_coordinators()[0];
  cluster.stop_server(coordinator);
  cluster.run_for(2s);
  cluster.get_system().metadata = edit_metadata(cluster, [&](wire::ClusterState& state) {
    state.mutable_runs(0)->set_state(static_cast<uint32_t>(RunState::kFailed));
  });
  for (Server& node : cluster.get_nodes()) damage_frames(node, kRun, 21, true);
  cluster.start_server(coordinator);
  cluster.read_tick(kRun, 21);
  wait_for_repair(cluster);
  cluster.check_disks(kRun, 2);
  EXPECT_EQ(cluster.find_run_status(kRun)->state, RunState::kFailed);
  EXPECT_LT(cluster.find_run_status(kRun)->committed_tick_count, 100);
}

SIMULATION_TEST(DiskFaultTest, ACopyEndsWithTheTermThatRequestedIt) {
  const auto reference = make_square_run(26000, 250);
  TestCluster cluster({2, 2, 2});
  cluster.options.split_threshold = 0;
  cluster.submit_run(*reference, reference->make_request(kRun, cluster.options));
  cluster.run_until_finished(kRun);
  const auto count_state_bytes = [](Server& node) {
    size_t count = 0;
    for (const auto& [path, file] : node.disk.files)
      count += path.find("/state-") == std::string::npos ? 0 : file.bytes.size();
    return count;
  };
  Server& source = cluster.get_nodes()[0];
  // The copy needs three chunks of 1 MiB.
  ASSERT_GT(count_state_bytes(source), 9 << 18);
  source.process->read_delay = 3s;
  cluster.stop_server(cluster.get_nodes()[1]);
  Server& target = cluster.add_node("host-2");
  cluster.run_until("the copy starts", [&] { return count_state_bytes(target) > 0; });
  cluster.stop_server(*cluster.find_leader());
  int chunk_count = 0;
  bool is_requested_again = false;
  cluster.get_system().send_listener = [&](const Address& sender, const Address&, const Message& message) {
    const auto envelope = parse_message<wire::Envelope>(message.envelope);
    is_requested_again |= envelope.has_copy_request();
    chunk_count += !is_requested_again && sender == source.address && envelope.has_store_frames_run() ? 1 : 0;
  };
  cluster.run_until_replicated();
  cluster.get_system().send_listener = nullptr;
  EXPECT_LE(chunk_count, 1);
}

}  // namespace
}  // namespace throng
