#include <gtest/gtest.h>

#include "routing/router.h"
#include "seeded_layout.h"
#include "support/crowd_simulation.h"
#include "support/seed_range.h"
#include "u_turn_counter.h"

namespace throng {
namespace {

using Ring = ScenarioSketch::Ring;

constexpr int kQueueAgentCount = 400;
/// A pedestrian has made a U-turn when it is back within kRevisitMm of a position that it left by
/// kExcursionMm.
constexpr double kRevisitMm = 4000;
constexpr double kExcursionMm = 15000;

/// The samples of one pedestrian.
struct QueueTrack {
  UTurnCounter u_turns{kRevisitMm, kExcursionMm};
  uint32_t min_distance_mm = kNoIndex;
  /// The greatest increase of the distance to the nearest exit.
  uint32_t retreat_mm = 0;

  void add_sample(const Point2& position, uint32_t distance_mm) {
    min_distance_mm = std::min(min_distance_mm, distance_mm);
    retreat_mm = std::max(retreat_mm, distance_mm - min_distance_mm);
    u_turns.add_position(position);
  }
};

std::vector<QueueTrack> record_queue_tracks(const SeededLayout& layout, double uninformed_share) {
  constexpr Tick kSampleInterval = 20;
  ScenarioSketch sketch = layout.sketch;
  sketch.add_item("profiles", fmt::format("id: adult, uninformed_share: {}", uninformed_share));
  const auto world = compile_test_world(sketch.format_scenario(3000));
  CrowdSimulation simulation(world, 1);
  const Router router(world, simulation.get_model().get_definition());
  RouteWorkspace workspace;
  std::vector<QueueTrack> tracks(kQueueAgentCount);
  while (!simulation.is_finished()) {
    simulation.advance_tick();
    if (simulation.get_tick() % kSampleInterval != 0) continue;
    for (const Entity& agent : simulation.get_entities()) {
      if (agent.get_kind() != EntityKind::kPedestrian) continue;
      tracks[agent.id].add_sample({agent.position.x, agent.position.y},
                                  router.compute_remaining_distance(simulation.get_tick(), agent, workspace));
    }
  }
  EXPECT_EQ(simulation.get_total().removal_count, kQueueAgentCount);
  return tracks;
}

/// Adds an exit with a low flow limit on a wall at `y`, whose walkable side is in the direction `sign`.
void add_wall_gate(SeededLayout& layout, int index, double x, double y, double sign) {
  const double width = layout.draw_real(1.5, 2.5);
  const auto [min_y, max_y] = std::minmax({y, y + sign * layout.draw_real(0.45, 0.7)});
  layout.sketch.add_area("exits", fmt::format("gate-{}", index), "ground",
                         ScenarioSketch::make_box(x, min_y, x + width, max_y),
                         fmt::format("flow_limit: {}", layout.draw_real(0.3, 0.7)));
}

void add_queue_crowd(SeededLayout& layout, const Ring& area) {
  layout.sketch.add_area("groups", "crowd", "ground", area, fmt::format("count: {}", kQueueAgentCount));
}

/// A street with dividing walls, and gates beside and beyond them.
void add_divided_street(SeededLayout& layout, int gate_count) {
  const double width = layout.draw_real(7, 14);
  std::vector<Ring> rings;
  double x = 50;
  for (int count = layout.draw_integer(1, 3); count > 0; --count) {
    const double y = layout.draw_real(2.5, width - 4);
    const double length = layout.draw_real(10, 70);
    rings.push_back(ScenarioSketch::make_box(x, y, x + length, y + layout.draw_real(0.2, 1.5)));
    x += length + layout.draw_real(3, 15);
  }
  rings.insert(rings.begin(), ScenarioSketch::make_box(0, 0, x + 60, width));
  layout.sketch.add_level("ground", 0, rings);
  for (int gate = 0; gate < gate_count; ++gate) {
    const double step = (x - 15) / gate_count;
    const bool is_left = layout.draw_integer(0, 1) == 0;
    add_wall_gate(layout, gate, 60 + gate * step + layout.draw_real(0, step - 5), is_left ? width : 0,
                  is_left ? -1 : 1);
  }
  add_queue_crowd(layout, ScenarioSketch::make_box(0, 0, 50, width));
}

/// A grid of blocks, with gates on the walls of different blocks.
void add_block_grid(SeededLayout& layout, int gate_count) {
  constexpr int kColumnCount = 3;
  constexpr int kRowCount = 2;
  const double street = layout.draw_real(4, 12);
  const double step_x = street + layout.draw_real(15, 70);
  const double step_y = street + layout.draw_real(10, 50);
  std::vector<Ring> rings = {
      ScenarioSketch::make_box(-street, -street, kColumnCount * step_x, kRowCount * step_y)};
  const int first_gate = layout.draw_integer(0, kColumnCount * kRowCount - 1);
  for (int block = 0; block < kColumnCount * kRowCount; ++block) {
    const double x = step_x * (block % kColumnCount);
    const int row = block / kColumnCount;
    const double y = step_y * row;
    rings.push_back(ScenarioSketch::make_box(x, y, x + step_x - street, y + step_y - street));
    if ((block + first_gate) % (kColumnCount * kRowCount) >= gate_count) continue;
    const bool is_below = layout.draw_integer(0, 1) == 0;
    add_wall_gate(layout, block, x + layout.draw_real(1, step_x - street - 4),
                  is_below ? y : y + step_y - street, is_below ? -1 : 1);
  }
  layout.sketch.add_level("ground", 0, rings);
  add_queue_crowd(layout, ScenarioSketch::make_box(-street, -street, 1.5 * step_x, step_y));
}

/// Two rows of three rooms with a doorway in each inner wall, and a narrow way out of some rooms.
void add_room_grid(SeededLayout& layout, int gate_count) {
  constexpr double kHalfWall = 0.15;
  const double size_x = layout.draw_real(14, 30);
  const double size_y = layout.draw_real(14, 25);
  const auto draw_doorway = [&](double size) {
    const double start = layout.draw_real(1, size - 4);
    return std::pair(start, start + layout.draw_real(2.2, 3));
  };
  std::vector<Ring> parts;
  const int first_gate = layout.draw_integer(0, 5);
  for (int room = 0; room < 6; ++room) {
    const double x = size_x * (room % 3);
    const double y = room < 3 ? 0 : size_y;
    parts.push_back(ScenarioSketch::make_box(x + kHalfWall, y + kHalfWall, x + size_x - kHalfWall,
                                             y + size_y - kHalfWall));
    if (const auto [start, end] = draw_doorway(size_y); room % 3 > 0)
      parts.push_back(ScenarioSketch::make_box(x - 1, y + start, x + 1, y + end));
    if (const auto [start, end] = draw_doorway(size_x); room >= 3)
      parts.push_back(ScenarioSketch::make_box(x + start, y - 1, x + end, y + 1));
    if ((room + first_gate) % 6 >= gate_count) continue;
    const double gate_x = x + layout.draw_real(1, size_x - 3);
    const double wall_y = room < 3 ? 0 : 2 * size_y;
    parts.push_back(
        ScenarioSketch::make_box(gate_x, wall_y - 2, gate_x + layout.draw_real(0.9, 1.2), wall_y + 2));
    const double exit_y = room < 3 ? -2 : wall_y + 1;
    layout.sketch.add_area("exits", fmt::format("gate-{}", room), "ground",
                           ScenarioSketch::make_box(gate_x - 0.1, exit_y, gate_x + 1.3, exit_y + 1));
  }
  layout.add_union_level(parts);
  add_queue_crowd(layout, ScenarioSketch::make_box(0, 0, size_x, 2 * size_y));
}

/// Two halls with a doorway at each end of the wall between them. The nearest gate to each doorway is in
/// another hall, so that the routes without queues form a cycle.
void add_twin_halls(SeededLayout& layout, int gate_count) {
  const double length = layout.draw_real(30, 50);
  const double depth = layout.draw_real(10, 16);
  const double doorway = layout.draw_real(2, 3);
  layout.add_union_level({ScenarioSketch::make_box(0, 0.15, length, depth),
                          ScenarioSketch::make_box(0, -depth, length, -0.15),
                          ScenarioSketch::make_box(2, -1, 2 + doorway, 1),
                          ScenarioSketch::make_box(length - 2 - doorway, -1, length - 2, 1)});
  add_wall_gate(layout, 0, layout.draw_real(1, 5), depth, -1);
  if (gate_count > 1) add_wall_gate(layout, 1, length - layout.draw_real(4, 8), -depth, 1);
  add_queue_crowd(layout, ScenarioSketch::make_box(0, -depth, length, depth));
}

SeededLayout make_queue_layout(uint32_t seed, int gate_count) {
  constexpr std::array kBuilders = {add_divided_street, add_block_grid, add_room_grid, add_twin_halls};
  SeededLayout layout(seed);
  kBuilders[seed % kBuilders.size()](layout, gate_count);
  return layout;
}

TEST(QueueReturnTest, NobodyRetreatsFromTheOnlyExit) {
  for (const uint32_t seed : list_test_seeds(4)) {
    const SeededLayout layout = make_queue_layout(seed, 1);
    for (const double uninformed_share : {0, 1}) {
      SCOPED_TRACE(fmt::format("seed {}, uninformed_share {}", seed, uninformed_share));
      EXPECT_LE(
          std::ranges::count_if(record_queue_tracks(layout, uninformed_share),
                                [](const QueueTrack& track) { return track.retreat_mm > kExcursionMm; }),
          kQueueAgentCount / 100);
    }
  }
}

TEST(QueueReturnTest, NobodyOscillatesBetweenQueues) {
  for (const uint32_t seed : list_test_seeds(4)) {
    const SeededLayout layout = make_queue_layout(seed, 2 + static_cast<int>(seed / 4 % 3));
    for (const double uninformed_share : {0.0, 0.5, 1.0}) {
      SCOPED_TRACE(fmt::format("seed {}, uninformed_share {}", seed, uninformed_share));
      EXPECT_LE(std::ranges::count_if(record_queue_tracks(layout, uninformed_share),
                                      [](const QueueTrack& track) { return track.u_turns.get_count() > 2; }),
                kQueueAgentCount / 100);
    }
  }
}

}  // namespace
}  // namespace throng
