#include "storage/record_range.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <random>

#include "entity/tally.h"
#include "storage/entity_codec.h"
#include "support/temporary_directory.h"

namespace throng {
namespace {

// J10. The HTTP API answers an UnavailableError with status 503, which asks the client to repeat the request.
TEST(KnownIssueTest, ARangeOfRecordsOver64MiBIsAnInputError) {
  constexpr uint64_t kRun = 7;
  constexpr auto kGeneration = Generation(1);
  constexpr uint64_t kRegion = 42;
  std::mt19937 random(1);
  std::vector<Entity> entities(50'000);
  for (Entity& entity : entities) {
    const auto draw_coordinate = [&] { return static_cast<int32_t>(random() % kMaxCoordinateMm); };
    entity = {.id = static_cast<EntityId>(random() >> 2)};
    entity.position = {draw_coordinate(), draw_coordinate(), draw_coordinate()};
  }
  Record record{{kRegion, RecordKind::kSnapshot, static_cast<uint32_t>(entities.size()),
                 summarize_entities(entities).digest}};
  encode_snapshot(entities, record.payload);
  const TemporaryDirectory directory;
  SegmentStore store(get_system_file_system(), directory.get_path(), kRun);
  const auto last_tick = static_cast<Tick>((64 << 20) / record.payload.size());
  for (Tick tick = 0; tick <= last_tick; ++tick)
    store.append_frame(encode_frame({kRun, kGeneration, Epoch(1), tick}, {&record, 1}));
  store.sync_frames();

  const RecordRangeQuery query{kGeneration, {0, last_tick}, kNoTick};
  EXPECT_NONFATAL_FAILURE(EXPECT_THROW(read_record_ranges(store, query, {&kRegion, 1}), InputError),
                          "exceed 67108864 bytes");
}

}  // namespace
}  // namespace throng
