#pragma once

#include "base/types.h"

namespace throng {

/// The ticks in which a gate admits agents. Unlike a closure, a shut gate only stops those who reach it: it
/// changes no route and traps nobody.
struct GateSchedule {
  Tick first_tick = 0;
  /// 0 for a gate that is always open.
  Tick period_ticks = 0;
  /// From `first_tick` on, the gate is open for this long at the start of each period.
  Tick open_ticks = 0;
};

constexpr bool is_open(const GateSchedule& gate, Tick tick) {
  return gate.period_ticks == 0 ||
         (tick >= gate.first_tick && (tick - gate.first_tick) % gate.period_ticks < gate.open_ticks);
}

}  // namespace throng
