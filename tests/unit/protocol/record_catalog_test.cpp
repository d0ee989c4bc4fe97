#include "protocol/coordinator/archive/record_catalog.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace throng {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

constexpr Generation kGeneration{1};
constexpr uint64_t kRegion = 7;

TEST(RecordCatalogTest, FindsALongCopyThatStartsBeforeShorterOnes) {
  const RecordCatalog catalog(
      {{NodeId(1), {{kGeneration, kRegion, 0, 500}, {kGeneration, kRegion + 1, 0, 900}}},
       {NodeId(2), {{kGeneration, kRegion, 100, 100}, {kGeneration, kRegion, 200, 600}}},
       {NodeId(3), {{kGeneration, kRegion - 1, 0, 900}}}});
  const auto find_holders = [&](Tick tick) {
    return catalog.find_holders(kGeneration, tick, {.key = kRegion});
  };
  EXPECT_THAT(find_holders(150), ElementsAre(NodeId(1)));
  EXPECT_THAT(find_holders(500), UnorderedElementsAre(NodeId(1), NodeId(2)));
  EXPECT_THAT(find_holders(501), ElementsAre(NodeId(2)));
  EXPECT_THAT(find_holders(601), IsEmpty());
}

TEST(RecordCatalogTest, ATickOfAThinnedRegionHasOnlyItsOwnCopies) {
  std::vector<RecordSpan> spans;
  for (Tick tick = 0; tick < 100'000; tick += 100) spans.push_back({kGeneration, kRegion, tick, tick});
  const RecordCatalog catalog({{NodeId(1), spans}, {NodeId(2), spans}});
  EXPECT_EQ(catalog.find_near_copies({kGeneration, kRegion, 50'000, 50'000}).size(), 2);
  EXPECT_EQ(catalog.find_near_copies({kGeneration, kRegion, 50'001, 50'200}).size(), 4);
}

}  // namespace
}  // namespace throng
