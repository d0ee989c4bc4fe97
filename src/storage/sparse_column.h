#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"

// Ascending indices into an array, alone or each with a value (docs/formats.md). Readers throw
// CorruptDataError.

namespace throng {

void append_index_list(std::span<const uint32_t> indices, Bytes& output);

/// Replaces `indices` by a list whose indices are below `limit`.
void read_index_list(ByteReader& reader, size_t limit, std::vector<uint32_t>& indices);

/// The non-zero elements of an array.
struct SparseColumn {
  std::vector<uint32_t> indices;
  std::vector<uint32_t> values;

  /// `index` is above those so far.
  void add_value(uint32_t index, uint32_t value) {
    indices.push_back(index);
    values.push_back(value);
  }

  void clear_values() {
    indices.clear();
    values.clear();
  }

  /// Appends the encoding, and empties the column.
  void flush_values(Bytes& output);

  /// Replaces the contents by a column whose indices are below `limit`.
  void read_values(ByteReader& reader, size_t limit);
};

}  // namespace throng
