#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <random>

#include "model/tally.h"

namespace throng {
namespace {

constexpr size_t kEntityBitCount = 8 * sizeof(Entity);

/// Entities as a crowd has them: consecutive IDs, nearby positions, and many equal or zero fields.
std::vector<Entity> make_crowd(uint32_t count) {
  std::mt19937 random(1);
  const auto draw_value = [&](int limit) { return static_cast<int16_t>(random() % limit); };
  std::vector<Entity> entities;
  for (EntityId id = 0; id < count; ++id)
    entities.push_back({id, {draw_value(30'000), draw_value(30'000), 0}, draw_value(100), draw_value(2)});
  return entities;
}

Entity flip_bit(const Entity& entity, size_t bit) {
  auto bytes = std::bit_cast<std::array<uint8_t, sizeof(Entity)>>(entity);
  bytes[bit / 8] ^= 1U << (bit % 8);
  return std::bit_cast<Entity>(bytes);
}

Hash128 compute_digest(const std::vector<Entity>& entities) {
  return summarize_entities(entities).digest;
}

/// Expects that not even one half of a digest occurs twice.
void expect_distinct_halves(const std::vector<Hash128>& digests) {
  for (const auto half : {&Hash128::low, &Hash128::high}) {
    std::vector<Hash128> sorted = digests;
    std::ranges::sort(sorted, {}, half);
    EXPECT_EQ(std::ranges::adjacent_find(sorted, {}, half), sorted.end());
  }
}

TEST(Digest, DoesNotDependOnTheOrder) {
  std::vector<Entity> entities = make_crowd(100);
  const Hash128 digest = compute_digest(entities);
  std::ranges::reverse(entities);
  EXPECT_EQ(compute_digest(entities), digest);
}

TEST(Digest, EveryBitOfAnEntityFlipsEveryBitOfItsHash) {
  const std::vector<Entity> entities = make_crowd(2000);
  for (size_t input_bit = 0; input_bit < kEntityBitCount; ++input_bit) {
    std::array<size_t, 128> flip_counts{};
    for (const Entity& entity : entities) {
      const Hash128 before = compute_digest({entity});
      const Hash128 after = compute_digest({flip_bit(entity, input_bit)});
      for (size_t bit = 0; bit < 64; ++bit) {
        flip_counts[bit] += ((before.low ^ after.low) >> bit) & 1;
        flip_counts[64 + bit] += ((before.high ^ after.high) >> bit) & 1;
      }
    }
    const auto [min_count, max_count] = std::ranges::minmax(flip_counts);
    EXPECT_GT(min_count, entities.size() / 5) << "bit " << input_bit;
    EXPECT_LT(max_count, entities.size() * 4 / 5) << "bit " << input_bit;
  }
}

TEST(Digest, DiffersForAllChangesOfOneOrTwoBitsOfAnEntity) {
  for (const Entity& entity : {Entity{}, make_crowd(5).back()}) {
    std::vector<Hash128> digests = {compute_digest({entity})};
    for (size_t first = 0; first < kEntityBitCount; ++first) {
      digests.push_back(compute_digest({flip_bit(entity, first)}));
      for (size_t second = 0; second < first; ++second)
        digests.push_back(compute_digest({flip_bit(flip_bit(entity, first), second)}));
    }
    expect_distinct_halves(digests);
  }
}

TEST(Digest, DiffersForWhicheverOfSimilarEntitiesHasAChange) {
  // Equal differences would cancel in the sum when two entities exchange a value.
  std::vector<Hash128> differences;
  for (EntityId id = 0; id < 2048; ++id) {
    for (size_t bit = 8 * sizeof(EntityId); bit < kEntityBitCount; ++bit) {
      const Hash128 before = compute_digest({{.id = id}});
      const Hash128 after = compute_digest({flip_bit({.id = id}, bit)});
      differences.push_back({after.low - before.low, after.high - before.high});
    }
  }
  expect_distinct_halves(differences);
}

}  // namespace
}  // namespace throng
