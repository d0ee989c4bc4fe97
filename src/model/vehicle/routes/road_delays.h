#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "model/vehicle/routes/route_times.h"

// The delays that the queues of a congestion table cause (docs/vehicle-routes.md#expected-time).

namespace throng {

/// Time in a queue counts this many times. A vehicle there also delays others, and the part of a queue that
/// extends onto earlier streets is common to all routes from them.
inline constexpr uint64_t kDelayWeight = 3;

inline constexpr uint64_t kQueueUnitsPerVehicle = 64;

struct LaneQueue {
  uint32_t lane = 0;
  /// Each vehicle counts with the share of kQueueUnitsPerVehicle by which it is below the speed limit.
  uint64_t size = 0;
  uint64_t flow_per_hour = 0;
};

/// Knows which lanes of a network compete at their junction.
class RoadDelayRules {
 public:
  /// `network` must outlive this object.
  explicit RoadDelayRules(const RoadNetwork& network);

  /// `queues` ascend by lane.
  RoadDelays compute_delays(std::span<const LaneQueue> queues) const;

 private:
  /// A lane that is meant for a movement.
  struct MovementLane {
    uint32_t movement = 0;
    uint32_t lane = 0;
    /// The numbers of its elements of `rival_lanes_`: on its own street, and then on others.
    uint32_t own_rival_count = 0;
    uint32_t other_rival_count = 0;
  };

  const RoadNetwork& network_;
  std::vector<MovementLane> movement_lanes_;
  /// In the order of `movement_lanes_`: the lanes with a turn that crosses or merges with theirs.
  std::vector<uint32_t> rival_lanes_;
};

}  // namespace throng
