#include "query/tick_replayer.h"

#include <algorithm>
#include <condition_variable>
#include <list>
#include <thread>

namespace throng {
namespace {

/// The viewer shows two runs side by side.
constexpr size_t kMaxCachedReplayCount = 2;
constexpr std::chrono::seconds kReplayIdleTimeout{60};
constexpr std::chrono::milliseconds kPreemptionPollInterval{100};

Tick find_retained_tick(RunReader& reader, Tick tick) {
  return reader.get_progress().get_retention().find_stored_tick(tick);
}

TickSummary read_tick_summary(RunReader& reader, Tick tick) {
  std::vector<TickSummary> summaries = reader.get_summaries(tick, 1);
  if (summaries.empty()) throw UnavailableError("the history of tick {} is not available", tick);
  return std::move(summaries.front());
}

struct CachedReplay {
  uint64_t cache_key = 0;
  RunDefinition definition;
  std::unique_ptr<Replay> replay;
  /// Of its last request.
  Tick tick = kNoTick;
  /// Only the request that has set this changes `replay` and `tick`, or removes the entry.
  bool is_busy = false;
  bool is_preempted = false;
  /// While it is busy, when it may be preempted; otherwise when it is removed.
  std::chrono::steady_clock::time_point expiry_time{};
};

class ReplayCache {
 public:
  ReplayResult replay_tick(RunReader& reader, const ReplaySource& source, Tick tick,
                           const std::optional<Box3>& box) {
    const auto entry = acquire_replay(reader.get_definition(), source);
    try {
      ReplayResult result = compute_verified_tick(*entry, reader, source, tick, box);
      const std::lock_guard lock(mutex_);
      entry->tick = tick;
      entry->is_busy = entry->is_preempted = false;
      entry->expiry_time = std::chrono::steady_clock::now() + kReplayIdleTimeout;
      replays_.splice(replays_.end(), replays_, entry);
      replay_released_.notify_all();
      return result;
    } catch (...) {
      const std::lock_guard lock(mutex_);
      replays_.erase(entry);
      replay_released_.notify_all();
      throw;
    }
  }

 private:
  /// Waits until the run's replay, or the place of another, is not busy.
  std::list<CachedReplay>::iterator acquire_replay(const RunDefinition& definition,
                                                   const ReplaySource& source) {
    std::unique_lock lock(mutex_);
    for (;; replay_released_.wait_for(lock, kPreemptionPollInterval)) {
      const auto is_own = [&](const CachedReplay& cached) {
        return cached.cache_key == source.cache_key && cached.definition == definition;
      };
      auto entry = std::ranges::find_if(replays_, is_own);
      if (entry == replays_.end() && replays_.size() < kMaxCachedReplayCount)
        entry = replays_.insert(replays_.end(), {source.cache_key, definition});
      if (entry == replays_.end()) {
        entry = std::ranges::min_element(replays_, {}, [](const CachedReplay& cached) {
          return std::pair(cached.is_busy, cached.expiry_time);
        });
      }
      const auto now = std::chrono::steady_clock::now();
      if (!entry->is_busy) {
        if (!is_own(*entry)) *entry = {source.cache_key, definition};
        entry->is_busy = true;
        entry->expiry_time = now + source.preemption_timeout;
        return entry;
      }
      if (now >= entry->expiry_time && entry->replay) {
        entry->is_preempted = true;
        entry->replay->interrupt_computation();
      }
    }
  }

  ReplayResult compute_verified_tick(CachedReplay& cached, RunReader& reader, const ReplaySource& source,
                                     Tick tick, const std::optional<Box3>& box) {
    const Tick retained_tick = find_retained_tick(reader, tick);
    const StateSummary expected = read_tick_summary(reader, tick).state;
    if (cached.tick == kNoTick) {
      std::unique_ptr<Replay> replay = source.start_replay();
      const std::lock_guard lock(mutex_);
      cached.replay = std::move(replay);
    }
    ReplayRequest request{.tick = tick, .box = box};
    if (cached.tick < retained_tick || cached.tick > tick)
      request.start = read_simulation_start(reader, retained_tick);
    ReplayResult result;
    try {
      result = cached.replay->compute_tick(std::move(request));
    } catch (const CorruptDataError&) {
      if (const std::lock_guard lock(mutex_); cached.is_preempted) {
        throw UnavailableError(
            "the recomputation of the thinned tick {} took over {} ms, while others waited", tick,
            source.preemption_timeout.count());
      }
      if (std::exchange(cached.tick, kNoTick) == kNoTick) throw;
      // The process of a cached replay may have ended while it was idle.
      return compute_verified_tick(cached, reader, source, tick, box);
    }
    if (result.state != expected) {
      throw CorruptDataError("the thinned tick {} was recomputed with digest {}, but is committed with {}",
                             tick, format_hash(result.state.digest), format_hash(expected.digest));
    }
    return result;
  }

  void remove_expired_replays(const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    const auto find_idle_replay = [this] {
      return std::ranges::find(replays_, false, &CachedReplay::is_busy);
    };
    while (replay_released_.wait(lock, stop_token, [&] { return find_idle_replay() != replays_.end(); }) &&
           !stop_token.stop_requested()) {
      const auto expiry_time = find_idle_replay()->expiry_time;
      replay_released_.wait_until(lock, stop_token, expiry_time, [] { return false; });
      std::erase_if(replays_,
                    [&](const auto& replay) { return !replay.is_busy && replay.expiry_time <= expiry_time; });
    }
  }

  std::mutex mutex_;
  /// Of the idle ones, the least recently used first.
  std::list<CachedReplay> replays_;
  std::condition_variable_any replay_released_;
  std::jthread expiry_thread_{std::bind_front(&ReplayCache::remove_expired_replays, this)};
};

ReplayResult replay_tick(RunReader& reader, const ReplaySource& source, Tick tick,
                         const std::optional<Box3>& box) {
  try {
    check_model_version(reader.get_definition());
  } catch (const InputError& error) {
    const RunProgress progress = reader.get_progress();
    throw InputError(
        "the state of tick {} is not stored: with --retain-ticks, only multiples of {} remain below tick {}. "
        "It "
        "cannot be recomputed, because {}",
        tick, progress.retention_interval_ticks, progress.thinned_tick_count, error.what());
  }
  static ReplayCache cache;
  return cache.replay_tick(reader, source, tick, box);
}

}  // namespace

ReferenceSimulation::Start read_simulation_start(RunReader& reader, Tick tick) {
  return {read_tick_summary(reader, tick), reader.read_entities(tick, kEverywhere),
          read_needed_tables(tick, std::bind_front(read_tick_summary, std::ref(reader)))};
}

ReplayCost estimate_replay_cost(RunReader& reader, Tick tick) {
  const Tick retained_tick = find_retained_tick(reader, tick);
  return {std::max(read_tick_summary(reader, retained_tick).state.entity_count,
                   read_tick_summary(reader, tick).state.entity_count),
          tick - retained_tick};
}

std::vector<Entity> replay_entities(RunReader& reader, const ReplaySource& source, Tick tick,
                                    const Box3& box) {
  return replay_tick(reader, source, tick, box).entities;
}

std::vector<Bytes> replay_density_records(RunReader& reader, const ReplaySource& source, Tick tick) {
  return replay_tick(reader, source, tick, std::nullopt).density_records;
}

}  // namespace throng
