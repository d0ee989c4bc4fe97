#pragma once

#include <cmath>
#include <limits>
#include <nlohmann/json.hpp>

#include "base/error.h"

namespace throng {

/// The value of `key` in `object`. Throws CorruptDataError unless it is an integer in the range of `Number`,
/// which the library's own conversion would wrap or truncate.
template <std::unsigned_integral Number>
Number read_unsigned(const nlohmann::json& object, const char* key) {
  constexpr double kMaxExactDouble = 0x1p53;
  const nlohmann::json& value = object.at(key);
  const bool is_whole_float = value.is_number_float() && value >= 0.0 && value <= kMaxExactDouble &&
                              value == std::floor(value.get<double>());
  if ((!value.is_number_unsigned() && !is_whole_float) ||
      value.get<uint64_t>() > std::numeric_limits<Number>::max()) {
    throw CorruptDataError("{} is {}, expected an integer from 0 to {}", key,
                           value.is_number() ? value.dump() : value.type_name(),
                           std::numeric_limits<Number>::max());
  }
  return value.get<Number>();
}

}  // namespace throng
