#pragma once

#include "model/carriers/carrier_index.h"

namespace throng {

/// The decision of `cabin`, which has its committed state. It moves by a second of travel at once.
void decide_cabin(const CarrierCall& call, Entity& cabin);

}  // namespace throng
