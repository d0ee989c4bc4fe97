#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.h"

namespace throng {

/// Appends `values` in 0, 1, 2 or 4 bytes each, plus 2 bits. Unlike with varints, no branch depends on a
/// value.
void append_packed_integers(Bytes& bytes, std::span<const uint32_t> values);

/// Throws CorruptDataError.
std::vector<uint32_t> read_packed_integers(ByteReader& reader);

}  // namespace throng
