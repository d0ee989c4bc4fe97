#include "storage/entity_codec.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "entity/simd_target.h"
#include "support/entity_order.h"

namespace throng {
namespace {

Entity make_random_entity(std::mt19937& random, EntityId id) {
  std::array<uint32_t, sizeof(Entity) / sizeof(uint32_t)> words{};
  std::ranges::generate(words, std::ref(random));
  auto entity = std::bit_cast<Entity>(words);
  entity.id = id;
  return entity;
}

/// Usually a smooth step; sometimes a sharp turn, or a change of any one byte but the ID's.
Entity perturb_entity(std::mt19937& random, Entity entity) {
  const int range = random() % 8 == 0 ? 600 : 17;
  entity.vx = static_cast<int16_t>(entity.vx + static_cast<int>(random() % range) - range / 2);
  entity.vy = static_cast<int16_t>(entity.vy + static_cast<int>(random() % range) - range / 2);
  entity.position.x = static_cast<int32_t>(int64_t{entity.position.x} + entity.vx);
  entity.position.y = static_cast<int32_t>(int64_t{entity.position.y} + entity.vy);
  auto bytes = std::bit_cast<std::array<uint8_t, sizeof(Entity)>>(entity);
  if (random() % 4 == 0) bytes[sizeof(EntityId) + random() % (bytes.size() - sizeof(EntityId))] = random();
  return std::bit_cast<Entity>(bytes);
}

TEST(EntityCodec, SnapshotsPreserveEveryBitAndTheOrder) {
  std::mt19937 random(1);
  for (const size_t count : {0, 1, 2, 16, 17, 18, 50, 8192, 8193, 20000}) {
    std::vector<Entity> entities;
    for (size_t index = 0; index < count; ++index) entities.push_back(make_random_entity(random, random()));
    Bytes bytes;
    encode_snapshot(entities, bytes);
    ByteReader reader(bytes);
    std::vector<Entity> decoded;
    decode_snapshot(reader, decoded);
    EXPECT_EQ(decoded, entities);
    EXPECT_TRUE(reader.get_remaining().empty());
  }
}

TEST(EntityCodec, StreamReproducesSetsWithArrivalsAndDepartures) {
  std::mt19937 random(2);
  EntityStreamEncoder encoder;
  std::vector<Entity> entities;
  std::vector<Entity> decoded;
  std::vector<Bytes> deltas;
  EntityId next_id = 0;
  for (int tick = 0; tick < 200; ++tick) {
    std::erase_if(entities, [&](const Entity&) { return tick % 50 == 49 || random() % 20 == 0; });
    for (Entity& entity : entities) entity = perturb_entity(random, entity);
    for (uint32_t count = random() % (tick % 50 == 1 ? 3000 : 9); count > 0; --count) {
      entities.push_back(make_random_entity(random, next_id++));
    }
    std::ranges::shuffle(entities, random);
    Bytes& bytes = deltas.emplace_back();
    encoder.encode_set(entities, bytes);
    ByteReader reader(bytes);
    apply_delta(reader, decoded);
    ASSERT_EQ(sort_by_id(decoded), sort_by_id(entities)) << "tick " << tick;
    ASSERT_TRUE(reader.get_remaining().empty());
    if (tick % 10 != 0) continue;
    std::vector<ByteReader> readers(deltas.begin(), deltas.end());
    std::vector<Entity> accumulated;
    apply_deltas(readers, accumulated);
    ASSERT_EQ(accumulated, decoded) << "tick " << tick;
  }
}

TEST(EntityCodec, TheSizeOfADeltaFollowsTheChangesNotTheEntities) {
  std::mt19937 random(6);
  std::vector<Entity> previous;
  for (EntityId id = 0; id < 701; ++id) previous.push_back({.id = id});
  for (const size_t change_count : {0, 1, 20, 86, 87, 200, 701}) {
    std::vector<Entity> next = previous;
    std::vector<size_t> indices(next.size());
    std::iota(indices.begin(), indices.end(), 0);
    std::ranges::shuffle(indices, random);
    for (const size_t index : std::span(indices).first(change_count))
      next[index].position.x = next[index].vx = 5;
    Bytes bytes;
    encode_changes(previous, next, {}, bytes);
    encode_snapshot({}, bytes);
    EXPECT_LE(bytes.size(), 12 + 4 * change_count);
    ByteReader reader(bytes);
    std::vector<Entity> decoded = previous;
    apply_delta(reader, decoded);
    EXPECT_EQ(decoded, next) << change_count << " changes";
  }
}

TEST(EntityCodec, EverySimdTargetEncodesTheSameChanges) {
  std::mt19937 random(3);
  std::vector<Entity> previous;
  std::vector<Entity> next;
  std::vector<uint32_t> departed_indices;
  for (EntityId id = 0; id < 3000; ++id) {
    next.push_back(perturb_entity(random, previous.emplace_back(make_random_entity(random, id))));
    if (random() % (id < 200 ? 2 : 50) == 0) departed_indices.push_back(id);
  }
  Bytes expected;
  encode_changes(previous, next, departed_indices, expected);
  for (const std::string& target : list_simd_targets()) {
    select_simd_target(target);
    Bytes bytes;
    encode_changes(previous, next, departed_indices, bytes);
    EXPECT_EQ(bytes, expected) << target;
  }
  select_simd_target("");
}

TEST(EntityCodec, EveryTruncationOfADeltaThrows) {
  std::mt19937 random(3);
  std::vector<Entity> previous;
  std::vector<Entity> next;
  for (EntityId id = 0; id < 400; ++id) {
    previous.push_back(make_random_entity(random, id));
    next.push_back(perturb_entity(random, previous.back()));
  }
  Bytes bytes;
  encode_changes(previous, next, std::vector<uint32_t>{0, 7, 399}, bytes);
  encode_snapshot(std::span(previous).first(1), bytes);
  for (size_t size = 0; size < bytes.size(); ++size) {
    ByteReader reader(ByteSpan(bytes).first(size));
    std::vector<Entity> entities = previous;
    EXPECT_THROW(apply_delta(reader, entities), CorruptDataError) << size;
  }
}

TEST(EntityCodec, MutatedPayloadsDecodeOrThrowCorruptData) {
  std::mt19937 random(5);
  std::vector<Entity> previous;
  std::vector<Entity> next;
  for (EntityId id = 0; id < 300; ++id) {
    previous.push_back({.id = id});
    next.push_back(perturb_entity(random, previous.back()));
  }
  Bytes delta;
  encode_changes(previous, next, std::vector<uint32_t>{3, 200}, delta);
  encode_snapshot(next, delta);
  size_t rejected_count = 0;
  for (int trial = 0; trial < 20'000; ++trial) {
    Bytes bytes = delta;
    for (uint32_t count = 1 + random() % 4; count > 0; --count) bytes[random() % bytes.size()] = random();
    ByteReader reader(bytes);
    std::vector<Entity> entities = previous;
    try {
      apply_delta(reader, entities);
    } catch (const CorruptDataError&) {
      ++rejected_count;
    }
  }
  EXPECT_GT(rejected_count, 1000);
}

}  // namespace
}  // namespace throng
