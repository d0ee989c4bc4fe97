#include <gtest/gtest.h>

#include <array>
#include <numbers>
#include <random>

#include "compiler/space/convex_cells.h"
#include "spatial/plane_geometry.h"
#include "world_checks.h"

// Random geometry against independent oracles. `--gtest_repeat=N --gtest_shuffle` tries further seeds.

namespace throng {
namespace {

class RandomShapes {
 public:
  explicit RandomShapes(int round)
      : seed_(testing::UnitTest::GetInstance()->random_seed() * uint64_t{GTEST_FLAG_GET(shuffle)} * 100000 +
              round),
        generator_(seed_) {
    angle_ = round % 4 == 0 ? 0 : draw_real(0, 2 * std::numbers::pi);
  }

  uint64_t get_seed() const { return seed_; }
  double draw_real(double min, double max) {
    return min + (max - min) * static_cast<double>(generator_() >> 11) * 0x1p-53;
  }
  int draw_integer(int min, int max) { return min + static_cast<int>(generator_() % (max - min + 1)); }

  /// Converts metres to millimetres, rotated by the angle of this round.
  Point2 make_point(double x, double y) const {
    return round_to_point(1000 * (x * std::cos(angle_) - y * std::sin(angle_)),
                          1000 * (x * std::sin(angle_) + y * std::cos(angle_)));
  }

  std::vector<Point2> make_rectangle(double x, double y, double width, double height) const {
    return {make_point(x, y), make_point(x + width, y), make_point(x + width, y + height),
            make_point(x, y + height)};
  }

  /// A rectangle on a grid, so that many touch, or an oblique triangle.
  std::vector<Point2> draw_ring(int min_x, int max_x) {
    const int x = draw_integer(min_x, max_x - 5);
    const int y = draw_integer(0, 35);
    if (draw_integer(0, 2) > 0) return make_rectangle(x, y, draw_integer(1, 5), draw_integer(1, 5));
    std::vector<Point2> ring;
    for (int corner = 0; corner < 3; ++corner)
      ring.push_back(make_point(x + draw_real(0, 5), y + draw_real(0, 5)));
    return ring;
  }

