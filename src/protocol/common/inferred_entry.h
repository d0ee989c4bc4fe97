#pragma once

#include "proto/run_list.pb.h"

namespace throng {

/// Whether a recovery has inferred `entry` from records alone, without the seed and the events.
inline bool is_inferred(const wire::RunEntry& entry) {
  return entry.model_version() == 0;
}

}  // namespace throng
