#pragma once

#include <boost/icl/interval_set.hpp>

#include "storage/batch_key.h"

namespace throng {

using BatchInterval = boost::icl::right_open_interval<BatchKey>;

/// Its size in memory grows with the generations and the gaps, not with the batches.
using BatchSet = boost::icl::interval_set<BatchKey, std::less, BatchInterval>;

/// The highest `max_count` keys of `keys`, or all.
inline BatchSet select_last_batches(const BatchSet& keys, uint64_t max_count) {
  BatchSet selection;
  for (auto interval = keys.rbegin(); interval != keys.rend() && max_count > 0; ++interval) {
    const uint64_t count = std::min<BatchKey>(max_count, boost::icl::length(*interval));
    selection.add(BatchInterval(interval->upper() - count, interval->upper()));
    max_count -= count;
  }
  return selection;
}

}  // namespace throng
