#pragma once

#include <cstdint>

#include "base/types.h"

namespace throng {

inline constexpr Tick kAreaSampleTicks = 10;

/// Whether the step from `tick` tallies the agents in the measured areas.
constexpr bool is_area_sample_due(Tick tick) {
  return tick % kAreaSampleTicks == 0;
}

/// Whether the step from `tick` counts TallyKind::kServiceWaiting. Each count stands for one second.
constexpr bool is_service_sample_due(Tick tick) {
  return tick % kTicksPerSecond == 0;
}

/// What a keyed count of a StepTally counts. The values are stored (docs/formats.md), and never change.
enum class TallyKind : uint8_t {
  // By cohort. A passenger is a person in a car besides the first.
  /// Of agents, for households only.
  kHouseholdBirths = 1,
  kPassengerBirths = 2,
  kPassengerRemovals = 3,
  /// In the state from which the step started, if is_evacuation_sample_due: the persons outside the
  /// evacuation area, born or not. A household at home is never outside.
  kOutsidePersons = 4,
  /// The part of the removals that a hazard has caught.
  kCaughtAgents = 5,
  kCaughtPersons = 6,
  /// Caught with their spawn point or origin.
  kCaughtUnbornAgents = 7,
  kCaughtUnbornPersons = 8,
  /// By exit.
  kExitPassengers = 9,
  /// By exit with `parking`: the cars that it has admitted.
  kParkedCars = 10,

  // By make_hazard_tally_index, in the steps from multiples of kHazardIntervalTicks.
  /// By hazard and cohort: the persons in its reached cells, in the state from which the step started.
  kExposure = 16,
  /// By site and cohort: the persons caught, born or not.
  kCaughtAtSite = 17,

  // By measurement, in the state from which the step started, if is_area_sample_due.
  kAreaPedestrians = 32,
  kAreaVehicles = 33,
  kAreaVehicleOccupants = 34,
  /// In millimetres per second.
  kAreaPedestrianSpeedSum = 35,
  kAreaVehicleSpeedSum = 36,
  // By 2 * measurement, plus 1 for the backward direction: the crossings of a line in the step.
  kLinePedestrians = 37,
  kLineVehicles = 38,
  kLineVehicleOccupants = 39,

  // By make_service_index.
  /// Persons, in the step.
  kServiceBoardings = 48,
  kServiceAlightings = 49,
  /// The buses or cabins that leave a stop with passengers in the step, and those passengers. The departures
  /// of a train follow from its timetable.
  kServiceDepartures = 50,
  kServiceDepartingLoad = 51,
  /// In the state from which the step started, if is_service_sample_due: the persons who wait for it.
  kServiceWaiting = 52,
};

/// Whether the step from `tick` counts TallyKind::kOutsidePersons, if the world has evacuation zones.
constexpr bool is_evacuation_sample_due(Tick tick) {
  return tick % kTicksPerSecond == 0;
}

}  // namespace throng
