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

inline constexpr std::array<Measure, 4> kClearanceTimes = {{{"clearance_time_50", "50% clear (s)"},
                                                            {"clearance_time_90", "90% clear (s)"},
                                                            {"clearance_time_95", "95% clear (s)"},
                                                            {"clearance_time_100", "100% clear (s)"}}};
/// Only in studies: the persons who are at home, present or caught at the end.
inline constexpr Measure kNotExitedCount = {"not_exited_count", "Persons not evacuated"};
inline constexpr Measure kCaughtCount = {"caught_count", "Caught"};
inline constexpr Measure kExposure = {"exposure", "Exposure (person-s)"};
inline constexpr Measure kVehicleDelay = {"vehicle_delay_hours", "Road delay (h)"};

inline constexpr Measure kBoardedCount = {"boarded_count", "Boarded"};
inline constexpr Measure kMeanLoad = {"mean_load", "Mean load"};
inline constexpr Measure kMeanWaitingTime = {"mean_waiting_time", "Mean wait (s)"};
inline constexpr Measure kMaxWaitingCount = {"max_waiting_count", "Most waiting"};
inline constexpr Measure kLastBoardingTime = {"last_boarding_time", "Last boarding (s)"};

/// What a study tests of the evacuation zones, modes, hazards, services and measurements that have it.
inline constexpr std::array<Measure, 18> kSubjectMeasures = {{kClearanceTimes[0],
                                                              kClearanceTimes[1],
                                                              kClearanceTimes[2],
                                                              kClearanceTimes[3],
                                                              kCaughtCount,
                                                              kExposure,
                                                              kBoardedCount,
                                                              kMeanLoad,
                                                              kMeanWaitingTime,
                                                              kMaxWaitingCount,
                                                              kLastBoardingTime,
                                                              {"peak_occupancy", "Most persons"},
                                                              {"occupancy", "Mean persons"},
                                                              {"pedestrian_speed", "Walking (m/s)"},
                                                              {"vehicle_speed", "Driving (m/s)"},
                                                              {"persons_forward", "Persons forward"},
                                                              {"persons_backward", "Persons backward"},
                                                              {"last_time", "Last crossing (s)"}}};

/// What a study summarizes of each run.
inline constexpr std::array kStudyMeasures = {kEvacuationTime,     kEvacuationTime95,  kEvacuationTime50,
                                              kMeanEvacuationTime, kNotEvacuatedCount, kRemainingCount};

}  // namespace throng
