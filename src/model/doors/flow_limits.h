#pragma once

#include <span>
#include <vector>

#include "model/admission/admission_rule.h"

namespace throng {

/// Steps the flow `counters`, and sets DoorState::grants of the owned pedestrians in StepOutput::next.
///
/// A grant lasts one step. If the pedestrian does not cross, the counter takes its tokens back and serves the
/// nearest applicants again, so no token is lost and none stays with somebody who is blocked.
///
/// Fills `waiting_slots` with the applicants that a stated limit has not served.
void step_flow_counters(const PedestrianCall& call, const AdmissionRule& rule,
                        std::span<const Entity* const> counters, std::vector<uint32_t>& waiting_slots);

}  // namespace throng
