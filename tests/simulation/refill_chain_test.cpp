// A store combines the records of several refills in one chain, so each combination must decode.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "protocol/coordinator/execution/refill_planner.h"
#include "protocol/node/store/region_replay.h"
#include "simulation/simulator/reference_run.h"
#include "storage/chain.h"
#include "storage/frame_layout.h"
#include "storage/segment_store.h"
#include "support/temporary_directory.h"

namespace throng {
namespace {

constexpr RunId kRun = 1;
constexpr auto kEarlierGeneration = Generation(1);
constexpr auto kLaterGeneration = Generation(2);
constexpr Tick kLastTick = 120;
constexpr Tick kBoundaryTick = 80;
constexpr uint64_t kRegionCount = 8;

/// A run whose records are all lost. Its regions are narrow, so that entities cross their borders.
class RefillChainTest : public testing::Test {
 protected:
  void commit_ticks(Generation generation, const TickRange& ticks) {
    HistoryBatch batch{.generation = generation, .layouts = {make_layout(ticks.first_tick)}};
    for (Tick tick = ticks.first_tick; tick <= ticks.last_tick; ++tick)
      batch.ticks.emplace_back(reference_.get_summary(tick)).generation = generation;
    history_->apply_batch(encode_history_batch(batch));
  }

  void clear_history() { history_ = std::make_shared<SharedHistory>(History()); }

  /// Returns the frames of the ticks up to `last_tick`; none if the planner refuses them.
  Bytes refill_ticks(Tick last_tick) {
    RefillInputs inputs{history_, std::make_shared<RecordCatalog>(),
                        std::make_shared<Model>(reference_.get_world(), reference_.get_definition())};
    inputs.lineage.Add(kRun);
    try {
      RegionReplay replay(inputs.model, plan_refill(inputs, {.ticks = {0, last_tick}}).request, {});
      while (!replay.is_finished()) replay.compute_tick(pool_);
      return replay.take_frames();
    } catch (const UnavailableError&) {
      return {};
    }
  }

  void store_frames(ByteSpan frames) {
    visit_frames(frames, [this](ByteSpan frame) { store_.append_frame(frame); });
    store_.sync_frames();
  }

  /// Of the records that the store lists as copies.
  size_t count_decodable_records() const {
    size_t record_count = 0;
    for (const RecordSpan& span : store_.list_spans()) {
      for (Tick tick = span.first_tick; tick <= span.last_tick; ++tick) {
        try {
          decode_chain(store_.read_chains(span.generation, tick, {&span.region, 1})[0]);
          ++record_count;
        } catch (const CorruptDataError& error) {
          ADD_FAILURE() << "tick " << tick << " is listed, but " << error.what();
          break;
        }
      }
    }
    return record_count;
  }

 private:
  /// Divides the initial entities evenly along the x axis.
  Layout make_layout(Tick first_tick) const {
    std::vector<Entity> entities = reference_.list_entities(0, kEverywhere);
    std::ranges::sort(entities, {}, [](const Entity& entity) { return entity.position.x; });
    Layout layout{.first_tick = first_tick};
    for (uint64_t index = 0; index < kRegionCount; ++index) {
      Box3& box = layout.regions.emplace_back(RegionPlacement{.key = index + 1, .box = kEverywhere}).box;
      if (index == 0) continue;
      box.min.x = entities[index * entities.size() / kRegionCount].position.x;
      layout.regions[index - 1].box.max.x = box.min.x;
    }
    return layout;
  }

  const ReferenceRun& reference_ = get_test_run(1);
  std::shared_ptr<SharedHistory> history_ = std::make_shared<SharedHistory>(History());
  ThreadPool pool_{1};
  const TemporaryDirectory directory_;
  SegmentStore store_{get_system_file_system(), directory_.get_path(), kRun};
};

TEST_F(RefillChainTest, ListedRecordsDecodeAfterALaterGenerationReplacesTheStartOfTheirChain) {
  commit_ticks(kEarlierGeneration, {0, kLastTick});
  const Bytes first_refill = refill_ticks(kLastTick);
  commit_ticks(kLaterGeneration, {0, kBoundaryTick - 1});
  // The first refill's frames arrive last, as a repair from a node that has returned.
  store_frames(refill_ticks(kBoundaryTick + 1));
  store_frames(first_refill);
  EXPECT_GE(count_decodable_records(), kRegionCount * (kLastTick + 1));
}

TEST_F(RefillChainTest, TicksBeforeAReplacedChainStartAreRefilled) {
  commit_ticks(kEarlierGeneration, {0, kLastTick});
  commit_ticks(kLaterGeneration, {0, kBoundaryTick - 1});
  store_frames(refill_ticks(kBoundaryTick - 1));
  EXPECT_EQ(count_decodable_records(), kRegionCount * kBoundaryTick);
}

TEST_F(RefillChainTest, ABlockWithAscendingGenerationsIsRefilled) {
  commit_ticks(kEarlierGeneration, {0, kBoundaryTick - 1});
  commit_ticks(kLaterGeneration, {kBoundaryTick, kLastTick});
  store_frames(refill_ticks(kLastTick));
  EXPECT_EQ(count_decodable_records(), kRegionCount * (kLastTick + 1));
}

using RefillChainKnownIssueTest = RefillChainTest;

TEST_F(RefillChainKnownIssueTest, TicksAfterAReplacedChainStartAreRefilled) {
  commit_ticks(kEarlierGeneration, {0, kLastTick});
  commit_ticks(kLaterGeneration, {0, kBoundaryTick - 1});
  store_frames(refill_ticks(kLastTick));
  const size_t record_count = count_decodable_records();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(record_count, kRegionCount * (kLastTick + 1)), "record_count");
}

TEST_F(RefillChainKnownIssueTest, ChainsThatAnEarlierReleaseHasCombinedAreListedOnlyIfTheyDecode) {
  // With this history, the planner starts the chains at kBoundaryTick, as that release did after a
  // replacement.
  commit_ticks(Generation(0), {0, kBoundaryTick - 1});
  commit_ticks(kEarlierGeneration, {kBoundaryTick, kLastTick});
  store_frames(refill_ticks(kBoundaryTick + 1));
  clear_history();
  commit_ticks(kEarlierGeneration, {0, kLastTick});
  store_frames(refill_ticks(kLastTick));
  testing::TestPartResultArray decoding_failures;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&decoding_failures);
    count_decodable_records();
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(decoding_failures.size(), 0), "decoding_failures");
}

}  // namespace
}  // namespace throng
