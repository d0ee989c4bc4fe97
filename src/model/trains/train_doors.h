#pragma once

#include "model/admission/admission_rule.h"

namespace throng {

/// Whether the flow `counter` is at a door of a train through which nobody may board now: somebody has yet to
/// alight there, or stands in it because the train has not admitted them. It reads only within
/// TokenCounter::kRangeMm.
bool is_train_door_occupied(const PedestrianCall& call, const AdmissionRule& rule,
                            const TokenCounter& counter);

}  // namespace throng
