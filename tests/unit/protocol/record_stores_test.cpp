#include "protocol/node/store/record_stores.h"

#include <gmock/gmock.h>

#include "protocol/node/store/record_scrubber.h"
#include "storage/frame_layout.h"
#include "storage/run_directory.h"
#include "support/temporary_directory.h"

namespace throng {
namespace {

using enum RecordKind;

/// A source node whose records of one region and tick are in several frames.
class RecordStoresTest : public testing::Test {
 protected:
  static constexpr RunId kRun = 7;
  static constexpr auto kGeneration = Generation(3);
  static constexpr uint64_t kRegion = 42;
  static constexpr Tick kTick = 50;

  static Bytes encode_records(const std::vector<RecordKind>& kinds) {
    std::vector<Record> records;
    records.reserve(kinds.size());
    for (const RecordKind kind : kinds)
      records.push_back({{kRegion, kind}, kind == kRetained ? Bytes() : Bytes{1, 2, 3}});
    return encode_frame({kRun, kGeneration, Epoch(1), kTick}, records);
  }

  /// Each frame is the only one of its segment. The path of the last segment is returned.
  std::filesystem::path write_segments(const std::vector<Bytes>& frames) {
    std::filesystem::path path;
    for (const Bytes& frame : frames) {
      path = get_segment_directory(source_directory_.get_path(), kRun) /
             fmt::format("retained-{:06}.segment", ++segment_count_);
      file_system_.replace_file(path, frame);
    }
    return path;
  }

  /// Repairs the region on an empty node, thins that node's store, and expects all records to remain.
  void expect_copy_survives_thinning() {
    Lineage lineage;
    lineage.Add(kRun);
    Bytes frames;
    EXPECT_EQ(source_.copy_frames(lineage, {kGeneration, kTick, {kRegion}}, true, frames), 0);
    const TemporaryDirectory target_directory;
    SegmentStore target(file_system_, target_directory.get_path(), kRun);
    visit_frames(frames, [&](ByteSpan frame) { target.append_frame(frame); });
    target.sync_frames();
    target.thin_frames(kTick + 1, {});
    std::vector<RecordKind> kinds;
    for (const Frame& frame : target.read_frames(kGeneration, kTick, [](const auto&) { return true; })) {
      for (const Record& record : frame.records) kinds.push_back(record.header.kind);
    }
    EXPECT_THAT(kinds, testing::UnorderedElementsAre(kSnapshot, kDensity, kRetained));
  }

  FileSystem& file_system_ = get_system_file_system();
  TemporaryDirectory source_directory_;
  RecordStores source_{file_system_, {source_directory_.get_path()}};
  int segment_count_ = 0;
};

TEST_F(RecordStoresTest, ACopyStaysRetainedIfTheFirstFrameHasADamagedSnapshot) {
  Bytes damaged_frame = encode_records({kRetained, kDensity, kSnapshot});
  damaged_frame.back() ^= 1;
  write_segments({damaged_frame, encode_records({kRetained, kDensity, kSnapshot})});
  expect_copy_survives_thinning();
}

TEST_F(RecordStoresTest, ACopyStaysRetainedIfTheFirstFrameHasADamagedDensity) {
  Bytes damaged_frame = encode_records({kSnapshot, kRetained, kDensity});
  damaged_frame.back() ^= 1;
  write_segments({damaged_frame, encode_records({kSnapshot, kRetained, kDensity})});
  expect_copy_survives_thinning();
}

// The repair of earlier releases has stored such frames.
TEST_F(RecordStoresTest, ACopyReunitesASnapshotWithItsMarker) {
  write_segments({encode_records({kRetained, kDensity}), encode_records({kSnapshot})});
  expect_copy_survives_thinning();
}

TEST_F(RecordStoresTest, AScrubUnlistsARegionWithADensityAndNoReadableState) {
  Bytes state_frame = encode_records({kSnapshot});
  const std::filesystem::path path = write_segments({encode_records({kRetained, kDensity}), state_frame});
  const std::shared_ptr<SegmentStore> store = source_.get_own_store(kRun);
  ASSERT_EQ(store->list_spans().size(), 1);
  // The first byte of the directory.
  state_frame[sizeof(FramePrefix)] ^= 1;
  file_system_.replace_file(path, state_frame);
  verify_records(*store);
  EXPECT_THAT(store->list_spans(), testing::IsEmpty());
}

}  // namespace
}  // namespace throng
