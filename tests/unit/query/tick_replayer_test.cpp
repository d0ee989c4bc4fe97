#include "query/tick_replayer.h"

#include <gtest/gtest.h>

#include <future>
#include <latch>

#include "compiler/compiler.h"
#include "storage/entity_codec.h"
#include "storage/run_directory.h"
#include "storage/stored_tick_count.h"
#include "support/temporary_directory.h"

namespace throng {
namespace {

constexpr Tick kTickCount = 200;
constexpr Tick kIntervalTicks = 50;

/// A run of which only the multiples of kIntervalTicks are stored, each as one region.
class ThinnedRun final : public RecordSource {
 public:
  /// Each test has its own `seed`, because equal definitions share a cached replay.
  explicit ThinnedRun(uint64_t seed) {
    ThreadPool pool(1);
    world_ =
        make_world(compile_world(load_scenario(THRONG_SOURCE_DIRECTORY "/examples/two-floors.yaml"), pool));
    definition = make_run_definition(*world_);
    definition.model_version = kModelVersion;
    definition.seed = seed;
    const Model model(world_, definition);
    for (ReferenceSimulation simulation(model, pool); states.size() < kTickCount; simulation.advance_tick()) {
      batch.ticks.push_back(simulation.get_summary());
      states.push_back(simulation.collect_entities());
    }
  }

  std::vector<std::vector<Entity>> read_regions(Generation, Tick tick, std::span<const RegionPlacement>,
                                                const Box3&) override {
    read_ticks.push_back(tick);
    return {states.at(tick)};
  }
  std::vector<Bytes> read_densities(Generation, Tick, std::span<const RegionPlacement>) override {
    throw std::logic_error("the test reads no stored density");
  }
  std::vector<Bytes> read_record_ranges(const RecordRangeQuery&, std::span<const RegionPlacement>) override {
    throw std::logic_error("the test reads no record range");
  }
  std::shared_ptr<const World> load_world() override { return world_; }
  uint64_t get_replay_cache_key() const override { return cache_key; }

  uint64_t cache_key = 0;
  RunDefinition definition;
  HistoryBatch batch{.layouts = {{.regions = {{.box = kEverywhere}}}},
                     .commits = {{kTickCount - 1}},
                     .retention = {1, kIntervalTicks, kTickCount}};
  std::vector<std::vector<Entity>> states;
  std::vector<Tick> read_ticks;

 private:
  std::shared_ptr<const World> world_;
};

std::unique_ptr<RunReader> open_thinned_run(const std::shared_ptr<ThinnedRun>& run) {
  const auto history = std::make_shared<History>();
  history->apply_batch(encode_history_batch(run->batch));
  return make_run_reader(
      run->definition, parse_catalog(run->load_world()->get_catalog_bytes()),
      [history](const auto& use_history) { use_history(*history); }, run);
}

TEST(TickReplayer, ContinuesWithinAnIntervalAndOtherwiseStartsAtTheRetainedTick) {
  const auto run = std::make_shared<ThinnedRun>(1);
  const std::unique_ptr<RunReader> reader = open_thinned_run(run);
  for (const Tick tick : {151, 151, 199, 170, 1, 49, 51})
    EXPECT_TRUE(reader->read_entities(tick, kEverywhere) == run->states[tick]) << tick;
  EXPECT_EQ(run->read_ticks, (std::vector<Tick>{150, 150, 0, 50}));
}

TEST(TickReplayer, RecomputesTheTicksThatADirectoryLosesToThinningAfterItIsOpened) {
  constexpr uint64_t kRun = 1;
  const auto run = std::make_shared<ThinnedRun>(20);
  const TemporaryDirectory temporary;
  const std::filesystem::path directory = temporary.get_path() / "run";
  create_run_directory(directory, {kRun, run->definition}, *run->load_world());
  SegmentStore store(get_system_file_system(),
                     get_segment_directory(get_nodes_directory(directory) / "0", kRun), kRun);
  for (const TickSummary& summary : run->batch.ticks) {
    const std::vector<Entity>& entities = run->states[summary.tick];
    std::vector<Record> records = {
        {{0, RecordKind::kSnapshot, static_cast<uint32_t>(entities.size()), summary.state.digest}}};
    encode_snapshot(entities, records[0].payload);
    if (summary.tick % kIntervalTicks == 0) records.push_back({{0, RecordKind::kRetained}});
    store.append_frame(
        encode_frame({.run = kRun, .generation = summary.generation, .tick = summary.tick}, records));
  }
  const auto append_batch = [&](const HistoryBatch& batch) {
    store.append_frame(encode_history_frame(kRun, encode_history_batch(batch)));
    store.close_segments();
  };
  run->batch.retention.thinned_tick_count = 0;
  append_batch(run->batch);
  const auto committed_count = StoredTickCount::locate_committed_count(directory);
  committed_count.raise_count(150);
  const std::array readers = {open_run_directory(directory), open_run_directory(directory)};
  EXPECT_TRUE(readers[0]->read_entities(60, kEverywhere) == run->states[60]);

  committed_count.raise_count(kTickCount);
  store.thin_frames(kTickCount, {});
  EXPECT_THROW(readers[0]->read_entities(61, kEverywhere), UnavailableError);
  append_batch({.sequence = 1, .retention = {1, kIntervalTicks, kTickCount}});
  EXPECT_TRUE(readers[0]->read_entities(61, kEverywhere) == run->states[61]);
  EXPECT_EQ(readers[0]->get_progress().committed_tick_count, 150);
  EXPECT_FALSE(readers[1]->read_density(60).empty());
}

TEST(TickReplayer, RefusesARangeOfRecordsWithAThinnedTick) {
  const auto run = std::make_shared<ThinnedRun>(21);
  const std::unique_ptr<RunReader> reader = open_thinned_run(run);
  for (const TickRange ticks : {TickRange{99, 100}, {50, 100}, {100, 101}})
    EXPECT_THROW(reader->read_record_ranges(ticks, std::array{uint64_t{0}}), InputError);
}

TEST(TickReplayer, RefusesAResultWithAnotherDigestThanTheCommittedOne) {
  const auto run = std::make_shared<ThinnedRun>(2);
  ++run->batch.ticks[60].state.digest.low;
  const std::unique_ptr<RunReader> reader = open_thinned_run(run);
  EXPECT_THROW(reader->read_entities(60, {{0, 0, 0}, {1, 1, 1}}), CorruptDataError);
  EXPECT_TRUE(reader->read_entities(61, kEverywhere) == run->states[61]);
}

/// Computes until it is interrupted.
class HungReplay final : public Replay {
 public:
  explicit HungReplay(std::latch& start_latch) : start_latch_(start_latch) {}

