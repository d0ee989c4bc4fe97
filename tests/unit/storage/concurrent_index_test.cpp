// A store's indexes are built on a reading thread, and no write waits for that.

#include <gmock/gmock.h>

#include <future>

#include "storage/history.h"
#include "storage/segment_store.h"
#include "support/temporary_directory.h"

namespace throng {
namespace {

constexpr uint64_t kRun = 7;
constexpr Generation kGeneration{3};
constexpr uint64_t kRegion = 42;

/// The system's, with a callback before each file is opened for reading.
class ObservedFileSystem final : public FileSystem {
 public:
  using Path = std::filesystem::path;

  std::unique_ptr<ReadFile> open_file(const Path& path) override {
    if (std::this_thread::get_id() == thread_id_ && handle_open) handle_open();
    return system_.open_file(path);
  }
  std::unique_ptr<AppendFile> create_file(const Path& path) override { return system_.create_file(path); }
  void replace_file(const Path& path, ByteSpan bytes) override { system_.replace_file(path, bytes); }
  void sync_file(const Path& path) override { system_.sync_file(path); }
  void evict_cached_pages(const Path& path) override { system_.evict_cached_pages(path); }
  MappedBytes map_file(const Path& path) override { return system_.map_file(path); }
  MappedBytes map_file_copy(const Path& path) override { return system_.map_file_copy(path); }
  uint64_t get_file_size(const Path& path) override { return system_.get_file_size(path); }
  bool has_path(const Path& path) override { return system_.has_path(path); }
  std::vector<std::string> list_directory(const Path& path) override { return system_.list_directory(path); }
  void remove_path(const Path& path) override { system_.remove_path(path); }
  uint64_t get_available_bytes(const Path& path) override { return system_.get_available_bytes(path); }

  /// Only the constructing thread calls it.
  std::function<void()> handle_open;

 private:
  FileSystem& system_ = get_system_file_system();
  const std::thread::id thread_id_ = std::this_thread::get_id();
};

class ConcurrentIndexTest : public testing::Test {
 protected:
  SegmentStore open_store() { return {file_system_, directory_.get_path(), kRun}; }

  /// A state record, a repair copy of it, and a history batch.
  void append_tick(SegmentStore& store) {
    const Record record{{kRegion, RecordKind::kSnapshot}};
    for (const Epoch epoch : {Epoch{1}, kRepairEpoch})
      store.append_frame(encode_frame({kRun, kGeneration, epoch, tick_count_}, std::span(&record, 1)));
    store.append_frame(encode_history_frame(
        kRun, encode_history_batch({.generation = kGeneration, .sequence = tick_count_})));
    store.sync_frames();
    ++tick_count_;
  }

  /// Has another thread append a tick while `read` waits to open each of its first files. Returns the count
  /// of the appends that could not finish meanwhile.
  size_t count_blocked_appends(SegmentStore& store, const std::function<void()>& read) {
    const Tick first_tick = tick_count_;
    std::future<void> blocked_append;
    file_system_.handle_open = [&] {
      if (blocked_append.valid() || tick_count_ >= first_tick + 10) return;
      auto append = std::async(std::launch::async, [&] { append_tick(store); });
      if (append.wait_for(kAppendTimeout) == std::future_status::timeout) {
        blocked_append = std::move(append);
      } else {
        append.get();
      }
    };
    read();
    file_system_.handle_open = nullptr;
    if (blocked_append.valid()) blocked_append.wait();
    EXPECT_GT(tick_count_, first_tick);
    return blocked_append.valid() ? 1 : 0;
  }

  void check_all_ticks(const SegmentStore& store) const {
    const auto is_whole = testing::ElementsAre(RecordSpan{kGeneration, kRegion, 0, tick_count_ - 1});
    EXPECT_THAT(store.list_spans(), is_whole);
    EXPECT_THAT(store.list_repair_spans(kAllTicks), is_whole);
    EXPECT_EQ(store.read_history_batches(store.list_history_batches(0), 0).size(), tick_count_);
    for (Tick tick = 0; tick < tick_count_; ++tick)
      EXPECT_EQ(store.read_frames(kGeneration, tick, [](const RecordHeader&) { return true; }).size(), 2);
    EXPECT_TRUE(store.has_all_segments());
  }

  void SetUp() override {
    SegmentStore store = open_store();
    while (tick_count_ < 5) append_tick(store);
  }

  static constexpr std::chrono::seconds kAppendTimeout{120};

  TemporaryDirectory directory_;
  ObservedFileSystem file_system_;
  Tick tick_count_ = 0;
};

TEST_F(ConcurrentIndexTest, TheFirstListingOfTheRecordsBlocksNoWrite) {
  SegmentStore store = open_store();
  EXPECT_EQ(count_blocked_appends(store, [&] { store.list_spans(); }), 0);
  check_all_ticks(store);
}

TEST_F(ConcurrentIndexTest, TheFirstListingOfTheHistoryBlocksNoWrite) {
  SegmentStore store = open_store();
  EXPECT_EQ(
      count_blocked_appends(store, [&] { store.read_history_batches(store.list_history_batches(0), 0); }), 0);
  check_all_ticks(store);
}

TEST_F(ConcurrentIndexTest, TheListingAfterTheRemovalOfARepairSegmentBlocksNoWrite) {
  SegmentStore store = open_store();
  check_all_ticks(store);
  FrameLog& log = *store.list_repair_logs().front();
  log.drop_segments(log.find_segments(kGeneration, {0, 0}));
  const Tick removed_count = tick_count_;
  EXPECT_EQ(count_blocked_appends(store, [&] { store.list_spans(); }), 0);
  EXPECT_THAT(store.list_spans(), testing::ElementsAre(RecordSpan{kGeneration, kRegion, 0, tick_count_ - 1}));
  EXPECT_THAT(store.list_repair_spans(kAllTicks),
              testing::ElementsAre(RecordSpan{kGeneration, kRegion, removed_count, tick_count_ - 1}));
}

TEST_F(ConcurrentIndexTest, AWriteReadsNoStoredSegment) {
  SegmentStore store = open_store();
  size_t open_count = 0;
  file_system_.handle_open = [&] { ++open_count; };
  append_tick(store);
  // The sync of each of the three logs checks its new segment.
  EXPECT_EQ(std::exchange(open_count, 0), 3);
  check_all_ticks(store);
}

}  // namespace
}  // namespace throng
