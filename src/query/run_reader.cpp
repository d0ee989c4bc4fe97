#include "query/run_reader.h"

#include <algorithm>
#include <array>
#include <deque>
#include <future>
#include <numeric>

#include "query/tick_replayer.h"
#include "storage/indexed_history.h"

namespace throng {
namespace {

/// The entities of all `parts` by ID, with a least-significant-digit radix sort of their addresses.
std::vector<Entity> merge_by_id(std::span<const std::vector<Entity>> parts) {
  constexpr int kDigitBitCount = 11;
  struct Key {
    EntityId id;
    uint32_t part;
    uint32_t index;
  };
  std::vector<Key> keys;
  EntityId id_bits = 0;
  keys.reserve(std::transform_reduce(parts.begin(), parts.end(), size_t{0}, std::plus(), std::ranges::size));
  for (uint32_t part = 0; part < parts.size(); ++part) {
    for (uint32_t index = 0; index < parts[part].size(); ++index)
      id_bits |= keys.emplace_back(Key{parts[part][index].id, part, index}).id;
  }
  std::vector<Key> sorted_keys(keys.size());
  for (int shift = 0; (uint64_t{id_bits} >> shift) != 0; shift += kDigitBitCount) {
    std::array<size_t, 1 << kDigitBitCount> offsets{};
    const auto get_offset = [&](const Key& key) -> size_t& {
      return offsets[(key.id >> shift) % offsets.size()];
    };
    for (const Key& key : keys) ++get_offset(key);
    std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), size_t{0});
    for (const Key& key : keys) sorted_keys[get_offset(key)++] = key;
    keys.swap(sorted_keys);
  }
  sorted_keys = std::vector<Key>();
  std::vector<Entity> entities;
  entities.reserve(keys.size());
  for (const Key& key : keys) entities.push_back(parts[key.part][key.index]);
  return entities;
}

Catalog copy_header(const Catalog& catalog) {
  const auto& [name, frame, bounds, levels, exit_ids, exit_capacities, door_ids, cohorts, shapes,
               projected_crs] = catalog;
  return {name, frame, bounds, levels, exit_ids, exit_capacities, door_ids, cohorts, {}, projected_crs};
}

/// `HistoryType` is History or IndexedHistory.
template <typename HistoryType>
class HistoryRunReader final : public RunReader {
 public:
  using Access = std::function<void(const std::function<void(const HistoryType&)>&)>;

  HistoryRunReader(RunDefinition definition, Catalog catalog, Access access_history,
                   std::shared_ptr<RecordSource> source, std::optional<DirectoryCache> cache)
      : definition_(std::move(definition)),
        catalog_(std::move(catalog)),
        catalog_header_(copy_header(catalog_)),
        access_history_(std::move(access_history)),
        source_(std::move(source)),
        cache_(std::move(cache)) {}

  const RunDefinition& get_definition() override { return definition_; }
  const Catalog& get_catalog() override { return catalog_; }
  const Catalog& get_catalog_header() override { return catalog_header_; }
  const DirectoryCache* find_cache() override { return cache_ ? &*cache_ : nullptr; }

  RunProgress get_progress() override {
    RunProgress progress;
    access_history_([&](const HistoryType& history) {
      progress = {history.get_committed_tick_count(),
                  history.is_finished(),
                  history.get_counters(),
                  history.get_max_region_depth(),
                  history.get_retention().interval_ticks,
                  history.get_retention().recent_tick_count,
                  history.get_retention().thinned_tick_count};
    });
    return progress;
  }

  std::vector<CommitMark> list_commits() override {
    std::vector<CommitMark> commits;
    access_history_([&](const HistoryType& history) { commits = history.list_commits(); });
    return commits;
  }

  std::vector<TickSummary> get_summaries(Tick first_tick, Tick max_count) override {
    return read_summaries(first_tick, max_count, true);
  }
  std::vector<TickSummary> get_brief_summaries(Tick first_tick, Tick max_count) override {
    return read_summaries(first_tick, max_count, false);
  }

  Layout get_layout(Tick tick) override { return locate_tick(tick).layout; }

