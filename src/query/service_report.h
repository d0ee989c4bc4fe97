#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <tuple>
#include <vector>

#include "storage/history.h"
#include "world/catalog.h"
#include "world/run_definition.h"

// The loads and waiting times of a run's trains, shuttles and lifts, from its history alone
// (docs/transit.md#results).

namespace throng {

struct ServiceHistory {
  struct TickCount {
    Tick tick = 0;
    uint32_t count = 0;
  };

  /// For compute_cached_result.
  auto get_fields() {
    return std::tie(boardings, waiting_counts, alighted_count, departure_count, departed_count);
  }

  /// The persons who boarded in the step that produced each tick, and those who waited in each sampled tick.
  /// Both omit zeros.
  std::vector<TickCount> boardings;
  std::vector<TickCount> waiting_counts;
  uint64_t alighted_count = 0;
  /// TallyKind::kServiceDepartures and kServiceDepartingLoad.
  uint64_t departure_count = 0;
  uint64_t departed_count = 0;
};

class ServiceReport {
 public:
  explicit ServiceReport(const Catalog& catalog);

  /// Adds the next tick. Throws CorruptDataError.
  void add_summary(const TickSummary& summary);

  /// For compute_cached_result.
  auto get_fields() { return std::tie(histories); }

  /// Indexed like Catalog::services.
  std::vector<ServiceHistory> histories;

 private:
  /// By Catalog::Service::get_tally_index.
  std::map<uint64_t, size_t> indices_;
};

/// The key `services` of `report --json`.
nlohmann::ordered_json convert_services_to_json(const ServiceReport& report, const Catalog& catalog,
                                                const RunDefinition& definition);

}  // namespace throng
