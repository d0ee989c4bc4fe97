#pragma once

#include <map>
#include <memory>
#include <vector>

#include "model/model.h"
#include "model/pedestrian/table_fields.h"

namespace throng {

/// A loaded congestion table, with the cost fields whose searches the nodes share.
struct SlicedTable {
  /// Of its bytes.
  uint64_t checksum = 0;
  CongestionTablePointer table;
  /// Empty if each node searches by itself.
  std::vector<TableField> fields;
};

using SlicedTablePointer = std::shared_ptr<const SlicedTable>;
/// By first tick.
using SlicedTables = std::map<Tick, SlicedTablePointer>;

}  // namespace throng
