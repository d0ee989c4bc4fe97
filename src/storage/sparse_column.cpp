#include "storage/sparse_column.h"

#include "storage/compression.h"

namespace throng {
namespace {

constexpr size_t kMaxVarintSize = 5;

/// Appends a block with the varint of `get_value(row)` for each row below `count`.
template <typename GetValue>
void append_varint_block(size_t count, const GetValue& get_value, Bytes& output) {
  thread_local Bytes buffer;
  uint8_t* const begin = grow_buffer(buffer, count * kMaxVarintSize);
  uint8_t* end = begin;
  for (size_t row = 0; row < count; ++row) {
    uint32_t value = get_value(row);
    for (; value >= 0x80; value >>= 7) *end++ = static_cast<uint8_t>(value | 0x80);
    *end++ = static_cast<uint8_t>(value);
  }
  append_block({begin, end}, output);
}

void read_varint_block(ByteReader& reader, std::span<uint32_t> values) {
  thread_local Bytes buffer;
  const ByteSpan bytes = read_block(reader, values.size() * kMaxVarintSize, buffer);
  if (bytes.size() == values.size()) {
    std::ranges::copy(bytes, values.begin());
  } else {
    ByteReader varints(bytes);
    for (uint32_t& value : values) value = varints.read_varint();
  }
}

}  // namespace

void append_index_list(std::span<const uint32_t> indices, Bytes& output) {
  append_varint(output, indices.size());
  if (indices.empty()) return;
  const auto get_gap = [&](size_t row) {
    return row == 0 ? indices[0] : indices[row] - indices[row - 1] - 1;
  };
  append_varint_block(indices.size(), get_gap, output);
}

void read_index_list(ByteReader& reader, size_t limit, std::vector<uint32_t>& indices) {
  const uint64_t count = reader.read_varint();
  if (count > limit) throw CorruptDataError("index list has {} indices for {} elements", count, limit);
  indices.resize(count);
  if (count == 0) return;
  read_varint_block(reader, indices);
  uint64_t end = 0;
  for (uint32_t& index : indices) {
    end += uint64_t{index} + 1;
    index = end - 1;
  }
  if (end > limit) throw CorruptDataError("index list has index {} for {} elements", end - 1, limit);
}

void SparseColumn::flush_values(Bytes& output) {
  append_index_list(indices, output);
  if (!values.empty()) append_varint_block(values.size(), [&](size_t row) { return values[row]; }, output);
  clear_values();
}

void SparseColumn::read_values(ByteReader& reader, size_t limit) {
  read_index_list(reader, limit, indices);
  values.resize(indices.size());
  if (!values.empty()) read_varint_block(reader, values);
}

}  // namespace throng
