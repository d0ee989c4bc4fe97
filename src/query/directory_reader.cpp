#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <mutex>

#include "base/thread_pool.h"
#include "query/directory_cache.h"
#include "query/run_reader.h"
#include "storage/chain.h"
#include "storage/history_codec.h"
#include "storage/holder_order.h"
#include "storage/indexed_history.h"
#include "storage/run_directory.h"
#include "storage/segment_store.h"
#include "storage/stored_tick_count.h"

namespace throng {
namespace {

/// Fewer regions would read each frame's directory too often; more would leave threads idle.
constexpr size_t kRegionsPerTask = 8;
constexpr const char* kIndexName = "index.bin";

/// Reads records from the data directories of all nodes, of the run and of its ancestors.
class DirectoryRecordSource final : public RecordSource {
 public:
  DirectoryRecordSource(const std::filesystem::path& directory, const RunManifest& manifest)
      : directory_(directory), manifest_(manifest), pool_(get_core_count()) {
    FileSystem& file_system = get_system_file_system();
    std::vector<Ancestor> runs = {{manifest.run, kNoTick}};
    runs.insert(runs.end(), manifest.ancestors.begin(), manifest.ancestors.end());
    for (const auto& [run, last_tick] : runs) {
      for (const std::string& node : file_system.list_directory(get_nodes_directory(directory))) {
        const auto path = get_segment_directory(get_nodes_directory(directory) / node, run);
        if (file_system.has_path(path))
          stores_.push_back({node, path, last_tick, SegmentStore(file_system, path, run)});
      }
    }
  }

  DirectoryCache locate_cache() const {
    std::vector<std::filesystem::path> directories;
    for (const Store& store : stores_) directories.push_back(store.directory);
    return {directory_, directories};
  }

  /// Indexes the segments, and `history` of the finished run.
  Bytes encode_index(const History& history, std::span<const ByteSpan> applied_batches) const {
    Bytes index;
    for (const Store& store : stores_) store.segments.append_index(index);
    append_bytes(index, IndexedHistory::encode_index(history, applied_batches));
    return index;
  }

  /// Returns the rest of `index`, which is the history's.
  ByteSpan load_segment_indices(ByteSpan index) {
    ByteReader reader(index);
    for (Store& store : stores_) store.segments.load_index(reader);
    return reader.get_remaining();
  }

  std::optional<Bytes> read_history_batch(BatchKey key) const {
    for (const Store& store : stores_) {
      if (store.last_tick != kNoTick) continue;
      if (std::optional<Bytes> payload = store.segments.read_history_batch(key)) return payload;
    }
    return std::nullopt;
  }

  std::vector<SharedBytes> read_history_batches() const {
    std::vector<SharedBytes> payloads;
    for (const Store& store : stores_) {
      if (store.last_tick == kNoTick)
        std::ranges::move(store.segments.read_history(), std::back_inserter(payloads));
    }
    return payloads;
  }

  /// A later history replaces it when the run has thinned a tick that is read.
  std::shared_ptr<const History> get_history() const {
    const std::lock_guard lock(history_mutex_);
    return history_;
  }
  void set_history(std::shared_ptr<const History> history) {
    const std::lock_guard lock(history_mutex_);
    history_ = std::move(history);
  }

  std::vector<std::vector<Entity>> read_regions(Generation generation, Tick tick,
                                                std::span<const RegionPlacement> regions,
                                                const Box3& box) override {
    const std::lock_guard lock(mutex_);
    // Successive ticks, as in an export or a playback, continue from the previous request's states.
    DecodedTick previous = std::exchange(decoded_, {});
    if (previous.generation != generation || previous.tick > tick) previous.states.clear();
    std::vector<std::vector<Entity>> states = fetch_all<std::vector<Entity>>(
        tick, regions, [&](const SegmentStore& store, std::span<const uint64_t> keys) {
          return decode_regions(store, generation, tick, keys, previous);
        });
    std::vector<std::vector<Entity>> results(regions.size());
    pool_.run_loop(regions.size(), [&](size_t index, size_t) {
      std::ranges::copy_if(states[index], std::back_inserter(results[index]),
                           [&](const Entity& entity) { return box.contains(entity.position); });
    });
    decoded_ = {generation, tick};
    for (size_t index = 0; index < regions.size(); ++index)
      decoded_.states[regions[index].key] = std::move(states[index]);
    return results;
  }

