#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "world/entity.h"

// Lossless encodings of entity arrays, independent of the model (docs/formats.md). They preserve order and
// keep no hidden state. Decoders throw CorruptDataError.

namespace throng {

/// For a pass that is about to read the `count` entities at `entities`: a batch exceeds the L2 cache, and
/// processors stop prefetching at each page. GCC drops calls of a function that only prefetches, unless it is
/// inlined.
[[gnu::always_inline]] inline void prefetch_entities(const Entity* entities, size_t count) {
  constexpr size_t kDistanceBytes = 2048;
  constexpr size_t kCacheLineBytes = 64;
  for (size_t offset = 0; offset < count * sizeof(Entity); offset += kCacheLineBytes)
    __builtin_prefetch(reinterpret_cast<const uint8_t*>(entities) + kDistanceBytes + offset);
}

/// Appends the encoding of `entities`. Runs of ascending IDs compress best.
void encode_snapshot(std::span<const Entity> entities, Bytes& output);

/// Appends the decoded entities to `entities`.
void decode_snapshot(ByteReader& reader, std::vector<Entity>& entities);

/// Appends the change from `previous` to `next`, which have the same length and the same ID at each index,
/// except at the ascending `departed_indices`: those entities leave the array, and their values in `next` are
/// ignored. A delta is this encoding followed by the snapshot of the arrivals, which go to the end of the
/// array.
void encode_changes(std::span<const Entity> previous, std::span<const Entity> next,
                    std::span<const uint32_t> departed_indices, Bytes& output);

/// Advances `entities` by one delta from each of `readers`, much faster than one at a time.
void apply_deltas(std::span<ByteReader> readers, std::vector<Entity>& entities);

inline void apply_delta(ByteReader& reader, std::vector<Entity>& entities) {
  apply_deltas({&reader, 1}, entities);
}

/// Removes the ascending `indices` from `values`, preserving the order of the others.
template <typename T>
void remove_entities(std::vector<T>& values, std::span<const uint32_t> indices) {
  if (indices.empty()) return;
  auto destination = values.begin() + indices.front();
  for (size_t position = 0; position < indices.size(); ++position) {
    const auto end = position + 1 < indices.size() ? values.begin() + indices[position + 1] : values.end();
    destination = std::copy(values.begin() + indices[position] + 1, end, destination);
  }
  values.erase(destination, values.end());
}

/// Encodes a sequence of unordered entity sets, such as those sent to one peer, as deltas.
/// The receiver calls apply_delta for each, in order, on an initially empty array.
class EntityStreamEncoder {
 public:
  /// Appends the delta from the previous set to `entities`, whose IDs are distinct.
  void encode_set(std::span<const Entity> entities, Bytes& output);

 private:
  std::vector<Entity> previous_;
};

}  // namespace throng
