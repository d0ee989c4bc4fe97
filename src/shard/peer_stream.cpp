#include "shard/peer_stream.h"

#include <array>
#include <bit>
#include <cstring>
#include <memory>
#include <utility>

#include "storage/compression.h"
#include "storage/entity_codec.h"

// A set is its entity count, two blocks with one byte per entity, and a string of bits. The first byte has
// the widths of the entity's changes of velocity and of position. The second has its Reference and a mask of
// its other words that change. The bits hold those changes.

namespace throng {
namespace {

/// The entity from which the changes are counted.
enum class Reference : uint8_t {
  /// In the previous set: the one after the last reference, the one after that, or one at a coded distance.
  kNext,
  kAfterNext,
  kDistant,
  /// The entity is new, and follows its coded ID. It refers to its predecessor in this set.
  kPredecessor
};

/// Indices among the 32-bit words of an entity. The others are all but these two, the ID and the velocity.
constexpr size_t kXWord = 1;
constexpr size_t kYWord = 2;
constexpr std::array<uint8_t, 6> kOtherWords = {3, 5, 6, 7, 8, 9};
static_assert(offsetof(Entity, position) == 4 && offsetof(Entity, vx) == 16 && sizeof(Entity) == 40);

/// The predecessor of a set's first entity.
constexpr Entity kZeroEntity;

/// By the code of a pair of values: the bits of each.
constexpr std::array<uint8_t, 16> kPairWidths = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 12, 14, 17, 22, 32};
constexpr auto kPairCodes = [] {
  std::array<uint8_t, 33> codes{};
  for (size_t width = 0, code = 0; width < codes.size(); ++width) {
    if (kPairWidths[code] < width) ++code;
    codes[width] = code;
  }
  return codes;
}();
constexpr uint32_t kLengthBitCount = 5;
/// Bounds the bits of an entity, and the bytes that are accessed after them.
constexpr size_t kMaxEntityBytes = 64;

class BitWriter {
 public:
  explicit BitWriter(uint8_t* bytes) : end_(bytes) {}

  /// `value` is below 2 ^ `bit_count`, and `bit_count` at most 56.
  void write_bits(uint64_t value, uint32_t bit_count) {
    bits_ |= value << used_count_;
    used_count_ += bit_count;
    std::memcpy(end_, &bits_, sizeof(bits_));
    end_ += used_count_ / 8;
    bits_ >>= used_count_ & ~7U;
    used_count_ %= 8;
  }

  void write_difference(uint32_t difference) {
    const uint32_t value = encode_zigzag(static_cast<int32_t>(difference));
    const uint32_t width = std::bit_width(value | 1);
    write_bits(uint64_t{value} << kLengthBitCount | (width - 1), kLengthBitCount + width);
  }

  /// Returns the pair's code.
  uint8_t write_pair(int32_t first, int32_t second) {
    const uint32_t values[] = {encode_zigzag(first), encode_zigzag(second)};
    const uint8_t code = kPairCodes[std::bit_width(values[0] | values[1])];
    const uint32_t width = kPairWidths[code];
    if (width == 32) {
      for (const uint32_t value : values) write_bits(value, width);
    } else {
      write_bits(uint64_t{values[1]} << width | values[0], 2 * width);
    }
    return code;
  }

  uint8_t* get_end() const { return end_ + (used_count_ > 0 ? 1 : 0); }

 private:
  uint8_t* end_;
  uint64_t bits_ = 0;
  uint32_t used_count_ = 0;
};

class BitReader {
 public:
  explicit BitReader(const uint8_t* bytes) : bytes_(bytes) {}

  uint32_t read_bits(uint32_t bit_count) {
    uint64_t bits = 0;
    std::memcpy(&bits, bytes_ + bit_offset_ / 8, sizeof(bits));
    bits >>= bit_offset_ % 8;
    bit_offset_ += bit_count;
    return bits & ((uint64_t{1} << bit_count) - 1);
  }

  uint32_t read_signed(uint32_t bit_count) { return decode_zigzag(read_bits(bit_count)); }
  uint32_t read_difference() { return read_signed(read_bits(kLengthBitCount) + 1); }
  size_t count_read_bytes() const { return (bit_offset_ + 7) / 8; }

