#pragma once

#include "base/bytes.h"

namespace throng {

/// Appends `bytes` as a self-delimiting block, compressed when that makes it smaller.
void append_block(ByteSpan bytes, Bytes& output);

/// As append_block, for a large array of records, whose fields repeat.
void append_repetitive_block(ByteSpan bytes, Bytes& output);

/// Appends `bytes` as a block that is not compressed.
void append_raw_block(ByteSpan bytes, Bytes& output);

/// Reads a block of at most `max_size` bytes. The result points into the reader's input or into `buffer`.
/// Throws CorruptDataError.
ByteSpan read_block(ByteReader& reader, size_t max_size, Bytes& buffer);

/// Fills `output` with a block of exactly its size. Throws CorruptDataError.
void copy_block(ByteReader& reader, std::span<uint8_t> output);

/// The first of at least `size` elements of a scratch buffer.
template <typename T>
T* grow_buffer(std::vector<T>& buffer, size_t size) {
  if (buffer.size() < size) buffer.resize(size);
  return buffer.data();
}

}  // namespace throng
