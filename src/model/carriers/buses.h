#pragma once

#include "model/carriers/carrier_index.h"

// The tours of buses. The rules of vehicles drive a bus along its leg, and park it at the end.

namespace throng {

/// Bus `number` of `shuttle` in the state of tick 0.
Entity make_initial_bus(const RunRules& rules, const CarrierService& shuttle, uint32_t number);

/// Gives the bus owned[index] its next leg if that is due. It follows the decision of the vehicles.
void decide_bus(const CarrierCall& call, uint32_t index);

}  // namespace throng
