#include <gmock/gmock.h>

#include "storage/segment_store.h"
#include "support/temporary_directory.h"

namespace throng {
namespace {

constexpr uint64_t kRun = 7;
constexpr auto kGeneration = Generation(3);
constexpr uint64_t kRegion = 42;

Bytes make_frame(Epoch epoch, Tick tick, RecordKind kind) {
  const Record record{{kRegion, kind}, {1, 2, 3}};
  return encode_frame({kRun, kGeneration, epoch, tick}, {&record, 1});
}

TEST(RefilledRecordsTest, ARefilledRecordReplacesADamagedOriginalOfAnotherKind) {
  const TemporaryDirectory directory;
  FileSystem& file_system = get_system_file_system();
  Bytes originals = make_frame(Epoch(1), 0, RecordKind::kSnapshot);
  append_bytes(originals, make_frame(Epoch(1), 1, RecordKind::kDelta));
  originals.back() ^= 1;
  file_system.replace_file(directory.get_path() / "state-000001.segment", originals);
  SegmentStore store(file_system, directory.get_path(), kRun);
  store.append_frame(make_frame(kRefillEpoch, 1, RecordKind::kSnapshot));
  store.sync_frames();

  std::set<uint64_t> regions = {kRegion};
  const std::vector<Frame> frames = store.take_whole_records(kGeneration, 1, regions);
  ASSERT_EQ(frames.size(), 1);
  EXPECT_EQ(frames[0].header.epoch, kRefillEpoch);
  EXPECT_THAT(regions, testing::IsEmpty());
  EXPECT_THAT(store.list_spans(), testing::ElementsAre(RecordSpan{kGeneration, kRegion, 0, 0},
                                                       RecordSpan{kGeneration, kRegion, 1, 1}));
}

}  // namespace
}  // namespace throng
