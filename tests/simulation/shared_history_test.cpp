// A fork copies its parent's history in batches of bounded size.

#include "compiler/compiler.h"
#include "model/model.h"
#include "simulation/cluster_fixture.h"
#include "storage/run_directory.h"
#include "storage/segment_store.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr RunId kRun = TestCluster::kRun;
constexpr RunId kFork = 2;
constexpr Tick kForkTick = 9000;

size_t find_max_batch_tick_count(Server& node, const ReferenceRun& fork) {
  const uint64_t tag = compute_checksum(view_as_bytes(serialize_run_definition(fork.get_definition())));
  const SegmentStore store(node.disk, get_segment_directory(fmt::format("/nodes/{}", node.id), kFork), kFork);
  size_t count = 0;
  for (const Bytes& batch : store.read_history_batches(store.list_history_batches(tag), tag))
    count = std::max(count, decode_history_batch(batch).ticks.size());
  return count;
}

SIMULATION_TEST(SharedHistoryTest, ALateForkCopiesBoundedBatchesAndSurvivesItsLeader) {
  ThreadPool pool(1);
  const auto world = make_world(compile_world(parse_scenario(R"yaml(
levels: [{id: ground, walkable: "POLYGON ((0 0, 9 0, 9 9, 0 9, 0 0))"}]
exits: [{id: east, level: ground, area: "POLYGON ((8 0, 9 0, 9 9, 8 9, 8 0))"}]
sources: [{id: late, level: ground, area: "POLYGON ((1 1, 4 1, 4 4, 1 4, 1 1))", count: 9, start: 1, end: 2000}]
)yaml"),
                                              pool));
  RunDefinition definition = make_run_definition(*world);
  definition.last_tick = kForkTick + 20;
  definition.model_version = kModelVersion;
  const ReferenceRun reference(world, definition);
  ASSERT_GT(reference.get_tick_count(), kForkTick);
  TestCluster cluster({2, 2, 2});
  cluster.get_system().timing.compute = 100us;
  cluster.submit_run(reference, reference.make_request(kRun, cluster.options));
  cluster.run_until_finished(kRun);

  cluster.get_system().timing.disk = 100ms;
  cluster.submit_run(reference, reference.make_fork_request(kFork, cluster.options, kRun, kForkTick));
  cluster.run_until("the fork has a tick", [&] {
    return cluster.find_run_status(kFork).value_or(RunStatus()).committed_tick_count > 0;
  });
  EXPECT_LT(cluster.find_run_status(kFork)->committed_tick_count, kForkTick);
  cluster.stop_server(*cluster.find_leader());
  EXPECT_EQ(cluster.run_until_finished(kFork).committed_tick_count, reference.get_tick_count());
  for (const Tick tick : {Tick{0}, kForkTick / 2, kForkTick}) cluster.read_tick(kFork, tick);
  EXPECT_LT(find_max_batch_tick_count(cluster.get_nodes()[0], reference), 4096);
}

}  // namespace
}  // namespace throng
