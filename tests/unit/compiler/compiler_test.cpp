#include <gmock/gmock.h>

#include <cmath>
#include <fstream>

#include "importer/city/city.h"
#include "support/temporary_directory.h"
#include "world_checks.h"

namespace throng {
namespace {

using testing::ElementsAre;

Scenario load_example() {
  return load_scenario(THRONG_SOURCE_DIRECTORY "/examples/two-floors.yaml");
}

TEST(Compiler, CompilesTheTwoFloorExample) {
  const auto world = compile_test_world(load_example());
  expect_valid_mesh(*world);
  expect_valid_placement(*world, 1);
  const Mesh& mesh = world->get_mesh();
  // The lower half of the stair has less than 2 m of headroom.
  EXPECT_NEAR(measure_surface(mesh, 0), 60 * 40 - 4 * 3, 1e-9);
  EXPECT_NEAR(measure_surface(mesh, 1), 28 * 40 + 2 * 3, 1e-9);
  EXPECT_NEAR(measure_surface(mesh, 2), 8 * 3, 1e-9);
  EXPECT_EQ(compute_elevation(mesh.surfaces[2], {32000, 11000}), 3000);
  EXPECT_EQ(measure_door(*world, 0), 3000);
  EXPECT_THAT(mesh.get_areas(mesh.find_cell(0, {50000, 5000})), ElementsAre(2));
}

TEST(Compiler, OutputDoesNotDependOnTheThreadCount) {
  const Scenario scenario = generate_city({.agent_count = 200000, .surge_count = 50000, .seed = 3});
  const auto world = compile_test_world(scenario, 1);
  EXPECT_EQ(hash_bytes(world->get_file().get_bytes()),
            hash_bytes(compile_test_world(scenario, 4)->get_file().get_bytes()));
  expect_valid_mesh(*world);
  expect_valid_placement(*world, 1);
}

TEST(Compiler, QuantileTablesFollowTheirDistributions) {
  const auto world =
      compile_test_world(fmt::format("levels: [{{id: a, walkable: {0}}}]\nexits: [{{id: b, area: {0}}}]\n"
                                     "profiles: [{{id: p, speed: {{normal: [1.3, 0.2], min: 0.3, max: 2.3}}, "
                                     "radius: {{uniform: [0.1, 0.2]}}}}]\n"
                                     "groups: [{{id: c, area: {0}, count: 1, profile: p, start_delay: "
                                     "{{lognormal: [30, 0.5], min: 30, max: 900}}}}]",
                                     format_rectangle(0, 0, 9, 9)));
  const Population& population = world->get_population();
  const Cohort& cohort = population.cohorts[0];
  const auto get_quantile = [&](const QuantileTable& table, double probability) {
    return population.sample_table(table, static_cast<uint64_t>(probability * 0x1p64));
  };
  EXPECT_EQ(get_quantile(cohort.speed_mm_per_s, 0.5), 1300);
  EXPECT_NEAR(get_quantile(cohort.speed_mm_per_s, 0.97725), 1700, 1);
  EXPECT_EQ(get_quantile(cohort.radius_mm, 0.25), 125);
  EXPECT_EQ(cohort.max_radius_mm, 200U);
  EXPECT_EQ(get_quantile(cohort.start_delay_ticks, 0), 300);
  // 68.27% of the upper half of a normal distribution is within one sigma.
  EXPECT_NEAR(get_quantile(cohort.start_delay_ticks, 0.6827), 300 * std::exp(0.5), 1);
  double sum = 0;
  for (EntityId id = 0; id < 100000; ++id) sum += population.draw_speed_mm_per_s(cohort, 7, id);
  EXPECT_NEAR(sum / 100000, 1300, 3);
}

TEST(Compiler, ATinySpreadBeyondABoundGivesThatBound) {
  const auto world = compile_test_world(
      fmt::format("levels: [{{id: a, walkable: {0}}}]\nexits: [{{id: b, area: {0}}}]\n"
                  "profiles: [{{id: p, speed: {{normal: [0.05, 1e-300], min: 0.2, max: 5}}}}]\n"
                  "groups: [{{id: c, area: {0}, count: 1, profile: p}}]",
                  format_rectangle(0, 0, 9, 9)));
  const Population& population = world->get_population();
  for (const uint64_t bits : {uint64_t{0}, UINT64_MAX / 2, UINT64_MAX})
    EXPECT_EQ(population.sample_table(population.cohorts[0].speed_mm_per_s, bits), 200);
}

TEST(Compiler, RefusesARoadOfOver1000Km) {
  std::string line = "[0, 0]";
  for (int leg = 1; leg <= 11; ++leg) line += fmt::format(", [{}, {}]", leg % 2 * 100'000, leg * 5000);
  const std::string scenario = fmt::format(
      "levels: [{{id: a, walkable: {0}}}]\nexits: [{{id: b, area: {0}}}]\n"
      "vehicles: [{{id: v, count: 1, from: [0, 0], to: [100000, 55000]}}]\n"
      "roads: [{{id: r, line: [{1}]}}]",
      format_rectangle(0, 0, 9, 9), line);
  EXPECT_THAT([&] { compile_test_world(scenario); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("longer than 1000 km")));
}

TEST(Compiler, DistantBoundsDoNotStretchTheTails) {
  const auto world = compile_test_world(
      fmt::format("levels: [{{id: a, walkable: {0}}}]\nexits: [{{id: b, area: {0}}}]\n"
                  "profiles: [{{id: p, speed: {{normal: [1.3, 0.2], min: 0.05, max: 5}}}}]\n"
                  "groups: [{{id: c, area: {0}, count: 1, profile: p, start_delay: "
                  "{{lognormal: [600, 0.5], min: 0, max: 100000}}}}]",
                  format_rectangle(0, 0, 9, 9)));
  const Population& population = world->get_population();
  const Cohort& cohort = population.cohorts[0];
  for (int step = -500; step <= 500; ++step) {
    const double deviation = step / 100.0;
    const auto bits = static_cast<uint64_t>(std::erfc(-deviation / std::sqrt(2)) * 0x1p63);
    ASSERT_NEAR((population.sample_table(cohort.speed_mm_per_s, bits) - 1300) / 200.0, deviation, 0.011);
    ASSERT_NEAR(std::log(population.sample_table(cohort.start_delay_ticks, bits) / 6000.0) / 0.5, deviation,
                0.011);
  }
  EXPECT_GE(population.sample_table(cohort.speed_mm_per_s, 0), 50);
  EXPECT_LE(population.sample_table(cohort.speed_mm_per_s, UINT64_MAX),
            world->get_header().max_speed_mm_per_s);
}

TEST(WorldFile, MapsFromDiskAndRejectsTruncation) {
  const auto world = compile_test_world(load_example());
  const ByteSpan bytes = world->get_file().get_bytes();
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "world";
  std::ofstream(path, std::ios::binary) << view_as_text(bytes);
  EXPECT_EQ(make_run_definition(*open_world(path)), make_run_definition(*world));
  for (const size_t size : {size_t{0}, size_t{5}, size_t{100}, bytes.size() - 1}) {
    EXPECT_THROW(make_world({bytes.begin(), bytes.begin() + size}), CorruptDataError);
  }
}

TEST(Catalog, RoundTripsAndRejectsTruncation) {
  const auto world = compile_test_world(load_example());
  const ByteSpan bytes = world->get_catalog_bytes();
  const Catalog catalog = parse_catalog(bytes);
  EXPECT_THAT(catalog.exit_ids, ElementsAre("east", "north"));
  EXPECT_EQ(catalog.cohorts.at(2).id, "cars");
  EXPECT_EQ(parse_catalog_header(bytes).cohorts.size(), 3U);
  EXPECT_EQ(catalog.bounds, world->get_bounds());
  EXPECT_TRUE(std::ranges::equal(serialize_catalog(catalog), bytes));
  for (size_t size = 0; size < bytes.size(); ++size)
    EXPECT_THROW(parse_catalog(bytes.first(size)), CorruptDataError);
}

TEST(RunDefinition, AddedClosureOverridesLaterOpenEvents) {
  const auto world = compile_test_world(load_example());
  RunDefinition definition = make_run_definition(*world);
  const ClosureSchedule original(definition);
  EXPECT_FALSE(original.get_state(999).is_closed(0));
  EXPECT_TRUE(original.get_state(1000).is_closed(0));
  EXPECT_FALSE(original.get_state(2000).is_closed(0));
  EXPECT_EQ(original.get_states().size(), 2U);

  add_closure(definition, *world, "east", 1505);
  add_closure(definition, *world, "stair-1", 0);
  const ClosureSchedule variant(definition);
  EXPECT_THAT(variant.get_state(0).list_closed(), ElementsAre(world->get_mesh().surfaces[2].closable));
  EXPECT_THAT(variant.get_state(5000).list_closed(), ElementsAre(0, 3));
  EXPECT_THAT(definition.added_closures, ElementsAre("east@150.5", "stair-1@0"));
  EXPECT_THROW(add_closure(definition, *world, "platform", 0), InputError);
  EXPECT_EQ(parse_run_definition(serialize_run_definition(definition)), definition);
  EXPECT_THROW(parse_run_definition("{\"seed\": 1}"), CorruptDataError);
}

}  // namespace
}  // namespace throng
