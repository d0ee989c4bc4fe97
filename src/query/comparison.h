#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "query/run_reader.h"

namespace throng {

/// The first tick, among those committed in both runs, at which their digests differ.
std::optional<Tick> find_first_different_tick(RunReader& run_a, RunReader& run_b);

/// Compares two outputs of `report --json`. Each measure is {a, b, difference}, where difference is b - a.
nlohmann::ordered_json compare_reports(const nlohmann::ordered_json& a, const nlohmann::ordered_json& b,
                                       std::optional<Tick> first_tick);

}  // namespace throng
