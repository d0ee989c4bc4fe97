#pragma once

#include "reference/reference_simulation.h"

namespace throng {

struct ReplayRequest {
  /// Absent to continue from the tick of the previous request, which is not after `tick`. Without a previous
  /// one, `tick` is 0, and the result has only the state.
  std::optional<ReferenceSimulation::Start> start;
  Tick tick = 0;
  /// Absent for the density records.
  std::optional<Box3> box;
};

struct ReplayResult {
  /// Of all entities of the tick.
  StateSummary state;
  /// Those in the box, sorted by ID.
  std::vector<Entity> entities;
  std::vector<Bytes> density_records;
};

/// The simulation of one run, in this process or in another. After an exception it is unusable.
class Replay {
 public:
  virtual ~Replay() = default;
  virtual ReplayResult compute_tick(ReplayRequest request) = 0;
  /// Makes compute_tick throw, unless it runs in this process. Any thread may call it.
  virtual void interrupt_computation() {}
};

/// A replay on all cores of this process. The model trusts the entities and tables of a request.
std::unique_ptr<Replay> make_local_replay(std::shared_ptr<const World> world,
                                          const RunDefinition& definition);

}  // namespace throng
