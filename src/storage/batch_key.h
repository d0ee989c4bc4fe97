#pragma once

#include "base/types.h"

namespace throng {

/// Identifies a history batch of a run, and gives the order in which batches apply: the generation, and
/// in the low 32 bits the sequence number, which counts from zero in each generation.
using BatchKey = __uint128_t;

/// `sequence` is below kNoIndex.
constexpr BatchKey make_batch_key(Generation generation, uint32_t sequence) {
  return (BatchKey{generation} << 32) | sequence;
}

constexpr Generation get_batch_generation(BatchKey key) {
  return Generation(key >> 32);
}

constexpr uint32_t get_batch_sequence(BatchKey key) {
  return static_cast<uint32_t>(key);
}

}  // namespace throng
