#pragma once

#include <array>
#include <optional>
#include <vector>

#include "storage/frame.h"

// The parts of an encoded frame (prefix, directory, payloads), for readers that fetch only some of its
// records.

namespace throng {

struct FramePrefix {
  static constexpr std::array<char, 3> kMagic = {'T', 'H', 'F'};

  std::array<char, 3> magic = kMagic;
  /// 1 for a frame of incarnation zero, and otherwise 2.
  uint8_t version = 1;
  uint32_t generation_counter = 0;
  uint64_t run = 0;
  Epoch epoch{};
  Tick tick = 0;
  uint32_t directory_size = 0;
  uint32_t directory_checksum = 0;
  uint64_t payload_size = 0;
  /// In version 1, a checksum of the fields above. In version 2 the incarnation is the high half, and the low
  /// half is a checksum of those fields and the incarnation.
  uint64_t trailer = 0;

  Generation get_generation() const {
    return make_generation(Incarnation(version == 1 ? 0 : trailer >> 32), generation_counter);
  }
  FrameHeader get_header() const { return {run, get_generation(), epoch, tick}; }
  uint64_t get_frame_size() const { return sizeof(FramePrefix) + directory_size + payload_size; }
};

struct DirectoryEntry {
  RecordHeader header;
  /// From the start of the frame.
  uint64_t offset = 0;
  uint64_t size = 0;
  uint32_t checksum = 0;

  /// Whether `payload` is this entry's.
  bool verify_payload(ByteSpan payload) const;
};

/// The prefix at the start of `bytes`, if it verifies.
std::optional<FramePrefix> parse_frame_prefix(ByteSpan bytes);

/// Parses the prefix and the directory at the start of `bytes`, and returns the entries that satisfy
/// `filter`. Throws CorruptDataError.
std::pair<FrameHeader, std::vector<DirectoryEntry>> parse_frame_directory(ByteSpan bytes,
                                                                          const RecordFilter& filter);

/// Calls `visit` with each of a sequence of encoded frames. Throws CorruptDataError.
void visit_frames(ByteSpan frames, const std::function<void(ByteSpan)>& visit);

/// Verifies a whole frame, and returns its directory. Throws CorruptDataError.
std::pair<FrameHeader, std::vector<DirectoryEntry>> verify_frame(ByteSpan bytes);

}  // namespace throng
