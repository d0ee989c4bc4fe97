#pragma once

#include "base/bytes.h"

namespace throng {

/// Appends `bytes` as a self-delimiting block, compressed when that makes it smaller.
void append_block(ByteSpan bytes, Bytes& output);

/// Reads a block of at most `max_size` bytes. The result points into the reader's input or into `buffer`.
/// Throws CorruptDataError.
ByteSpan read_block(ByteReader& reader, size_t max_size, Bytes& buffer);

}  // namespace throng
