#pragma once

#include "protocol/node/execution/node_context.h"
#include "protocol/node/slices/call_batch.h"
#include "protocol/node/slices/slice_planner.h"

namespace throng {

/// Fills the cost fields of one node's tables: it asks the solver of each destination for the slices that its
/// steps will read, with one call per solver and table. A step waits for them only as long as that is cheaper
/// than searching, so a failed or slow solver costs time and never changes a result.
class SliceRequester {
 public:
  /// `context` and `model` outlive it. `listener` is called when is_ready may have become true.
  SliceRequester(const NodeContext& context, const Model& model, std::function<void()> listener);

  /// The steps from `first_tick` on have `map`. With `is_first`, it replaces all other maps.
  void add_map(Tick first_tick, const RegionMap& map, bool is_first);

  /// The node's loaded tables. It no longer awaits the slices of any other.
  void set_tables(SlicedTables tables);

  /// Forgets the maps that only the steps before `tick` have.
  void drop_earlier_maps(Tick tick);

  /// Whether the step from `tick` awaits no slice. If it does, a timeout starts.
  bool is_ready(Tick tick);

 private:
  struct Call {
    NodeId solver;
    SlicedTablePointer table;
    std::vector<SliceItem> items;
    /// The least SliceItem::first_tick.
    Tick first_tick = 0;
    std::shared_ptr<CallBatch> batch;
    /// Whether only the decoding of its slices remains.
    bool is_answered = false;
  };

  void log_misses();
  void update_solvers();
  /// Their items count as missing again.
  void cancel_calls(const std::function<bool(const Call&)>& predicate);
  void request_missing_slices();
  /// Requests `held_items_`; without `is_forced`, only if no step of a loaded table awaits a call.
  void release_held_items(bool is_forced);
  void start_calls(const SlicedTablePointer& table, std::span<const SliceItem> items);
  void send_call(uint64_t number, const Call& call);
  void solve_own_items(uint64_t number, const Call& call);
  void add_slices(uint64_t number, const Reply& reply);
  void finish_call(uint64_t number, const std::string& error);
  bool is_awaited(const Call& call, Tick tick) const;
  void check_wait();

  const NodeContext& context_;
  const Model& model_;
  const Router& router_;
  const uint64_t definition_checksum_;
  const std::function<void()> listener_;
  SlicePlanner planner_;
  SlicedTables tables_;
  /// By first tick: the ascending owners of a map.
  std::map<Tick, std::vector<NodeId>> map_owners_;
  /// Ascending: the owners under all of those maps, which get every table; or else this node.
  std::vector<NodeId> solvers_;
  /// By destination.
  std::vector<NodeId> assignment_;
  /// The solvers that no step waits for, until they answer again.
  std::set<NodeId> overdue_solvers_;
  std::map<uint64_t, Call> calls_;
  /// The items for announced tolls, with their tables. They yield to the calls that steps await.
  std::vector<std::pair<SlicedTablePointer, std::vector<SliceItem>>> held_items_;
  uint64_t call_count_ = 0;
  uint64_t logged_miss_count_;
  /// The tick for which is_ready last returned false, and since when it has.
  Tick awaited_tick_ = kNoTick;
  Time wait_start_time_{};
  Throttle wait_checks_;
  Scheduler scheduler_;
};

}  // namespace throng
