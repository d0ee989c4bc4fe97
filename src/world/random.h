#pragma once

#include <cstdint>

#include "base/hash.h"

namespace throng {

/// Separates the random streams of one ID. The values are part of the model version: append only.
enum class RandomPurpose : uint32_t {
  kPlacement,
  kSpeed,
  kRadius,
  kStartDelay,
  kDeparture,
  /// The first of 256 values each for the rules of pedestrians, routing and vehicles.
  kPedestrianRules = 0x100,
  kRoutingRules = 0x200,
  kVehicleRules = 0x300,
};

/// The stream `offset` after `base`.
constexpr RandomPurpose offset_purpose(RandomPurpose base, uint32_t offset) {
  return static_cast<RandomPurpose>(static_cast<uint32_t>(base) + offset);
}

/// 64 uniform bits that depend only on the arguments. `counter` is usually a tick.
constexpr uint64_t draw_random_bits(uint64_t seed, uint32_t id, RandomPurpose purpose, uint32_t counter = 0) {
  constexpr uint64_t kGoldenRatio = 0x9E3779B97F4A7C15ULL;
  const uint64_t key = mix_bits(mix_bits(seed) + kGoldenRatio * (static_cast<uint64_t>(purpose) + 1));
  return mix_bits(mix_bits(key ^ (uint64_t{id} << 32 | counter)) + key);
}

/// Maps the high 32 of `random_bits` to a uniform integer in [0, bound).
constexpr uint32_t reduce_random_bits(uint64_t random_bits, uint32_t bound) {
  return static_cast<uint32_t>(((random_bits >> 32) * bound) >> 32);
}

}  // namespace throng
