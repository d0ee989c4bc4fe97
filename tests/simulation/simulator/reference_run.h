#pragma once

#include <memory>

#include "protocol/coordinator.h"
#include "spatial/octree.h"

namespace throng {

/// Every tick of a run, computed without any protocol code.
class ReferenceRun {
 public:
  /// Keeps the entities of each tick if `keeps_entities`, and otherwise only the summaries.
  ReferenceRun(std::shared_ptr<const World> world, RunDefinition definition, bool keeps_entities = true);

  const std::shared_ptr<const World>& get_world() const { return world_; }
  const RunDefinition& get_definition() const { return definition_; }
  Tick get_tick_count() const { return summaries_.size(); }
  const TickSummary& get_summary(Tick tick) const { return summaries_.at(tick); }
  bool has_entities() const { return !entities_.empty(); }

  /// Sorted by ID.
  std::vector<Entity> list_entities(Tick tick, const Box3& box) const;
  /// Of the entities in the octree cell `key`.
  StateSummary summarize_cell(Tick tick, CellKey key) const;

  /// A request for this run with the given ID.
  RunRequest make_request(RunId run, const RunOptions& options) const { return {run, definition_, options}; }
  RunRequest make_fork_request(RunId run, RunOptions options, RunId parent, Tick tick) const;

 private:
  std::shared_ptr<const World> world_;
  RunDefinition definition_;
  std::vector<TickSummary> summaries_;
  std::vector<std::vector<Entity>> entities_;
};

/// The number of small scenarios that get_test_run knows.
inline constexpr size_t kTestScenarioCount = 3;

/// The reference of a small scenario, of which `variant` sets the seed. It is computed once per process.
const ReferenceRun& get_test_run(size_t scenario, uint32_t variant = 0);

/// Thousands of pedestrians at a high density, who queue at doors. It is computed once per process.
const ReferenceRun& get_crowd_run();

/// The same run, with its first exit closed from `tick` on.
std::unique_ptr<ReferenceRun> make_closure_run(const ReferenceRun& parent, Tick tick);

/// Pedestrians spread over an open square, for tests of scale.
std::unique_ptr<ReferenceRun> make_square_run(uint32_t agent_count, Tick last_tick,
                                              double area_per_agent = 8);

}  // namespace throng
