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
  std::vector<uint16_t> velocity_changes;
};

Scratch& get_scratch() {
  thread_local Scratch scratch;
  return scratch;
}

/// The first of at least `size` elements.
template <typename T>
T* grow_buffer(std::vector<T>& buffer, size_t size) {
  if (buffer.size() < size) buffer.resize(size);
  return buffer.data();
}

/// Frees the scratch memory after `entity_count` entities that no region has, as when many regions move.
void trim_scratch(size_t entity_count) {
  constexpr size_t kMaxRetainedEntityCount = 1 << 14;
  if (entity_count > kMaxRetainedEntityCount) get_scratch() = {};
}

int32_t add_wrapping(int32_t left, int32_t right) {
  return static_cast<int32_t>(static_cast<uint32_t>(left) + static_cast<uint32_t>(right));
}

void displace_entity(Entity& entity, int32_t x, int32_t y) {
  entity.position.x = add_wrapping(entity.position.x, x);
  entity.position.y = add_wrapping(entity.position.y, y);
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

/// Writes the change of `vx` and of `vy` to `changes`. Returns false if `next` is `previous` after a change
/// of one byte per axis, and a move by the new velocity.
bool needs_patch(const Entity& previous, const Entity& next, uint16_t* changes) {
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
  const uint32_t velocity_change = std::bit_cast<Uint32x4>(middle)[0];
  std::memcpy(changes, &velocity_change, sizeof(velocity_change));
  const auto halves = std::bit_cast<Uint64x2>(residual);
  return (halves[0] | halves[1]) != 0;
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

/// Calls `visit` with the index of each four bits of `codes` that are kMotionEscape. Escapes are rare and
/// unpredictable, so the loops over all codes ignore them and are vectorized.
template <typename Visitor>
void visit_escapes(ByteSpan codes, Visitor visit) {
  for (size_t first = 0; first < codes.size(); first += 4 * sizeof(uint64_t)) {
    std::array<uint64_t, 4> words{};
    first + sizeof(words) <= codes.size() ? std::memcpy(words.data(), &codes[first], sizeof(words))
                                          : std::memcpy(words.data(), &codes[first], codes.size() - first);
    uint64_t bits = 0;
    for (size_t index = 0; index < words.size(); ++index) bits |= find_escapes(words[index]) << (16 * index);
    for (; bits != 0; bits &= bits - 1) visit(2 * first + std::countr_zero(bits));
  }
}

/// Appends the blocks of the motion codes and of the escaped values, given the change of `vx` and of `vy` of
/// each entity.
void encode_motion(std::span<const uint16_t> changes, Bytes& output) {
  const auto encode_change = [](uint8_t low_byte) {
    return std::min<uint8_t>(low_byte + kMotionBias, kMotionEscape);
  };
  const size_t count = changes.size() / 2;
  uint8_t* const codes = grow_buffer(get_scratch().motion_codes, count);
  for (size_t index = 0; index < count; ++index)
    codes[index] = encode_change(changes[2 * index]) | (encode_change(changes[2 * index + 1]) << 4);
  uint8_t* const escaped = grow_buffer(get_scratch().escaped_changes, changes.size());
  size_t escape_count = 0;
  visit_escapes({codes, count}, [&](size_t index) { escaped[escape_count++] = changes[index]; });
  append_block({codes, count}, output);
  append_block({escaped, escape_count}, output);
}

/// The signed change of `vx` and of `vy` for each code; valid until the next call.
ByteSpan expand_motion_codes(ByteSpan codes, ByteSpan escaped) {
  uint8_t* const changes = grow_buffer(get_scratch().escaped_changes, 2 * codes.size());
  for (size_t index = 0; index < codes.size(); ++index) {
    const uint8_t code = codes[index];
    changes[2 * index] = static_cast<uint8_t>((code & 15) - kMotionBias);
    changes[2 * index + 1] = static_cast<uint8_t>((code >> 4) - kMotionBias);
  }
  size_t escape_count = 0;
  visit_escapes(codes, [&](size_t index) {
    if (escape_count < escaped.size()) changes[index] = escaped[escape_count];
    ++escape_count;
  });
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
  // A damaged count must not reserve much.
  if (entities.empty()) entities.reserve(std::min<uint64_t>(count + count / 8, 1 << 16));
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
  uint16_t* const changes = grow_buffer(scratch.velocity_changes, 2 * previous.size());
  uint32_t* const patched_indices = grow_buffer(scratch.indices, previous.size());
  size_t patch_count = 0;
  size_t index = 0;
  // Between two departures, a survivor's index is its old index minus the departures before it.
  for (size_t departure_count = 0; departure_count <= departed_indices.size(); ++departure_count, ++index) {
    const size_t end =
        departure_count < departed_indices.size() ? departed_indices[departure_count] : previous.size();
    const size_t first_patch = patch_count;
    for (; index < end; ++index) {
      __builtin_prefetch(previous.data() + index + kPrefetchEntityCount);
      __builtin_prefetch(next.data() + index + kPrefetchEntityCount);
      const size_t new_index = index - departure_count;
      patched_indices[patch_count] = new_index;
      patch_count += needs_patch(previous[index], next[index], changes + 2 * new_index) ? 1 : 0;
    }
    for (size_t patch = first_patch; patch < patch_count; ++patch) {
      const size_t old_index = patched_indices[patch] + departure_count;
      scratch.patch_writer.add_patch(predict_entity(previous[old_index], next[old_index]), next[old_index]);
    }
  }
  encode_indices(departed_indices, output);
  encode_motion({changes, 2 * (previous.size() - departed_indices.size())}, output);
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
