#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace throng {

/// A 128-bit hash, or a wrapping sum of hashes.
struct Hash128 {
  uint64_t low = 0;
  uint64_t high = 0;

  constexpr Hash128& operator+=(const Hash128& other) {
    high += other.high + static_cast<uint64_t>(__builtin_add_overflow(low, other.low, &low));
    return *this;
  }
  auto operator<=>(const Hash128&) const = default;
};

/// XXH3-128 of `bytes`.
Hash128 hash_bytes(ByteSpan bytes);

/// XXH3-64 of `bytes`.
uint64_t compute_checksum(ByteSpan bytes);

/// 32 lowercase hexadecimal digits, most significant first.
std::string format_hash(const Hash128& hash);

/// Inverse of format_hash; throws CorruptDataError.
Hash128 parse_hash(std::string_view text);

inline constexpr std::array<uint64_t, 2> kMixFactors = {0xBF58476D1CE4E5B9, 0x94D049BB133111EB};

/// A bijective 64-bit mixer (the SplitMix64 finalizer).
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * kMixFactors[0];
  value = (value ^ (value >> 27)) * kMixFactors[1];
  return value ^ (value >> 31);
}

}  // namespace throng
