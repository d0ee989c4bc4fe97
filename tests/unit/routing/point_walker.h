#pragma once

#include <cmath>
#include <memory>
#include <string>

#include "routing/queue_table.h"
#include "routing/router.h"
#include "support/compiled_world.h"
#include "world/initial_state.h"
#include "world/mesh_walk.h"

namespace throng {

/// Moves single agents exactly along their headings, without the movement rules.
class PointWalker {
 public:
  static constexpr float kStepMm = 100;

  struct Walk {
    /// The exit that removed the agent, or kNoIndex.
    uint32_t exit = kNoIndex;
    double length_mm = 0;
    /// Steps that a wall deflected or prevented.
    uint32_t blocked_count = 0;
    uint32_t heading_change_count = 0;
    std::vector<Entity> states;
  };

  explicit PointWalker(std::shared_ptr<const World> world)
      : world_(std::move(world)), definition_(make_run_definition(*world_)), router_(world_, definition_) {}
  explicit PointWalker(const std::string& yaml) : PointWalker(compile_test_world(yaml)) {}

  /// What the agents know of queues.
  QueueTable table;

  const Router& get_router() const { return router_; }

  std::vector<Entity> create_agents() const {
    std::vector<Entity> agents = place_initial_entities(*world_, definition_.seed, kEverywhere);
    std::ranges::sort(agents, {}, &Entity::id);
    for (Entity& agent : agents) agent.speed = static_cast<uint16_t>(kStepMm * kTicksPerSecond);
    return agents;
  }

  Entity steer_agent(Tick tick, Entity agent) {
    router_.steer_agents(tick, table, {&agent, 1}, workspace_);
    return agent;
  }

  uint32_t measure_route(Tick tick, const Entity& agent) {
    return router_.compute_remaining_distance(tick, steer_agent(tick, agent), workspace_);
  }

  Walk walk_agent(Entity agent, Tick tick_count = 3000) {
    Walk walk;
    for (Tick tick = 0; tick < tick_count && walk.exit == kNoIndex; ++tick) {
      const uint8_t heading = agent.heading;
      agent = steer_agent(tick, agent);
      walk.heading_change_count += tick > 0 && agent.heading != heading ? 1 : 0;
      if (!move_agent(agent, 0)) {
        ++walk.blocked_count;
        if (!move_agent(agent, kSlideHeadings)) move_agent(agent, -kSlideHeadings);
      }
      walk.length_mm += std::hypot(agent.vx, agent.vy);
      walk.states.push_back(agent);
      walk.exit = router_.find_reached_exit(tick, agent);
    }
    return walk;
  }

  Walk walk_first_agent(Tick tick_count = 3000) { return walk_agent(create_agents().front(), tick_count); }

 private:
  /// A body slides along a wall that it meets at up to this angle.
  static constexpr int kSlideHeadings = 8;

  bool move_agent(Entity& agent, int turn) const {
    const FloatVector step = get_heading_vector(agent.heading + turn) * (is_walking(agent) ? kStepMm : 0);
    agent.vx = static_cast<int16_t>(std::lround(step.x));
    agent.vy = static_cast<int16_t>(std::lround(step.y));
    const Point2 target = {agent.position.x + agent.vx, agent.position.y + agent.vy};
    uint32_t cell = agent.location;
    if (!is_segment_free(world_->get_mesh(), cell, {agent.position.x, agent.position.y}, target,
                         [&](const Edge& edge) {
                           cell = edge.neighbor_cell;
                           return true;
                         })) {
      agent.vx = agent.vy = 0;
      return false;
    }
    agent.position = {target.x, target.y, agent.position.z};
    agent.location = cell;
    return true;
  }

  std::shared_ptr<const World> world_;
  RunDefinition definition_;
  Router router_;
  RouteWorkspace workspace_;
};

}  // namespace throng
