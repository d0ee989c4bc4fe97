#pragma once

#include <span>
#include <string_view>

#include "world/run_definition.h"
#include "world/world_file.h"

namespace throng {

/// The timetable of an exit (docs/transit.md). Unlike a closure, shut doors only stop those who reach them:
/// they change no route and trap nobody.
struct Train {
  uint32_t exit = 0;
  /// Its start is the first arrival.
  uint32_t startable = 0;
  Tick headway_ticks = 0;
  Tick dwell_ticks = 0;
  /// The time in which those who alight at one arrival pass its doors.
  Tick alighting_ticks = 0;

  /// The time from the last arrival up to the step from `tick`; kNoTick before the first.
  Tick count_ticks_since_arrival(const RunDefinition& definition, Tick tick) const {
    const Tick start_tick = definition.find_start_tick(startable, tick);
    return start_tick == kNoTick ? kNoTick : (tick - start_tick) % headway_ticks;
  }
};

/// Absent if no exit has a timetable.
inline constexpr std::string_view kTrainsSection = "trains";

/// Ascending by exit.
inline std::span<const Train> view_trains(const WorldFile& file) {
  return file.get_optional_section<Train>(kTrainsSection);
}

}  // namespace throng
