#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/hash.h"
#include "base/types.h"

namespace throng {

/// Closes or opens a closable (exits, then doors, connectors and roads, each in file order).
/// It first affects the step from `tick`.
struct Event {
  Tick tick = 0;
  uint32_t closable = 0;
  uint32_t is_close = 1;

  bool operator==(const Event&) const = default;
};

/// Everything that the states of a run depend on. State T depends only on the events before tick T.
struct RunDefinition {
  Hash128 world_hash;
  uint32_t model_version = 0;
  uint64_t seed = 0;
  /// The run ends at this tick at the latest.
  Tick last_tick = 0;
  /// Sorted by tick; events of one tick apply in order.
  std::vector<Event> events;
  /// The closures and openings added to the scenario's events, as "ID@SECONDS", for reports.
  std::vector<std::string> added_closures;
  std::vector<std::string> added_openings;
  /// The scenario's `duration`, for reports; zero if it was not recorded.
  Tick duration_ticks = 0;

  /// Whether a recovery has inferred this from a run's records. The seed, the events and the model version
  /// are then unknown, and no output may state them.
  bool is_inferred() const { return model_version == 0; }

  /// Inserts `added`, and drops the opposite events of its closable from its tick on. Returns those.
  std::vector<Event> override_events(const Event& added);

  /// Whether both definitions give the same states up to `tick`.
  bool has_same_states(const RunDefinition& other, Tick tick) const;
  bool operator==(const RunDefinition&) const = default;
};

/// JSON; a stored format.
std::string serialize_run_definition(const RunDefinition& definition);

/// The same for clients, with null for what is unknown.
std::string serialize_known_definition(const RunDefinition& definition);

/// Reads both. Throws CorruptDataError.
RunDefinition parse_run_definition(std::string_view text);

}  // namespace throng
