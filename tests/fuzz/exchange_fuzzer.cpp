// The input is the message that a node receives from its peer in tick 1, after a valid one in tick 0.

#include "fuzz/fuzzer.h"
#include "simulation/simulator/reference_run.h"
#include "support/box_domain.h"
#include "support/shard_cluster.h"

namespace throng {
namespace {

/// What node 0 of two receives in a scenario with pedestrians and vehicles.
struct RecordedExchange {
  RecordedExchange() {
    ShardCluster cluster(model, pool, {.planner = {6}, .nodes = make_planner_nodes(2), .is_adaptive = false});
    cluster.start_run();
    map = cluster.get_map();
    initial_messages = cluster.get_nodes()[0].inbox;
    cluster.advance_tick();
    next_payload = *cluster.get_nodes()[0].inbox.at(0).payload;
  }

  ThreadPool pool{1};
  Model model{get_test_run(2).get_world(), get_test_run(2).get_definition()};
  RegionMapPointer map;
  std::vector<PeerMessage> initial_messages;
  Bytes next_payload;
};

}  // namespace

std::vector<Bytes> make_seed_inputs() {
  return {RecordedExchange().next_payload};
}

void test_input(ByteSpan input) {
  static RecordedExchange exchange;
  Shard shard(exchange.model, exchange.pool, NodeId{0});
  shard.begin_initial_tick(exchange.map);
  for (const PeerMessage& message : exchange.initial_messages) shard.add_message(message);
  shard.begin_next_tick(exchange.map, exchange.model.get_initial_table());
  // The next tick is not stepped: the model trusts the fields of entities, which only the run's nodes write.
  shard.add_message({1, NodeId{1}, share_bytes({input.begin(), input.end()})});
  while (shard.is_active()) {
    shard.wait_for_progress();
    shard.take_progress();
  }
}

}  // namespace throng
