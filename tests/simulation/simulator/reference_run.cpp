#include "simulation/simulator/reference_run.h"

#include <array>
#include <cmath>

#include "reference/reference_simulation.h"
#include "support/compiled_world.h"

namespace throng {
namespace {

constexpr std::array<const char*, kTestScenarioCount> kScenarios = {
    // Two opposing crowds in a hall, which empties before its duration.
    R"yaml(
duration: 60
levels: [{id: hall, elevation: 0, walkable: "POLYGON ((0 0, 24 0, 24 14, 0 14, 0 0))"}]
exits:
  - {id: first, level: hall, area: "POLYGON ((23 2, 24 2, 24 12, 23 12, 23 2))"}
  - {id: second, level: hall, area: "POLYGON ((0 2, 1 2, 1 12, 0 12, 0 2))"}
profiles: [{id: runner, speed: {uniform: [1.6, 2.4]}}]
groups:
  - {id: west, level: hall, area: "POLYGON ((2 3, 9 3, 9 11, 2 11, 2 3))", count: 22, profile: runner, exits: [first]}
  - {id: east, level: hall, area: "POLYGON ((15 3, 22 3, 22 11, 15 11, 15 3))", count: 14, profile: runner, exits: [second]}
)yaml",
    // Two floors with a surge of births, a door and a closure; it ends at its duration.
    R"yaml(
duration: 22
levels:
  - {id: ground, elevation: 0, walkable: "POLYGON ((0 0, 30 0, 30 16, 0 16, 0 0))"}
  - {id: upper, elevation: 3, walkable: "POLYGON ((0 0, 10 0, 10 16, 0 16, 0 0))"}
connectors:
  - {id: stair, kind: stairs, from: {level: upper, edge: [[10, 6], [10, 10]]}, to: {level: ground, edge: [[16, 6], [16, 10]]}}
doors: [{id: gate, level: ground, line: [[22, 0], [22, 16]]}]
exits:
  - {id: first, level: ground, area: "POLYGON ((29 6, 30 6, 30 10, 29 10, 29 6))"}
  - {id: second, level: ground, area: "POLYGON ((24 15, 28 15, 28 16, 24 16, 24 15))"}
groups: [{id: staff, level: upper, area: "POLYGON ((3 3, 9 3, 9 13, 3 13, 3 3))", count: 14, start_delay: {uniform: [0, 3]}}]
sources: [{id: train, level: ground, area: "POLYGON ((17 1, 20 1, 20 4, 17 4, 17 1))", count: 40, start: 2, end: 9}]
events: [{time: 8, close: second}, {time: 12, open: second}]
)yaml",
    // A street that pedestrians cross, so that entities of the wide band change owners.
    R"yaml(
duration: 18
levels: [{id: square, elevation: 0, walkable: "POLYGON ((0 0, 20 0, 20 24, 0 24, 0 0))"}]
exits:
  - {id: first, level: square, area: "POLYGON ((2 23, 9 23, 9 24, 2 24, 2 23))"}
  - {id: second, level: square, area: "POLYGON ((13 23, 18 23, 18 24, 13 24, 13 23))"}
groups: [{id: crowd, level: square, area: "POLYGON ((2 1, 18 1, 18 7, 2 7, 2 1))", count: 28}]
roads: [{id: street, level: square, line: "LINESTRING (-50 13, 70 13)", lanes: 1, speed_limit: 13.9}]
vehicles: [{id: cars, count: 6, from: [-50, 13], to: [70, 13], start: 0, end: 12}]
)yaml",
};

constexpr const char* kCrowdScenario = R"yaml(
duration: 18
levels: [{id: hall, elevation: 0, walkable: "POLYGON ((0 0, 48 0, 48 36, 0 36, 0 0))"}]
exits:
  - {id: first, level: hall, area: "POLYGON ((47 14, 48 14, 48 18, 47 18, 47 14))"}
  - {id: second, level: hall, area: "POLYGON ((0 0, 4 0, 4 1, 0 1, 0 0))"}
groups: [{id: crowd, level: hall, area: "POLYGON ((6 1, 46 1, 46 35, 6 35, 6 1))", count: 4000}]
)yaml";

RunDefinition define_run(const World& world) {
  RunDefinition definition = make_run_definition(world);
  definition.model_version = kModelVersion;
  return definition;
}

}  // namespace

ReferenceRun::ReferenceRun(std::shared_ptr<const World> world, RunDefinition definition, bool keeps_entities)
    : world_(std::move(world)), definition_(std::move(definition)) {
  const Model model(world_, definition_);
  ThreadPool pool(1);
  for (ReferenceSimulation simulation(model, pool);; simulation.advance_tick()) {
    summaries_.push_back(simulation.get_summary());
    if (keeps_entities) entities_.push_back(simulation.collect_entities());
    if (simulation.is_finished()) break;
  }
}

std::vector<Entity> ReferenceRun::list_entities(Tick tick, const Box3& box) const {
  std::vector<Entity> entities;
  std::ranges::copy_if(entities_.at(tick), std::back_inserter(entities),
                       [&](const Entity& entity) { return box.contains(entity.position); });
  return entities;
}

StateSummary ReferenceRun::summarize_cell(Tick tick, CellKey key) const {
  return summarize_entities(
      list_entities(tick, make_root_cell(world_->get_bounds()).get_descendant(key).box));
}

RunRequest ReferenceRun::make_fork_request(RunId run, RunOptions options, RunId parent, Tick tick) const {
  options.retained_tick_count = 0;
  return {run, definition_, options, ForkOrigin{{parent}, tick}};
}

const ReferenceRun& get_test_run(size_t scenario, uint32_t variant) {
  static std::map<std::pair<size_t, uint32_t>, std::unique_ptr<ReferenceRun>> runs;
  std::unique_ptr<ReferenceRun>& run = runs[{scenario, variant}];
  if (!run) {
    const auto world = compile_test_world(kScenarios.at(scenario));
    RunDefinition definition = define_run(*world);
    definition.seed = variant;
    run = std::make_unique<ReferenceRun>(world, std::move(definition));
  }
  return *run;
}

const ReferenceRun& get_crowd_run() {
  static const auto world = compile_test_world(kCrowdScenario);
  static const ReferenceRun run(world, define_run(*world));
  return run;
}

std::unique_ptr<ReferenceRun> make_closure_run(const ReferenceRun& parent, Tick tick) {
  RunDefinition definition = parent.get_definition();
  add_closure(definition, *parent.get_world(), "first", tick);
  return std::make_unique<ReferenceRun>(parent.get_world(), std::move(definition));
}

std::unique_ptr<ReferenceRun> make_square_run(uint32_t agent_count, Tick last_tick, double area_per_agent) {
  const auto world =
      compile_test_world(fmt::format(R"yaml(
levels: [{{id: square, elevation: 0, walkable: "POLYGON ((0 0, {0} 0, {0} {0}, 0 {0}, 0 0))"}}]
exits: [{{id: first, level: square, area: "POLYGON ((0 0, 1 0, 1 {0}, 0 {0}, 0 0))"}}]
groups: [{{id: crowd, level: square, area: "POLYGON ((2 0, {0} 0, {0} {0}, 2 {0}, 2 0))", count: {1}}}]
)yaml",
                                     std::ceil(std::sqrt(agent_count * area_per_agent)), agent_count));
  RunDefinition definition = define_run(*world);
  definition.last_tick = last_tick;
  return std::make_unique<ReferenceRun>(world, std::move(definition), false);
}

}  // namespace throng
