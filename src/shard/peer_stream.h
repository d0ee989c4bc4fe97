#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/types.h"
#include "world/entity.h"

namespace throng {

/// One end of the sequence of entity sets that a node sends to a peer. Each entity is coded as its difference
/// from the previous set, in one pass and with two code tables, because a message is on the critical path and
/// is never stored (journal/pipeline.md).
class PeerStream {
 public:
  /// Appends the encoding of the set of `tick` to `output`.
  void encode_set(Tick tick, std::vector<Entity> entities, Bytes& output);

  /// The result is valid until the next call. Throws CorruptDataError.
  std::span<const Entity> decode_set(Tick tick, ByteReader& reader);

 private:
  /// Of the last set.
  Tick tick_ = 0;
  std::vector<Entity> entities_;
};

}  // namespace throng
