#include <gmock/gmock.h>

#include <cmath>
#include <numbers>
#include <random>

#include "support/crowd_invariants.h"
#include "support/grouped_step.h"
#include "support/seed_range.h"

namespace throng {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

/// A street along the x axis of a rotated frame, with two lanes and an exit at its far end.
struct RotatedStreet {
  double angle = 0;
  double length_m = 200;
  double sidewalk_widths_m[2] = {1.5, 1.5};

  std::string format_point(double x, double y) const {
    return fmt::format("[{}, {}]", x * std::cos(angle) - y * std::sin(angle),
                       x * std::sin(angle) + y * std::cos(angle));
  }

  std::string format_box(double min_x, double min_y, double max_x, double max_y) const {
    return fmt::format("[{0}, {1}, {2}, {3}, {0}]", format_point(min_x, min_y), format_point(max_x, min_y),
                       format_point(max_x, max_y), format_point(min_x, max_y));
  }

  /// A source on the part of the street from 0 to `end_m`.
  std::string format_source(int number, double end_m, const std::string& keys) const {
    return fmt::format("- {{id: s{}, area: {}, {}}}\n", number, format_box(1, -20, end_m, 20), keys);
  }

  std::string format_scenario(const std::string& sources) const {
    return fmt::format(
        "levels: [{{id: ground, walkable: {}}}]\nexits: [{{id: out, area: {}}}]\n"
        "roads: [{{id: street, line: [{}, {}]}}]\nsources:\n{}",
        format_box(0, -3.5 - sidewalk_widths_m[0], length_m, 3.5 + sidewalk_widths_m[1]),
        format_box(length_m - 2, -9, length_m, 9), format_point(0, 0), format_point(length_m, 0), sources);
  }

  /// The signed distance from the centre line, in metres.
  double measure_offset(const Point3& position) const {
    return (position.y * std::cos(angle) - position.x * std::sin(angle)) / 1000;
  }
};

uint64_t count_persons_indoors(const CrowdSimulation& simulation) {
  uint64_t count = 0;
  for (const Entity& entity : simulation.get_entities())
    count += get_entity_class(entity) == EntityClass::kOrigin ? entity.speed : 0;
  return count;
}

TEST(OriginTest, ResidentsComeOutOnTheSidewalkAtTheirDeparture) {
  for (const uint32_t seed : list_test_seeds(6)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    std::mt19937 random(seed);
    const RotatedStreet street = {
        static_cast<double>(random() % 628) / 100, 200, {seed % 3 == 0 ? 0 : 1.5, 2}};
    const uint32_t count = 20 + random() % 200;
    CrowdSimulation simulation(
        street.format_scenario(
            street.format_source(0, 190, fmt::format("count: {}, departure: {{uniform: [20, 120]}}", count))),
        seed);
    while (!simulation.is_finished()) {
      const uint64_t birth_count = simulation.get_total().birth_count;
      ASSERT_EQ(count_persons_indoors(simulation) + birth_count, count);
      // Only a passer-by delays a birth.
      const double due_count = count * std::clamp((simulation.get_tick() - 200.0) / 1000, 0.0, 1.0);
      ASSERT_LE(birth_count, std::ceil(due_count + 0.2));
      ASSERT_GE(birth_count, due_count - 5);
      simulation.advance_tick();
      for (const Entity& newborn : simulation.get_output().births)
        ASSERT_GT(std::abs(street.measure_offset(newborn.position)), 3.7);
      if (simulation.get_tick() % 200 == 0) check_grouped_step(simulation, 10'000, random);
    }
    EXPECT_EQ(simulation.get_total().removal_count, count);
  }
}

TEST(OriginTest, SlowDepartureNeedsOneOriginPer50MetresOfEachSide) {
  const RotatedStreet street = {0.5, 1010};
  const CrowdSimulation simulation(
      street.format_scenario(street.format_source(0, 1001, "count: 5000, departure: {uniform: [0, 3600]}")));
  EXPECT_NEAR(simulation.get_entities().size(), 40, 1);
  EXPECT_EQ(count_persons_indoors(simulation), 5000);
}

TEST(OriginTest, StreetWithoutSidewalksHasOriginsAtItsEdges) {
  const RotatedStreet street = {1, 200, {0, 0}};
  const CrowdSimulation simulation(
      street.format_scenario(street.format_source(0, 190, "count: 50, departure: 9")));
  EXPECT_EQ(simulation.get_entities().size(), 50);
  for (const Entity& origin : simulation.get_entities())
    EXPECT_GT(std::abs(street.measure_offset(origin.position)), 3);
}

TEST(OriginTest, SourcesThatShareAWallNeverOverlap) {
  const RotatedStreet street = {2, 30};
  std::string sources = street.format_source(99, 5, "count: 60");
  for (int number = 0; number < 12; ++number)
    sources += street.format_source(number, 5, "count: 20, departure: 0");
  CrowdSimulation simulation(street.format_scenario(sources));
  EXPECT_EQ(run_inspected(simulation), "");
  EXPECT_EQ(simulation.get_total().removal_count, 300);
}

TEST(OriginTest, AreaWithoutAWallHasOriginsAllOverIt) {
  const RotatedStreet street = {0, 40};
  CrowdSimulation simulation(street.format_scenario(
      fmt::format("- {{id: s, area: {}, count: 30, departure: 1000}}", street.format_box(10, -2, 20, 2))));
  simulation.advance_to_tick(9999);
  EXPECT_EQ(count_persons_indoors(simulation), 30);
  EXPECT_EQ(run_inspected(simulation), "");
}

TEST(OriginTest, ErrorsNameTheCause) {
  const RotatedStreet street;
  for (const auto& [keys, message] : {std::pair("count: 5, departure: 5, start: 1", "either 'departure'"),
                                      {"count: 9000000, departure: 5", "at most 65535 people each"}}) {
    const std::string text = street.format_scenario(street.format_source(0, 5, keys));
    EXPECT_THAT([&] { compile_test_world(text); }, ThrowsMessage<InputError>(HasSubstr(message)));
  }
}

}  // namespace
}  // namespace throng
