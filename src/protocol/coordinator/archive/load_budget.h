#pragma once

#include <list>

#include "base/types.h"
#include "protocol/common/scheduler.h"

namespace throng {

/// Limits the histories that a leader fetches at once, because each is in its heap until it is assembled.
class LoadBudget {
 public:
  /// Its destruction releases the ticks, or cancels the request.
  using Reservation = std::shared_ptr<const void>;

  static constexpr size_t kMaxLoadCount = 32;

  explicit LoadBudget(Environment& environment);

  /// Calls `start_load` once a history of `tick_count` fits. Long histories load one at a time, beside short
  /// ones.
  Reservation reserve_ticks(Tick tick_count, std::function<void()> start_load);

 private:
  struct Load {
    std::weak_ptr<const void> reservation;
    Tick tick_count = 0;
    /// Null once it was called.
    std::function<void()> start_load;
  };

  void start_loads();

  std::list<Load> loads_;
  Throttle updates_;
};

}  // namespace throng
