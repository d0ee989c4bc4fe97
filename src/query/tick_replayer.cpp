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

/// Runs with equal definitions have equal states, so they share one.
struct CachedReplay {
  CachedReplay(std::shared_ptr<const World> world, const RunDefinition& definition)
      : model(std::move(world), definition) {}

  const Model model;
  ThreadPool pool{get_core_count()};
  std::optional<ReferenceSimulation> simulation;
  std::chrono::steady_clock::time_point expiry_time;
};

class ReplayCache {
 public:
  void replay_tick(RunReader& reader, const WorldLoader& load_world, Tick tick,
                   const std::function<void(const ReferenceSimulation&)>& visit) {
    const Tick retained_tick = find_retained_tick(reader, tick);
    const StateSummary expected = read_tick_summary(reader, tick).state;
    const std::lock_guard lock(mutex_);
    // After an exception, the replay is not put back.
    std::unique_ptr<CachedReplay> replay = take_replay(reader.get_definition(), load_world);
    std::optional<ReferenceSimulation>& simulation = replay->simulation;
    if (!simulation || simulation->get_summary().tick < retained_tick ||
        simulation->get_summary().tick > tick) {
      simulation.reset();
      simulation.emplace(replay->model, replay->pool, false, read_simulation_start(reader, retained_tick));
    }
    while (simulation->get_summary().tick < tick) simulation->advance_tick();
    if (const StateSummary& state = simulation->get_summary().state; state != expected) {
      throw CorruptDataError("the thinned tick {} was recomputed with digest {}, but is committed with {}",
                             tick, format_hash(state.digest), format_hash(expected.digest));
    }
    visit(*simulation);
    replay->expiry_time = std::chrono::steady_clock::now() + kReplayIdleTimeout;
    replays_.push_back(std::move(replay));
    replay_added_.notify_one();
  }

 private:
  std::unique_ptr<CachedReplay> take_replay(const RunDefinition& definition, const WorldLoader& load_world) {
    const auto entry = std::ranges::find_if(
        replays_, [&](const auto& replay) { return replay->model.get_definition() == definition; });
    if (entry != replays_.end()) {
      std::unique_ptr<CachedReplay> replay = std::move(*entry);
      replays_.erase(entry);
      return replay;
    }
    if (replays_.size() == kMaxCachedReplayCount) replays_.pop_front();
    return std::make_unique<CachedReplay>(load_world(), definition);
  }

  void remove_expired_replays(const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    while (replay_added_.wait(lock, stop_token, [this] { return !replays_.empty(); }) &&
           !stop_token.stop_requested()) {
      const auto expiry_time = replays_.front()->expiry_time;
      replay_added_.wait_until(lock, stop_token, expiry_time, [] { return false; });
      std::erase_if(replays_, [&](const auto& replay) { return replay->expiry_time <= expiry_time; });
    }
  }

  std::mutex mutex_;
  /// The least recently used first.
  std::list<std::unique_ptr<CachedReplay>> replays_;
  std::condition_variable_any replay_added_;
  std::jthread expiry_thread_{std::bind_front(&ReplayCache::remove_expired_replays, this)};
};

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

void replay_tick(RunReader& reader, const WorldLoader& load_world, Tick tick,
                 const std::function<void(const ReferenceSimulation&)>& visit) {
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
  cache.replay_tick(reader, load_world, tick, visit);
}

std::vector<Entity> replay_entities(RunReader& reader, const WorldLoader& load_world, Tick tick,
                                    const Box3& box) {
  std::vector<Entity> entities;
  replay_tick(reader, load_world, tick, [&](const ReferenceSimulation& simulation) {
    for (const ReferenceSimulation::Tile& tile : simulation.get_tiles()) {
      std::ranges::copy_if(tile.entities, std::back_inserter(entities),
                           [&](const Entity& entity) { return box.contains(entity.position); });
    }
  });
  std::ranges::sort(entities, {}, &Entity::id);
  return entities;
}

std::vector<Bytes> replay_density_records(RunReader& reader, const WorldLoader& load_world, Tick tick) {
  const DensityGrid grid = choose_density_grid(reader.get_catalog_header());
  std::vector<Bytes> payloads;
  replay_tick(reader, load_world, tick, [&](const ReferenceSimulation& simulation) {
    for (const ReferenceSimulation::Tile& tile : simulation.get_tiles())
      payloads.push_back(encode_density(grid, simulation.get_model().get_world().get_mesh(), tile.entities));
  });
  return payloads;
}

}  // namespace throng
