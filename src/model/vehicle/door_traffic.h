#pragma once

#include <functional>
#include <optional>

#include "model/vehicle/vehicle_traffic.h"

// Keeps vehicles apart at a DoorStop. The parts of a link are the link and its approach links, which share
// one lane. A vehicle is admitted to a U-turn only while its zones are empty, and none enters them until it
// has left the U-turn, even if the door opens.

namespace throng {

/// The first stop on `link` at or after the offset, even if its door is open; without one, the link's length.
int32_t find_next_stop_mm(const RoadNetwork& network, uint32_t link, int32_t offset_mm);

/// The nearest leader of a vehicle at the offset on `link` that is on another of its parts, or null.
const Vehicle* find_part_leader(const Traffic& traffic, uint32_t link, int32_t offset_mm);

/// The longest step that this leader allows, for a vehicle that is `distance_mm` before the offset.
int32_t compute_part_step_mm(const Traffic& traffic, uint32_t link, int32_t offset_mm, int32_t distance_mm);

/// From `vehicle`, which is on its link, to the next zone in use within its window. It stops there, and does
/// not request admission, since a U-turn can end ahead of it.
std::optional<int32_t> find_zone_distance_mm(const Traffic& traffic, const Vehicle& vehicle);

/// Whether `turn` is a U-turn before a door, and `vehicle` is in one of its zones or in the window after it.
bool is_in_way_of_u_turn(const RoadNetwork& network, const Vehicle& vehicle, uint32_t turn);

/// Whether is_in_way_of_u_turn holds for the turn of a waiting or admitted vehicle that `is_selected`.
bool is_in_way_of_member(const Traffic& traffic, const Vehicle& vehicle,
                         const std::function<bool(const Vehicle&)>& is_selected);

/// For a vehicle that waits for a U-turn before a door.
bool are_zones_empty(const Traffic& traffic, const Vehicle& vehicle);

/// Whether `birth`, which is on a link, would be in the way of a U-turn or of a vehicle that passes a closed
/// door.
bool has_door_conflict(const Traffic& traffic, const Vehicle& birth);

}  // namespace throng
