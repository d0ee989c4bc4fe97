#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "entity/keyed_sums.h"
#include "model/vehicle/vehicle.h"
#include "model/vehicle/vehicle_router.h"

// The vehicles' section of the congestion table (docs/vehicles.md#route-choice): the queue on each link and
// the flow that leaves it. Their quotient is the delay of a vehicle that enters the link.

namespace throng {

/// Time in a queue counts this many times. A vehicle there also delays others, and the part of a queue that
/// extends onto earlier links is common to all routes from them.
inline constexpr uint64_t kDelayWeight = 3;

/// Whether the step from `tick` samples the queues. A large network, whose routes take longer to solve, keeps
/// its section for several tables.
bool is_queue_sample_due(const RoadNetwork& network, Tick tick);

/// The tick of the sample in the section that the step from `tick` reads; 0 before the first table.
Tick compute_queue_sample_tick(const RoadNetwork& network, Tick tick);

/// Adds the terms of the owned ones of `vehicles`, which are sorted by link.
void add_queue_terms(const RoadNetwork& network, std::span<const Vehicle> vehicles, KeyedSums& sums);

/// Adds a trapped vehicle that holds a slot in `component`.
void add_trapped_term(uint32_t component, KeyedSums& sums);

/// Adds `count` vehicles that wait to be born on `turn` to the queue of the link that it leads to.
void add_birth_queue_term(const Turn& turn, uint32_t count, KeyedSums& sums);

/// The section of table `index`, from the sums of the whole world, sorted by key, and the section of the
/// table before. It is empty without queues. Throws CorruptDataError.
Bytes encode_road_queues(const VehicleRouter& router, uint32_t index, std::span<const KeyedSums::Entry> sums,
                         ByteSpan previous_bytes);

/// Throws CorruptDataError.
BlockedLinks decode_blocked_links(const RoadNetwork& network, ByteSpan bytes);

/// The argument of RouteCosts, from a section. Throws CorruptDataError.
std::vector<uint32_t> compute_turn_delays_ms(const RoadNetwork& network, ByteSpan bytes);

}  // namespace throng
