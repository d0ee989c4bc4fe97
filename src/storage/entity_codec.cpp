#include "storage/entity_codec.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/hash.h"
#include "storage/compression.h"
#include "storage/entity_patch.h"

namespace throng {
namespace {

constexpr uint64_t kMaxEntityCount = 1 << 26;
/// A motion code holds each component of the velocity change in four bits: from -7 to 7, or the escape value,
/// for which the component's low byte is in a separate block.
constexpr int kMotionBias = 7;
constexpr uint32_t kMotionEscape = 15;

struct Scratch {
  PatchWriter patch_writer;
  PatchReader patch_reader;
  Bytes motion_codes;
  Bytes escaped_changes;
  Bytes block;
  std::vector<uint32_t> indices;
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

int32_t add_wrapping(int32_t left, int32_t right) {
  return static_cast<int32_t>(static_cast<uint32_t>(left) + static_cast<uint32_t>(right));
}

void displace_entity(Entity& entity, int32_t x, int32_t y) {
  entity.position.x = add_wrapping(entity.position.x, x);
  entity.position.y = add_wrapping(entity.position.y, y);
}

/// The four bits for one component of the velocity change; advances `escaped` past the value if they are the
/// escape.
uint32_t encode_change(int8_t change, uint8_t*& escaped) {
  const uint32_t code = std::min(static_cast<uint32_t>(change + kMotionBias), kMotionEscape);
  *escaped = static_cast<uint8_t>(change);
  escaped += (code + 1) >> 4;
  return code;
}

/// Nonzero unless `next` is `previous` after a velocity change of one byte per axis, and a move by the new
/// velocity.
uint64_t compare_with_prediction(const Entity& previous, const Entity& next) {
  const auto load_word = [](const Entity& entity, size_t offset) {
    uint64_t word = 0;
    std::memcpy(&word, reinterpret_cast<const uint8_t*>(&entity) + offset, sizeof(word));
    return word;
  };
  uint32_t difference =
      static_cast<uint32_t>((next.vx - previous.vx + 128) | (next.vy - previous.vy + 128)) >> 8;
  difference |= add_wrapping(previous.position.x, next.vx) ^ next.position.x;
  difference |= add_wrapping(previous.position.y, next.vy) ^ next.position.y;
  difference |=
      (previous.position.z ^ next.position.z) | (previous.location ^ next.location) | (previous.id ^ next.id);
  return difference |
         (load_word(previous, offsetof(Entity, progress)) ^ load_word(next, offsetof(Entity, progress))) |
         (load_word(previous, offsetof(Entity, speed)) ^ load_word(next, offsetof(Entity, speed)));
}

/// What the decoder has before it applies a patch to an entity that it has displaced by the true velocity.
Entity predict_entity(Entity previous, const Entity& next) {
  previous.vx = static_cast<int16_t>(previous.vx + static_cast<int8_t>(next.vx - previous.vx));
  previous.vy = static_cast<int16_t>(previous.vy + static_cast<int8_t>(next.vy - previous.vy));
  displace_entity(previous, next.vx, next.vy);
  return previous;
}

/// Bit i is set if the i-th four bits of `word` are kMotionEscape.
uint64_t find_escapes(uint64_t word) {
  word &= word >> 1;
  word &= (word >> 2) & 0x1111111111111111;
  word = (word | (word >> 3)) & 0x0303030303030303;
  word = (word | (word >> 6)) & 0x000F000F000F000F;
  return (word * 0x0001001001001000) >> 48;
}

/// The signed change of `vx` and of `vy` for each code; valid until the next call. Escapes are rare and
/// unpredictable, so the first loop ignores them and is vectorized.
ByteSpan expand_motion_codes(ByteSpan codes, ByteSpan escaped) {
  Bytes& buffer = get_scratch().escaped_changes;
  buffer.resize(std::max(buffer.size(), 2 * codes.size()));
  uint8_t* const changes = buffer.data();
  for (size_t index = 0; index < codes.size(); ++index) {
    const uint8_t code = codes[index];
    changes[2 * index] = static_cast<uint8_t>((code & 15) - kMotionBias);
    changes[2 * index + 1] = static_cast<uint8_t>((code >> 4) - kMotionBias);
  }
  size_t escape_count = 0;
  for (size_t first = 0; first < codes.size(); first += 4 * sizeof(uint64_t)) {
    std::array<uint64_t, 4> words{};
    first + sizeof(words) <= codes.size() ? std::memcpy(words.data(), &codes[first], sizeof(words))
                                          : std::memcpy(words.data(), &codes[first], codes.size() - first);
    uint64_t bits = 0;
    for (size_t index = 0; index < words.size(); ++index) bits |= find_escapes(words[index]) << (16 * index);
    for (; bits != 0; bits &= bits - 1, ++escape_count) {
      if (escape_count < escaped.size()) changes[2 * first + std::countr_zero(bits)] = escaped[escape_count];
    }
  }
  if (escape_count != escaped.size())
    throw CorruptDataError("delta has {} escaped values for {} escape codes", escaped.size(), escape_count);
  return {changes, 2 * codes.size()};
}

void apply_motion(ByteReader& reader, std::span<Entity> entities) {
  Scratch& scratch = get_scratch();
  const ByteSpan codes = read_block(reader, entities.size(), scratch.motion_codes);
  if (codes.size() != entities.size()) {
    throw CorruptDataError("delta has {} motion codes for {} entities", codes.size(), entities.size());
  }
  const ByteSpan changes = expand_motion_codes(codes, read_block(reader, 2 * entities.size(), scratch.block));
  const uint8_t* change = changes.data();
  for (Entity& entity : entities) {
    entity.vx = static_cast<int16_t>(entity.vx + static_cast<int8_t>(*change++));
    entity.vy = static_cast<int16_t>(entity.vy + static_cast<int8_t>(*change++));
    displace_entity(entity, entity.vx, entity.vy);
  }
}

/// Appends ascending indices as their count and gaps.
void encode_indices(std::span<const uint32_t> indices, Bytes& output) {
  append_varint(output, indices.size());
  if (indices.empty()) return;
  Bytes& gaps = get_scratch().block;
  gaps.clear();
  uint32_t lowest_index = 0;
  for (const uint32_t index : indices) {
    append_varint(gaps, index - lowest_index);
    lowest_index = index + 1;
  }
  append_block(gaps, output);
}

/// Reads ascending indices below `limit`; the result is valid until the next call.
std::span<const uint32_t> decode_indices(ByteReader& reader, size_t limit) {
  Scratch& scratch = get_scratch();
  const uint64_t count = reader.read_varint();
  if (count > limit) throw CorruptDataError("delta lists {} indices for {} entities", count, limit);
  scratch.indices.resize(count);
  if (count == 0) return {};
  ByteReader gaps(read_block(reader, limit, scratch.block));
  size_t lowest_index = 0;
  for (uint32_t& index : scratch.indices) {
    const uint64_t gap = gaps.read_varint();
    if (gap >= limit - lowest_index) throw CorruptDataError("delta has an index past its {} entities", limit);
    index = lowest_index + gap;
    lowest_index = index + 1;
  }
  return scratch.indices;
}

}  // namespace

void encode_snapshot(std::span<const Entity> entities, Bytes& output) {
  THRONG_CHECK(entities.size() <= kMaxEntityCount);
  append_varint(output, entities.size());
  PatchWriter& writer = get_scratch().patch_writer;
  const Entity zero_entity;
  const Entity* predicted = &zero_entity;
  for (const Entity& entity : entities) {
    writer.add_patch(*predicted, entity);
    predicted = &entity;
  }
  writer.flush_patches(output);
  trim_scratch(entities.size());
}

void decode_snapshot(ByteReader& reader, std::vector<Entity>& entities) {
  const uint64_t count = reader.read_varint();
  if (count > kMaxEntityCount) throw CorruptDataError("snapshot has {} entities, above the limit", count);
  PatchReader& patches = get_scratch().patch_reader;
  patches.read_columns(reader, count);
  Entity entity;
  for (uint64_t index = 0; index < count; ++index) {
    patches.apply_patch(entity);
    entities.push_back(entity);
  }
  trim_scratch(count);
}

void encode_changes(std::span<const Entity> previous, std::span<const Entity> next,
                    std::span<const uint32_t> departed_indices, Bytes& output) {
  THRONG_CHECK(previous.size() == next.size());
  Scratch& scratch = get_scratch();
  scratch.motion_codes.resize(previous.size());
  scratch.indices.resize(previous.size());
  uint8_t* const codes = scratch.motion_codes.data();
  scratch.escaped_changes.resize(2 * previous.size());
  uint8_t* escaped = scratch.escaped_changes.data();
  uint32_t* const patched_indices = scratch.indices.data();
  size_t patch_count = 0;
  uint32_t index = 0;
  // Between two departures, a survivor's index is its old index minus the departures before it.
  for (size_t departure_count = 0; departure_count <= departed_indices.size(); ++departure_count, ++index) {
    const size_t end =
        departure_count < departed_indices.size() ? departed_indices[departure_count] : previous.size();
    const size_t first_patch = patch_count;
    for (; index < end; ++index) {
      const Entity& before = previous[index];
      const Entity& after = next[index];
      const auto change_x = static_cast<int8_t>(after.vx - before.vx);
      const auto change_y = static_cast<int8_t>(after.vy - before.vy);
      const size_t needs_patch = compare_with_prediction(before, after) != 0 ? 1 : 0;
      const uint32_t code_x = encode_change(change_x, escaped);
      codes[index - departure_count] = static_cast<uint8_t>(code_x | (encode_change(change_y, escaped) << 4));
      patched_indices[patch_count] = index - departure_count;
      patch_count += needs_patch;
    }
    for (size_t patch = first_patch; patch < patch_count; ++patch) {
      const size_t old_index = patched_indices[patch] + departure_count;
      scratch.patch_writer.add_patch(predict_entity(previous[old_index], next[old_index]), next[old_index]);
    }
  }
  encode_indices(departed_indices, output);
  append_block({codes, previous.size() - departed_indices.size()}, output);
  append_block({scratch.escaped_changes.data(), escaped}, output);
  encode_indices({patched_indices, patch_count}, output);
  scratch.patch_writer.flush_patches(output);
}

void apply_delta(ByteReader& reader, std::vector<Entity>& entities) {
  Scratch& scratch = get_scratch();
  remove_entities(entities, decode_indices(reader, entities.size()));
  apply_motion(reader, entities);
  const std::span<const uint32_t> patched_indices = decode_indices(reader, entities.size());
  scratch.patch_reader.read_columns(reader, patched_indices.size());
  for (const uint32_t index : patched_indices) {
    Entity& entity = entities[index];
    displace_entity(entity, -entity.vx, -entity.vy);
    scratch.patch_reader.apply_patch(entity);
    displace_entity(entity, entity.vx, entity.vy);
  }
  decode_snapshot(reader, entities);
}

void remove_entities(std::vector<Entity>& entities, std::span<const uint32_t> indices) {
  if (indices.empty()) return;
  auto destination = entities.begin() + indices.front();
  for (size_t position = 0; position < indices.size(); ++position) {
    const auto end =
        position + 1 < indices.size() ? entities.begin() + indices[position + 1] : entities.end();
    destination = std::copy(entities.begin() + indices[position] + 1, end, destination);
  }
  entities.erase(destination, entities.end());
}

void EntityStreamEncoder::encode_set(std::span<const Entity> entities, Bytes& output) {
  // An open-addressing table from ID to the index in previous_.
  std::vector<uint32_t> slots(std::bit_ceil(2 * previous_.size() + 1), kNoIndex);
  const auto find_slot = [&](EntityId id) -> uint32_t& {
    size_t slot = mix_bits(id) & (slots.size() - 1);
    while (slots[slot] != kNoIndex && previous_[slots[slot]].id != id) slot = (slot + 1) & (slots.size() - 1);
    return slots[slot];
  };
  for (uint32_t index = 0; index < previous_.size(); ++index) find_slot(previous_[index].id) = index;

  std::vector<Entity> next;
  next.reserve(std::max(previous_.size(), entities.size()));
  next.resize(previous_.size());
  std::vector<uint8_t> is_present(previous_.size());
  std::vector<Entity> arrivals;
  for (const Entity& entity : entities) {
    if (const uint32_t index = find_slot(entity.id); index == kNoIndex) {
      arrivals.push_back(entity);
    } else {
      next[index] = entity;
      is_present[index] = 1;
    }
  }
  std::vector<uint32_t> departed_indices;
  for (uint32_t index = 0; index < previous_.size(); ++index) {
    if (is_present[index] == 0) departed_indices.push_back(index);
  }
  encode_changes(previous_, next, departed_indices, output);
  encode_snapshot(arrivals, output);
  remove_entities(next, departed_indices);
  next.insert(next.end(), arrivals.begin(), arrivals.end());
  previous_ = std::move(next);
}

}  // namespace throng
