#include "storage/entity_patch.h"

#include <bit>

#include "storage/compression.h"

namespace throng {
namespace {

constexpr size_t kMaskColumn = kEntityFields.size();
constexpr size_t kMaxVarintSize = 5;
constexpr uint32_t kAllFieldsMask = (1U << kEntityFields.size()) - 1;

constexpr size_t sum_field_sizes() {
  size_t size = 0;
  for (const EntityField& field : kEntityFields) size += field.size;
  return size;
}
static_assert(sum_field_sizes() == sizeof(Entity));

/// The offset of a 32-bit word within Entity whose high bytes are `field`.
constexpr size_t get_word_offset(const EntityField& field) {
  return field.offset + field.size - sizeof(uint32_t);
}

constexpr uint32_t get_word_shift(const EntityField& field) {
  return 8 * (sizeof(uint32_t) - field.size);
}

uint32_t load_word(const Entity& entity, const EntityField& field) {
  uint32_t word = 0;
  std::memcpy(&word, reinterpret_cast<const uint8_t*>(&entity) + get_word_offset(field), sizeof(word));
  return word;
}

/// The difference, wrapped to the signed range of the field.
int32_t subtract_fields(const Entity& actual, const Entity& predicted, const EntityField& field) {
  const uint32_t shift = get_word_shift(field);
  const uint32_t difference = (load_word(actual, field) >> shift) - (load_word(predicted, field) >> shift);
  return static_cast<int32_t>(difference << shift) >> shift;
}

}  // namespace

void PatchWriter::add_patch(const Entity& predicted, const Entity& actual) {
  const uint32_t mask = [&]<size_t... Index>(std::index_sequence<Index...>) {
    return (((subtract_fields(actual, predicted, kEntityFields[Index]) != 0 ? 1U : 0U) << Index) | ...);
  }(std::make_index_sequence<kEntityFields.size()>());
  append_varint(columns_[kMaskColumn], mask);
  for (uint32_t bits = mask; bits != 0; bits &= bits - 1) {
    const int index = std::countr_zero(bits);
    append_varint(columns_[index], encode_zigzag(subtract_fields(actual, predicted, kEntityFields[index])));
  }
}

void PatchWriter::flush_patches(Bytes& output) {
  if (columns_[kMaskColumn].empty()) return;
  uint16_t present_columns = 0;
  for (size_t index = 0; index < kPatchColumnCount; ++index) {
    if (!columns_[index].empty()) present_columns |= 1U << index;
  }
  append_value(output, present_columns);
  for (Bytes& column : columns_) {
    if (!column.empty()) append_block(column, output);
    column.clear();
  }
}

void PatchReader::read_columns(ByteReader& reader, size_t patch_count) {
  const uint32_t present_columns = patch_count == 0 ? 0 : reader.read_value<uint16_t>();
  columns_.clear();
  for (size_t index = 0; index < kPatchColumnCount; ++index) {
    const bool is_present = ((present_columns >> index) & 1) != 0;
    columns_.emplace_back(is_present ? read_block(reader, patch_count * kMaxVarintSize, buffers_[index])
                                     : ByteSpan());
  }
}

void PatchReader::apply_patch(Entity& entity) {
  for (uint32_t bits = columns_[kMaskColumn].read_varint() & kAllFieldsMask; bits != 0; bits &= bits - 1) {
    const int index = std::countr_zero(bits);
    const EntityField& field = kEntityFields[index];
    const auto difference = static_cast<uint32_t>(decode_zigzag(columns_[index].read_varint()));
    const uint32_t word = load_word(entity, field) + (difference << get_word_shift(field));
    std::memcpy(reinterpret_cast<uint8_t*>(&entity) + get_word_offset(field), &word, sizeof(word));
  }
}

}  // namespace throng
