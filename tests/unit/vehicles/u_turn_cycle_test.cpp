// Routes with U-turns that fill both directions of a road, which then form a cycle (F10 in journal/bugs).

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "scenario_text.h"

namespace throng {
namespace {

/// The fastest legal route has a U-turn at each end of the road `via`, which is `via_length` metres long.
std::string make_double_u_turn_scenario(int via_length, uint32_t vehicle_count) {
  return kRemoteLevel + fmt::format(R"yaml(
duration: 3600
roads:
  - {{id: east, line: [[{0}, 0], [{1}, 0]], priority: 10}}
  - {{id: via, line: [[0, 0], [{0}, 0]], priority: 10}}
  - {{id: west, line: [[-150, 0], [0, 0]]}}
  - {{id: north, line: [[{0}, 0], [{0}, 400]]}}
turn_restrictions:
  - {{id: not-west, from: east, via: [via], to: west}}
  - {{id: not-north, from: east, to: north}}
  - {{id: no-u-turn, from: north, to: via}}
vehicles:
  - {{id: cars, count: {2}, from: [{3}, 0], to: [-150, 0]}}
  - {{id: resident, count: 1, from: [{0}, 300], to: [{1}, 0]}}
)yaml",
                                    via_length, via_length + 130, vehicle_count, via_length + 60);
}

TEST(UTurnCycle, AQueueBehindAViaRestrictionLeavesWithoutParking) {
  constexpr uint32_t kVehicleCount = 40;
  constexpr Tick kMaxTicksPerVehicle = 20 * kTicksPerSecond;
  for (const int via_length : {18, 25, 36, 100}) {
    TrafficRun run(make_double_u_turn_scenario(via_length, kVehicleCount));
    run.enable_isolation_check(41);
    run.run_to_end();
    EXPECT_EQ(run.count_unfinished(), 0) << via_length << " m";
    EXPECT_EQ(run.get_parking_count(), 0) << via_length << " m";
    EXPECT_LE(run.get_tick(), kVehicleCount * kMaxTicksPerVehicle) << via_length << " m";
  }
}

// Each flow makes a U-turn at one end of `middle`. Its only other turn there leads back to its origin.
TEST(UTurnCycle, NoVehicleTakesATurnThatLeadsBackToItsStreet) {
  TrafficRun run(kRemoteLevel + R"yaml(
duration: 3600
roads:
  - {id: west, line: [[-100, 0], [0, 0]], oneway: true, priority: 10}
  - {id: middle, line: [[0, 0], [40, 0]], priority: 10}
  - {id: east, line: [[140, 0], [40, 0]], oneway: true, priority: 10}
  - {id: to-west, line: [[40, 0], [40, -60], [-100, -60], [-100, 0]], oneway: true}
  - {id: to-east, line: [[0, 0], [0, 60], [140, 60], [140, 0]], oneway: true}
  - {id: west-exit, line: [[0, 0], [-60, 60]], oneway: true}
  - {id: east-exit, line: [[40, 0], [100, -60]], oneway: true}
turn_restrictions:
  - {id: from-west, from: west, to: middle, only: true}
  - {id: from-east, from: east, to: middle, only: true}
vehicles:
  - {id: eastbound, count: 12, from: [-80, 0], to: [-60, 60]}
  - {id: westbound, count: 12, from: [120, 0], to: [100, -60]}
)yaml");
  run.enable_isolation_check(41);
  std::set<EntityId> circling_ids;
  run.run_to_end([&](const Entity& vehicle) {
    const auto [x, y] = run.locate_entity(vehicle);
    if (x > 10 && x < 30 && std::abs(y) > 50) circling_ids.insert(vehicle.id);
  });
  EXPECT_EQ(run.count_unfinished(), 0);
  EXPECT_EQ(circling_ids.size(), 0);
}

}  // namespace
}  // namespace throng
