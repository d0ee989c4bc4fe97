#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "world/entity.h"
#include "world/entity_class.h"
#include "world/road_network.h"

// An actuated signal is an entity whose ID names its junction. Entity::progress is its phase, and
// Entity::timer the second in which that began. A fixed-time signal is a function of the tick.

namespace throng {

inline constexpr EntityId kFirstSignalId = get_class_info(EntityClass::kSignal).first_id;

/// What a junction shows. One without a signal has phase 0 from second 0.
struct SignalState {
  uint32_t phase = 0;
  uint32_t start_second = 0;
};

/// Appends the signals of tick 0 whose position is in `box`.
void create_signals(const RoadNetwork& network, const Box3& box, std::vector<Entity>& entities);

inline uint32_t get_signal_junction(const Entity& signal) {
  return signal.id - kFirstSignalId;
}

inline SignalState decode_signal(const Entity& signal) {
  return {signal.progress, signal.timer};
}

inline void encode_signal(const SignalState& state, Entity& signal) {
  signal.progress = state.phase;
  signal.timer = state.start_second;
}

/// The state of an actuated signal after the decision of `second`. `demands` are the planned turns of the
/// heads that wait at it or approach it, and have room beyond it.
SignalState advance_signal(const RoadNetwork& network, const Junction& junction, const SignalState& state,
                           uint32_t second, std::span<const uint32_t> demands);

}  // namespace throng