 private:
  const uint8_t* bytes_;
  size_t bit_offset_ = 0;
};

/// The distance along one axis if the velocity changes evenly; exact after one tick.
uint32_t predict_distance(int32_t previous_velocity, int32_t velocity, Tick tick_count) {
  return static_cast<uint32_t>(velocity + ((previous_velocity + velocity) * (int64_t{tick_count} - 1) >> 1));
}

uint32_t load_word(const Entity& entity, size_t index) {
  uint32_t word = 0;
  std::memcpy(&word, reinterpret_cast<const uint8_t*>(&entity) + index * sizeof(word), sizeof(word));
  return word;
}

/// An open-addressing table from an ID to its index in a set.
class IdIndex {
 public:
  explicit IdIndex(std::span<const Entity> entities)
      : entities_(entities),
        shift_(30 - std::bit_width(entities.size())),
        slots_(size_t{1} << (32 - shift_), kNoIndex) {
    for (uint32_t index = 0; index < entities.size(); ++index) {
      prefetch_entities(&entities[index], 1);
      find_slot(entities[index].id) = index;
    }
  }

  /// It holds kNoIndex for an absent ID.
  uint32_t& find_slot(EntityId id) {
    size_t slot = static_cast<uint32_t>(id * 0x9E3779B9U) >> shift_;
    while (slots_[slot] != kNoIndex && entities_[slots_[slot]].id != id)
      slot = (slot + 1) & (slots_.size() - 1);
    return slots_[slot];
  }

 private:
  std::span<const Entity> entities_;
  uint32_t shift_;
  std::vector<uint32_t> slots_;
};

/// Returns the codes of the two pairs, and the mask of the other words.
std::pair<uint8_t, uint8_t> write_changes(const Entity& base, const Entity& entity, Tick tick_count,
                                          BitWriter& writer) {
  const auto get_change = [&](size_t word) { return load_word(entity, word) - load_word(base, word); };
  uint32_t mask = 0;
  for (size_t bit = 0; bit < kOtherWords.size(); ++bit)
    mask |= (get_change(kOtherWords[bit]) != 0 ? 1U : 0U) << bit;
  const auto x_residual =
      static_cast<int32_t>(get_change(kXWord) - predict_distance(base.vx, entity.vx, tick_count));
  const auto y_residual =
      static_cast<int32_t>(get_change(kYWord) - predict_distance(base.vy, entity.vy, tick_count));
  const uint8_t velocity_code = writer.write_pair(entity.vx - base.vx, entity.vy - base.vy);
  const uint8_t position_code = writer.write_pair(x_residual, y_residual);
  for (uint32_t bits = mask; bits != 0; bits &= bits - 1)
    writer.write_difference(get_change(kOtherWords[std::countr_zero(bits)]));
  return {velocity_code | position_code << 4, mask};
}

void add_to_word(Entity& entity, size_t index, uint32_t value) {
  value += load_word(entity, index);
  std::memcpy(reinterpret_cast<uint8_t*>(&entity) + index * sizeof(value), &value, sizeof(value));
}

void read_changes(uint8_t pair_codes, uint32_t mask, Tick tick_count, BitReader& reader, Entity& entity) {
  const int16_t previous_vx = entity.vx;
  const int16_t previous_vy = entity.vy;
  entity.vx = static_cast<int16_t>(previous_vx + reader.read_signed(kPairWidths[pair_codes & 15]));
  entity.vy = static_cast<int16_t>(previous_vy + reader.read_signed(kPairWidths[pair_codes & 15]));
  add_to_word(entity, kXWord,
              reader.read_signed(kPairWidths[pair_codes >> 4]) +
                  predict_distance(previous_vx, entity.vx, tick_count));
  add_to_word(entity, kYWord,
              reader.read_signed(kPairWidths[pair_codes >> 4]) +
                  predict_distance(previous_vy, entity.vy, tick_count));
  for (; mask != 0; mask &= mask - 1)
    add_to_word(entity, kOtherWords[std::countr_zero(mask)], reader.read_difference());
}

}  // namespace

