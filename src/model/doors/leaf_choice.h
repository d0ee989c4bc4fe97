#pragma once

#include <span>
#include <vector>

#include "model/admission/admission_rule.h"

namespace throng {

/// A walking direction that replaces the heading of an owned pedestrian for one step.
struct LeafDirection {
  uint32_t slot = 0;
  FloatVector direction;
};

/// If the counter `entity` belongs to a row: the pedestrians near it that head for it. Otherwise zero.
uint32_t count_leaf_crowd(const PedestrianCall& call, const AdmissionRule& rule, const Entity& entity);

/// Routes cannot tell apart limits that lie side by side in one opening, the leaves of a row. While one of
/// them lacks tokens, each pedestrian that is about to cross the row walks to the leaf with the least sum of
/// distance and queue. Fills `directions`, ordered by slot.
void choose_leaves(const PedestrianCall& call, const AdmissionRule& rule,
                   std::span<const Entity* const> counters, std::vector<LeafDirection>& directions);

}  // namespace throng
