#include "routing/queue_table.h"

#include <gtest/gtest.h>

#include <map>

#include "routing/route_graph.h"

namespace throng {
namespace {

constexpr uint32_t kPassage = 1;
/// In persons per second.
const std::vector<float> kCapacities = {1, 2, 1};

/// The bytes for `count` pedestrians that stand evenly over the 10 m in front of kPassage.
Bytes encode_queue(uint32_t count, float speed_share = 1, ByteSpan previous_bytes = {},
                   TollUpdate toll_update = TollUpdate::kReplace) {
  KeyedSums sums;
  for (uint32_t index = 0; index < count; ++index)
    add_queue_sample(kPassage, 10000 * index / count, speed_share, 1, sums);
  return encode_queue_table(sums.combine_terms(), kCapacities, previous_bytes, toll_update);
}

uint32_t decode_toll(const Bytes& toll_bytes) {
  return decode_tolls(toll_bytes, kCapacities.size())[kPassage];
}

TEST(KeyedSumsTest, SortedSharesCombineLikeTheirTerms) {
  KeyedSums sums;
  std::map<uint64_t, uint64_t> expected_sums;
  for (const uint64_t share_index : {3, 0, 4, 1, 2}) {
    KeyedSums share;
    for (uint64_t key = 90 * share_index; key < 90 * share_index + 200; key += 1 + share_index) {
      share.add_term(key, key + 1);
      expected_sums[key] += key + 1;
    }
    sums.add_encoded_sums(share.encode_sums());
  }
  std::vector<KeyedSums::Entry> expected_entries;
  for (const auto& [key, sum] : expected_sums) expected_entries.push_back({key, sum});
  EXPECT_TRUE(std::ranges::equal(sums.combine_terms(), expected_entries));
}

TEST(QueueTableTest, WaitIsTheServiceTimeOfThoseAheadLessTheWalk) {
  const QueueTable table(encode_queue(200), kCapacities.size());
  const auto compute_service_cost = [](float count) {
    return count / kCapacities[kPassage] * kTypicalSpeedMmPerS;
  };
  EXPECT_NEAR(table.compute_wait(kPassage, 5000), compute_service_cost(100) - 5000, 1000);
  EXPECT_NEAR(table.compute_wait(kPassage, 50000), compute_service_cost(200) - 50000, 1000);
  EXPECT_EQ(table.compute_wait(kPassage, 140000), 0);
  EXPECT_EQ(table.compute_wait(0, 5000), 0);
  EXPECT_NEAR(decode_toll(table.toll_bytes), compute_service_cost(200) - 10000, 2000);
}

TEST(QueueTableTest, StandingCrowdCostsMoreThanItsServiceTime) {
  const auto get_toll = [](float speed_share) {
    return decode_toll(QueueTable(encode_queue(40, speed_share), kCapacities.size()).toll_bytes);
  };
  EXPECT_GT(get_toll(0), 4 * get_toll(1));
}

TEST(QueueTableTest, FindsTheRowOfEachPassageAmongMany) {
  const std::vector<float> capacities(200, 1);
  const auto get_count = [](uint32_t passage) {
    return passage % 3 == 0 && passage / 40 != 2 ? 10 + passage : 0;
  };
  KeyedSums sums;
  for (uint32_t passage = 0; passage < capacities.size(); ++passage) {
    if (get_count(passage) > 0) add_queue_sample(passage, 0, 1, get_count(passage), sums);
  }
  const QueueTable table(encode_queue_table(sums.combine_terms(), capacities, {}, TollUpdate::kReplace),
                         capacities.size());
  for (uint32_t passage = 0; passage < capacities.size(); ++passage)
    EXPECT_NEAR(table.compute_wait(passage, 2000), std::max(get_count(passage) * 1340.0 - 2000, 0.0), 250);
}

TEST(QueueTableTest, FindsRowsAtTheEndsOfPagesAndNoneInEmptyPages) {
  const std::vector<float> capacities(4097, 1);
  const std::vector<uint32_t> queued_passages = {511, 512, 1023, 2048, 2049, 4096};
  KeyedSums sums;
  for (const uint32_t passage : queued_passages) add_queue_sample(passage, 0, 1, passage, sums);
  const QueueTable table(encode_queue_table(sums.combine_terms(), capacities, {}, TollUpdate::kReplace),
                         capacities.size());
  for (uint32_t passage = 0; passage < capacities.size(); ++passage) {
    const bool has_queue = std::ranges::binary_search(queued_passages, passage);
    EXPECT_NEAR(table.compute_wait(passage, 2000), has_queue ? passage * 1340.0 - 2000 : 0, 250) << passage;
  }
}

TEST(QueueTableTest, FreeFlowHasNoBytes) {
  EXPECT_TRUE(encode_queue(10).empty());
  EXPECT_TRUE(QueueTable({}, kCapacities.size()).is_empty());
}

TEST(QueueTableTest, AnnouncedTollsTakeEffectAtTheNextAnnouncement) {
  const Bytes tolls = QueueTable(encode_queue(200), kCapacities.size()).toll_bytes;
  const Bytes announcing = encode_queue(200, 1, {}, TollUpdate::kAnnounce);
  const Bytes keeping = encode_queue(100, 1, announcing, TollUpdate::kKeep);
  const QueueTable kept(keeping, kCapacities.size());
  EXPECT_TRUE(kept.toll_bytes.empty());
  EXPECT_EQ(kept.announced_toll_bytes, tolls);
  EXPECT_EQ(kept.compute_wait(kPassage, 9000),
            QueueTable(encode_queue(100), kCapacities.size()).compute_wait(kPassage, 9000));
  const QueueTable applied(encode_queue(0, 1, keeping, TollUpdate::kAnnounce), kCapacities.size());
  EXPECT_EQ(applied.toll_bytes, tolls);
  EXPECT_NEAR(decode_toll(applied.announced_toll_bytes), decode_toll(tolls) / 2.0, 250);
}

TEST(QueueTableTest, RejectsTruncatedBytesAndUnknownPassages) {
  const Bytes bytes = encode_queue(200);
  EXPECT_THROW(QueueTable(ByteSpan(bytes).first(bytes.size() - 1), kCapacities.size()), CorruptDataError);
  EXPECT_THROW(QueueTable(bytes, kPassage), CorruptDataError);
}

}  // namespace
}  // namespace throng
