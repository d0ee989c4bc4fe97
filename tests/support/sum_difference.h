#pragma once

#include <fmt/format.h>

#include <string>

#include "entity/keyed_sums.h"

namespace throng {

/// Describes the first key whose sums differ; empty if there is none.
inline std::string describe_sum_difference(KeyedSums actual, KeyedSums expected) {
  for (const auto& [key, sum] : expected.combine_terms()) actual.add_term(key, -sum);
  const std::span<const KeyedSums::Entry> differences = actual.combine_terms();
  if (differences.empty()) return {};
  return fmt::format("the congestion sum of key {:#x} differs by {}", differences.front().key,
                     static_cast<int64_t>(differences.front().sum));
}

}  // namespace throng
