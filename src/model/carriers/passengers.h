#pragma once

#include "model/carriers/carrier_index.h"

// Boarding, riding and alighting, for cabins and buses alike. Each entity changes only its own state, and
// changes its RangeClass to or from that of traffic only in the step before a decision, which ends a round.

namespace throng {

/// In the step before a decision, after the pedestrians have moved: the invited ones become passengers, and
/// the other applicants become wide, so that their stops can read them.
void board_pedestrians(const CarrierCall& call);

/// In the step from a decision: the applicants are again wide only on lanes.
void reset_applicant_flags(const CarrierCall& call);

/// Steps and tallies the passenger owned[index].
void step_passenger(const CarrierCall& call, uint32_t index);

}  // namespace throng
