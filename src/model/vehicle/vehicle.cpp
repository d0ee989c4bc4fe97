#include "model/vehicle/vehicle.h"

namespace throng {

PathPoint find_path_point(const RoadNetwork& network, const Vehicle& vehicle, int32_t distance_mm) {
  const Lane* lane = &network.lanes[vehicle.lane];
  LanePath path = network.get_path(*lane);
  int32_t offset_mm = vehicle.offset_mm + distance_mm;
  for (Grants grants = vehicle.grants; !grants.is_empty() && offset_mm > lane->length_mm;
       grants.remove_first()) {
    const Turn& turn = network.turns[lane->turns.first + grants.get_first()];
    offset_mm -= lane->length_mm;
    path = network.get_path(turn);
    if (offset_mm <= turn.length_mm) break;
    offset_mm -= turn.length_mm;
    lane = &network.lanes[turn.to_lane];
    path = network.get_path(*lane);
  }
  return {&path[find_segment(path, offset_mm)], offset_mm};
}

}  // namespace throng
