#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"
#include "world/entity.h"

// Lossless encodings of entity arrays, independent of the model (docs/formats.md). They preserve order and
// keep no hidden state. Decoders throw CorruptDataError.

namespace throng {

/// How far ahead a pass over entities prefetches: a batch exceeds the L2 cache, and processors stop at each
/// page.
inline constexpr size_t kPrefetchEntityCount = 48;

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

/// Advances `entities` by a delta.
void apply_delta(ByteReader& reader, std::vector<Entity>& entities);

/// Removes the ascending `indices` from `entities`, preserving the order of the others.
void remove_entities(std::vector<Entity>& entities, std::span<const uint32_t> indices);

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
