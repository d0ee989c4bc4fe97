#include "protocol/common/tick_share.h"

#include <gtest/gtest.h>

namespace throng {
namespace {

std::vector<TickShare> decode_all_shares(ByteSpan bytes) {
  std::vector<TickShare> shares;
  decode_tick_shares(bytes, [&](const TickShare& share) { shares.push_back(share); });
  return shares;
}

TickShare make_share(Tick tick, uint64_t seed) {
  const auto draw = [&] { return mix_bits(++seed); };
  TickShare share{{tick, {}, {draw(), draw(), draw(), {draw(), draw()}}}, draw(), draw()};
  TickSummary& summary = share.summary;
  summary.tally = {draw(), draw(), draw(), draw(), draw(), draw(), {}, {}, {}, draw(), {-5, 7, INT64_MIN},
                   draw()};
  summary.tally.exit_counts.add_count(tick, 2);
  summary.tally.door_counts.add_count(0);
  summary.tally.door_counts.add_count(UINT32_MAX, UINT32_MAX);
  summary.tally.cohort_removal_counts.add_count(3);
  for (uint64_t* const value :
       {&summary.candidate_count, &summary.ghost_count, &summary.ghost_bytes, &summary.stored_bytes})
    *value = draw();
  return share;
}

TEST(TickShareTest, DecodesEveryField) {
  const std::vector shares = {make_share(7, 0), make_share(8, 100), TickShare{{9}}, make_share(500, 200)};
  EXPECT_EQ(decode_all_shares(encode_tick_shares(shares)), shares);
}

TEST(TickShareTest, AnUnchangedShareTakesThreeBytes) {
  std::vector<TickShare> shares = {make_share(7, 0)};
  shares[0].summary.tally = {};
  const size_t first_size = encode_tick_shares(shares).size();
  ++shares.emplace_back(TickShare(shares[0])).summary.tick;
  EXPECT_EQ(encode_tick_shares(shares).size(), first_size + 3);
}

TEST(TickShareTest, RefusesATruncatedShareAndAnUnknownField) {
  Bytes bytes = encode_tick_shares(std::vector{make_share(7, 0)});
  bytes.pop_back();
  EXPECT_THROW(decode_all_shares(bytes), CorruptDataError);
  bytes = {1};
  append_varint(bytes, uint64_t{1} << 40);
  EXPECT_THROW(decode_all_shares(bytes), CorruptDataError);
}

}  // namespace
}  // namespace throng
