#pragma once

#include <array>
#include <nlohmann/json.hpp>
#include <span>

#include "query/evacuation_report.h"
#include "query/measurement_report.h"
#include "report/density_summary.h"
#include "report/measures.h"

// What a study tests besides the times of agents: persons, hazards, services, roads and measurements.

namespace throng {

/// A key of `report --json` whose value is {ID: {measure: value}}. A case of study.json has the same key,
/// with {ID: {statistics, difference}}.
struct SubjectSection {
  const char* key;
  const char* heading;
};

inline constexpr std::array<SubjectSection, 5> kSubjectSections = {{{"evacuation_zones", "Zone"},
                                                                    {"modes", "Mode"},
                                                                    {"hazards", "Hazard"},
                                                                    {"services", "Service"},
                                                                    {"measurements", "Measurement"}}};

/// Whether the results of `catalog` are to be read in persons.
bool is_district(const Catalog& catalog);

/// The measures of whole runs that `catalog` has, in the order of tables.
std::vector<Measure> list_district_measures(const Catalog& catalog, bool has_vehicles);

/// What a study keeps of a finished run: each of `measures`, each of kSubjectSections, and `bottlenecks`.
nlohmann::ordered_json measure_district(const Catalog& catalog, const RunDefinition& definition,
                                        std::span<const Measure> measures, const EvacuationReport& report,
                                        const MeasurementReport& measurements, const TrafficSummary& traffic);

/// Adds the statistics of `runs`, which are results of measure_district by seed, to `study_case`; and their
/// differences from `baseline_runs`, unless that is empty.
void add_district_statistics(std::span<const Measure> measures,
                             std::span<const nlohmann::ordered_json* const> runs,
                             std::span<const nlohmann::ordered_json* const> baseline_runs,
                             nlohmann::ordered_json& study_case);

}  // namespace throng
