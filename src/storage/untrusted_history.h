#pragma once

#include "storage/history.h"

namespace throng {

/// The limits of one uploaded batch, which bound the leader's memory and its time on the event loop.
inline constexpr size_t kMaxUploadedBatchBytes = 32 << 20;
inline constexpr Tick kMaxUploadedBatchTickCount = 4096;
inline constexpr size_t kMaxUploadedBatchRegionCount = 250'000;
/// Of the counts by exit, door and cohort.
inline constexpr size_t kMaxUploadedBatchCountEntryCount = 4'000'000;
/// Of one part of frames. It has at most kMaxUploadedBatchTickCount frames.
inline constexpr size_t kMaxUploadedPartRecordCount = 1 << 18;
/// Of one tick: its state, its density and the marker of a retained tick.
inline constexpr size_t kMaxRegionRecordCount = 3;

/// As decode_history_batch, but it checks those limits first. The limit of bytes applies to `bytes`, and to
/// the decompressed tables and layouts together.
HistoryBatch decode_untrusted_history_batch(ByteSpan bytes);

}  // namespace throng
