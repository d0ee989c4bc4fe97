#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/error.h"

namespace throng {

static_assert(std::endian::native == std::endian::little, "stored and wire formats are little-endian");

using Bytes = std::vector<uint8_t>;
using SharedBytes = std::shared_ptr<const Bytes>;
using ByteSpan = std::span<const uint8_t>;

inline SharedBytes share_bytes(Bytes bytes) {
  return std::make_shared<const Bytes>(std::move(bytes));
}

inline ByteSpan view_as_bytes(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

inline std::string_view view_as_text(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

/// The object representation of `values`.
template <typename T>
ByteSpan view_array_bytes(std::span<T> values) {
  static_assert(std::is_trivially_copyable_v<T>);
  return {reinterpret_cast<const uint8_t*>(values.data()), values.size_bytes()};
}

/// The values whose object representation is `bytes`. Throws CorruptDataError.
template <typename T>
std::vector<T> copy_array(ByteSpan bytes) {
  static_assert(std::is_trivially_copyable_v<T>);
  if (bytes.size() % sizeof(T) != 0) {
    throw CorruptDataError("{} bytes are not an array of {}-byte values", bytes.size(), sizeof(T));
  }
  std::vector<T> values(bytes.size() / sizeof(T));
  if (!values.empty()) std::memcpy(values.data(), bytes.data(), bytes.size());
  return values;
}

inline void append_bytes(Bytes& output, ByteSpan bytes) {
  output.insert(output.end(), bytes.begin(), bytes.end());
}

/// Appends the object representation of `value`.
template <typename T>
void append_value(Bytes& output, const T& value) {
  append_bytes(output, view_array_bytes(std::span(&value, 1)));
}

/// Appends `value` as LEB128.
inline void append_varint(Bytes& output, uint64_t value) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<uint8_t>(value | 0x80));
  output.push_back(static_cast<uint8_t>(value));
}

/// Maps 0, -1, 1, -2, ... to 0, 1, 2, 3, ...
constexpr uint32_t encode_zigzag(int32_t value) {
  return (static_cast<uint32_t>(value) << 1) ^ static_cast<uint32_t>(value >> 31);
}

constexpr int32_t decode_zigzag(uint32_t value) {
  return static_cast<int32_t>((value >> 1) ^ (0U - (value & 1)));
}

/// Sequential reader of untrusted bytes; every method throws CorruptDataError instead of reading past the
/// end.
class ByteReader {
 public:
  explicit ByteReader(ByteSpan bytes) : remaining_(bytes) {}

  ByteSpan get_remaining() const { return remaining_; }

  ByteSpan read_bytes(size_t size) {
    if (size > remaining_.size()) {
      throw CorruptDataError("truncated data: expected {} bytes, found {}", size, remaining_.size());
    }
    const ByteSpan bytes = remaining_.first(size);
    remaining_ = remaining_.subspan(size);
    return bytes;
  }

  template <typename T>
  T read_value() {
    static_assert(std::is_trivially_copyable_v<T>);
    T value;
    std::memcpy(&value, read_bytes(sizeof(T)).data(), sizeof(T));
    return value;
  }

  uint64_t read_varint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const auto byte = read_value<uint8_t>();
      value |= uint64_t{byte & 0x7FU} << shift;
      if (byte < 0x80) return value;
    }
    throw CorruptDataError("varint is longer than 64 bits");
  }

 private:
  ByteSpan remaining_;
};

}  // namespace throng
