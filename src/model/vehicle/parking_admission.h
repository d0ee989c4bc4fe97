#pragma once

#include <span>
#include <vector>

#include "model/vehicle/traffic.h"

namespace throng {

/// The indices in Traffic::vehicles, ascending, of the vehicles that `counters` admit in this decision. A
/// counter and its applicants read each other, so every partition finds the same.
std::vector<uint32_t> admit_to_parking(const Traffic& traffic, std::span<const Entity* const> counters);

}  // namespace throng
