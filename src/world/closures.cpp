#include "world/closures.h"

#include <algorithm>
#include <bit>

namespace throng {

std::vector<uint32_t> ClosureState::list_closed() const {
  std::vector<uint32_t> closables;
  for (uint32_t index = 0; index < words_.size(); ++index) {
    for (uint64_t word = words_[index]; word != 0; word &= word - 1) {
      closables.push_back(index * 64 + std::countr_zero(word));
    }
  }
  return closables;
}

void ClosureState::set_closed(uint32_t closable, bool is_closed) {
  if (closable / 64 >= words_.size()) words_.resize(closable / 64 + 1);
  const uint64_t bit = uint64_t{1} << (closable % 64);
  uint64_t& word = words_[closable / 64];
  word = is_closed ? word | bit : word & ~bit;
  while (!words_.empty() && words_.back() == 0) words_.pop_back();
}

ClosureSchedule::ClosureSchedule(const RunDefinition& definition) : states_(1), phases_(1) {
  ClosureState state;
  const std::vector<Event>& events = definition.events;
  for (size_t index = 0; index < events.size(); ++index) {
    const Event& event = events[index];
    state.set_closed(event.closable, event.is_close != 0);
    if (index + 1 < events.size() && events[index + 1].tick == event.tick) continue;
    const auto state_index = static_cast<uint32_t>(std::ranges::find(states_, state) - states_.begin());
    if (state_index == states_.size()) states_.push_back(state);
    if (event.tick == 0) {
      phases_[0].state_index = state_index;
    } else if (state_index != phases_.back().state_index) {
      phases_.push_back({event.tick, state_index});
    }
  }
}

uint32_t ClosureSchedule::find_phase(Tick tick) const {
  return std::ranges::upper_bound(phases_, tick, {}, &Phase::first_tick) - phases_.begin() - 1;
}

}  // namespace throng