  std::vector<Entity> read_entities(Tick tick, const Box3& box) override {
    auto [generation, state, layout, is_thinned] = locate_tick(tick);
    if (is_thinned) return replay_entities(*this, admit_replay(tick), tick, box);
    std::erase_if(layout.regions, [&](const RegionPlacement& region) { return !region.box.intersects(box); });
    std::vector<Entity> entities;
    try {
      entities = merge_by_id(source_->read_regions(generation, tick, layout.regions, box));
    } catch (const UnavailableError&) {
      // A live run may have thinned the tick since it was located.
      if (!locate_tick(tick).is_thinned) throw;
      return read_entities(tick, box);
    }
    if (box == kEverywhere && summarize_entities(entities) != state) {
      throw CorruptDataError("the records of tick {} do not have its committed digest", tick);
    }
    return entities;
  }

  std::vector<Bytes> read_density_records(Tick tick) override {
    if (const DensityGrid grid = choose_density_grid(catalog_header_); !grid.is_sampled(tick)) {
      throw InputError("tick {} has no density grid: this run stores one every {} ticks", tick,
                       grid.interval_ticks);
    }
    const TickLocation location = locate_tick(tick);
    if (location.is_thinned) return replay_density_records(*this, admit_replay(tick), tick);
    try {
      return source_->read_densities(location.generation, tick, location.layout.regions);
    } catch (const UnavailableError&) {
      if (!locate_tick(tick).is_thinned) throw;
      return read_density_records(tick);
    }
  }

  std::vector<Bytes> read_record_ranges(TickRange ticks, std::span<const uint64_t> keys) override {
    const auto [first_tick, last_tick] = ticks;
    if (first_tick > last_tick || last_tick - first_tick >= kMaxRangeTickCount ||
        keys.size() > kMaxRangeRegionCount) {
      throw InputError(
          "{} regions of ticks {} to {} were requested, expected at most {} regions and {} ticks",
          keys.size(), first_tick, last_tick, kMaxRangeRegionCount, kMaxRangeTickCount);
    }
    const auto [generation, state, layout, is_thinned] = locate_tick(last_tick);
    const Retention retention = get_progress().get_retention();
    for (Tick tick = first_tick; tick <= last_tick; ++tick) {
      if (!retention.has_state(tick)) throw InputError("tick {} is thinned, and has no stored records", tick);
    }
    const TickLocation first = locate_tick(first_tick);
    if (first.generation != generation)
      throw InputError("ticks {} and {} are of different generations", first_tick, last_tick);
    std::vector<RegionPlacement> regions;
    for (const uint64_t key : keys) {
      const auto region = std::ranges::find(layout.regions, key, &RegionPlacement::key);
      if (region == layout.regions.end() || std::ranges::count(keys, key) > 1 ||
          (!regions.empty() && region->owner != regions.front().owner))
        throw InputError("region {:x} is not in tick {}, is repeated, or has another owner", key, last_tick);
      if (std::ranges::count(first.layout.regions, key, &RegionPlacement::key) == 0)
        throw InputError("region {:x} is not in tick {}", key, first_tick);
      regions.push_back(*region);
    }
    return source_->read_record_ranges(
        {generation, ticks, choose_density_grid(catalog_header_).interval_ticks}, regions);
  }

 private:
  std::vector<TickSummary> read_summaries(Tick first_tick, Tick max_count, bool has_tables) {
    std::vector<TickSummary> summaries;
    access_history_([&](const HistoryType& history) {
      for (Tick tick = first_tick; tick < history.get_committed_tick_count() && summaries.size() < max_count;
           ++tick) {
        summaries.push_back(history.get_summary(tick, has_tables));
      }
    });
    return summaries;
  }

  struct TickLocation {
    Generation generation{};
    StateSummary state;
    Layout layout;
    bool is_thinned = false;
  };

  ReplaySource admit_replay(Tick tick) {
    if (definition_.model_version == kModelVersion)
      source_->check_replay_cost(tick, estimate_replay_cost(*this, tick));
    return {[this] { return source_->start_replay(definition_); }, source_->get_replay_cache_key()};
  }

