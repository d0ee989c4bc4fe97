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
/// Groups, sources and vehicle flows together; Entity::cohort has 16 bits.
inline constexpr size_t kMaxScenarioCohortCount = 65'535;
/// Entries of one `via` list; Entity::stage has 8 bits.
inline constexpr size_t kMaxScenarioViaCount = 250;
/// Entries of any other section.
inline constexpr size_t kMaxScenarioSectionSize = 1'000'000;
/// Vertices and positions of all geometries, counted once for each use.
inline constexpr size_t kMaxScenarioVertexCount = 50'000'000;
inline constexpr uint32_t kMaxScenarioLaneCount = 8;
/// Phases of one signal, and the duration of each.
inline constexpr uint32_t kMaxScenarioPhaseCount = 64;
inline constexpr uint32_t kMaxScenarioPhaseSeconds = 600;
/// Bound on each world coordinate.
inline constexpr int32_t kMaxOriginDistanceMm = 120'000'000;

inline constexpr ValueRange kCoordinateRange = {-2e7, 2e7, " m"};
inline constexpr ValueRange kElevationRange = {-10'000, 10'000, " m"};
inline constexpr ValueRange kTimeRange = {0, 1e7, " s"};
inline constexpr ValueRange kWalkingSpeedRange = {0.05, 5, " m/s"};
inline constexpr ValueRange kBodyRadiusRange = {0.05, 0.5, " m"};
inline constexpr ValueRange kShareRange = {0, 1, ""};
inline constexpr ValueRange kBeltSpeedRange = {0, 2, " m/s"};
inline constexpr ValueRange kSpeedLimitRange = {0.5, 45, " m/s"};
inline constexpr ValueRange kRoadPriorityRange = {-100, 100, ""};
inline constexpr ValueRange kFlowLimitRange = {0.01, 10, " persons/(m s)"};

}  // namespace throng
