#pragma once

#include <vector>

#include "world/token_counters.h"

namespace throng {

/// The arrays of TokenCounters.
struct TokenTables {
  std::vector<TokenBucket> buckets;
  std::vector<TokenCounter> counters;
  std::vector<uint32_t> links;
};

}  // namespace throng
