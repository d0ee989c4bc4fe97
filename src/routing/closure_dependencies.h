#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "world/closures.h"

namespace throng {

/// A closure state, and the closables whose state some result depends on.
class ClosureDependencies {
 public:
  /// `changing` lists, in ascending order, the closables that are closed in any state; all three outlive
  /// this.
  ClosureDependencies(const ClosureState& state, std::span<const uint32_t> changing)
      : state_(&state), changing_(changing) {}

  /// Whether `closable`, which may be kNoIndex, is closed; the result depends on it from now on.
  bool read_is_closed(uint32_t closable) { return closable != kNoIndex && record_read(closable); }

  /// Whether the result holds in `state` too.
  bool is_valid_in(const ClosureState& state) const;

  /// Requires is_valid_in(state).
  void set_state(const ClosureState& state) { state_ = &state; }

 private:
  bool record_read(uint32_t closable);

  const ClosureState* state_;
  std::span<const uint32_t> changing_;
  /// A bit per element of `changing_`; empty when none is set.
  std::vector<uint64_t> words_;
};

}  // namespace throng
