#pragma once

#include <string>
#include <vector>

#include "query/evacuation_report.h"

namespace throng {

/// The index in Catalog::shapes of each closable.
std::vector<uint32_t> list_closable_shapes(const Catalog& catalog);

/// A time in which an exit, door, connector or road is closed.
struct ClosureInterval {
  /// An index of Catalog::shapes.
  uint32_t shape = 0;
  Tick first_tick = 0;
  /// kNoTick if it does not open again.
  Tick end_tick = kNoTick;
  /// Whether the cause is that an exit has admitted its capacity.
  bool is_full = false;
};

/// Of the scenario's events and the added ones, by first tick; then of the exits that are full in `report`.
std::vector<ClosureInterval> list_closure_intervals(const Catalog& catalog, const RunDefinition& definition,
                                                    const EvacuationReport& report);

/// Whether a run that ends at `end_tick` ends before the added closure or opening `text`, "ID@SECONDS",
/// affects a step.
bool is_event_late(std::string_view text, Tick end_tick);

/// The added closures and openings, such as "closed: a@0, b@5; opened: a@60"; empty without any. It marks
/// those that are late for `end_tick`.
std::string describe_added_events(const RunDefinition& definition, Tick end_tick = kNoTick);

}  // namespace throng
