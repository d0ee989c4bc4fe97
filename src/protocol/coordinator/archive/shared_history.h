#pragma once

#include <mutex>

#include "base/error.h"
#include "storage/history.h"

namespace throng {

/// A History that the event loop writes and any thread reads.
class SharedHistory {
 public:
  explicit SharedHistory(History history) : history_(std::move(history)) {}

  /// For the event loop, which needs no lock to read.
  const History& get_history() const { return history_; }

  template <typename Function>
  auto read_history(const Function& function) const {
    const std::lock_guard lock(mutex_);
    return function(history_);
  }

  /// Returns the chunks of the history that have filled.
  auto apply_batch(ByteSpan payload) {
    const std::lock_guard lock(mutex_);
    THRONG_CHECK(history_.apply_batch(payload));
    return history_.take_full_chunks();
  }

  void limit_committed_ticks(Tick tick_count) {
    const std::lock_guard lock(mutex_);
    history_.limit_committed_ticks(tick_count);
  }

  void defer_thinning(Tick thinned_tick_count, Tick tick_count) {
    const std::lock_guard lock(mutex_);
    history_.defer_thinning(thinned_tick_count, tick_count);
  }

 private:
  mutable std::mutex mutex_;
  History history_;
};

}  // namespace throng
