#pragma once

#include <optional>

#include "storage/segment_store.h"

// The records of one region over consecutive ticks, in a form that needs no earlier record.

namespace throng {

struct RecordRangeQuery {
  Generation generation{};
  TickRange ticks;
  /// DensityGrid::interval_ticks.
  Tick density_interval_ticks = 1;
};

/// For each of the distinct `regions`, one encoded frame with the state record of each tick in order, each
/// followed by the tick's density record if it has one. The first is a snapshot, and all have been decoded
/// and checked against their digests. A result is absent if `store` lacks one of its records. Throws
/// UnavailableError if the results of several ticks exceed 64 MiB.
std::vector<std::optional<Bytes>> read_record_ranges(const SegmentStore& store, const RecordRangeQuery& query,
                                                     std::span<const uint64_t> regions);

/// The records of a result of read_record_ranges, by tick. Throws CorruptDataError unless it has `tick_count`
/// ticks of `region`.
std::vector<std::vector<Record>> parse_record_range(ByteSpan bytes, uint64_t region, Tick tick_count);

}  // namespace throng
