#pragma once

#include <compare>
#include <functional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/hash.h"
#include "base/types.h"
#include "spatial/geometry.h"

namespace throng {

/// A kRetained record has no payload, and exempts its frame from SegmentStore::thin_frames.
enum class RecordKind : uint8_t { kSnapshot, kDelta, kDensity, kHistory, kRetained };

/// What a frame's directory says of one record.
struct RecordHeader {
  /// RegionPlacement::key. For kHistory: the tag, which identifies the run's definition, or zero.
  uint64_t region = 0;
  RecordKind kind = RecordKind::kSnapshot;
  /// kSnapshot and kDelta: the region's StateSummary at this tick.
  uint32_t entity_count = 0;
  Hash128 digest;

  bool is_state() const { return kind == RecordKind::kSnapshot || kind == RecordKind::kDelta; }
  bool operator==(const RecordHeader&) const = default;
};

using RecordFilter = std::function<bool(const RecordHeader&)>;

struct Record {
  RecordHeader header;
  Bytes payload;
};

/// The identity of a frame: the records of one tick that one writer stores on one pair of hosts.
struct FrameHeader {
  /// Identifies the run that wrote the frame.
  uint64_t run = 0;
  Generation generation{};
  Epoch epoch{};
  Tick tick = 0;

  bool operator==(const FrameHeader&) const = default;
};

/// The epoch of frames that were recomputed after a loss. Their chains order a region's entities otherwise
/// than the original's, so a store keeps them apart.
inline constexpr Epoch kRefillEpoch{~0U};
/// The epoch of other frames that repair has copied. A store keeps them in segments of their own, because
/// they may become surplus.
inline constexpr Epoch kRepairEpoch{~0U - 1};

struct Frame {
  FrameHeader header;
  std::vector<Record> records;
};

/// Names the state record (snapshot or delta) of one region at one tick.
struct RecordId {
  Generation generation{};
  Tick tick = 0;
  uint64_t region = 0;

  auto operator<=>(const RecordId&) const = default;
};

/// Inclusive.
struct TickRange {
  Tick first_tick = 0;
  Tick last_tick = 0;

  auto operator<=>(const TickRange&) const = default;
};

/// The checksummed encoding that is both sent to the replica and appended to segments.
Bytes encode_frame(const FrameHeader& header, std::span<const Record> records);

}  // namespace throng
