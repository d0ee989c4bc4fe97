#include "base/hash.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <charconv>

namespace throng {

Hash128 hash_bytes(ByteSpan bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {hash.low64, hash.high64};
}

uint64_t compute_checksum(ByteSpan bytes) {
  return XXH3_64bits(bytes.data(), bytes.size());
}

std::string format_hash(const Hash128& hash) {
  return fmt::format("{:016x}{:016x}", hash.high, hash.low);
}

Hash128 parse_hash(std::string_view text) {
  constexpr size_t kWordDigits = 16;
  const auto parse_word = [&](size_t offset, uint64_t& word) {
    const char* end = text.data() + offset + kWordDigits;
    return std::from_chars(text.data() + offset, end, word, 16).ptr == end;
  };
  Hash128 hash;
  if (text.size() != 2 * kWordDigits || !parse_word(0, hash.high) || !parse_word(kWordDigits, hash.low)) {
    throw CorruptDataError("'{}' is not a hash of 32 hexadecimal digits", text);
  }
  return hash;
}

}  // namespace throng
