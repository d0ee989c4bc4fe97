#include "storage/frame_audit.h"

#include <algorithm>

#include "storage/frame_layout.h"
#include "storage/untrusted_history.h"

namespace throng {
namespace {

uint64_t hash_placement(uint64_t region, NodeId owner) {
  return mix_bits(mix_bits(region) + owner + 1);
}

/// Of the record that exempts a region from thinning.
uint64_t hash_retained_marker(uint64_t region) {
  return mix_bits(~region);
}

/// Stores no directory entry, so it precedes the verification.
void check_part_limits(ByteSpan frames) {
  size_t frame_count = 0;
  size_t record_count = 0;
  visit_frames(frames, [&](ByteSpan frame) {
    if (++frame_count > kMaxUploadedBatchTickCount)
      throw CorruptDataError("a part has more than {} frames", kMaxUploadedBatchTickCount);
    parse_frame_directory(frame, [&](const RecordHeader&) {
      if (++record_count > kMaxUploadedPartRecordCount)
        throw CorruptDataError("a part has more than {} records", kMaxUploadedPartRecordCount);
      return false;
    });
  });
}

}  // namespace

void FrameAudit::add_frames(NodeId owner, ByteSpan frames) {
  check_part_limits(frames);
  visit_frames(frames, [&](ByteSpan frame) {
    const auto [header, entries] = verify_frame(frame);
    if (header.run != run_ || header.generation != generation_ || header.epoch == kRefillEpoch ||
        header.tick < first_tick_ || header.tick - first_tick_ >= kMaxUploadedBatchTickCount) {
      throw CorruptDataError(
          "a frame has run {:016x}, generation {} and tick {}; expected {:016x}, {} and a tick of the batch "
          "from {}",
          header.run, header.generation, header.tick, run_, generation_, first_tick_);
    }
    if (std::ranges::none_of(entries, &RecordHeader::is_state, &DirectoryEntry::header))
      throw CorruptDataError("a frame of tick {} has no state record", header.tick);
    record_counts_[header.tick] += entries.size();
    if (record_counts_[header.tick] > kMaxRegionRecordCount * kMaxUploadedBatchRegionCount) {
      throw CorruptDataError("tick {} has more records than {} regions have", header.tick,
                             kMaxUploadedBatchRegionCount);
    }
    TickSums& sums = sums_[header.tick];
    for (const DirectoryEntry& entry : entries) {
      if (entry.header.kind == RecordKind::kHistory)
        throw CorruptDataError("a frame of tick {} has a history record", header.tick);
      if (entry.header.kind == RecordKind::kRetained)
        sums.placement_hash += hash_retained_marker(entry.header.region);
      if (!entry.header.is_state()) continue;
      sums.placement_hash += hash_placement(entry.header.region, owner);
      sums.entity_count += entry.header.entity_count;
      sums.digest += entry.header.digest;
    }
  });
}

void FrameAudit::verify_batch(const HistoryBatch& batch) {
  if (!batch.counters.has_valid_cpu_seconds())
    throw CorruptDataError("cpu_seconds is {}, expected a duration", batch.counters.cpu_seconds);
  record_counts_.clear();
  const Retention& retention = batch.retention;
  if (retention.thinned_tick_count != 0 && retention.interval_ticks == 0)
    throw CorruptDataError("{} ticks are thinned without an interval", retention.thinned_tick_count);
  if (batch.ticks.empty() || batch.layouts.empty() || batch.layouts.front().first_tick != first_tick_)
    throw CorruptDataError("the history does not continue with the layout of tick {}", first_tick_);
  auto layout = batch.layouts.begin();
  uint64_t placement_hash = 0;
  uint64_t marker_hash = 0;
  for (const TickSummary& summary : batch.ticks) {
    const Tick tick = first_tick_++;
    if (summary.tick != tick || summary.generation != generation_) {
      throw CorruptDataError("the history has tick {} of generation {}, expected {} of {}", summary.tick,
                             summary.generation, tick, generation_);
    }
    if (layout != batch.layouts.end() && layout->first_tick == tick) {
      placement_hash = marker_hash = 0;
      for (const RegionPlacement& region : layout++->regions) {
        placement_hash += hash_placement(region.key, region.owner);
        marker_hash += hash_retained_marker(region.key);
      }
    }
    const bool is_retained = retention.interval_ticks != 0 && tick % retention.interval_ticks == 0;
    if (retention.has_state(tick) &&
        sums_[tick] != TickSums{placement_hash + (is_retained ? marker_hash : 0), summary.state.entity_count,
                                summary.state.digest})
      throw CorruptDataError("the records of tick {} do not have its regions and its committed digest", tick);
    sums_.erase(tick);
  }
  if (layout != batch.layouts.end() || !sums_.empty() ||
      batch.final_tick.value_or(first_tick_ - 1) != first_tick_ - 1)
    throw CorruptDataError("a layout, a frame or the final tick does not match the ticks below {}",
                           first_tick_);
}

}  // namespace throng
