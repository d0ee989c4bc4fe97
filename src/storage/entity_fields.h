#pragma once

#include <array>
#include <cstddef>
#include <cstring>

#include "world/entity.h"

namespace throng {

/// One field of Entity, as an integer that wraps at the field's size. It is accessed as the high bytes of a
/// 32-bit word, so that fields of all sizes take the same instructions.
class EntityField {
 public:
  constexpr EntityField(size_t offset, size_t size)
      : word_offset_(offset + size - sizeof(uint32_t)), shift_(8 * (sizeof(uint32_t) - size)) {}

  constexpr size_t get_offset() const { return word_offset_ + shift_ / 8; }
  constexpr size_t get_size() const { return sizeof(uint32_t) - shift_ / 8; }

  void add_value(Entity& entity, uint32_t value) const {
    const uint32_t word = load_word(entity) + (value << shift_);
    std::memcpy(reinterpret_cast<uint8_t*>(&entity) + word_offset_, &word, sizeof(word));
  }

 private:
  uint32_t load_word(const Entity& entity) const {
    uint32_t word = 0;
    std::memcpy(&word, reinterpret_cast<const uint8_t*>(&entity) + word_offset_, sizeof(word));
    return word;
  }

  uint32_t word_offset_;
  uint32_t shift_;
};

/// Every byte of Entity. The order is part of the stored format.
inline constexpr std::array<EntityField, 15> kEntityFields = {{{offsetof(Entity, id), 4},
                                                               {offsetof(Entity, position.x), 4},
                                                               {offsetof(Entity, position.y), 4},
                                                               {offsetof(Entity, position.z), 4},
                                                               {offsetof(Entity, vx), 2},
                                                               {offsetof(Entity, vy), 2},
                                                               {offsetof(Entity, location), 4},
                                                               {offsetof(Entity, progress), 4},
                                                               {offsetof(Entity, timer), 4},
                                                               {offsetof(Entity, speed), 2},
                                                               {offsetof(Entity, cohort), 2},
                                                               {offsetof(Entity, heading), 1},
                                                               {offsetof(Entity, stall), 1},
                                                               {offsetof(Entity, stage), 1},
                                                               {offsetof(Entity, flags), 1}}};

static_assert([] {
  size_t size = 0;
  for (const EntityField& field : kEntityFields) size += field.get_size();
  return size == sizeof(Entity);
}());

}  // namespace throng
