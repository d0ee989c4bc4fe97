#include "query/tick_replayer.h"

#include <gtest/gtest.h>

#include "compiler/compiler.h"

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

TEST(TickReplayer, RefusesAResultWithAnotherDigestThanTheCommittedOne) {
  const auto run = std::make_shared<ThinnedRun>(2);
  ++run->batch.ticks[60].state.digest.low;
  const std::unique_ptr<RunReader> reader = open_thinned_run(run);
  EXPECT_THROW(reader->read_entities(60, {{0, 0, 0}, {1, 1, 1}}), CorruptDataError);
  EXPECT_TRUE(reader->read_entities(61, kEverywhere) == run->states[61]);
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
