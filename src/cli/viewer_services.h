#pragma once

#include <nlohmann/json_fwd.hpp>

#include "query/evacuation_report.h"

namespace throng {

/// The key `services` of the route `ticks/T/counts` (docs/viewer.md). `report` covers `tick`.
nlohmann::json list_service_states(const EvacuationReport& report, const Catalog& catalog,
                                   const RunDefinition& definition, Tick tick);

}  // namespace throng
