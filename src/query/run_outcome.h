#pragma once

#include <string>

#include "query/evacuation_report.h"

// How a run ended, and what became of its agents.

namespace throng {

enum class EndReason : uint8_t { kEvacuated, kTrapped, kStalled, kDuration, kTicks, kUnknown };

/// Absent unless the run is finished.
std::optional<EndReason> find_end_reason(const EvacuationReport& report, const RunDefinition& definition);

/// Whether later ticks would have changed the outcome.
bool is_cut_off(const EvacuationReport& report, const RunDefinition& definition);

/// The keys of `report --json` that give the run's state and end, and account for each agent.
nlohmann::ordered_json convert_outcome_to_json(const EvacuationReport& report,
                                               const RunDefinition& definition);

/// The same in words. It starts with the end reason, or else with "live" or "stopped".
std::string describe_outcome(const EvacuationReport& report, const RunDefinition& definition);

}  // namespace throng
