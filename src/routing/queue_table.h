#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "entity/keyed_sums.h"

// The pedestrians' section of the congestion table (docs/routing.md#the-queue-table).

namespace throng {

class TolledRoutes;

/// Counts `count` pedestrians whose route to `passage` costs `distance`, and who advance at `speed_share` of
/// their free speed.
void add_queue_sample(uint32_t passage, uint32_t distance, float speed_share, uint32_t count,
                      KeyedSums& sums);

/// How the tolls of a table follow from its sums.
enum class TollUpdate : uint8_t {
  /// They are those of the sums.
  kReplace,
  /// Those that the previous table announced take effect, and it announces their mean with those of the sums.
  kAnnounce,
  /// Both are those of the previous table.
  kKeep,
};

/// The bytes of the table of the whole world's `sums`. `capacities` is the result of
/// compute_passage_capacities. Throws CorruptDataError.
Bytes encode_queue_table(std::span<const KeyedSums::Entry> sums, std::span<const float> capacities,
                         ByteSpan previous_bytes, TollUpdate toll_update);

/// By passage: the wait of a pedestrian that joins the end of its queue. `bytes` are those of QueueTable.
/// Throws CorruptDataError.
std::vector<uint32_t> decode_tolls(ByteSpan bytes, size_t passage_count);

/// How long pedestrians wait in front of each passage, as costs. It decodes the rows of a page of
/// consecutive passages on their first read, since a node reads few of them. Thread-safe.
class QueueTable {
 public:
  /// Without queues.
  QueueTable() = default;
  /// Throws CorruptDataError.
  QueueTable(ByteSpan bytes, size_t passage_count);

  bool is_empty() const { return pages_ == nullptr && toll_bytes.empty(); }

  /// The wait of a pedestrian whose route to `passage` costs `distance`. Throws CorruptDataError.
  float compute_wait(uint32_t passage, float distance) const;

  /// The encoded tolls; empty when all are zero.
  Bytes toll_bytes;
  /// Those of a later table, whose routes can be solved meanwhile.
  Bytes announced_toll_bytes;
  /// The routes under each; null where it is empty.
  std::shared_ptr<const TolledRoutes> routes;
  std::shared_ptr<const TolledRoutes> announced_routes;
  /// The tolls of `routes`, or empty.
  std::span<const uint32_t> tolls;
  /// Only in the table of tick 0: those by which pedestrians review their passages before their first step.
  std::vector<QueueTable> initial_rounds;

 private:
  struct DecodedPage;
  struct Pages;

  /// Null when nobody waits.
  std::shared_ptr<const Pages> pages_;
};

}  // namespace throng
