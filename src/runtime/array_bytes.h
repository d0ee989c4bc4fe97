#pragma once

#include "base/bytes.h"

namespace throng {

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

}  // namespace throng
