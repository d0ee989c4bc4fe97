#pragma once

#include <cmath>
#include <nlohmann/json.hpp>
#include <optional>

namespace throng {

/// To three decimals.
inline double round_result(double value) {
  return std::round(value * 1000) / 1000;
}

/// The result of round_result, or null.
inline nlohmann::ordered_json convert_rounded(std::optional<double> value) {
  return value ? nlohmann::ordered_json(round_result(*value)) : nlohmann::ordered_json();
}

/// Absent if `divisor` is zero.
inline std::optional<double> compute_ratio(double dividend, double divisor) {
  return divisor == 0 ? std::nullopt : std::optional(dividend / divisor);
}

}  // namespace throng
