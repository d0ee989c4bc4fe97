#pragma once

#include "model/carriers/carrier_index.h"

// The entity of a stop chooses the carrier that loads, and invites one applicant at a time.

namespace throng {

/// Whether the carrier of `state` stops loading at `stop` in this decision. The stop and the carrier both
/// evaluate this on the same committed state, so nobody is invited to a carrier that leaves.
bool is_loading_over(const CarrierCall& call, uint32_t stop, const StopState& state);

/// The decision of the stop `entity`, which has its committed state.
void decide_stop(const CarrierCall& call, Entity& entity);

}  // namespace throng