  std::vector<Bytes> read_densities(Generation generation, Tick tick,
                                    std::span<const RegionPlacement> regions) override {
    // Reports read many ticks at once, and a record is much smaller than its frame's directory.
    std::map<NodeId, std::vector<size_t>> owner_indices;
    for (size_t index = 0; index < regions.size(); ++index)
      owner_indices[regions[index].owner].push_back(index);
    std::vector<Bytes> results(regions.size());
    for (const auto& [owner, indices] : owner_indices) {
      fetch_regions(tick, regions, indices, results,
                    [&](const SegmentStore& store, std::span<const uint64_t> keys) {
                      return store.read_densities(generation, tick, keys);
                    });
    }
    return results;
  }

  std::shared_ptr<const World> load_world() override {
    return open_directory_world(directory_, manifest_.definition);
  }

  std::vector<Bytes> read_record_ranges(const RecordRangeQuery& query,
                                        std::span<const RegionPlacement> regions) override {
    return fetch_all<Bytes>(query.ticks.last_tick, regions,
                            [&](const SegmentStore& store, std::span<const uint64_t> keys) {
                              return throng::read_record_ranges(store, query, keys);
                            });
  }

  /// The writer may have committed ticks since the history was read.
  std::optional<Tick> find_stopped_tick_count() override {
    if (!has_writer_ended || !has_writer_ended()) return std::nullopt;
    return open_run_directory(directory_)->get_progress().committed_tick_count == 0 ? std::optional<Tick>(0)
                                                                                    : std::nullopt;
  }

  /// Set only for a history without ticks.
  std::function<bool()> has_writer_ended;

 private:
  struct Store {
    std::string node;
    std::filesystem::path directory;
    Tick last_tick;
    SegmentStore segments;
  };
  struct DecodedTick {
    Generation generation{};
    Tick tick = 0;
    std::map<uint64_t, std::vector<Entity>> states;
  };

  /// The state of each of `keys` that `store` can decode, continuing from `previous` if that has them all.
  static std::vector<std::optional<std::vector<Entity>>> decode_regions(const SegmentStore& store,
                                                                        Generation generation, Tick tick,
                                                                        std::span<const uint64_t> keys,
                                                                        DecodedTick& previous) {
    std::vector<std::optional<std::vector<Entity>>> states(keys.size());
    const auto is_cached = [&](uint64_t key) { return previous.states.contains(key); };
    const bool continues = std::ranges::all_of(keys, is_cached);
    const auto chains = store.read_chains(generation, tick, keys, continues ? previous.tick + 1 : 0);
    for (size_t index = 0; index < keys.size(); ++index) {
      if (continues && previous.tick == tick) {
        states[index] = std::move(previous.states.at(keys[index]));
      } else if (!chains[index].empty()) {
        try {
          states[index] = decode_chain(chains[index],
                                       continues ? previous.states.at(keys[index]) : std::vector<Entity>());
        } catch (const CorruptDataError&) {
          // A refilled chain orders the entities otherwise than the original, so one does not continue the
          // other.
          DecodedTick nothing;
          if (continues)
            states[index] =
                std::move(decode_regions(store, generation, tick, keys.subspan(index, 1), nothing)[0]);
        }
      }
    }
    return states;
  }

  /// The stores that may hold `region` at `tick`: its owner's, its replica's, then all others.
  std::vector<const Store*> rank_stores(const RegionPlacement& region, Tick tick) const {
    std::vector<const Store*> ranked;
    for (const Store& store : stores_) {
      if (tick <= store.last_tick) ranked.push_back(&store);
    }
    order_holders(ranked, region,
                  [](const Store* store, NodeId node) { return store->node == std::to_string(node); });
    return ranked;
  }