  ReplayResult compute_tick(ReplayRequest) override {
    start_latch_.count_down();
    is_interrupted_.wait(false);
    throw CorruptDataError("the process has ended");
  }
  void interrupt_computation() override {
    is_interrupted_ = true;
    is_interrupted_.notify_all();
  }

 private:
  std::latch& start_latch_;
  std::atomic<bool> is_interrupted_ = false;
};

TEST(TickReplayer, AWaitingRequestPreemptsHungReplays) {
  const auto run = std::make_shared<ThinnedRun>(9);
  const std::unique_ptr<RunReader> reader = open_thinned_run(run);
  std::array<std::latch, 2> start_latches = {std::latch(1), std::latch(1)};
  std::vector<std::future<void>> hung_reads;
  for (const uint64_t key : {0, 1}) {
    hung_reads.push_back(std::async(std::launch::async, [&, key] {
      const ReplaySource source{[&] { return std::make_unique<HungReplay>(start_latches[key]); }, key, {}};
      EXPECT_THROW(replay_entities(*reader, source, 51, kEverywhere), UnavailableError);
    }));
    start_latches[key].wait();
  }
  // The first waits for a free entry, and the others for that of their own run.
  for (const uint64_t key : {2, 0, 1}) {
    const ReplaySource source{[&] { return make_local_replay(run->load_world(), run->definition); }, key};
    EXPECT_TRUE(replay_entities(*reader, source, 51, kEverywhere) == run->states[51]);
  }
}

TEST(TickReplayer, AReplayWithoutAStartHasTheStateOfTickZero) {
  const auto run = std::make_shared<ThinnedRun>(10);
  EXPECT_EQ(make_local_replay(run->load_world(), run->definition)->compute_tick({}).state,
            run->batch.ticks[0].state);
}

TEST(TickReplayer, RunsWithDifferentCacheKeysShareNoSimulation) {
  const auto run = std::make_shared<ThinnedRun>(4);
  const auto uploaded_run = std::make_shared<ThinnedRun>(4);
  uploaded_run->cache_key = 1;
  // The uploaded states are consistent with the definition from tick 50 on, but lack an agent.
  std::vector<Entity>& entities = uploaded_run->states[50];
  entities.erase(std::ranges::find_if(entities, &Entity::is_agent));
  uploaded_run->batch.ticks[50].state = summarize_entities(entities);
  const Model model(run->load_world(), run->definition);
  ThreadPool pool(1);
  ReferenceSimulation simulation(model, pool, false,
                                 read_simulation_start(*open_thinned_run(uploaded_run), 50));
  simulation.advance_tick();
  uploaded_run->batch.ticks[51] = simulation.get_summary();
  EXPECT_TRUE(open_thinned_run(uploaded_run)->read_entities(51, kEverywhere) ==
              simulation.collect_entities());
  EXPECT_TRUE(open_thinned_run(run)->read_entities(52, kEverywhere) == run->states[52]);
}

TEST(TickReplayer, RefusesAnotherModelVersionButReadsItsRetainedTicks) {
  const auto run = std::make_shared<ThinnedRun>(3);
  ++run->definition.model_version;
  const std::unique_ptr<RunReader> reader = open_thinned_run(run);
  EXPECT_THROW(reader->read_entities(60, kEverywhere), InputError);
  EXPECT_TRUE(reader->read_entities(50, kEverywhere) == run->states[50]);
}

}  // namespace
}  // namespace throng
