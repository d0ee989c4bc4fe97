#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

#include "storage/compression.h"
#include "storage/entity_codec.h"
#include "storage/entity_fields.h"
#include "storage/sparse_column.h"

// A delta has a bit for each surviving entity, which says whether its velocity changes; the low bytes of
// those changes; and, for each field, patches for the few entities that this motion does not predict.

namespace throng {
namespace {

struct Scratch {
  /// One byte for each bit of the bitmap.
  Bytes change_flags;
  Bytes bitmap;
  Bytes changes;
  std::vector<uint32_t> indices;
  /// For each entity of the current tick, its index in the array that is being decoded.
  std::vector<uint32_t> slots;
  /// Empty between calls of the encoder.
  std::array<SparseColumn, kEntityFields.size()> patches;
  SparseColumn decoded_patches;
};

Scratch& get_scratch() {
  thread_local Scratch scratch;
  return scratch;
}

/// Frees the scratch memory after `entity_count` entities that no region has, as when many regions move.
void trim_scratch(size_t entity_count) {
  constexpr size_t kMaxRetainedEntityCount = 1 << 15;
  if (entity_count > kMaxRetainedEntityCount) get_scratch() = {};
}

/// Adds `tick_count` times a velocity to the position, with wrapping.
void displace_entity(Entity& entity, int32_t vx, int32_t vy, uint32_t tick_count) {
  entity.position.x = static_cast<int32_t>(entity.position.x + vx * tick_count);
  entity.position.y = static_cast<int32_t>(entity.position.y + vy * tick_count);
}

size_t get_bitmap_size(size_t entity_count) {
  return (entity_count + 7) / 8;
}

using Int32x4 [[gnu::vector_size(16)]] = int32_t;
using Uint64x2 [[gnu::vector_size(16)]] = uint64_t;
using Uint16x8 [[gnu::vector_size(16)]] = uint16_t;
using Uint32x4 [[gnu::vector_size(16)]] = uint32_t;

template <typename Vector>
Vector load_lanes(const Entity& entity, size_t offset) {
  Vector vector;
  std::memcpy(&vector, reinterpret_cast<const uint8_t*>(&entity) + offset, sizeof(vector));
  return vector;
}

/// The wrapping differences of 16 bytes of two entities.
template <typename Vector>
Vector subtract_lanes(const Entity& next, const Entity& previous, size_t offset) {
  return load_lanes<Vector>(next, offset) - load_lanes<Vector>(previous, offset);
}

/// Writes the low bytes of the change of `vx` and of `vy` to `change`. Returns false if `next` is `previous`
/// after this change and a move by the new velocity.
bool needs_patch(const Entity& previous, const Entity& next, uint16_t& change) {
  static_assert(offsetof(Entity, position) == 4 && offsetof(Entity, vx) == 16 && offsetof(Entity, vy) == 18);
  // {0, vx, vy, 0}: the shift extends the sign of the high half of each lane.
  const auto words = load_lanes<Uint16x8>(next, 14);
  const auto widened =
      std::bit_cast<Int32x4>(__builtin_shufflevector(words, words, 0, 0, 1, 1, 2, 2, 3, 3)) >> 16;
  const auto step = std::bit_cast<Uint32x4>(widened & Int32x4{0, -1, -1, 0});
  const auto middle = subtract_lanes<Uint16x8>(next, previous, 16);
  const Uint32x4 residual = (subtract_lanes<Uint32x4>(next, previous, 0) - step) |
                            std::bit_cast<Uint32x4>((middle + Uint16x8{128, 128}) & ~Uint16x8{255, 255}) |
                            subtract_lanes<Uint32x4>(next, previous, 24);
  const uint32_t velocity_change = std::bit_cast<Uint32x4>(middle)[0] & 0x00FF00FF;
  change = static_cast<uint16_t>(velocity_change | (velocity_change >> 8));
  const auto halves = std::bit_cast<Uint64x2>(residual);
  return (halves[0] | halves[1]) != 0;
}

/// Adds the fields in which `next` differs from the prediction to the patches, as those of the survivor at
/// `index`.
void add_patches(Entity predicted, const Entity& next, uint32_t index, Scratch& scratch) {
  predicted.vx = static_cast<int16_t>(predicted.vx + static_cast<int8_t>(next.vx - predicted.vx));
  predicted.vy = static_cast<int16_t>(predicted.vy + static_cast<int8_t>(next.vy - predicted.vy));
  displace_entity(predicted, next.vx, next.vy, 1);
  std::array<int32_t, kEntityFields.size()> differences;
  uint32_t field_mask = 0;
#pragma GCC unroll 16
  for (size_t field = 0; field < kEntityFields.size(); ++field) {
    differences[field] = kEntityFields[field].subtract_values(next, predicted);
    field_mask |= (differences[field] != 0 ? 1U : 0U) << field;
  }
  for (; field_mask != 0; field_mask &= field_mask - 1) {
    const int field = std::countr_zero(field_mask);
    scratch.patches[field].add_value(index, encode_zigzag(differences[field]));
  }
}

/// `flags` has `entity_count` bytes, `change_count` of which are one, and then at least seven zeros.
void append_bitmap(const uint8_t* flags, size_t entity_count, size_t change_count, Bytes& output) {
  const std::span bitmap(grow_buffer(get_scratch().bitmap, get_bitmap_size(entity_count)),
                         get_bitmap_size(entity_count));
  for (uint8_t& byte : bitmap) {
    uint64_t word = 0;
    std::memcpy(&word, std::exchange(flags, flags + sizeof(word)), sizeof(word));
    byte = (word * 0x0102040810204080) >> 56;
  }
  // Unless the bits are skewed, a code table costs more time than its few saved bytes are worth.
  const bool is_skewed = 8 * std::min(change_count, entity_count - change_count) < entity_count;
  is_skewed ? append_block(bitmap, output) : append_raw_block(bitmap, output);
}

void append_patches(Scratch& scratch, Bytes& output) {
  uint16_t field_mask = 0;
  for (size_t field = 0; field < kEntityFields.size(); ++field)
    field_mask |= (scratch.patches[field].indices.empty() ? 0U : 1U) << field;
  append_value(output, field_mask);
  for (SparseColumn& column : scratch.patches) {
    if (!column.indices.empty()) column.flush_values(output);
  }
}

/// Applies a sequence of deltas, at a cost per changed entity, not per entity. Each position is the one that
/// the entity's current velocity gives after the last delta, and a departed entity stays in the array until
/// then.
class DeltaDecoder {
 public:
  DeltaDecoder(std::vector<Entity>& entities, uint32_t delta_count)
      : entities_(entities), remaining_count_(delta_count) {
    slots_.clear();
    adopt_entities(0);
  }

