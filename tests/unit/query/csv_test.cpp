#include "query/csv.h"

#include <gtest/gtest.h>

namespace throng {
namespace {

TEST(Csv, QuotesSeparatorsAndDisarmsFormulas) {
  EXPECT_EQ(escape_csv_field("fans-1"), "fans-1");
  EXPECT_EQ(escape_csv_field("a,\"b\"\n"), "\"a,\"\"b\"\"\n\"");
  EXPECT_EQ(escape_csv_field("=1+1"), "'=1+1");
  EXPECT_EQ(escape_csv_field("@SUM(A1,A2)"), "\"'@SUM(A1,A2)\"");
}

}  // namespace
}  // namespace throng
