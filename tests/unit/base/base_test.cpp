#include <gtest/gtest.h>

#include <numeric>

#include "base/bytes.h"
#include "base/hash.h"
#include "base/thread_pool.h"

namespace throng {
namespace {

TEST(Bytes, VarintsRoundTripAndTruncationThrows) {
  Bytes bytes;
  for (const uint64_t value : {0ULL, 127ULL, 128ULL, ~0ULL}) append_varint(bytes, value);
  ByteReader reader(bytes);
  for (const uint64_t value : {0ULL, 127ULL, 128ULL, ~0ULL}) EXPECT_EQ(reader.read_varint(), value);
  EXPECT_THROW(reader.read_varint(), CorruptDataError);
}

TEST(Hash, SumCarriesAndTextRoundTrips) {
  Hash128 sum{~0ULL, 1};
  sum += {2, 3};
  EXPECT_EQ(sum, (Hash128{1, 5}));
  EXPECT_EQ(parse_hash(format_hash(sum)), sum);
  EXPECT_THROW(parse_hash("12"), CorruptDataError);
}

TEST(ThreadPool, RunsEachItemOnceAndRethrows) {
  ThreadPool pool(4);
  for (size_t item_count = 0; item_count < 300; ++item_count) {
    std::vector<int> call_counts(item_count);
    pool.run_loop(item_count, [&](size_t item, size_t) { ++call_counts[item]; });
    EXPECT_EQ(call_counts, std::vector<int>(item_count, 1));
  }
  EXPECT_THROW(pool.run_loop(10, [](size_t item, size_t) { throw InputError("item {}", item); }), InputError);
}

}  // namespace
}  // namespace throng
