#pragma once

#include <map>
#include <optional>

#include "protocol/node/slices/slice_requester.h"
#include "protocol/node/slices/slice_server.h"

namespace throng {

/// A node's congestion tables of one model, loaded off the step's threads, with the cost slices that its
/// steps read. They outlive their generation, so that a recovery solves few routes again.
class TableCache {
 public:
  /// `context` outlives the cache. The nodes share their searches if Router::count_solved_anchors is at least
  /// `min_shared_anchor_count`. `listener` is called when find_table may have a new result, and with the
  /// error of a load that has failed.
  TableCache(const NodeContext& context, std::shared_ptr<const Model> model, uint64_t min_shared_anchor_count,
             std::function<void(const std::string&)> listener);

  const std::shared_ptr<const Model>& get_model() const { return model_; }

  /// Ignores a table that it has.
  void add_table(uint32_t index, const SharedBytes& bytes);

  /// Drops each table whose bytes lack the checksum of its index. A table is distributed before its tick is
  /// verified, so one of an earlier generation may be wrong.
  void keep_tables(const std::map<uint32_t, uint64_t>& checksums);

  /// The steps from `first_tick` on have `map`. `is_first` marks the node's first map of a generation.
  void add_map(Tick first_tick, const RegionMap& map, bool is_first);

  /// The table for the step from `tick`; null until it is loaded and no longer awaits cost slices.
  CongestionTablePointer find_table(Tick tick);

  /// The index of the first table that has not arrived and that a step from `tick` on needs.
  uint32_t find_missing_index(Tick tick) const;

  /// Drops the tables that no step from `tick` on reads.
  void drop_earlier_tables(Tick tick);

  void serve_slices(const wire::SliceRequest& header, SharedBytes items, Messenger::Responder responder) {
    server_.serve_request(header, std::move(items), std::move(responder));
  }

 private:
  struct Entry {
    uint64_t checksum = 0;
    /// Null while it is loading.
    SlicedTablePointer table;
  };

  void publish_tables();

  Environment& environment_;
  const std::shared_ptr<const Model> model_;
  const std::function<void(const std::string&)> listener_;
  SlicedTablePointer initial_table_;
  std::map<uint32_t, Entry> tables_;
  /// The tables below it were dropped in this generation.
  uint32_t first_needed_index_ = 0;
  /// The last result of find_table.
  CongestionTablePointer recent_table_;
  /// Absent if each node searches by itself.
  std::optional<SliceRequester> requester_;
  SliceServer server_;
  Scheduler scheduler_;
};

}  // namespace throng
