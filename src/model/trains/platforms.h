#pragma once

#include <utility>
#include <vector>

#include "model/pedestrian/pedestrian_subsystem.h"
#include "routing/route_graph.h"
#include "world/trains.h"

namespace throng {

/// The crowds that wait for trains (docs/transit.md#waiting). A platform is the rooms in front of the doors.
class Platforms {
 public:
  explicit Platforms(const World& world);

  /// Has no effect unless `exit` is a train.
  void add_boarding(const StepCall& call, uint32_t exit) const;

  /// Counts the owned pedestrians that are slowed on their way to a door of an open train that they may take,
  /// on its platform or in the door.
  void add_waiting_pedestrians(const StepCall& call) const;

  /// After the pedestrians' step, gives the right of way to the owned ones who cross a waiting crowd, and
  /// takes it from that crowd.
  void update_right_of_way(const PedestrianCall& call) const;

 private:
  bool is_on_platform(const Entity& entity) const;
  bool is_train(uint32_t exit) const { return std::ranges::binary_search(trains_, exit, {}, &Train::exit); }
  /// The exit of the open train to whose doors `pedestrian` heads on its platform, or kNoIndex.
  uint32_t find_awaited_exit(const StepCall& call, const Entity& pedestrian) const;

  std::span<const Train> trains_;
  RouteGraph graph_;
  /// By room; empty without trains.
  std::vector<bool> is_platform_;
  /// Ascending pairs of a passage and the exit of a train: its doors, and the passages between the rooms that
  /// have them.
  std::vector<std::pair<uint32_t, uint32_t>> platform_passages_;
};

}  // namespace throng