  void apply_delta(ByteReader& reader) {
    read_index_list(reader, slots_.size(), scratch_.indices);
    remove_entities(slots_, scratch_.indices);
    apply_motion(reader);
    apply_patches(reader);
    --remaining_count_;
    const size_t count = entities_.size();
    decode_snapshot(reader, entities_);
    adopt_entities(count);
  }

  void remove_departed_entities() {
    if (slots_.size() == entities_.size()) return;
    for (size_t index = 0; index < slots_.size(); ++index) entities_[index] = entities_[slots_[index]];
    entities_.resize(slots_.size());
  }

 private:
  void adopt_entities(size_t first_slot) {
    const std::span<Entity> added = std::span(entities_).subspan(first_slot);
    const uint32_t tick_count = remaining_count_;
    for (Entity& entity : added) displace_entity(entity, entity.vx, entity.vy, tick_count);
    slots_.resize(slots_.size() + added.size());
    std::iota(slots_.end() - std::ssize(added), slots_.end(), first_slot);
  }

  void apply_motion(ByteReader& reader) {
    const size_t size = get_bitmap_size(slots_.size());
    const std::span bitmap(grow_buffer(scratch_.bitmap, size + sizeof(uint64_t)), size);
    copy_block(reader, bitmap);
    std::fill_n(bitmap.data() + size, sizeof(uint64_t), 0);
    if (slots_.size() % 8 != 0 && (bitmap.back() >> (slots_.size() % 8)) != 0)
      throw CorruptDataError("delta changes an entity past its {} entities", slots_.size());
    const ByteSpan changes = read_block(reader, 2 * slots_.size(), scratch_.changes);
    const uint8_t* change = changes.data();
    const uint8_t* const changes_end = change + changes.size() / 2 * 2;
    Entity* const entities = entities_.data();
    const uint32_t tick_count = remaining_count_;
    for (size_t offset = 0; offset < bitmap.size(); offset += sizeof(uint64_t)) {
      uint64_t bits = 0;
      std::memcpy(&bits, &bitmap[offset], sizeof(bits));
      for (const uint32_t* const slots = &slots_[8 * offset]; bits != 0; bits &= bits - 1, change += 2) {
        if (change == changes_end)
          throw CorruptDataError("delta has more changed entities than its {} changes", changes.size() / 2);
        Entity& entity = entities[slots[std::countr_zero(bits)]];
        const auto vx = static_cast<int16_t>(entity.vx + static_cast<int8_t>(change[0]));
        const auto vy = static_cast<int16_t>(entity.vy + static_cast<int8_t>(change[1]));
        displace_entity(entity, vx - entity.vx, vy - entity.vy, tick_count);
        entity.vx = vx;
        entity.vy = vy;
      }
    }
  }

