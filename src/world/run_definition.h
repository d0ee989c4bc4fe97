#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/hash.h"
#include "base/types.h"

namespace throng {

/// Closes or opens a closable (ClosableLayout).
/// It first affects the step from `tick`.
struct Event {
  Tick tick = 0;
  uint32_t closable = 0;
  uint32_t is_close = 1;

  bool operator==(const Event&) const = default;
};

/// The step from `tick` moves the vehicles to another road network (RoadNetwork::networks).
struct ContraflowChange {
  /// The last tick of a congestion table.
  Tick tick = 0;
  uint32_t network = 0;

  bool operator==(const ContraflowChange&) const = default;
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
  /// The tick of the `start` event of each startable object, in the order of visit_startable_sections.
  /// Rules read it only through find_start_tick.
  std::vector<Tick> start_ticks;
  /// Ascending by tick. Each network is a child of the one before, and the first is one of network 0.
  std::vector<ContraflowChange> contraflows;
  /// The ID of the scenario's variant, for reports; empty for the baseline.
  std::string variant;

  /// The number of `contraflows` that have affected the state of `tick`.
  size_t count_contraflows(Tick tick) const;

  /// The tick at which `startable` has started, as far as the step from `tick` may know: kNoTick if that is
  /// later than `tick`.
  Tick find_start_tick(uint32_t startable, Tick tick) const {
    return start_ticks[startable] <= tick ? start_ticks[startable] : kNoTick;
  }

  /// The tick of the last event, starts included; absent if there is none.
  std::optional<Tick> find_last_event_tick() const;

  /// Whether an event or a start affects the step from `tick` or a later one for the first time.
  bool is_event_due(Tick tick) const { return find_last_event_tick() >= tick; }

  /// Whether a recovery has inferred this from a run's records. The seed, the events and the model version
  /// are then unknown, and no output may state them.
  bool is_inferred() const { return model_version == 0; }

  /// Inserts `added`, and drops the opposite events of its closable from its tick on. Returns those.
  std::vector<Event> override_events(const Event& added);

  /// The tick of the earliest event in which the definitions differ, or kNoTick. A start that is moved counts
  /// at both of its ticks.
  Tick find_first_changed_tick(const RunDefinition& other) const;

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
