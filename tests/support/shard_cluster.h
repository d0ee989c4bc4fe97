#pragma once

#include <deque>
#include <memory>
#include <utility>
#include <vector>

#include "model/congestion_feedback.h"
#include "partition/planner.h"
#include "shard/shard.h"

namespace throng {

/// A planner and the shards of a cluster in one process, without protocol or storage. Node IDs are indices.
class ShardCluster {
 public:
  struct Options {
    PlannerOptions planner;
    std::vector<PlannerNode> nodes;
    /// A planned map takes effect this many ticks later.
    Tick map_delay_ticks = 0;
    /// False keeps the first map.
    bool is_adaptive = true;
  };
  struct Node {
    std::unique_ptr<ThreadPool> pool;
    std::unique_ptr<Shard> shard;
    /// These two are of the current tick.
    std::vector<PeerMessage> inbox;
    ShardOutput output;
    /// Of the latest report; each node has the same speed.
    LoadReport report;
  };

  /// The nodes compute in parallel on `pool`. `stored_tables` are for restore_run.
  ShardCluster(const Model& model, ThreadPool& pool, Options options, EncodedTables stored_tables = {})
      : pool_(pool),
        options_(std::move(options)),
        planner_(make_domain(model), options_.planner),
        feedback_(model, std::move(stored_tables)) {
    for (const PlannerNode& description : options_.nodes) {
      Node& node = nodes_.emplace_back(std::make_unique<ThreadPool>(description.thread_count));
      node.shard = std::make_unique<Shard>(model, *node.pool, description.id);
    }
  }

  void start_run() {
    map_ = planner_.plan_initial_map(options_.nodes);
    run_tick([&](NodeId node) { nodes_[node].shard->begin_initial_tick(map_); });
  }

  /// `regions` has the loaded regions of each node.
  void restore_run(Tick tick, const RegionMapPointer& loaded_map,
                   std::vector<std::vector<LoadedRegion>> regions) {
    map_ = planner_.plan_recovery_map(*loaded_map, options_.nodes);
    run_tick([&](NodeId node) {
      nodes_[node].shard->begin_restored_tick(tick, loaded_map, std::move(regions[node]), map_);
    });
  }

  /// Plans no further maps.
  void keep_map() { options_.is_adaptive = false; }

  /// Loads the table of the next step, which advance_tick otherwise does.
  void load_table() { table_ = feedback_.load_table(get_tick(), pool_); }

  void advance_tick() {
    const Tick tick = get_tick();
    if (const RegionMapPointer map =
            options_.is_adaptive ? planner_.plan_next_map(options_.nodes, tick, options_.map_delay_ticks)
                                 : nullptr) {
      pending_maps_.emplace_back(tick + options_.map_delay_ticks, map);
    }
    if (!pending_maps_.empty() && pending_maps_.front().first == tick) {
      map_ = pending_maps_.front().second;
      pending_maps_.pop_front();
    }
    load_table();
    run_tick([&](NodeId node) { nodes_[node].shard->begin_next_tick(map_, table_); });
    KeyedSums sums;
    for (const Node& node : nodes_) sums += node.output.congestion_sums;
    feedback_.add_step(tick, std::move(sums));
  }

  Tick get_tick() const { return nodes_.front().output.tick; }
  StateSummary sum_states() const {
    StateSummary state;
    for (const Node& node : nodes_) state += node.output.state;
    return state;
  }
  const RegionMapPointer& get_map() const { return map_; }
  /// Of the last step.
  const CongestionTablePointer& get_table() const { return table_; }
  const std::vector<Node>& get_nodes() const { return nodes_; }

 private:
  /// Computes until `node` needs messages or has finished the tick, and returns the messages that it sends.
  static std::vector<PeerMessage> compute_node(Node& node) {
    std::vector<PeerMessage> outgoing;
    while (node.shard->is_active()) {
      node.shard->wait_for_progress();
      ShardProgress progress = node.shard->take_progress();
      outgoing.insert(outgoing.end(), progress.outgoing.begin(), progress.outgoing.end());
      if (!progress.outputs.empty()) node.output = std::move(progress.outputs.front());
    }
    return outgoing;
  }

  template <typename Begin>
  void run_tick(Begin begin_tick) {
    std::vector<std::vector<PeerMessage>> outgoing(nodes_.size());
    pool_.run_loop(nodes_.size(), [&](size_t index, size_t) {
      begin_tick(NodeId(index));
      outgoing[index] = compute_node(nodes_[index]);
      nodes_[index].inbox.clear();
    });
    for (NodeId sender{}; sender < nodes_.size(); ++sender) {
      for (const PeerMessage& message : outgoing[sender])
        nodes_.at(message.peer).inbox.push_back({message.tick, sender, message.payload});
    }
    pool_.run_loop(nodes_.size(), [&](size_t index, size_t) {
      Node& node = nodes_[index];
      for (const PeerMessage& message : node.inbox) node.shard->add_message(message);
      compute_node(node);
      if (node.output.load) node.report = *node.output.load;
    });
    if (!nodes_.front().output.load) return;
    for (const Node& node : nodes_) planner_.add_load_report(node.report);
  }

  ThreadPool& pool_;
  Options options_;
  Planner planner_;
  CongestionFeedback feedback_;
  std::vector<Node> nodes_;
  RegionMapPointer map_;
  CongestionTablePointer table_;
  std::deque<std::pair<Tick, RegionMapPointer>> pending_maps_;
};

}  // namespace throng
