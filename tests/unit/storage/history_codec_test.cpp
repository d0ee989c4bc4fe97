#include "storage/history_codec.h"

#include <gtest/gtest.h>

namespace throng {
namespace {

TEST(HistoryCodec, CompressesACongestionTable) {
  TickSummary summary;
  for (uint64_t index = 0; index < 10'000; ++index) summary.congestion_table.push_back(mix_bits(index) % 16);
  stored::TickSummary message;
  write_summary(summary, message);
  EXPECT_LT(message.ByteSizeLong(), 6000);
  EXPECT_EQ(read_summary(message), summary);
}

TEST(HistoryCodec, ReadsTheRawCongestionTableOfAnEarlierRelease) {
  const Bytes field_21 = {0xAA, 0x01, 3, 7, 8, 9};
  EXPECT_EQ(decode_summary(field_21).congestion_table, (Bytes{7, 8, 9}));
}

}  // namespace
}  // namespace throng
