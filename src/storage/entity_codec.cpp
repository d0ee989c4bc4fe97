#include "storage/entity_codec.h"

#include <algorithm>
#include <bit>

#include "base/hash.h"

namespace throng {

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
