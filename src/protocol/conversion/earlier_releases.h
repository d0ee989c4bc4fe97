#pragma once

#include "base/bytes.h"
#include "proto/run_list.pb.h"

namespace throng {

/// Whether a recovery has inferred `entry` from the first release's records alone. The run's seed, events and
/// shared tick count are then unknown.
inline bool is_inferred(const wire::RunEntry& entry) {
  return entry.model_version() == 0;
}

/// A fork's ancestors, its parent first. The first release stored them in the entry.
google::protobuf::RepeatedField<uint64_t> list_ancestors(const wire::RunEntry& entry,
                                                         const wire::RunSpec& spec);

/// Parses the message in the file `tombstones` of any release. Throws CorruptDataError.
wire::StoredLifecycles parse_stored_lifecycles(ByteSpan bytes);

}  // namespace throng
