#include "protocol/common/inventory_codec.h"

#include <gtest/gtest.h>

namespace throng {
namespace {

TEST(InventoryCodecTest, TheRetainedTicksOfALongRunTakeFewBytes) {
  std::vector<RecordSpan> spans;
  for (const uint64_t region : {7, 9}) {
    for (Tick tick = 0; tick < 200'000; tick += tick == 5000 ? 600 : 200)
      spans.push_back({Generation(3), region, tick, tick});
    spans.push_back({Generation(3), region, 200'000, 201'234});
  }
  spans.push_back({Generation(4), 9, 5, 6});
  wire::Spans message = compress_spans(spans);
  EXPECT_EQ(parse_spans(message), spans);
  EXPECT_LT(message.ByteSizeLong(), spans.size() / 4);
  EXPECT_TRUE(parse_spans(compress_spans({})).empty());

  message.set_repeat_counts(0, 1'000'000);
  EXPECT_THROW(parse_spans(message), CorruptDataError);
  message.mutable_repeat_counts()->RemoveLast();
  EXPECT_THROW(parse_spans(message), CorruptDataError);
}

}  // namespace
}  // namespace throng
