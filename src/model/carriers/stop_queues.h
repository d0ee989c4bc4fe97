#pragma once

#include <span>

#include "base/bytes.h"
#include "entity/keyed_sums.h"
#include "model/carriers/carrier_index.h"

// The queue of a shuttle's stop (docs/shuttles-and-lifts.md#queues). The congestion table has the persons who
// head for each stop, by rings of distance. Those behind a full part of the queue pause, so that no crowd
// presses into the street that the buses need.

namespace throng {

/// Whether `pedestrian` pauses in a queue in the step from `tick`.
bool is_pausing(const Entity& pedestrian, Tick tick);

/// The section key with which `pedestrian`, who heads for the shuttle's `stop`, counts in a sample.
uint64_t make_queue_key(const CarrierCall& call, uint32_t stop, const Entity& pedestrian);

/// In the first step under a table: pauses `next`, who heads for the shuttle's `stop`, until the following
/// table, if the queue ahead of it is full.
void pause_behind_queue(const CarrierCall& call, uint32_t stop, Entity& next);

/// The bytes of the StopDemand of `sums`, which are sorted. Throws CorruptDataError.
Bytes encode_stop_demand(const Carriers& carriers, std::span<const KeyedSums::Entry> sums);

/// Throws CorruptDataError.
StopDemand decode_stop_demand(ByteSpan bytes);

}  // namespace throng