void PeerStream::encode_set(Tick tick, std::vector<Entity> entities, Bytes& output) {
  const Tick tick_count = tick - std::exchange(tick_, tick);
  const std::vector<Entity> previous = std::exchange(entities_, std::move(entities));
  const size_t entity_count = entities_.size();
  const auto buffer = std::make_unique_for_overwrite<uint8_t[]>((2 + kMaxEntityBytes) * entity_count);
  const std::span pair_codes(buffer.get(), entity_count);
  const std::span masks(buffer.get() + entity_count, entity_count);
  uint8_t* const bits = buffer.get() + 2 * entity_count;
  BitWriter writer(bits);
  IdIndex previous_indices(previous);
  uint32_t next_index = 0;
  const Entity* base = &kZeroEntity;
  for (size_t row = 0; const Entity& entity : entities_) {
    const bool is_next = next_index < previous.size() && previous[next_index].id == entity.id;
    const uint32_t index = is_next ? next_index : previous_indices.find_slot(entity.id);
    Reference reference = Reference::kPredecessor;
    if (index == kNoIndex) {
      writer.write_difference(entity.id - base->id);
    } else {
      reference =
          static_cast<Reference>(std::min(index - next_index, static_cast<uint32_t>(Reference::kDistant)));
      if (reference == Reference::kDistant) writer.write_difference(index - next_index);
      base = &previous[index];
      next_index = index + 1;
    }
    const auto [codes, mask] =
        write_changes(*std::exchange(base, &entity), entity, index == kNoIndex ? 1 : tick_count, writer);
    pair_codes[row] = codes;
    masks[row++] = mask | static_cast<uint8_t>(reference) << kOtherWords.size();
  }
  append_varint(output, entity_count);
  append_block(pair_codes, output);
  append_block(masks, output);
  append_varint(output, writer.get_end() - bits);
  append_bytes(output, {bits, writer.get_end()});
}

std::span<const Entity> PeerStream::decode_set(Tick tick, ByteReader& reader) {
  const Tick tick_count = tick - std::exchange(tick_, tick);
  const std::vector<Entity> previous = std::exchange(entities_, {});
  const uint64_t entity_count = reader.read_varint();
  // A new entity takes more than four bits.
  if (entity_count > previous.size() + 2 * reader.get_remaining().size())
    throw CorruptDataError("a set of {} entities follows one of {}, in {} bytes", entity_count,
                           previous.size(), reader.get_remaining().size());
  Bytes headers(2 * entity_count);
  copy_block(reader, std::span(headers).first(entity_count));
  copy_block(reader, std::span(headers).last(entity_count));
  const ByteSpan bits = reader.read_bytes(reader.read_varint());
  Bytes padded_bits(bits.size() + kMaxEntityBytes);
  std::ranges::copy(bits, padded_bits.begin());

  entities_.reserve(entity_count);
  BitReader bit_reader(padded_bits.data());
  uint32_t next_index = 0;
  for (size_t row = 0; row < entity_count; ++row) {
    const uint8_t mask = headers[entity_count + row];
    const auto reference = static_cast<Reference>(mask >> kOtherWords.size());
    if (reference == Reference::kPredecessor) {
      entities_.push_back(row > 0 ? entities_.back() : kZeroEntity);
      entities_.back().id += bit_reader.read_difference();
    } else {
      next_index +=
          reference == Reference::kDistant ? bit_reader.read_difference() : static_cast<uint32_t>(reference);
      if (next_index >= previous.size())
        throw CorruptDataError("a set refers to entity {} of {}", next_index, previous.size());
      prefetch_entities(&previous[next_index], 1);
      entities_.push_back(previous[next_index++]);
    }
    read_changes(headers[row], mask % (1U << kOtherWords.size()),
                 reference == Reference::kPredecessor ? 1 : tick_count, bit_reader, entities_.back());
    if (bit_reader.count_read_bytes() > bits.size())
      throw CorruptDataError("entity {} of a set exceeds its {} bytes", row, bits.size());
  }
  return entities_;
}

}  // namespace throng
