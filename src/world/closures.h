#pragma once

#include <cstdint>
#include <vector>

#include "base/types.h"
#include "world/run_definition.h"

namespace throng {

/// Numbers the closables: exits, then doors, connectors and roads, each in file order.
struct ClosableLayout {
  uint32_t exit_count = 0;
  uint32_t door_count = 0;
  uint32_t connector_count = 0;
  uint32_t road_count = 0;

  uint32_t get_exit_closable(uint32_t exit) const { return exit; }
  uint32_t get_door_closable(uint32_t door) const { return exit_count + door; }
  uint32_t get_connector_closable(uint32_t connector) const { return exit_count + door_count + connector; }
  uint32_t get_road_closable(uint32_t road) const { return exit_count + door_count + connector_count + road; }
};

/// The set of closed closables.
class ClosureState {
 public:
  bool is_closed(uint32_t closable) const {
    return closable / 64 < words_.size() && ((words_[closable / 64] >> (closable % 64)) & 1) != 0;
  }

  /// Ascending.
  std::vector<uint32_t> list_closed() const;

  void set_closed(uint32_t closable, bool is_closed);

  bool operator==(const ClosureState&) const = default;

 private:
  /// The last word is never zero.
  std::vector<uint64_t> words_;
};

/// The closure state of each step of a run.
class ClosureSchedule {
 public:
  /// From the step from `first_tick` until the next phase, get_states()[state_index] holds.
  struct Phase {
    Tick first_tick = 0;
    uint32_t state_index = 0;
  };

  explicit ClosureSchedule(const RunDefinition& definition);

  /// Distinct; state 0 has nothing closed, whether or not a phase uses it.
  const std::vector<ClosureState>& get_states() const { return states_; }

  /// Ascending, starting at tick 0; consecutive phases have different states.
  const std::vector<Phase>& get_phases() const { return phases_; }

  /// The index of the phase of the step from `tick`.
  uint32_t find_phase(Tick tick) const;

  /// The state during the step from `tick`: all events up to and including `tick` are applied.
  const ClosureState& get_state(Tick tick) const { return states_[phases_[find_phase(tick)].state_index]; }

 private:
  std::vector<ClosureState> states_;
  std::vector<Phase> phases_;
};

}  // namespace throng
