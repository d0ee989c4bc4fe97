#include "routing/packed_integers.h"

#include <array>
#include <cstring>

// The bytes are the count, a control byte for each four values, the values' low bytes, and padding that lets
// the last value be read as four bytes.

namespace throng {
namespace {

constexpr size_t kCodesPerControl = 4;
constexpr size_t kPaddingSize = sizeof(uint32_t);
constexpr std::array<uint32_t, 4> kCodeMasks = {0, 0xFF, 0xFFFF, 0xFFFFFFFF};

constexpr size_t get_code_size(uint32_t code) {
  return (1U << code) / 2;
}

uint32_t get_code(const uint8_t* controls, size_t index) {
  return controls[index / kCodesPerControl] >> (2 * (index % kCodesPerControl)) & 3;
}

}  // namespace

void append_packed_integers(Bytes& bytes, std::span<const uint32_t> values) {
  append_varint(bytes, values.size());
  const size_t start = bytes.size();
  const size_t control_count = (values.size() + kCodesPerControl - 1) / kCodesPerControl;
  bytes.resize(start + control_count + values.size_bytes() + kPaddingSize);
  uint8_t* const controls = bytes.data() + start;
  uint8_t* output = controls + control_count;
  uint32_t control = 0;
  for (size_t index = 0; index < values.size(); ++index) {
    const uint32_t value = values[index];
    const uint32_t code =
        uint32_t{value > kCodeMasks[0]} + uint32_t{value > kCodeMasks[1]} + uint32_t{value > kCodeMasks[2]};
    const size_t shift = 2 * (index % kCodesPerControl);
    control = (shift == 0 ? 0 : control) | code << shift;
    controls[index / kCodesPerControl] = static_cast<uint8_t>(control);
    std::memcpy(output, &value, sizeof(value));
    output += get_code_size(code);
  }
  bytes.resize(output - bytes.data() + kPaddingSize);
}

std::vector<uint32_t> read_packed_integers(ByteReader& reader) {
  const uint64_t count = reader.read_varint();
  const uint8_t* const controls =
      reader.read_bytes(count / kCodesPerControl + (count % kCodesPerControl != 0 ? 1 : 0)).data();
  size_t size = kPaddingSize;
  for (size_t index = 0; index < count; ++index) size += get_code_size(get_code(controls, index));
  const uint8_t* input = reader.read_bytes(size).data();
  std::vector<uint32_t> values(count);
  for (size_t index = 0; index < count; ++index) {
    const uint32_t code = get_code(controls, index);
    uint32_t value = 0;
    std::memcpy(&value, input, sizeof(value));
    values[index] = value & kCodeMasks[code];
    input += get_code_size(code);
  }
  return values;
}

}  // namespace throng
