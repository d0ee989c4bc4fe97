#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <tuple>
#include <vector>

#include "storage/history.h"
#include "world/catalog.h"
#include "world/run_definition.h"

// What the hazards did in a run, from its history alone (docs/hazards.md#results).

namespace throng {

/// The persons of one cohort that were caught at one site and time.
struct Catch {
  /// The last tick that has them.
  Tick tick = 0;
  uint32_t site = 0;
  uint32_t cohort = 0;
  uint32_t person_count = 0;
};

/// One cell of a hazard on one level.
struct HazardSite {
  uint32_t hazard = 0;
  uint32_t level = 0;
  Box2 box;
};

/// Throws CorruptDataError if no hazard has `site`.
HazardSite locate_hazard_site(const Catalog& catalog, uint32_t site);

class HazardReport {
 public:
  explicit HazardReport(const Catalog& catalog);

  /// Adds the next tick.
  void add_summary(const TickSummary& summary);

  /// Whether a hazard reaches a cell in the step from `tick` or a later one.
  bool is_arrival_due(const RunDefinition& definition, Tick tick) const;

  /// In person-seconds.
  uint64_t get_exposure(uint32_t hazard, uint32_t cohort) const {
    return exposures_[hazard * cohort_count_ + cohort];
  }

  /// For compute_cached_result.
  auto get_fields() { return std::tie(catches, exposures_); }

  /// Ascending by tick.
  std::vector<Catch> catches;

 private:
  std::vector<HazardGrid> grids_;
  size_t cohort_count_ = 0;
  std::vector<uint64_t> exposures_;
};

/// The keys `exposure` and `hazards` of `report --json`; none for a run without hazards.
nlohmann::ordered_json convert_hazards_to_json(const HazardReport& report, const Catalog& catalog,
                                               const RunDefinition& definition);

}  // namespace throng
