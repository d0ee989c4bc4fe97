#pragma once

#include <deque>
#include <memory>
#include <utility>
#include <vector>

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
    Exchange exchange;
    std::vector<PeerMessage> inbox;
    /// Of the current tick.
    ShardOutput output;
    /// Of the latest report; each node has the same speed.
    LoadReport report;
  };

  /// The nodes compute in parallel on `pool`.
  ShardCluster(const Model& model, ThreadPool& pool, Options options)
      : pool_(pool), options_(std::move(options)), planner_(make_domain(model), options_.planner) {
    for (const PlannerNode& description : options_.nodes) {
      Node& node = nodes_.emplace_back(std::make_unique<ThreadPool>(description.thread_count));
      node.shard = std::make_unique<Shard>(model, *node.pool, description.id);
    }
  }

  void start_run() {
    map_ = planner_.plan_initial_map(options_.nodes);
    run_tick([&](NodeId node) { return nodes_[node].shard->begin_initial_tick(map_); });
  }

  /// `regions` has the loaded regions of each node.
  void restore_run(Tick tick, const RegionMap& loaded_map, std::vector<std::vector<LoadedRegion>> regions) {
    map_ = planner_.plan_recovery_map(loaded_map, options_.nodes);
    run_tick([&](NodeId node) {
      return nodes_[node].shard->begin_restored_tick(tick, loaded_map, std::move(regions[node]), map_);
    });
  }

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
    run_tick([&](NodeId node) { return nodes_[node].shard->begin_next_tick(map_); });
  }

  Tick get_tick() const { return nodes_.front().output.tick; }
  const RegionMapPointer& get_map() const { return map_; }
  const std::vector<Node>& get_nodes() const { return nodes_; }

 private:
  template <typename Begin>
  void run_tick(Begin begin_tick) {
    pool_.run_loop(nodes_.size(), [&](size_t node, size_t) { nodes_[node].exchange = begin_tick(node); });
    for (Node& node : nodes_) node.inbox.clear();
    for (NodeId sender = 0; sender < nodes_.size(); ++sender) {
      for (PeerMessage& message : nodes_[sender].exchange.outgoing) {
        nodes_.at(message.peer).inbox.push_back({sender, std::move(message.payload)});
      }
    }
    pool_.run_loop(nodes_.size(), [&](size_t index, size_t) {
      Node& node = nodes_[index];
      node.output = node.shard->finish_tick(node.inbox);
      if (node.output.tick % kLoadReportIntervalTicks != 0) return;
      node.report = node.shard->take_load_report(0);
      node.report.entity_count = node.output.state.entity_count;
      node.report.received_ghost_count = node.output.received_ghost_count;
    });
    if (get_tick() % kLoadReportIntervalTicks != 0) return;
    for (const Node& node : nodes_) planner_.add_load_report(node.report);
  }

  ThreadPool& pool_;
  Options options_;
  Planner planner_;
  std::vector<Node> nodes_;
  RegionMapPointer map_;
  std::deque<std::pair<Tick, RegionMapPointer>> pending_maps_;
};

}  // namespace throng
