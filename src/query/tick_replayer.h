#pragma once

#include <chrono>
#include <functional>

#include "query/replay.h"
#include "query/run_reader.h"

// Recomputes the ticks that retention has thinned (docs/protocol.md#retention).

namespace throng {

/// What a simulation needs in order to continue the run from the committed `tick`.
ReferenceSimulation::Start read_simulation_start(RunReader& reader, Tick tick);

/// What the recomputation of one thinned tick takes.
struct ReplayCost {
  /// The greater of the counts at the retained tick and at the recomputed one.
  uint64_t entity_count = 0;
  Tick step_count = 0;

  uint64_t count_entity_steps() const { return entity_count * step_count; }
};

/// `tick` is thinned.
ReplayCost estimate_replay_cost(RunReader& reader, Tick tick);

struct ReplaySource {
  std::function<std::unique_ptr<Replay>()> start_replay;
  /// Runs share a replay if their definitions and these keys are equal. A process that serves several users
  /// gives each run its own, because an uploaded run may have other states than its definition gives.
  uint64_t cache_key = 0;
  /// A request that waits for this run's replay interrupts it after this time. A coordinator admits replays
  /// of about 20 s.
  std::chrono::milliseconds preemption_timeout = std::chrono::seconds(60);
};

/// As RunReader::read_entities and RunReader::read_density_records. They step the whole world from the
/// retained tick before the thinned `tick`. They throw InputError for a run of another model version, and
/// CorruptDataError unless the result has the committed digest.
///
/// A process replays one tick each of two runs at a time. It keeps the models and the last ticks of two runs
/// for a minute, so that a later tick of the same interval costs only the steps in between.
std::vector<Entity> replay_entities(RunReader& reader, const ReplaySource& source, Tick tick,
                                    const Box3& box);
std::vector<Bytes> replay_density_records(RunReader& reader, const ReplaySource& source, Tick tick);

}  // namespace throng