  void apply_patches(ByteReader& reader) {
    const uint32_t field_mask = reader.read_value<uint16_t>();
    SparseColumn& column = scratch_.decoded_patches;
    for (size_t field = 0; field < kEntityFields.size(); ++field) {
      if (((field_mask >> field) & 1) == 0) continue;
      column.read_values(reader, slots_.size());
      for (size_t row = 0; row < column.indices.size(); ++row) {
        Entity& entity = entities_[slots_[column.indices[row]]];
        const int32_t vx = entity.vx;
        const int32_t vy = entity.vy;
        kEntityFields[field].add_value(entity, decode_zigzag(column.values[row]));
        displace_entity(entity, entity.vx - vx, entity.vy - vy, remaining_count_);
      }
    }
  }

  Scratch& scratch_ = get_scratch();
  std::vector<uint32_t>& slots_ = scratch_.slots;
  std::vector<Entity>& entities_;
  /// The deltas that are not wholly applied.
  uint32_t remaining_count_;
};

}  // namespace

void encode_changes(std::span<const Entity> previous, std::span<const Entity> next,
                    std::span<const uint32_t> departed_indices, Bytes& output) {
  THRONG_CHECK(previous.size() == next.size());
  Scratch& scratch = get_scratch();
  const size_t survivor_count = previous.size() - departed_indices.size();
  uint8_t* const flags = grow_buffer(scratch.change_flags, survivor_count + 8);
  uint8_t* const changes = grow_buffer(scratch.changes, 2 * survivor_count);
  uint32_t* const patched_indices = grow_buffer(scratch.indices, survivor_count);
  size_t change_count = 0;
  size_t index = 0;
  // Between two departures, a survivor's index is its old index minus the departures before it.
  for (size_t departure_count = 0; departure_count <= departed_indices.size(); ++departure_count, ++index) {
    const size_t end =
        departure_count < departed_indices.size() ? departed_indices[departure_count] : previous.size();
    size_t patch_count = 0;
    for (; index < end; ++index) {
      __builtin_prefetch(previous.data() + index + kPrefetchEntityCount);
      __builtin_prefetch(next.data() + index + kPrefetchEntityCount);
      uint16_t change = 0;
      patched_indices[patch_count] = index;
      patch_count += needs_patch(previous[index], next[index], change) ? 1 : 0;
      std::memcpy(changes + 2 * change_count, &change, sizeof(change));
      change_count += flags[index - departure_count] = change != 0 ? 1 : 0;
    }
    for (const uint32_t old_index : std::span(patched_indices, patch_count))
      add_patches(previous[old_index], next[old_index], old_index - departure_count, scratch);
  }
  std::fill_n(flags + survivor_count, 8, 0);
  append_index_list(departed_indices, output);
  append_bitmap(flags, survivor_count, change_count, output);
  append_block({changes, 2 * change_count}, output);
  append_patches(scratch, output);
  trim_scratch(previous.size());
}

void apply_deltas(std::span<ByteReader> readers, std::vector<Entity>& entities) {
  DeltaDecoder decoder(entities, readers.size());
  for (ByteReader& reader : readers) decoder.apply_delta(reader);
  decoder.remove_departed_entities();
  trim_scratch(entities.size());
}

}  // namespace throng