  /// Loads the current history if that has thinned `tick`, which it does before segments are removed. The
  /// committed ticks stay those that `stores_` have indexed.
  void reload_thinned_history(Tick tick) const {
    const std::lock_guard lock(history_mutex_);
    if (!history_ || history_->get_retention().interval_ticks == 0 ||
        !history_->get_retention().has_state(tick))
      return;
    const Tick tick_count = history_->get_committed_tick_count();
    const auto history = std::make_shared<History>(
        assemble_history(DirectoryRecordSource(directory_, manifest_).read_history_batches()));
    history->restore_commit_mark(tick_count);
    history->limit_committed_ticks(tick_count);
    if (!history->get_retention().has_state(tick) && history->get_committed_tick_count() == tick_count)
      history_ = history;
  }

  /// Sets `results` at the indices `missing` of `regions`, which have one owner. `fetch` returns an optional
  /// result for each of the given region keys from one store.
  template <typename Result, typename Fetch>
  void fetch_regions(Tick tick, std::span<const RegionPlacement> regions, std::vector<size_t> missing,
                     std::vector<Result>& results, const Fetch& fetch) const {
    for (const Store* store : rank_stores(regions[missing.front()], tick)) {
      std::vector<uint64_t> keys;
      for (const size_t index : missing) keys.push_back(regions[index].key);
      std::vector<std::optional<Result>> fetched = fetch(store->segments, keys);
      for (size_t position = 0; position < fetched.size(); ++position) {
        if (fetched[position])
          results[std::exchange(missing[position], kNoIndex)] = std::move(*fetched[position]);
      }
      std::erase(missing, kNoIndex);
      if (missing.empty()) return;
    }
    reload_thinned_history(tick);
    throw UnavailableError("{} has no intact copy of region {} at tick {}", directory_.string(),
                           regions[missing.front()].key, tick);
  }

  /// One result per region, with fetch_regions on all cores.
  template <typename Result, typename Fetch>
  std::vector<Result> fetch_all(Tick tick, std::span<const RegionPlacement> regions, const Fetch& fetch) {
    const size_t task_size =
        std::clamp<size_t>(regions.size() / pool_.get_thread_count(), 1, kRegionsPerTask);
    std::vector<std::vector<size_t>> tasks;
    for (size_t index = 0; index < regions.size(); ++index) {
      if (index == 0 || tasks.back().size() == task_size || regions[index].owner != regions[index - 1].owner)
        tasks.emplace_back();
      tasks.back().push_back(index);
    }
    std::vector<Result> results(regions.size());
    pool_.run_loop(tasks.size(),
                   [&](size_t task, size_t) { fetch_regions(tick, regions, tasks[task], results, fetch); });
    return results;
  }

