#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "entity/keyed_sums.h"
#include "model/vehicle/routes/road_delays.h"
#include "model/vehicle/vehicle.h"

// The vehicles' section of the congestion table (docs/vehicle-routes.md): the queue on each lane and the flow
// that leaves it, whose quotient is the delay of a vehicle that enters the lane; and the blocked cycles.

namespace throng {

/// Whether the step from `tick` samples the queues. A large network, whose routes take longer to solve, keeps
/// its queues for several tables.
bool is_queue_sample_due(const RoadNetwork& network, Tick tick);

/// Adds a driving vehicle, if is_queue_sample_due.
void add_queue_term(const RoadNetwork& network, const Vehicle& vehicle, KeyedSums& sums);

/// Adds `count` vehicles that wait to be born on `lane`, if is_queue_sample_due.
void add_birth_queue_term(uint32_t lane, uint32_t count, KeyedSums& sums);

/// Records that the head of `lane` stands for lack of room on `target_lane`, if is_congestion_sample_due. A
/// lane has at most one such term.
void add_blocked_term(uint32_t lane, uint32_t target_lane, KeyedSums& sums);

/// Records that the first vehicle before the empty start of `lane` has a grant for it, and stands until the
/// vehicles of `target_lane` move. A lane has at most one such term, and one of add_blocked_term overrides
/// it.
void add_blocked_entry_term(uint32_t lane, uint32_t target_lane, KeyedSums& sums);

/// The section of table `index`, from the sums of the whole world, sorted by key, and the section of the
/// table before. It is empty without queues. Throws CorruptDataError.
Bytes encode_road_queues(const RoadNetwork& network, uint32_t index, std::span<const KeyedSums::Entry> sums,
                         ByteSpan previous_bytes);

struct RoadQueueSection {
  /// Throws CorruptDataError.
  explicit RoadQueueSection(ByteSpan bytes);

  /// The lanes on cycles in which each head waits for room on the next lane; ascending.
  std::vector<uint32_t> blocked_lanes;
  /// A part of the constructor's `bytes`.
  ByteSpan queue_bytes;
};

/// Those of RoadQueueSection::queue_bytes, ascending by lane. Throws CorruptDataError.
std::vector<LaneQueue> decode_lane_queues(const RoadNetwork& network, ByteSpan queue_bytes);

}  // namespace throng
