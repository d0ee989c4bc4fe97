#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"
#include "world/run_definition.h"

// A section of a congestion table that lists full exits, each with the first tick of the first table that had
// it.

namespace throng {

/// `previous_bytes`, and those of `full_exits` that it lacks, which are full from table `table_index` on.
Bytes encode_full_exits(ByteSpan previous_bytes, std::span<const uint32_t> full_exits, uint32_t table_index);

/// The events that close the listed exits. Throws CorruptDataError for one that the ascending `valid_exits`
/// lacks.
std::vector<Event> decode_full_exits(ByteSpan bytes, std::span<const uint32_t> valid_exits);

}  // namespace throng