 private:
  uint64_t seed_;
  std::mt19937_64 generator_;
  double angle_;
};

Area make_area(std::vector<Point2> shell) {
  return unite_polygons(Area{{std::move(shell)}});
}

Scenario make_minimal_scenario() {
  return parse_scenario(
      fmt::format("levels: [{{id: a, walkable: {0}}}]\nexits: [{{id: b, area: {0}}}]\n"
                  "groups: [{{id: c, area: {0}, count: 1}}]",
                  format_rectangle(0, 0, 9, 9)));
}

/// Floors of 60 x 40 m with obstacles at x >= 20, and at x < 20 a stair and doors to the next floor.
Scenario draw_building(RandomShapes& shapes) {
  Scenario scenario = make_minimal_scenario();
  const CohortSpec group = scenario.groups[0];
  const ObjectName name = group.name;
  scenario.levels.clear();
  scenario.groups.clear();
  scenario.exits[0].area = make_area(shapes.make_rectangle(0, 38, 10, 2));
  for (uint32_t level = 0; level < 3; ++level) {
    Polygon floor{shapes.make_rectangle(0, 0, 60, 40)};
    for (int count = shapes.draw_integer(0, 30); count > 0; --count)
      floor.holes.push_back(shapes.draw_ring(20, 60));
    scenario.levels.push_back({name, static_cast<int32_t>(level * 3500), unite_polygons({&floor, 1})});
    for (int count = 0; count < 4; ++count) {
      Area area = make_area(shapes.draw_ring(0, 60));
      if (measure_area(intersect_areas(area, scenario.levels[level].walkable)) > 0.1) {
        scenario.zones.push_back(
            {name, level, unite_polygons(Area{area[0], {shapes.make_rectangle(16, 30 + count, 1, 1)}})});
      }
    }
    for (int count = 0; count < 2; ++count) {
      CohortSpec& spec = (count == 0 ? scenario.groups : scenario.sources).emplace_back(group);
      spec.level = level;
      spec.area = make_area(shapes.make_rectangle(0, 0, 26, 40));
      spec.count = shapes.draw_integer(1, 400);
      scenario.groups.push_back(CohortSpec(spec));
    }
    if (level == 0) continue;
    const double y = shapes.draw_integer(0, 2) * 5 + 15.0 * (level - 1);
    const double width = shapes.draw_real(0.8, 3);
    const double flare = shapes.draw_integer(0, 1) * shapes.draw_real(0, 1);
    scenario.connectors.push_back(
        {name,
         ConnectorSpec::Kind::kStairs,
         {level, {shapes.make_point(4, y), shapes.make_point(4, y + width)}},
         {level - 1, {shapes.make_point(12, y), shapes.make_point(12 + flare, y + width + flare)}}});
    scenario.doors.push_back({name, level, {shapes.make_point(4, y), shapes.make_point(4, y + width)}});
    scenario.doors.push_back(
        {name, level, {shapes.make_point(18, -0.1), shapes.make_point(shapes.draw_real(17, 19), 39.9)}});
  }
  return scenario;
}

/// Whether all points 5 mm around `point` are on the same side of the boundary of `area`.
bool is_far_from_boundary(const Area& area, const Point2& point) {
  bool is_far = true;
  visit_area_edges(area, [&](const Point2& start, const Point2& end) {
    is_far &= compute_distance(point, find_nearest_point(start, end, point)) > 5;
  });
  return is_far;
}

void expect_same_point_sets(const Scenario& scenario, const Mesh& mesh, RandomShapes& shapes) {
  for (int sample = 0; sample < 300; ++sample) {
    const uint32_t level = shapes.draw_integer(0, 2);
    const Point2 point = shapes.make_point(shapes.draw_real(14, 61), shapes.draw_real(-1, 41));
    if (!is_far_from_boundary(scenario.levels[level].walkable, point)) continue;
    const uint32_t cell = mesh.find_cell(level, point);
    ASSERT_EQ(cell != kNoIndex, contains_point(scenario.levels[level].walkable, point));
    for (uint32_t zone = 0; zone < scenario.zones.size() && cell != kNoIndex; ++zone) {
      const AreaSpec& spec = scenario.zones[zone];
      if (!is_far_from_boundary(spec.area, point)) continue;
      ASSERT_EQ(std::ranges::count(mesh.get_areas(cell), 1 + zone),
                spec.level == level && contains_point(spec.area, point));
    }
  }
}

/// The total length of the portals from `surface` to `level`.
double measure_mouth(const Mesh& mesh, uint32_t surface, uint32_t level) {
  double length = 0;
  for (uint32_t index = 0; index < mesh.surfaces[surface].cell_count; ++index) {
    for (const Edge& edge : mesh.get_edges(mesh.surfaces[surface].first_cell + index)) {
      if (!edge.is_wall() && mesh.cells[edge.neighbor_cell].surface == level)
        length += compute_distance(edge.start, edge.end);
    }
  }
  return length;
}

TEST(MeshProperties, RandomBuildingsMatchTheirGeometry) {
  for (int round = 0; round < 100 && !HasFailure(); ++round) {
    RandomShapes shapes(round);
    SCOPED_TRACE(fmt::format("seed {}", shapes.get_seed()));
    const Scenario scenario = draw_building(shapes);
    const auto world = compile_test_world(scenario);
    const Mesh& mesh = world->get_mesh();
    expect_valid_mesh(*world);
    expect_valid_placement(*world, round);
    expect_same_point_sets(scenario, mesh, shapes);
    for (uint32_t index = 0; index < scenario.connectors.size(); ++index) {
      for (const ConnectorSpec::End& end : {scenario.connectors[index].from, scenario.connectors[index].to}) {
        EXPECT_NEAR(measure_mouth(mesh, 3 + index, end.level), compute_distance(end.edge[0], end.edge[1]), 5);
      }
      EXPECT_NEAR(measure_door(*world, 2 * index), measure_mouth(mesh, 3 + index, index + 1), 5);
      EXPECT_NEAR(measure_door(*world, 2 * index + 1), 40000, 30);
    }
  }
}

/// A stair as wide as the corridors that it joins, or in a hole of its own shape, with imprecise edges.
Scenario draw_stairwell(RandomShapes& shapes, double width) {
  Scenario scenario = make_minimal_scenario();
  const double length = shapes.draw_real(2, 70);
  const double margin = shapes.draw_integer(0, 1) * 3;
  const Area footprint = make_area(shapes.make_rectangle(0, 0, length, width));
  const Area upper =
      make_area(shapes.make_rectangle(-10, -margin, margin > 0 ? length + 20 : 10, width + 2 * margin));
  scenario.levels.push_back(
      {scenario.levels[0].name, 3000, margin > 0 ? subtract_areas(upper, footprint) : upper});
  scenario.levels[0].walkable = make_area(shapes.make_rectangle(length - margin, 0, 10, width));
  scenario.exits[0].area = make_area(shapes.make_rectangle(length + shapes.draw_integer(0, 1), 0, 1, width));
  scenario.groups[0].level = 1;
  scenario.groups[0].area = upper;
  const double error = shapes.draw_integer(0, 2) * 0.0035;
  const auto draw_corner = [&](double x, double y) {
    return shapes.make_point(x + shapes.draw_real(-error, error), y + shapes.draw_real(-error, error));
  };
  scenario.connectors.push_back({scenario.levels[0].name,
                                 ConnectorSpec::Kind::kStairs,
                                 {1, {draw_corner(0, 0), draw_corner(0, width)}},
                                 {0, {draw_corner(length, 0), draw_corner(length, width)}}});
  return scenario;
}

TEST(MeshProperties, TightStairwellsKeepTheirFullWidth) {
  for (int round = 0; round < 500 && !HasFailure(); ++round) {
    RandomShapes shapes(round);
    SCOPED_TRACE(fmt::format("seed {}", shapes.get_seed()));
    const double width = round % 10 == 0 ? shapes.draw_real(30, 80) : shapes.draw_real(0.45, 4);
    const auto world = compile_test_world(draw_stairwell(shapes, width));
    expect_valid_mesh(*world);
    for (const uint32_t level : {0, 1})
      EXPECT_NEAR(measure_mouth(world->get_mesh(), 2, level), 1000 * width, 20);
  }
}

/// Objects at random points of a coarse grid, so that they coincide, cross and degenerate in every way.
Scenario draw_degenerate_scenario(RandomShapes& shapes) {
  Scenario scenario = make_minimal_scenario();
  const ObjectName name = scenario.levels[0].name;
  const double step = std::array{0.002, 0.013, 0.3, 2.0}[shapes.draw_integer(0, 3)];
  const auto draw_point = [&] {
    return shapes.make_point(2 + step * shapes.draw_integer(0, 4), 2 + step * shapes.draw_integer(0, 4));
  };
  const auto draw_level = [&] { return static_cast<uint32_t>(shapes.draw_integer(0, 1)); };
  const Polygon floor{shapes.make_rectangle(0, 0, 10, 10), {{draw_point(), draw_point(), draw_point()}}};
  scenario.levels[0].walkable = unite_polygons({&floor, 1});
  scenario.levels.push_back({name, shapes.draw_integer(0, 2) * 1500, scenario.levels[0].walkable});
  scenario.exits[0].area = scenario.groups[0].area = make_area(shapes.make_rectangle(0, 0, 1, 1));
  for (int count = shapes.draw_integer(1, 3); count > 0; --count) {
    const ConnectorSpec connector{name,
                                  ConnectorSpec::Kind::kStairs,
                                  {draw_level(), {draw_point(), draw_point()}},
                                  {draw_level(), {draw_point(), draw_point()}}};
    const DoorSpec door{name, draw_level(), {draw_point(), draw_point()}};
    if (connector.from.edge[0] != connector.from.edge[1] && connector.to.edge[0] != connector.to.edge[1]) {
      scenario.connectors.push_back(connector);
    }
    if (door.line[0] != door.line[1]) scenario.doors.push_back(door);
  }
  return scenario;
}

TEST(MeshProperties, DegenerateInputGivesAValidMeshOrAnInputError) {
  int accepted_count = 0;
  for (int round = 0; round < 3000 && !HasFailure(); ++round) {
    RandomShapes shapes(round);
    SCOPED_TRACE(fmt::format("seed {}", shapes.get_seed()));
    try {
      expect_valid_mesh(*compile_test_world(draw_degenerate_scenario(shapes)));
      ++accepted_count;
    } catch (const InputError& error) {
      EXPECT_TRUE(std::string_view(error.what()).starts_with("scenario.yaml:")) << error.what();
    } catch (const std::logic_error& error) {
      ADD_FAILURE() << error.what();
    }
  }
  EXPECT_GT(accepted_count, 100);
}

// Coordinates of a few millimetres make most intersections degenerate after rounding.
TEST(MeshProperties, TangledRingsGiveAPlanarGraphWithClosedBoundaries) {
  ThreadPool pool(1);
  for (int round = 0; round < 3000 && !HasFailure(); ++round) {
    RandomShapes shapes(round);
    SCOPED_TRACE(fmt::format("seed {}", shapes.get_seed()));
    const int extent = 3 << (round % 8);
    std::vector<Segment> segments;
    for (uint32_t ring_index = 0; ring_index < 3; ++ring_index) {
      std::vector<Point2> ring(shapes.draw_integer(3, 7));
      for (Point2& point : ring)
        point = {shapes.draw_integer(-extent, extent), shapes.draw_integer(-extent, extent)};
      visit_ring_edges(ring, [&](const Point2& start, const Point2& end) {
        segments.push_back(
            {start, end, {ring_index < 2 ? SegmentTag::Kind::kFloor : SegmentTag::Kind::kArea, ring_index}});
      });
    }
    const PlanarGraph graph =
        node_segments(round % 3 == 0 ? segments : snap_segments(segments, {}, pool), pool);
    const Outline outline = extract_outline(graph);
    std::vector<int> balances(outline.vertices.size());
    for (const Outline::Edge& edge : outline.edges) {
      balances[edge.from] += edge.is_wall() ? 1 : 0;
      balances[edge.to] -= edge.is_wall() ? 1 : 0;
    }
    EXPECT_EQ(balances, std::vector<int>(balances.size()));

    int64_t double_area = 0;
    for (const Outline::Edge& edge : outline.edges) {
      if (edge.is_wall())
        double_area += compute_orientation({}, outline.vertices[edge.from], outline.vertices[edge.to]);
    }
    for (const Edge& edge : build_convex_cells(outline, pool).edges)
      double_area -= compute_orientation({}, edge.start, edge.end);
    EXPECT_EQ(double_area, 0);
  }
}

}  // namespace
}  // namespace throng