  TickLocation locate_tick(Tick tick) {
    TickLocation location;
    Tick tick_count = 0;
    bool is_finished = false;
    access_history_([&](const HistoryType& history) {
      tick_count = history.get_committed_tick_count();
      is_finished = history.is_finished();
      if (tick >= tick_count) return;
      location = {history.get_generation(tick), history.get_summary(tick).state, history.get_layout(tick),
                  !history.get_retention().has_state(tick)};
    });
    if (tick >= tick_count) {
      if (is_finished) throw InputError("tick {} is past the end of the run, tick {}", tick, tick_count - 1);
      if (const std::optional<Tick> count = source_->find_stopped_tick_count(); count && tick >= *count)
        throw InputError("tick {} is past the end of the run, which was stopped after {} ticks", tick,
                         *count);
      throw UnavailableError("tick {} is not committed yet: the run has {} committed ticks", tick,
                             tick_count);
    }
    if (location.layout.regions.empty()) {
      throw InputError("the state of tick {} is not stored: the run was made with --digests-only", tick);
    }
    return location;
  }

  const RunDefinition definition_;
  const Catalog catalog_;
  const Catalog catalog_header_;
  const Access access_history_;
  const std::shared_ptr<RecordSource> source_;
  const std::optional<DirectoryCache> cache_;
};

}  // namespace

std::vector<DensityCell> RunReader::read_density(Tick tick) {
  std::vector<DensityCell> cells;
  for (const Bytes& payload : read_density_records(tick)) decode_density(payload, cells);
  merge_density_cells(cells);
  return cells;
}

std::unique_ptr<Replay> RecordSource::start_replay(const RunDefinition& definition) {
  return make_local_replay(load_world(), definition);
}

EntityDifference RunReader::find_difference(RunReader& other, Tick tick) {
  auto others = std::async(std::launch::async, [&] { return other.read_entities(tick, kEverywhere); });
  const std::vector<Entity> entities = read_entities(tick, kEverywhere);
  return find_entity_difference(entities, others.get());
}

DensityGrid get_stored_density_grid(RunReader& reader) {
  DensityGrid grid = choose_density_grid(reader.get_catalog_header());
  grid.interval_ticks = std::max(grid.interval_ticks, reader.get_progress().retention_interval_ticks);
  return grid;
}

bool has_stored_state(RunReader& reader, Tick tick) {
  bool has_layout = true;
  try {
    reader.get_layout(tick);
  } catch (const InputError&) {
    has_layout = false;
  }
  // This throws if the cause of that error was the run's deletion.
  return reader.get_progress().get_retention().has_state(tick) && has_layout;
}

void visit_summaries(RunReader& reader, Tick tick_count, const std::function<void(const TickSummary&)>& visit,
                     Tick start_tick) {
  constexpr Tick kPageSize = 4096;
  constexpr size_t kMaxPendingPageCount = 3;
  const auto read_page = [&](Tick first_tick) {
    const Tick page_size = std::min(kPageSize, tick_count - first_tick);
    std::vector<TickSummary> summaries = reader.get_brief_summaries(first_tick, page_size);
    if (summaries.size() != page_size)
      throw UnavailableError("the history from tick {} is not available", first_tick);
    return summaries;
  };
  std::deque<std::future<std::vector<TickSummary>>> pages;
  for (Tick first_tick = start_tick; first_tick < tick_count || !pages.empty(); pages.pop_front()) {
    for (; first_tick < tick_count && pages.size() < kMaxPendingPageCount; first_tick += kPageSize)
      pages.push_back(
          std::async(pages.empty() ? std::launch::deferred : std::launch::async, read_page, first_tick));
    for (const TickSummary& summary : pages.front().get()) visit(summary);
  }
}

std::unique_ptr<RunReader> make_run_reader(RunDefinition definition, Catalog catalog,
                                           HistoryAccess access_history, std::shared_ptr<RecordSource> source,
                                           std::optional<DirectoryCache> cache) {
  return std::make_unique<HistoryRunReader<History>>(std::move(definition), std::move(catalog),
                                                     std::move(access_history), std::move(source),
                                                     std::move(cache));
}

std::unique_ptr<RunReader> make_run_reader(RunDefinition definition, Catalog catalog,
                                           std::shared_ptr<const IndexedHistory> history,
                                           std::shared_ptr<RecordSource> source,
                                           std::optional<DirectoryCache> cache) {
  return std::make_unique<HistoryRunReader<IndexedHistory>>(
      std::move(definition), std::move(catalog),
      [history = std::move(history)](const auto& visit) { visit(*history); }, std::move(source),
      std::move(cache));
}

}  // namespace throng
