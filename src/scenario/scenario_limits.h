#pragma once

#include <cstddef>
#include <cstdint>

// The limits of the scenario format (docs/scenario.md). The parser refuses input beyond them, so later stages
// may rely on them.

namespace throng {

/// A closed interval of valid values, with its unit for messages.
struct ValueRange {
  double min = 0;
  double max = 0;
  const char* unit = "";
};

inline constexpr size_t kMaxScenarioFileSize = size_t{1} << 30;
inline constexpr size_t kMaxScenarioIdSize = 200;
/// Entity IDs have 32 bits, and spawn points need IDs too.
inline constexpr uint32_t kMaxScenarioAgentCount = 1'000'000'000;
/// Groups, sources, vehicle flows and each mode of households in each zone, together; Entity::cohort has 16
/// bits.
inline constexpr size_t kMaxScenarioCohortCount = 65'535;
/// Entries of one `via` list; Entity::stage has 8 bits.
inline constexpr size_t kMaxScenarioViaCount = 250;
/// Entries of any other section.
inline constexpr size_t kMaxScenarioSectionSize = 1'000'000;
/// Vertices and positions of all geometries, counted once for each use.
inline constexpr size_t kMaxScenarioVertexCount = 50'000'000;
/// Entries of `measurements`, and their vertices together.
inline constexpr size_t kMaxMeasurementCount = 1000;
inline constexpr size_t kMaxMeasurementVertexCount = 1'000'000;
inline constexpr uint32_t kMaxScenarioLaneCount = 8;
/// Phases of one signal, and the duration of each.
inline constexpr uint32_t kMaxScenarioPhaseCount = 64;
inline constexpr uint32_t kMaxScenarioPhaseSeconds = 600;
inline constexpr size_t kMaxCensusRowCount = 1'000'000;
inline constexpr size_t kMaxHouseholdModeCount = 100;
/// Of the households that walk, and again of those that drive.
inline constexpr size_t kMaxHouseholdOriginCount = 4'000'000;
inline constexpr size_t kMaxEvacuationZoneCount = 1000;
inline constexpr size_t kMaxCurvePointCount = 256;
/// Cabins and buses together, and the persons in one.
inline constexpr uint32_t kMaxCarrierCount = 65'535;
inline constexpr uint32_t kMaxCarrierCapacity = 250;
/// Bounds `boarding_time`, `dwell` and `travel_time`.
inline constexpr uint32_t kMaxCarrierSeconds = 36'000;
/// From one door of a lift to the other.
inline constexpr int32_t kMaxLiftLengthMm = 1'000'000;
inline constexpr int32_t kMaxLiftDoorWidthMm = 10'000;
inline constexpr size_t kMaxShuttleStopCount = 250;
/// The sides of a stop's bounding box, and the distance from the middle of a shuttle's zone to a road.
inline constexpr int32_t kMaxStopSideMm = 30'000;
inline constexpr int32_t kMaxStopRoadDistanceMm = 50'000;
inline constexpr size_t kMaxHazardCount = 16;
/// Pixels of one raster; cells of all hazards; the same, counted for each of their levels.
inline constexpr uint64_t kMaxHazardCellCount = 200'000'000;
inline constexpr uint64_t kMaxHazardSiteCount = 4'000'000'000;
/// Sides of cells between those that a blocking hazard reaches and the others, on the walkable area.
inline constexpr size_t kMaxHazardOutlineSideCount = 500'000;
inline constexpr size_t kMaxScenarioVariantCount = 1000;
/// A chain of files, each the `base` of the one before.
inline constexpr size_t kMaxScenarioBaseDepth = 8;
/// The `contraflow` events of the scenario and its variants, and the different road networks that they lead
/// to.
inline constexpr size_t kMaxScenarioContraflowCount = 1000;
inline constexpr size_t kMaxScenarioNetworkCount = 16;
/// Bound on each world coordinate.
inline constexpr int32_t kMaxOriginDistanceMm = 120'000'000;

inline constexpr ValueRange kCoordinateRange = {-2e7, 2e7, " m"};
inline constexpr ValueRange kElevationRange = {-10'000, 10'000, " m"};
inline constexpr ValueRange kTimeRange = {0, 1e7, " s"};
inline constexpr ValueRange kTimetableRange = {1, 86'400, " s"};
inline constexpr ValueRange kWalkingSpeedRange = {0.05, 5, " m/s"};
inline constexpr ValueRange kBodyRadiusRange = {0.05, 0.5, " m"};
inline constexpr ValueRange kShareRange = {0, 1, ""};
inline constexpr ValueRange kHouseholdSizeRange = {1, 8, " persons"};
inline constexpr ValueRange kCensusRadiusRange = {1, 10'000, " m"};
inline constexpr ValueRange kBeltSpeedRange = {0, 2, " m/s"};
inline constexpr ValueRange kSpeedLimitRange = {0.5, 45, " m/s"};
inline constexpr ValueRange kRoadPriorityRange = {-100, 100, ""};
inline constexpr ValueRange kHazardCellSizeRange = {1, 100, " m"};
inline constexpr ValueRange kFlowLimitRange = {0.01, 10, " persons/(m s)"};

}  // namespace throng
