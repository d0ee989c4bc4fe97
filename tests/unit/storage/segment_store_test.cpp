#include "storage/segment_store.h"

#include <gmock/gmock.h>

#include <future>

#include "entity/tally.h"
#include "storage/chain.h"
#include "storage/entity_codec.h"
#include "storage/history.h"
#include "support/temporary_directory.h"

namespace throng {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kRun = 7;
constexpr Generation kGeneration = make_generation(Incarnation{1'800'000'000}, 3);
constexpr uint64_t kRegion = 42;
constexpr Tick kTickCount = 12;
constexpr Tick kSnapshotInterval = 5;

std::vector<Entity> make_state(Tick tick) {
  return {{.id = 1, .position = {static_cast<int32_t>(100 * tick), 5, 0}, .vx = 100},
          {.id = 2, .timer = tick}};
}

Bytes make_frame(Tick tick, uint64_t run = kRun) {
  const std::vector<Entity> state = make_state(tick);
  const bool is_snapshot = tick % kSnapshotInterval == 0;
  Record record{{kRegion, is_snapshot ? RecordKind::kSnapshot : RecordKind::kDelta, 2,
                 summarize_entities(state).digest}};
  if (!is_snapshot) encode_changes(make_state(tick - 1), state, {}, record.payload);
  encode_snapshot(is_snapshot ? state : std::vector<Entity>(), record.payload);
  return encode_frame({run, kGeneration, Epoch{1}, tick}, std::span(&record, 1));
}

std::vector<Frame> read_chain(const SegmentStore& store, Generation generation, Tick tick) {
  return store.read_chains(generation, tick, {&kRegion, 1}).at(0);
}

class SegmentStoreTest : public testing::Test {
 protected:
  SegmentStore open_store() { return {get_system_file_system(), directory_.get_path(), kRun}; }

  /// Stores all ticks, and returns the contents of the segment.
  Bytes write_segment() {
    SegmentStore store = open_store();
    for (Tick tick = 0; tick < kTickCount; ++tick) store.append_frame(make_frame(tick));
    store.sync_frames();
    return get_system_file_system().read_file(segment_path_);
  }

  /// Checks that every tick that can be read is right, and returns how many can.
  Tick count_readable_ticks() {
    const SegmentStore store = open_store();
    Tick count = 0;
    for (Tick tick = 0; tick < kTickCount; ++tick) {
      const std::vector<Frame> chain = read_chain(store, kGeneration, tick);
      if (chain.empty()) continue;
      EXPECT_EQ(decode_chain(chain), make_state(tick));
      ++count;
    }
    return count;
  }

  void overwrite_segment(ByteSpan bytes) {
    get_system_file_system().remove_path(segment_path_);
    get_system_file_system().create_file(segment_path_)->append_bytes(bytes);
  }

  TemporaryDirectory directory_;
  std::filesystem::path segment_path_ = directory_.get_path() / "state-000001.segment";
};

TEST_F(SegmentStoreTest, ReadsEveryTickAfterReopening) {
  write_segment();
  EXPECT_EQ(count_readable_ticks(), kTickCount);
  EXPECT_THAT(read_chain(open_store(), Generation(kGeneration + 1), 0), IsEmpty());
  EXPECT_THAT(read_chain(open_store(), kGeneration, kTickCount), IsEmpty());
}

TEST_F(SegmentStoreTest, AFlippedBitLosesOnlyTheTicksUpToTheNextSnapshot) {
  Bytes bytes = write_segment();
  for (uint8_t& byte : bytes) {
    byte ^= 0x10;
    overwrite_segment(bytes);
    byte ^= 0x10;
    EXPECT_THAT(count_readable_ticks(),
                testing::AllOf(testing::Lt(kTickCount), testing::Ge(kTickCount - kSnapshotInterval)));
  }
}

TEST_F(SegmentStoreTest, TruncationKeepsTheCompleteFrames) {
  const Bytes bytes = write_segment();
  size_t frame_end = 0;
  for (Tick tick = 0; tick < kTickCount; ++tick) {
    frame_end += make_frame(tick).size();
    overwrite_segment(ByteSpan(bytes).first(frame_end - 1));
    EXPECT_EQ(count_readable_ticks(), tick);
  }
}

TEST_F(SegmentStoreTest, ListsNoFrameBeforeItsSync) {
  // The first listing builds the indices, and later ones use the updates.
  for (const bool is_listed_before : {false, true}) {
    SegmentStore store(get_system_file_system(),
                       segment_path_.parent_path() / std::to_string(is_listed_before), kRun);
    const auto expect_nothing_listed = [&] {
      EXPECT_THAT(store.list_spans(), IsEmpty());
      EXPECT_TRUE(store.list_history_batches().empty());
      EXPECT_THAT(read_chain(store, kGeneration, 0), IsEmpty());
    };
    if (is_listed_before) expect_nothing_listed();
    store.append_frame(make_frame(0));
    store.append_frame(encode_history_frame(kRun, encode_history_batch({kGeneration, 0})));
    expect_nothing_listed();
    store.sync_frames();
    EXPECT_THAT(store.list_spans(), ElementsAre(RecordSpan{kGeneration, kRegion, 0, 0}));
    EXPECT_FALSE(store.list_history_batches().empty());
  }
}

TEST_F(SegmentStoreTest, RecomputedTicksAreThinnedAlthoughRecentOnesPrecedeThem) {
  SegmentStore store = open_store();
  store.thin_frames(100, {});
  for (const Tick tick : {100, 101, 0, 1}) store.append_frame(make_frame(tick));
  store.thin_frames(100, {});
  EXPECT_THAT(read_chain(store, kGeneration, 1), IsEmpty());
  EXPECT_EQ(read_chain(store, kGeneration, 101).size(), 2U);
}

TEST_F(SegmentStoreTest, SpansFollowAppendsInAnyOrder) {
  SegmentStore store = open_store();
  for (const Tick tick : {4, 6, 7, 10}) store.append_frame(make_frame(tick));
  store.sync_frames();
  EXPECT_THAT(store.list_spans(), ElementsAre(RecordSpan{kGeneration, kRegion, 10, 10}));
  for (const Tick tick : {5, 9, 8, 8}) store.append_frame(make_frame(tick));
  store.sync_frames();
  EXPECT_THAT(store.list_spans(), ElementsAre(RecordSpan{kGeneration, kRegion, 5, 10}));
}

TEST_F(SegmentStoreTest, SpansIncludeTheRecordsThatAreAppendedDuringTheFirstListing) {
  constexpr Tick kStoredCount = 2000;
  constexpr Tick kAppendedCount = 20;
  SegmentStore store = open_store();
  for (Tick tick = 0; tick < kStoredCount; ++tick) store.append_frame(make_frame(tick));
  store.sync_frames();
  auto listing = std::async(std::launch::async, [&] { return store.list_spans(); });
  for (Tick tick = kStoredCount; tick < kStoredCount + kAppendedCount; ++tick) {
    store.append_frame(make_frame(tick));
    store.sync_frames();
  }
  EXPECT_THAT(listing.get(), ElementsAre(testing::Field(&RecordSpan::first_tick, 0)));
  EXPECT_THAT(store.list_spans(),
              ElementsAre(RecordSpan{kGeneration, kRegion, 0, kStoredCount + kAppendedCount - 1}));
}

TEST_F(SegmentStoreTest, ListsSomeTicksWithoutReadingTheOthers) {
  constexpr Tick kStoredCount = 2000;
  SegmentStore store = open_store();
  for (Tick tick = 0; tick < kStoredCount; ++tick) {
    if (tick != 1505) store.append_frame(make_frame(tick));
  }
  store.sync_frames();
  store.mark_unreadable({kGeneration, 1521, kRegion});
  // The first span starts within one step of the search for the snapshot of tick 1502.
  const auto is_near = testing::AllOf(testing::Ge(1502 - kSnapshotIntervalTicks), testing::Le(1500));
  EXPECT_THAT(store.list_spans({1502, 1531}),
              ElementsAre(testing::FieldsAre(kGeneration, kRegion, is_near, 1504),
                          RecordSpan{kGeneration, kRegion, 1510, 1520},
                          RecordSpan{kGeneration, kRegion, 1525, 1531}));
  EXPECT_THAT(store.list_spans({1506, 1509}), IsEmpty());
  // From now on the index answers.
  EXPECT_EQ(store.list_spans().size(), 3);
  EXPECT_THAT(store.list_spans({1506, 1509}), IsEmpty());
  EXPECT_THAT(store.list_spans({1520, 1524}), ElementsAre(RecordSpan{kGeneration, kRegion, 1510, 1520}));
  EXPECT_EQ(store.get_max_generation(), kGeneration);
}

TEST_F(SegmentStoreTest, FindsFramesOfManyBlocksThatWereAppendedOutOfOrder) {
  constexpr Tick kFrameCount = 2003;
  SegmentStore store = open_store();
  for (Tick index = 0; index < kFrameCount; ++index) {
    store.append_frame(make_frame(index * 37 % kFrameCount));
    if (index % 100 == 2) store.sync_frames();
    // A read must not hide the frames that follow it.
    store.read_frames(kGeneration, 0, [](const RecordHeader&) { return true; });
  }
  const SegmentStore reopened = open_store();
  for (const SegmentStore* reader : {&std::as_const(store), &reopened}) {
    EXPECT_THAT(reader->list_spans(), ElementsAre(RecordSpan{kGeneration, kRegion, 0, kFrameCount - 1}));
    for (Tick tick = 0; tick < kFrameCount; ++tick)
      ASSERT_EQ(decode_chain(read_chain(*reader, kGeneration, tick)), make_state(tick));
  }
}

TEST_F(SegmentStoreTest, ListsHistoryBatchesAsIntervalsWithoutThoseThatFailVerification) {
  SegmentStore store = open_store();
  for (const uint32_t sequence : {3, 2, 0, 1})
    store.append_frame(encode_history_frame(kRun, encode_history_batch({kGeneration, sequence})));
  store.sync_frames();
  const BatchSet keys(BatchInterval(make_batch_key(kGeneration, 0), make_batch_key(kGeneration, 4)));
  EXPECT_TRUE(store.list_history_batches() == keys);
  segment_path_.replace_filename("history-000001.segment");
  Bytes bytes = get_system_file_system().read_file(segment_path_);
  bytes.back() ^= 1;
  overwrite_segment(bytes);
  EXPECT_EQ(store.read_history_batches(keys).size(), 3);
  EXPECT_TRUE(store.list_history_batches() == keys - make_batch_key(kGeneration, 1));
}

TEST_F(SegmentStoreTest, OrdersHistoryBatchesByIncarnationAndThenByCounter) {
  const std::vector generations = {make_generation(Incarnation{0}, UINT32_MAX),
                                   make_generation(Incarnation{1}, 9), make_generation(Incarnation{2}, 1)};
  SegmentStore store = open_store();
  for (const size_t index : {2, 0, 1})
    store.append_frame(encode_history_frame(kRun, encode_history_batch({generations[index], 0})));
  store.sync_frames();
  std::vector<Generation> listed_generations;
  for (const BatchInterval& interval : open_store().list_history_batches())
    listed_generations.push_back(get_batch_generation(interval.lower()));
  EXPECT_EQ(listed_generations, generations);
}

TEST_F(SegmentStoreTest, SpansOmitARecordThatFailedVerification) {
  Bytes bytes = write_segment();
  bytes[make_frame(0).size() + make_frame(1).size() - 1] ^= 1;
  overwrite_segment(bytes);
  SegmentStore store = open_store();
  EXPECT_THAT(store.list_spans(), ElementsAre(RecordSpan{kGeneration, kRegion, 0, 11}));
  EXPECT_THAT(read_chain(store, kGeneration, 3), IsEmpty());
  EXPECT_THAT(store.list_spans(),
              ElementsAre(RecordSpan{kGeneration, kRegion, 0, 0}, RecordSpan{kGeneration, kRegion, 5, 11}));
  store.append_frame(make_frame(1));
  store.sync_frames();
  EXPECT_THAT(store.list_spans(), ElementsAre(RecordSpan{kGeneration, kRegion, 0, 11}));
  EXPECT_EQ(decode_chain(read_chain(store, kGeneration, 3)), make_state(3));
}

TEST_F(SegmentStoreTest, RefusesDamagedFramesAndOtherRuns) {
  SegmentStore store = open_store();
  EXPECT_THROW(store.append_frame(make_frame(0, kRun + 1)), CorruptDataError);
  Bytes frame = make_frame(0);
  frame.back() ^= 1;
  EXPECT_THROW(store.append_frame(frame), CorruptDataError);
  EXPECT_THAT(store.list_spans(), IsEmpty());
}

}  // namespace
}  // namespace throng
