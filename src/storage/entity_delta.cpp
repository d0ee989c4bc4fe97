#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

#include "storage/compression.h"
#include "storage/entity_changes.h"
#include "storage/entity_codec.h"
#include "storage/entity_fields.h"
#include "storage/sparse_column.h"

// A delta has the set of the surviving entities whose velocity changes; the low bytes of
// those changes; and, for each field, patches for the few entities that this motion does not predict.

namespace throng {
namespace {

struct Scratch {
  EntityChanges found_changes;
  Bytes bitmap;
  Bytes changes;
  std::vector<uint32_t> indices;
  /// For each entity of the current tick, its index in the array that is being decoded.
  std::vector<uint32_t> slots;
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

/// Calls `visit(index)` for each set bit of `bitmap`, which is followed by 8 readable bytes.
template <typename Visitor>
void visit_set_bits(ByteSpan bitmap, const Visitor& visit) {
  for (size_t offset = 0; offset < bitmap.size(); offset += sizeof(uint64_t)) {
    uint64_t bits = 0;
    std::memcpy(&bits, bitmap.data() + offset, sizeof(bits));
    if (const size_t count = bitmap.size() - offset; count < sizeof(bits))
      bits &= (uint64_t{1} << (8 * count)) - 1;
    for (; bits != 0; bits &= bits - 1) visit(8 * offset + std::countr_zero(bits));
  }
}

void append_changed_survivors(const EntityChanges& changes, size_t survivor_count, Bytes& output) {
  const size_t change_count = changes.velocity_changes.size() / 2;
  if (8 * (change_count + 1) < survivor_count) {
    std::vector<uint32_t>& indices = get_scratch().indices;
    indices.clear();
    visit_set_bits(changes.bitmap, [&](uint32_t index) { indices.push_back(index); });
    append_raw_block({}, output);
    append_index_list(indices, output);
  } else if (8 * (survivor_count - change_count) < survivor_count) {
    append_block(changes.bitmap, output);
  } else {
    // A code table would cost more time than its few saved bytes are worth.
    append_raw_block(changes.bitmap, output);
  }
}

void append_patches(std::span<SparseColumn> patches, Bytes& output) {
  uint16_t field_mask = 0;
  for (size_t field = 0; field < kEntityFields.size(); ++field)
    field_mask |= (patches[field].indices.empty() ? 0U : 1U) << field;
  append_value(output, field_mask);
  for (SparseColumn& column : patches) {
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
    const bool has_index_list = size > 0 && ByteReader(reader).read_varint() == 0;
    if (has_index_list) {
      reader.read_varint();
      read_index_list(reader, slots_.size(), scratch_.indices);
    } else {
      copy_block(reader, bitmap);
      if (slots_.size() % 8 != 0 && (bitmap.back() >> (slots_.size() % 8)) != 0)
        throw CorruptDataError("delta changes an entity past its {} entities", slots_.size());
    }
    const ByteSpan changes = read_block(reader, 2 * slots_.size(), scratch_.changes);
    const uint8_t* change = changes.data();
    const uint8_t* const changes_end = change + changes.size() / 2 * 2;
    const auto apply_change = [&, entities = entities_.data(), slots = slots_.data(),
                               tick_count = remaining_count_](size_t index) {
      if (change == changes_end)
        throw CorruptDataError("delta has more changed entities than its {} changes", changes.size() / 2);
      Entity& entity = entities[slots[index]];
      const auto vx = static_cast<int16_t>(entity.vx + static_cast<int8_t>(change[0]));
      const auto vy = static_cast<int16_t>(entity.vy + static_cast<int8_t>(change[1]));
      displace_entity(entity, vx - entity.vx, vy - entity.vy, tick_count);
      entity.vx = vx;
      entity.vy = vy;
      change += 2;
    };
    if (has_index_list) {
      std::ranges::for_each(scratch_.indices, apply_change);
    } else {
      visit_set_bits(bitmap, apply_change);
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
  EntityChanges& changes = get_scratch().found_changes;
  find_changes(previous, next, departed_indices, changes);
  append_index_list(departed_indices, output);
  append_changed_survivors(changes, previous.size() - departed_indices.size(), output);
  append_block(changes.velocity_changes, output);
  append_patches(changes.patches, output);
  trim_scratch(previous.size());
}

void apply_deltas(std::span<ByteReader> readers, std::vector<Entity>& entities) {
  DeltaDecoder decoder(entities, readers.size());
  for (ByteReader& reader : readers) decoder.apply_delta(reader);
  decoder.remove_departed_entities();
  trim_scratch(entities.size());
}

}  // namespace throng
