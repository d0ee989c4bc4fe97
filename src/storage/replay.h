#pragma once

#include "model/model.h"
#include "storage/entity_codec.h"

// A kReplay record holds only what entered its region in one tick: the region's bounds, the change of the
// ghosts that the step read, and the snapshot of the arrivals. Decoding it repeats the step.

namespace throng {

/// Appends all of a kReplay record but the arrivals. `ghost_stream` is new after each snapshot.
void encode_step_inputs(const Box3& bounds, std::span<const Entity> ghosts, EntityStreamEncoder& ghost_stream,
                        Bytes& output);

/// Advances `entities` to `tick`, and `ghosts`, which is empty after a snapshot, to the step's. Throws
/// CorruptDataError.
void replay_step(const Model& model, Tick tick, ByteSpan payload, std::vector<Entity>& ghosts,
                 std::vector<Entity>& entities);

}  // namespace throng
