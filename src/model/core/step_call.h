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
