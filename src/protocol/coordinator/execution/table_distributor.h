#pragma once

#include "model/congestion_feedback.h"
#include "protocol/coordinator/execution/participant_set.h"

namespace throng {

/// Gives the congestion tables of one generation to the participants that own or replicate regions while a
/// table is in force. It repeats a table, along another tree each time, until all have reported it, so a slow
/// or failed relay costs only time.
class TableDistributor {
 public:
  TableDistributor(Environment& environment, const NodeClient& node_client, ParticipantSet& participants,
                   Generation generation);

  void add_table(uint32_t index, SharedBytes bytes);

  /// Sends all tables to the participants that have not reported them, as those that a new map adds.
  void send_tables();

  /// Drops the tables that no step from `tick` on reads.
  void drop_earlier_tables(Tick tick);

 private:
  struct Table {
    SharedBytes bytes;
    uint32_t attempt_count = 0;
    bool has_timer = false;
  };

  void send_table(uint32_t index);

  const NodeClient& node_client_;
  ParticipantSet& participants_;
  const Generation generation_;
  std::map<uint32_t, Table> tables_;
  Scheduler scheduler_;
};

}  // namespace throng
