#pragma once

#include "model/model.h"
#include "protocol/common/messenger.h"
#include "protocol/coordinator/archive/record_catalog.h"

namespace throng {

/// What plan_refill needs besides the ticks. Thread-safe.
struct RefillInputs {
  std::shared_ptr<const SharedHistory> history;
  std::shared_ptr<const RecordCatalog> catalog;
  std::shared_ptr<const Model> model;
  google::protobuf::RepeatedField<uint64_t> lineage;
  Tick retention_interval_ticks = 0;
  /// The addresses of the nodes that serve reads.
  AddressBook addresses;
};

struct RefillPlan {
  wire::RefillRequest request;
  /// The lost fraction of the regions of the last tick.
  double lost_fraction = 0;
};

/// The ticks that one refill computes. It stores those from `first_stored_tick` on.
struct RefillBlock {
  TickRange ticks;
  Tick first_stored_tick = 0;
  /// Whether it computes all regions, because the records of the lost regions' neighbours are thinned.
  bool has_all_regions = false;
};

/// The first block of each of the ascending `lost_ticks` that does not depend on an earlier lost range. The
/// first range always has one.
std::vector<RefillBlock> list_refill_blocks(std::span<const TickRange> lost_ticks,
                                            const Retention& retention);

/// Throws UnavailableError if a needed record has no reachable copy, or if too much is lost for one node.
RefillPlan plan_refill(const RefillInputs& inputs, const RefillBlock& block);

}  // namespace throng
