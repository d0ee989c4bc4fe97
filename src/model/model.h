#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/thread_pool.h"
#include "entity/congestion_schedule.h"
#include "entity/keyed_sums.h"
#include "entity/tally.h"
#include "model/core/reach.h"
#include "model/core/step_output.h"
#include "model/core/step_workspace.h"
#include "world/entity.h"
#include "world/run_definition.h"
#include "world/world.h"

namespace throng {

/// A hash of the source files of the model and of each module that it links, computed by the build
/// (model/CMakeLists.txt).
extern const uint32_t kModelVersion;

/// Throws InputError unless this program's rules are those of `definition`.
inline void check_model_version(const RunDefinition& definition) {
  if (definition.model_version == kModelVersion) return;
  throw InputError(
      "the run has model version {}, and this program has version {}: use the build that started the run",
      definition.model_version, kModelVersion);
}

class StallRule;
struct RunRules;
struct CongestionTable;
using CongestionTablePointer = std::shared_ptr<const CongestionTable>;

/// The rules of one run. All methods are thread-safe, accept ticks in any order, and depend only on their
/// arguments and the definition.
class Model {
 public:
  Model(std::shared_ptr<const World> world, RunDefinition definition);
  ~Model();

  const World& get_world() const;
  const RunDefinition& get_definition() const;
  Reach get_reach() const;

  /// False only if no entity in `box` can be wide, or can read a wide entity beyond kInteractionRangeMm.
  bool is_near_lanes(const Box3& box) const;

  /// The entities of tick 0 whose position is in `box`.
  std::vector<Entity> create_initial_entities(const Box3& box) const;

  /// Computes the state at `tick` + 1 of the entities in `owned`, and overwrites `output`. `halo` holds at
  /// least every other entity that they may read. An entity's result does not depend on the order of either
  /// span, on which other entities are in `owned`, or on surplus entities in `halo`. `owned` may be spread
  /// over any area. `table` is the one in force at `tick`.
  void step_entities(Tick tick, const CongestionTable& table, std::span<const Entity> owned,
                     std::span<const Entity> halo, StepWorkspace& workspace, StepOutput& output) const;

  /// In force before the first sampled table.
  const CongestionTablePointer& get_initial_table() const { return initial_table_; }

  /// The bytes of table `index`, from the whole world's sums of its sampled step and the bytes of the
  /// previous table, which are empty for the first. Throws CorruptDataError.
  Bytes encode_congestion_table(uint32_t index, KeyedSums sums, ByteSpan previous_bytes) const;

  /// The table of `bytes`. To spare the steps that work, it solves on `pool` the routes that steps have read
  /// from `recent_table`, which may be null and never affects results. Throws CorruptDataError.
  CongestionTablePointer load_congestion_table(Tick first_tick, ByteSpan bytes,
                                               const CongestionTable* recent_table, ThreadPool& pool) const;

  /// Whether the run ends at `tick`; `tally` is the whole world's, of the step that produced `tick`.
  /// Without the tick's `progress` mark, a run does not end by stalling.
  bool is_finished(Tick tick, const StepTally& tally, const std::optional<ProgressMark>& progress = {}) const;

 private:
  /// Positive, and unique in the process.
  uint64_t id_;
  std::unique_ptr<const RunRules> rules_;
  std::unique_ptr<const StallRule> stall_rule_;
  CongestionTablePointer initial_table_;
};

}  // namespace throng
