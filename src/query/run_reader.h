#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <vector>

#include "query/directory_cache.h"
#include "storage/density.h"
#include "storage/entity_difference.h"
#include "storage/history.h"
#include "storage/record_range.h"
#include "world/catalog.h"
#include "world/run_definition.h"

namespace throng {

struct RunProgress {
  Tick committed_tick_count = 0;
  bool is_finished = false;
  RunCounters counters;
  uint32_t max_region_depth = 0;
  /// Retention::interval_ticks.
  Tick retention_interval_ticks = 0;
  /// Retention::recent_tick_count.
  Tick retained_tick_count = 0;
  /// As in Retention.
  Tick thinned_tick_count = 0;

  Retention get_retention() const {
    return {retained_tick_count, retention_interval_ticks, thinned_tick_count};
  }
};

inline constexpr size_t kMaxRangeRegionCount = 64;
inline constexpr Tick kMaxRangeTickCount = 4096;

/// Everything stored about one run, in a directory or on a live cluster. Thread-safe. A method that takes a
/// tick throws InputError past the end of a run that has ended, and UnavailableError when the tick is not
/// committed yet or no copy is reachable. No method returns a partial answer. The entities and density of a
/// thinned tick are recomputed (query/tick_replayer.h).
class RunReader {
 public:
  virtual ~RunReader() = default;
  virtual const RunDefinition& get_definition() = 0;
  virtual const Catalog& get_catalog() = 0;
  /// The catalog without its shapes, which are nearly all of its bytes.
  virtual const Catalog& get_catalog_header() = 0;
  virtual RunProgress get_progress() = 0;
  /// They cover at least the committed ticks of any earlier get_progress.
  virtual std::vector<CommitMark> list_commits() = 0;
  /// The committed ticks from `first_tick` on, at most `max_count`.
  virtual std::vector<TickSummary> get_summaries(Tick first_tick, Tick max_count) = 0;
  /// As get_summaries, but without the congestion tables, which are most of the bytes.
  virtual std::vector<TickSummary> get_brief_summaries(Tick first_tick, Tick max_count) = 0;
  virtual Layout get_layout(Tick tick) = 0;
  /// The entities in `box`, spawn points included, sorted by ID.
  virtual std::vector<Entity> read_entities(Tick tick, const Box3& box) = 0;
  /// The payloads for decode_density, of a tick that the run's DensityGrid samples.
  virtual std::vector<Bytes> read_density_records(Tick tick) = 0;
  /// Their merged cells.
  std::vector<DensityCell> read_density(Tick tick);
  /// The stored records, as in storage/record_range.h. `ticks` have one generation and are not thinned, and
  /// `regions` are distinct keys with one owner in the layout of the last.
  virtual std::vector<Bytes> read_record_ranges(TickRange ticks, std::span<const uint64_t> regions) = 0;
  /// How this run differs from `other` at `tick`. By default it reads both ticks whole.
  virtual EntityDifference find_difference(RunReader& other, Tick tick);
  /// Null unless this is a finished run's directory with a long history.
  virtual const DirectoryCache* find_cache() { return nullptr; }
};

/// The grid of the ticks whose density remains stored for the whole run.
DensityGrid get_stored_density_grid(RunReader& reader);

/// False if retention has removed the state of the committed `tick`, or the run stores only digests.
bool has_stored_state(RunReader& reader, Tick tick);

/// Calls `visit` with the brief summaries from `start_tick` of the first `tick_count` ticks, which are
/// committed, in order.
void visit_summaries(RunReader& reader, Tick tick_count, const std::function<void(const TickSummary&)>& visit,
                     Tick start_tick = 0);

class Replay;
class World;
struct ReplayCost;

/// Fetches records from wherever their copies are. Thread-safe. Each method returns one result per region,
/// and throws UnavailableError when some region has no reachable copy that verifies.
class RecordSource {
 public:
  virtual ~RecordSource() = default;
  /// The entities of each region that lie in `box`.
  virtual std::vector<std::vector<Entity>> read_regions(Generation generation, Tick tick,
                                                        std::span<const RegionPlacement> regions,
                                                        const Box3& box) = 0;
  /// The kDensity payload of each region; empty for a region without entities.
  virtual std::vector<Bytes> read_densities(Generation generation, Tick tick,
                                            std::span<const RegionPlacement> regions) = 0;
  /// As in storage/record_range.h.
  virtual std::vector<Bytes> read_record_ranges(const RecordRangeQuery& query,
                                                std::span<const RegionPlacement> regions) = 0;
  /// For the recomputation of thinned ticks.
  virtual std::shared_ptr<const World> load_world() = 0;
  /// By default, one in this process.
  virtual std::unique_ptr<Replay> start_replay(const RunDefinition& definition);
  /// As ReplaySource::cache_key.
  virtual uint64_t get_replay_cache_key() const { return 0; }
  /// Throws InputError if this process should not spend `cost` on the thinned `tick`.
  virtual void check_replay_cost(Tick /*tick*/, const ReplayCost& /*cost*/) {}
  /// The committed ticks of a run that was cancelled or has failed, and will commit no more.
  virtual std::optional<Tick> find_stopped_tick_count() { return std::nullopt; }
};

/// Calls its argument with the run's current History, which does not change during the call.
using HistoryAccess = std::function<void(const std::function<void(const History&)>&)>;

/// The reader that finds records through the history and checks them against it.
std::unique_ptr<RunReader> make_run_reader(RunDefinition definition, Catalog catalog,
                                           HistoryAccess access_history, std::shared_ptr<RecordSource> source,
                                           std::optional<DirectoryCache> cache = {});

class IndexedHistory;

std::unique_ptr<RunReader> make_run_reader(RunDefinition definition, Catalog catalog,
                                           std::shared_ptr<const IndexedHistory> history,
                                           std::shared_ptr<RecordSource> source,
                                           std::optional<DirectoryCache> cache = {});

/// Reads the ticks that are committed in a run's output directory at the time of the call. Throws
/// CorruptDataError if the run has finished, and its history does not say so. It indexes a long finished run
/// that has no index. `has_writer_ended` tells whether a run without ticks will get none.
std::unique_ptr<RunReader> open_run_directory(const std::filesystem::path& directory,
                                              std::function<bool()> has_writer_ended = {});

/// Whether the readers of the finished run in `directory` have a cache.
bool is_cache_needed(const std::filesystem::path& directory);

}  // namespace throng
