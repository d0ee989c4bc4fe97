#include "query/run_transfer.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "storage/untrusted_history.h"

namespace throng {
namespace {

constexpr uint64_t kTransferredRun = 2;

/// `frame_count` frames of tick 0, each with `record_count` empty snapshots.
Bytes encode_empty_frames(size_t frame_count, size_t record_count) {
  const Bytes frame = encode_frame({kTransferredRun, Generation{1}}, std::vector<Record>(record_count));
  Bytes frames;
  for (size_t index = 0; index < frame_count; ++index) append_bytes(frames, frame);
  return frames;
}

void expect_refusal(FrameAudit audit, const Bytes& frames, const std::string& message) {
  EXPECT_THAT([&] { audit.add_frames(NodeId{0}, frames); },
              testing::ThrowsMessage<CorruptDataError>(testing::HasSubstr(message)));
}

TEST(RunTransfer, APartWithTooManyFramesOrRecordsIsRefused) {
  FrameAudit audit(kTransferredRun, Generation{1}, 0);
  expect_refusal(audit, encode_empty_frames(kMaxUploadedBatchTickCount + 1, 1), "more than 4096 frames");
  expect_refusal(audit, encode_empty_frames(1, kMaxUploadedPartRecordCount + 1), "more than 262144 records");
  expect_refusal(audit, encode_empty_frames(1, 0), "no state record");
  const Bytes largest_part = encode_empty_frames(kMaxUploadedBatchTickCount,
                                                 kMaxUploadedPartRecordCount / kMaxUploadedBatchTickCount);
  audit.add_frames(NodeId{0}, largest_part);
  audit.add_frames(NodeId{0}, largest_part);
  expect_refusal(audit, largest_part, "tick 0 has more records");
}

// H3.
TEST(KnownIssueTest, AnUploadedRecordThatDoesNotDecodeIsRefused) {
  FrameAudit audit(kTransferredRun, Generation{1}, 0);
  const Record record{{.entity_count = 1}, {0xff, 0xff, 0xff}};
  const Bytes frame = encode_frame({kTransferredRun, Generation{1}}, {&record, 1});
  EXPECT_NONFATAL_FAILURE(EXPECT_THROW(audit.add_frames(NodeId{0}, frame), CorruptDataError),
                          "throws nothing");
}

/// Each region has an empty state and a density at each tick.
class EmptyRegionSource final : public RecordSource {
 public:
  std::vector<Bytes> read_record_ranges(const RecordRangeQuery& query,
                                        std::span<const RegionPlacement> regions) override {
    if (has_changed_layout) throw InputError("the tick has no such region");
    std::vector<Bytes> ranges;
    for (const RegionPlacement& region : regions) {
      std::vector<Record> records;
      for (Tick tick = query.ticks.first_tick; tick <= query.ticks.last_tick; ++tick) {
        records.push_back({{region.key, RecordKind::kSnapshot}});
        records.push_back({{region.key, RecordKind::kDensity}});
      }
      ranges.push_back(encode_frame({}, records));
    }
    return ranges;
  }
  std::vector<std::vector<Entity>> read_regions(Generation, Tick, std::span<const RegionPlacement>,
                                                const Box3&) override {
    throw std::logic_error("a transfer reads no entities");
  }
  std::vector<Bytes> read_densities(Generation, Tick, std::span<const RegionPlacement>) override {
    throw std::logic_error("a transfer reads no single densities");
  }
  std::shared_ptr<const World> load_world() override { throw std::logic_error("a transfer reads no world"); }

  bool has_changed_layout = false;
};

TEST(RunTransfer, ThePartsOfManyEmptyRegionsAreWithinTheLimits) {
  constexpr Tick kRunTickCount = 1000;
  HistoryBatch batch{.layouts = {{}}, .commits = {{kRunTickCount - 1}}};
  for (Tick tick = 0; tick < kRunTickCount; ++tick) batch.ticks.push_back({.tick = tick});
  for (uint64_t key = 0; key < 140; ++key)
    batch.layouts[0].regions.push_back({.key = key, .box = kEverywhere});
  History history;
  history.apply_batch(encode_history_batch(batch));
  const auto source = make_run_reader(
      {}, {}, [&](const auto& visit) { visit(history); }, std::make_shared<EmptyRegionSource>());
  const TransferStart start{kTransferredRun, Generation{1}, 0, 1};
  AuditingTarget target(start);
  Tick copied_tick_count = 0;
  transfer_run(*source, start, target, [&](Tick tick_count, Tick) { copied_tick_count = tick_count; });
  EXPECT_EQ(copied_tick_count, kRunTickCount);
}

TEST(RunTransfer, ALayoutThatARecomputationReplacesMakesTheSourceUnavailable) {
  History history;
  history.apply_batch(encode_history_batch(
      {.ticks = {{}}, .layouts = {{.regions = {{.box = kEverywhere}}}}, .commits = {{}}}));
  const auto records = std::make_shared<EmptyRegionSource>();
  records->has_changed_layout = true;
  const auto source = make_run_reader({}, {}, [&](const auto& visit) { visit(history); }, records);
  const TransferStart start{kTransferredRun, Generation{1}, 0, 1};
  AuditingTarget target(start);
  EXPECT_THAT([&] { transfer_run(*source, start, target, [](Tick, Tick) {}); },
              testing::ThrowsMessage<UnavailableError>(testing::HasSubstr("has changed during the copy")));
}

}  // namespace
}  // namespace throng
