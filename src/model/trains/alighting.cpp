#include "model/trains/alighting.h"

#include "world/service.h"

namespace throng {

bool update_alighting_turn(const StepCall& call, const Train& train, Entity& spawn_point) {
  if (call.rules.closures.get_state(call.tick).is_closed(
          call.rules.world->get_closables().get_exit_closable(train.exit))) {
    spawn_point.flags |= Entity::kTrappedFlag;
    return false;
  }
  if (spawn_point.is_trapped()) {
    spawn_point.flags &= ~Entity::kTrappedFlag;
    const Tick elapsed_ticks = train.count_ticks_since_arrival(call.rules.definition, call.tick);
    spawn_point.timer = call.tick + 1 + (train.headway_ticks - elapsed_ticks) % train.headway_ticks;
  }
  const Population& population = call.get_population();
  const uint32_t per_arrival = population.cohorts[spawn_point.cohort].per_arrival;
  const uint64_t rank =
      population.get_spawn_point(spawn_point.id).get_agent_index(spawn_point.progress) % per_arrival;
  return call.tick + 1 >= spawn_point.timer + rank * train.alighting_ticks / per_arrival;
}

void record_alighting(const StepCall& call, const Train& train, Entity& spawn_point) {
  call.output.tally.add_count(TallyKind::kServiceAlightings,
                              make_service_index(ServiceKind::kTrain, train.exit));
  const Population& population = call.get_population();
  const SpawnPoint& point = population.get_spawn_point(spawn_point.id);
  const auto get_arrival = [&](uint32_t birth) {
    return point.get_agent_index(birth) / population.cohorts[spawn_point.cohort].per_arrival;
  };
  spawn_point.timer +=
      (get_arrival(spawn_point.progress) - get_arrival(spawn_point.progress - 1)) * train.headway_ticks;
}

}  // namespace throng
