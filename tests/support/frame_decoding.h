#pragma once

#include "storage/frame_layout.h"

namespace throng {

/// Verifies all checksums; throws CorruptDataError.
inline Frame decode_frame(ByteSpan bytes) {
  const auto [header, entries] = verify_frame(bytes);
  Frame frame{header};
  for (const DirectoryEntry& entry : entries) {
    const ByteSpan payload = bytes.subspan(entry.offset, entry.size);
    frame.records.push_back({entry.header, {payload.begin(), payload.end()}});
  }
  return frame;
}

}  // namespace throng
