#include "model/tally.h"

#include <algorithm>
#include <array>
#include <cstring>

namespace throng {
namespace {

/// The hexadecimal digits of pi. No entity has one of them as the matching word, which would zero a product.
constexpr std::array<uint64_t, 4> kWordKeys = {0x243F6A8885A308D3, 0x13198A2E03707344, 0xA4093822299F31D0,
                                               0x082EFA98EC4E6C89};

Hash128 multiply_words(uint64_t first, uint64_t second) {
  const __uint128_t product = static_cast<__uint128_t>(first) * second;
  return {static_cast<uint64_t>(product), static_cast<uint64_t>(product >> 64)};
}

uint64_t fold_product(uint64_t first, uint64_t second) {
  const Hash128 product = multiply_words(first, second);
  return product.low ^ product.high;
}

/// Part of the stored format (docs/formats.md). It detects faults, and does not resist an adversary.
Hash128 hash_entity(const Entity& entity) {
  const auto load_word = [&](size_t index) {
    uint64_t word = 0;
    std::memcpy(&word, reinterpret_cast<const uint8_t*>(&entity) + index * sizeof(word), sizeof(word));
    return word;
  };
  const Hash128 first = multiply_words(load_word(0) ^ kWordKeys[0], load_word(1) ^ kWordKeys[1]);
  const Hash128 second = multiply_words(load_word(2) ^ kWordKeys[2], load_word(3) ^ kWordKeys[3]);
  const uint64_t left = first.low ^ second.high;
  const uint64_t right = first.high ^ second.low;
  const uint64_t sum = left + right;
  return {fold_product(left ^ load_word(4), sum), fold_product(right ^ load_word(4), ~sum)};
}

inline void add_to_summary(const Entity& entity, StateSummary& summary) {
  summary.digest += hash_entity(entity);
  summary.agent_count += entity.is_agent() ? 1 : 0;
  summary.id_hash_sum += hash_entity_id(entity.id);
}

}  // namespace

void SparseCounts::add_count(uint32_t index, uint32_t count) {
  if (count == 0) return;
  const auto entry = std::ranges::lower_bound(entries_, index, {}, &Entry::index);
  if (entry != entries_.end() && entry->index == index) {
    entry->count += count;
  } else {
    entries_.insert(entry, {index, count});
  }
}

SparseCounts& SparseCounts::operator+=(const SparseCounts& other) {
  for (const Entry& entry : other.entries_) add_count(entry.index, entry.count);
  return *this;
}

StepTally& StepTally::operator+=(const StepTally& other) {
  birth_count += other.birth_count;
  removal_count += other.removal_count;
  id_hash_change += other.id_hash_change;
  active_count += other.active_count;
  trapped_count += other.trapped_count;
  neighbor_count += other.neighbor_count;
  exit_counts += other.exit_counts;
  door_counts += other.door_counts;
  cohort_removal_counts += other.cohort_removal_counts;
  return *this;
}

StateSummary& StateSummary::operator+=(const StateSummary& other) {
  entity_count += other.entity_count;
  agent_count += other.agent_count;
  id_hash_sum += other.id_hash_sum;
  digest += other.digest;
  return *this;
}

StateSummary summarize_entities(std::span<const Entity> entities) {
  StateSummary summary{.entity_count = entities.size()};
  for (const Entity& entity : entities) add_to_summary(entity, summary);
  return summary;
}

StateSummary copy_and_summarize_entities(std::span<const Entity> entities, Entity* destination) {
  StateSummary summary{.entity_count = entities.size()};
  for (const Entity& entity : entities) {
    add_to_summary(entity, summary);
    *destination++ = entity;
  }
  return summary;
}

StepTally tally_initial_entities(std::span<const Entity> entities) {
  const StateSummary summary = summarize_entities(entities);
  return {.birth_count = summary.agent_count,
          .id_hash_change = summary.id_hash_sum,
          .active_count = summary.entity_count};
}

}  // namespace throng
