#pragma once

#include <map>

#include "model/model.h"
#include "protocol/common/scheduler.h"

namespace throng {

/// A node's congestion tables of one model, loaded off the step's threads. They outlive their generation, so
/// that a recovery solves no route again.
class TableCache {
 public:
  /// `listener` is called after each load, with its error if it failed.
  TableCache(Environment& environment, std::shared_ptr<const Model> model,
             std::function<void(const std::string&)> listener);

  const std::shared_ptr<const Model>& get_model() const { return model_; }

  /// Ignores a table that it has.
  void add_table(uint32_t index, const SharedBytes& bytes);

  /// Drops each table whose bytes lack the checksum of its index. A table is distributed before its tick is
  /// verified, so one of an earlier generation may be wrong.
  void keep_tables(const std::map<uint32_t, uint64_t>& checksums);

  /// The table for the step from `tick`; null until it is loaded.
  CongestionTablePointer find_table(Tick tick);

  /// The index of the first table that has not arrived and that a step from `tick` on needs.
  uint32_t find_missing_index(Tick tick) const;

  /// Drops the tables that no step from `tick` on reads.
  void drop_earlier_tables(Tick tick);

 private:
  struct Entry {
    uint64_t checksum = 0;
    /// Null while it is loading.
    CongestionTablePointer table;
  };

  Environment& environment_;
  const std::shared_ptr<const Model> model_;
  const std::function<void(const std::string&)> listener_;
  std::map<uint32_t, Entry> tables_;
  /// The last result of find_table.
  CongestionTablePointer recent_table_;
  Scheduler scheduler_;
};

}  // namespace throng
