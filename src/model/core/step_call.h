#pragma once

#include <span>

#include "entity/congestion_schedule.h"
#include "model/core/congestion_table.h"
#include "model/core/run_rules.h"
#include "model/core/step_output.h"
#include "model/core/step_workspace.h"
#include "world/entity_class.h"

namespace throng {

/// The arguments of one call of Model::step_entities.
struct StepCall {
  const RunRules& rules;
  Tick tick;
  const CongestionTable& table;
  std::span<const Entity> owned;
  std::span<const Entity> halo;
  StepWorkspace& workspace;
  StepOutput& output;

  const Population& get_population() const { return rules.world->get_population(); }

  template <typename Type>
  typename Type::Buffers& get_buffers() const {
    return workspace.get_buffers<Type>();
  }

  /// Calls `visit(index)` for each element of StepWorkspace::class_indices of `entity_class`.
  template <typename Visitor>
  void visit_owned(EntityClass entity_class, const Visitor& visit) const {
    for (const uint32_t index : workspace.class_indices.get(entity_class)) visit(index);
  }

  /// Removes owned[index], and tallies that.
  void remove_entity(uint32_t index) const {
    const Entity& entity = owned[index];
    output.removed_indices.push_back(index);
    output.tally.id_hash_change -= hash_entity_id(entity.id);
    if (!entity.is_agent()) return;
    ++output.tally.removal_count;
    output.tally.cohort_removal_counts.add_count(entity.cohort);
    output.tally.add_count(TallyKind::kPassengerRemovals, entity.cohort,
                           get_population().count_passengers(entity));
  }

  /// As remove_entity, for an entity that has been tallied as remaining, in its state in `output.next`.
  void remove_tallied_entity(uint32_t index) const {
    remove_entity(index);
    const Entity& entity = output.next[index];
    if (entity.is_trapped())
      --(entity.is_agent() ? output.tally.trapped_count : output.tally.trapped_spawn_point_count);
    if (!entity.is_trapped() || (entity.get_kind() == EntityKind::kPedestrian && is_visiting_zone(entity)))
      --output.tally.active_count;
  }

  /// Tallies the birth of `agent`.
  void tally_birth(const Entity& agent) const {
    ++output.tally.birth_count;
    output.tally.id_hash_change += hash_entity_id(agent.id);
    tally_remaining_entity(agent);
    if (get_population().cohorts[agent.cohort].is_households == 0) return;
    output.tally.add_count(TallyKind::kHouseholdBirths, agent.cohort);
    output.tally.add_count(TallyKind::kPassengerBirths, agent.cohort,
                           get_population().count_passengers(agent));
  }

  /// Tallies the persons of an agent or a spawn point that is removed as caught; `entity` is its last state.
  void tally_caught_entity(const Entity& entity) const {
    const bool is_born = entity.is_agent();
    output.tally.add_count(is_born ? TallyKind::kCaughtAgents : TallyKind::kCaughtUnbornAgents, entity.cohort,
                           get_population().count_agents(entity));
    output.tally.add_count(is_born ? TallyKind::kCaughtPersons : TallyKind::kCaughtUnbornPersons,
                           entity.cohort, get_population().count_persons(entity));
  }

  /// Tallies an agent or a spawn point of the next state as active or trapped.
  void tally_remaining_entity(const Entity& entity) const {
    if (!entity.is_trapped()) {
      ++output.tally.active_count;
    } else if (entity.is_agent()) {
      ++output.tally.trapped_count;
    } else {
      ++output.tally.trapped_spawn_point_count;
    }
  }
};

}  // namespace throng
