#pragma once

#include "model/congestion_feedback.h"
#include "proto/protocol.pb.h"
#include "protocol/common/scheduler.h"
#include "storage/history.h"

namespace throng {

/// Adds up the nodes' congestion sums of one generation, and encodes each table as soon as its sums are
/// complete. That is before the sampled tick is durable, so no fsync delays a table.
class TableBuilder {
 public:
  struct Handlers {
    std::function<void(uint32_t index, const SharedBytes& bytes)> handle_table;
    std::function<void(const std::string& error)> handle_error;
  };

  /// The first table to build follows `stored_tables`, which is the result of read_needed_tables.
  TableBuilder(Environment& environment, std::shared_ptr<const Model> model,
               const EncodedTables& stored_tables, Handlers handlers);

  /// `share_count` nodes compute the step that `sums` are of.
  void add_sums(wire::CongestionSums sums, size_t share_count);

  /// False if the summary of `tick` stores a table that is not encoded yet.
  bool can_complete_summary(Tick tick) const { return count_stored_tables(tick) <= next_index_; }
  /// Moves the table of `summary`, if it stores one, there. Ticks are consecutive.
  void complete_summary(TickSummary& summary);

  bool is_encoding() const { return is_encoding_; }

 private:
  struct Shares {
    std::vector<std::string> sums;
    size_t expected_count = 0;
  };

  void encode_next_table();

  const std::shared_ptr<const Model> model_;
  const Handlers handlers_;
  std::map<uint32_t, Shares> shares_;
  uint32_t next_index_ = 0;
  /// The table before `next_index_`.
  SharedBytes last_table_ = share_bytes({});
  /// Those that no summary has yet, by the tick of their summary.
  std::map<Tick, SharedBytes> tables_;
  bool is_encoding_ = false;
  Scheduler scheduler_;
};

}  // namespace throng