  const std::filesystem::path directory_;
  const RunManifest manifest_;
  std::vector<Store> stores_;
  ThreadPool pool_;
  std::mutex mutex_;
  DecodedTick decoded_;
  mutable std::mutex history_mutex_;
  /// Null for a run with an IndexedHistory.
  mutable std::shared_ptr<const History> history_;
};

/// Null unless `cache` has the index.
std::shared_ptr<const IndexedHistory> load_indexed_history(
    const std::filesystem::path& directory, const DirectoryCache& cache,
    const std::shared_ptr<DirectoryRecordSource>& source) {
  const std::optional<Bytes> contents = cache.read_entry(kIndexName);
  if (!contents) return nullptr;
  const auto read_batch = [directory, cache, source](BatchKey key) {
    if (std::optional<Bytes> payload = source->read_history_batch(key)) return std::move(*payload);
    // The next reader then finds the damage at once, and `run --resume` recomputes the ticks.
    cache.remove_entries();
    throw CorruptDataError("the history of the finished run {} is damaged in every copy", directory.string());
  };
  return std::make_shared<const IndexedHistory>(
      source->load_segment_indices(*contents),
      IndexedHistory::BatchSource{read_batch,
                                  [source] { return assemble_history(source->read_history_batches()); }});
}

/// Whether two of `payloads` are copies of a batch with the last commit mark of `history`, which has applied
/// `applied_batches`.
bool is_last_mark_replicated(const History& history, std::span<const ByteSpan> applied_batches,
                             std::span<const SharedBytes> payloads) {
  const auto batch = std::find_if(applied_batches.rbegin(), applied_batches.rend(), [&](ByteSpan payload) {
    const std::vector<CommitMark> marks = index_history_batch(payload).batch.commits;
    return !marks.empty() && marks.back().tick + 1 >= history.get_committed_tick_count();
  });
  return batch != applied_batches.rend() && std::ranges::count_if(payloads, [&](const SharedBytes& payload) {
                                              return std::ranges::equal(*payload, *batch);
                                            }) >= 2;
}

/// A directory of an earlier release has no committed count, and its last mark may be on one node only. The
/// other copy may have been lost after clients saw the ticks, so the reader stores a copy before it shows
/// them.
void store_reported_count(const StoredTickCount& reported_count, Tick tick_count) {
  try {
    reported_count.raise_count(tick_count);
  } catch (const std::system_error& error) {
    spdlog::debug("cannot store the reported tick count {}: {}", tick_count, error.what());
  }
}

}  // namespace

std::unique_ptr<RunReader> open_run_directory(const std::filesystem::path& directory,
                                              std::function<bool()> has_writer_ended) {
  RunManifest manifest = read_run_manifest(directory);
  const bool has_finished = get_system_file_system().has_path(get_finished_marker_path(directory));
  // The history is read later, so it has all of these ticks. That of a finished run must be complete by
  // itself.
  const std::optional<Tick> committed_count =
      has_finished ? std::nullopt : StoredTickCount::locate_committed_count(directory).read_count();
  const auto source = std::make_shared<DirectoryRecordSource>(directory, manifest);
  Catalog catalog = parse_catalog(get_system_file_system().read_file(get_catalog_path(directory)));
  const DirectoryCache cache = source->locate_cache();
  const bool uses_cache = has_finished && cache.is_needed();
  if (auto history = uses_cache ? load_indexed_history(directory, cache, source) : nullptr)
    return make_run_reader(std::move(manifest.definition), std::move(catalog), std::move(history), source,
                           cache);

  const auto reported_count = StoredTickCount::locate_reported_count(directory, manifest.run);
  const Tick stored_count = committed_count ? *committed_count : reported_count.read_count().value_or(0);
  const std::vector<SharedBytes> payloads = source->read_history_batches();
  std::vector<ByteSpan> applied_batches;
  const auto history = std::make_shared<History>(assemble_history(payloads, &applied_batches));
  if (const Tick tick_count = history->get_committed_tick_count(); tick_count <= stored_count) {
    history->restore_commit_mark(stored_count);
  } else if (committed_count) {
    history->limit_committed_ticks(*committed_count);
  } else if (!has_finished && !manifest.is_reference &&
             !is_last_mark_replicated(*history, applied_batches, payloads)) {
    store_reported_count(reported_count, tick_count);
  }
  if (has_finished && !history->is_finished()) {
    throw CorruptDataError("the history of the finished run {} is damaged in every copy from tick {}; {}",
                           directory.string(), history->get_committed_tick_count(),
                           manifest.is_reference ? "run it again" : "`throng run --resume` recomputes it");
  }
  if (uses_cache) cache.write_entry(kIndexName, source->encode_index(*history, applied_batches));
  source->set_history(history);
  if (history->get_committed_tick_count() == 0) source->has_writer_ended = std::move(has_writer_ended);
  return make_run_reader(
      std::move(manifest.definition), std::move(catalog),
      [source](const auto& use_history) { use_history(*source->get_history()); }, source,
      uses_cache ? std::optional(cache) : std::nullopt);
}

bool is_cache_needed(const std::filesystem::path& directory) {
  return DirectoryRecordSource(directory, read_run_manifest(directory)).locate_cache().is_needed();
}

}  // namespace throng
