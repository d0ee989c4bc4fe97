#pragma once

#include <array>

namespace throng {

/// A key of `report --json`, and its name in tables.
struct Measure {
  const char* key;
  const char* label;
};

inline constexpr Measure kEvacuationTime = {"evacuation_time", "Evacuation time (s)"};
inline constexpr Measure kEvacuationTime95 = {"evacuation_time_95", "95% evacuated (s)"};
inline constexpr Measure kEvacuationTime50 = {"evacuation_time_50", "50% evacuated (s)"};
inline constexpr Measure kRemainingCount = {"remaining_count", "Agents remaining"};
inline constexpr Measure kNotEvacuatedCount = {"not_evacuated_count", "Agents not evacuated"};
inline constexpr Measure kMeanEvacuationTime = {"mean_evacuation_time", "Mean time to leave (s)"};

/// What a study summarizes of each run.
inline constexpr std::array kStudyMeasures = {kEvacuationTime,     kEvacuationTime95,  kEvacuationTime50,
                                              kMeanEvacuationTime, kNotEvacuatedCount, kRemainingCount};

}  // namespace throng
