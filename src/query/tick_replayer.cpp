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
  std::chrono::steady_clock::time_point expiry_time{};
};

class ReplayCache {
 public:
  ReplayResult replay_tick(RunReader& reader, const ReplaySource& source, Tick tick,
                           const std::optional<Box3>& box) {
    const Tick retained_tick = find_retained_tick(reader, tick);
    const StateSummary expected = read_tick_summary(reader, tick).state;
    const std::lock_guard lock(mutex_);
    // After an exception, the replay is not put back.
    CachedReplay cached = take_replay(reader.get_definition(), source);
    const auto compute_tick = [&] {
      ReplayRequest request{.tick = tick, .box = box};
      if (cached.tick < retained_tick || cached.tick > tick)
        request.start = read_simulation_start(reader, retained_tick);
      return cached.replay->compute_tick(std::move(request));
    };
    ReplayResult result;
    try {
      result = compute_tick();
    } catch (const CorruptDataError&) {
      if (cached.tick == kNoTick) throw;
      // The process of a cached replay may have ended while it was idle.
      cached.replay.reset();
      cached = take_replay(reader.get_definition(), source);
      result = compute_tick();
    }
    if (result.state != expected) {
      throw CorruptDataError("the thinned tick {} was recomputed with digest {}, but is committed with {}",
                             tick, format_hash(result.state.digest), format_hash(expected.digest));
    }
    cached.tick = tick;
    cached.expiry_time = std::chrono::steady_clock::now() + kReplayIdleTimeout;
    replays_.push_back(std::move(cached));
    replay_added_.notify_one();
    return result;
  }

 private:
  CachedReplay take_replay(const RunDefinition& definition, const ReplaySource& source) {
    const auto entry = std::ranges::find_if(replays_, [&](const CachedReplay& cached) {
      return cached.cache_key == source.cache_key && cached.definition == definition;
    });
    if (entry != replays_.end()) {
      CachedReplay cached = std::move(*entry);
      replays_.erase(entry);
      return cached;
    }
    if (replays_.size() == kMaxCachedReplayCount) replays_.pop_front();
    return {source.cache_key, definition, source.start_replay()};
  }

  void remove_expired_replays(const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    while (replay_added_.wait(lock, stop_token, [this] { return !replays_.empty(); }) &&
           !stop_token.stop_requested()) {
      const auto expiry_time = replays_.front().expiry_time;
      replay_added_.wait_until(lock, stop_token, expiry_time, [] { return false; });
      std::erase_if(replays_, [&](const auto& replay) { return replay.expiry_time <= expiry_time; });
    }
  }

  std::mutex mutex_;
  /// The least recently used first.
  std::list<CachedReplay> replays_;
  std::condition_variable_any replay_added_;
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
