#include "shard/peer_stream.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <bit>
#include <random>

namespace throng {
namespace {

class PeerStreamTest : public testing::Test {
 protected:
  Bytes encode_entities(Tick tick) {
    Bytes bytes;
    encoder_.encode_set(tick, entities_, bytes);
    return bytes;
  }

  /// Returns the size of the encoding.
  size_t check_round_trip(Tick tick) {
    const Bytes bytes = encode_entities(tick);
    ByteReader reader(bytes);
    EXPECT_TRUE(std::ranges::equal(decoder_.decode_set(tick, reader), entities_)) << "tick " << tick;
    EXPECT_TRUE(reader.get_remaining().empty());
    return bytes.size();
  }

  /// Changes a third of the words but the ID, by values of any width.
  void change_entity(Entity& entity) {
    auto words = std::bit_cast<std::array<uint32_t, sizeof(Entity) / 4>>(entity);
    for (uint32_t& word : std::span(words).subspan(1)) {
      if (random_() % 3 == 0) word += static_cast<int32_t>(random_()) >> random_() % 32;
    }
    entity = std::bit_cast<Entity>(words);
  }

  void change_set(size_t added_count) {
    std::erase_if(entities_, [&](const Entity&) { return random_() % 8 == 0; });
    for (; added_count > 0; --added_count) {
      const auto position = entities_.begin() + random_() % (entities_.size() + 1);
      entities_.insert(position, {.id = static_cast<EntityId>(random_())});
    }
    for (Entity& entity : entities_) change_entity(entity);
  }

  std::mt19937 random_{1};
  std::vector<Entity> entities_;
  PeerStream encoder_;
  PeerStream decoder_;
};

TEST_F(PeerStreamTest, KeepsAllValuesAndTheOrderThroughAnyChange) {
  check_round_trip(0);
  for (Tick tick = 1; tick < 1000; tick += 1 + random_() % 10) {
    if (tick % 17 == 0) entities_.clear();
    change_set(random_() % 100);
    if (tick % 5 == 0) std::ranges::shuffle(entities_, random_);
    check_round_trip(tick);
  }
  change_set(0);
  check_round_trip(kNoTick - 1);
}

TEST_F(PeerStreamTest, SteadyMotionOverARoundCostsAlmostNothing) {
  change_set(2000);
  check_round_trip(10);
  for (Entity& entity : entities_) {
    entity.position.x = static_cast<int32_t>(entity.position.x + 5U * entity.vx);
    entity.position.y = static_cast<int32_t>(entity.position.y + 5U * entity.vy);
  }
  EXPECT_LT(check_round_trip(15), 100);
}

TEST_F(PeerStreamTest, RejectsTruncationAndASetThatLacksItsPredecessor) {
  change_set(20);
  check_round_trip(1);
  change_set(2);
  const Bytes bytes = encode_entities(2);
  for (size_t size = 0; size < bytes.size(); ++size) {
    ByteReader reader(ByteSpan(bytes).first(size));
    EXPECT_THROW(PeerStream(decoder_).decode_set(2, reader), CorruptDataError) << size;
  }
  ByteReader reader(bytes);
  EXPECT_THROW(PeerStream().decode_set(2, reader), CorruptDataError);
}

}  // namespace
}  // namespace throng
