#pragma once

#include <array>
#include <span>
#include <vector>

#include "storage/entity_fields.h"
#include "storage/sparse_column.h"

namespace throng {

/// The contents of a delta before compression (docs/formats.md), in scratch memory that one thread reuses.
struct EntityChanges {
  /// These two are valid until the next call of find_changes.
  ByteSpan bitmap;
  ByteSpan velocity_changes;
  /// By field.
  std::array<SparseColumn, kEntityFields.size()> patches;

  Bytes bitmap_buffer;
  std::vector<uint16_t> change_buffer;
  std::vector<int32_t> wide_changes;
  /// The index of each entity with a patch, in the compared arrays and among the survivors.
  std::vector<int32_t> patched_indices;
  std::vector<int32_t> patched_survivor_indices;
};

/// Compares the arguments of encode_changes.
void find_changes(std::span<const Entity> previous, std::span<const Entity> next,
                  std::span<const uint32_t> departed_indices, EntityChanges& changes);

}  // namespace throng
