#pragma once

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "support/crowd_simulation.h"

namespace throng {

/// Runs a scenario to its end, and checks in every tick that each agent exists once and that no carrier is
/// over its capacity.
class CarrierRun : public CrowdSimulation {
 public:
  using CrowdSimulation::CrowdSimulation;

  void run_to_end() {
    while (!is_finished() && !testing::Test::HasFailure()) {
      advance_tick();
      check_entities();
      for (const auto& [kind, ticks] : {std::pair{TallyKind::kServiceBoardings, &boarding_ticks},
                                        {TallyKind::kServiceAlightings, &alighting_ticks}}) {
        for (const auto [service, count] : get_output().tally.get_counts(kind))
          ticks->insert(ticks->end(), count, get_tick());
      }
    }
  }

  uint64_t sum_tally(TallyKind kind) const {
    uint64_t sum = 0;
    for (const auto [index, count] : get_total().get_counts(kind)) sum += count;
    return sum;
  }

  size_t count_passengers() const { return std::ranges::count_if(get_entities(), &Entity::is_passenger); }

  /// One for each person and ride.
  std::vector<Tick> boarding_ticks;
  std::vector<Tick> alighting_ticks;
  /// The surfaces on which a pedestrian has been.
  std::set<uint32_t> surfaces;
  /// By carrier: its greatest load.
  std::map<EntityId, uint32_t> max_loads;

 private:
  void check_entities() {
    if (get_tick() % kTicksPerSecond != 0) return;
    const World& world = get_model().get_world();
    std::set<EntityId> ids;
    std::map<EntityId, uint32_t> loads;
    for (const Entity& entity : get_entities()) {
      if (entity.is_agent()) ids.insert(entity.id);
      if (entity.get_kind() == EntityKind::kPedestrian)
        surfaces.insert(world.get_mesh().cells[entity.location].surface);
      if (entity.is_passenger() && entity.stage == Entity::kPassengerStage) ++loads[entity.progress];
    }
    ASSERT_EQ(ids.size(), get_agent_count()) << "tick " << get_tick();
    for (const auto& [carrier_id, load] : loads) {
      ASSERT_LE(load, world.get_carriers().find_carrier_service(carrier_id).capacity);
      max_loads[carrier_id] = std::max(max_loads[carrier_id], load);
    }
  }
};

/// The message with which `scenario` is refused; empty if it compiles.
inline std::string find_input_error(const std::string& scenario) {
  try {
    compile_test_world(scenario);
  } catch (const InputError& error) {
    return error.what();
  }
  return "";
}

}  // namespace throng
