#include "protocol/node/store/record_stores.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>

#include "protocol/common/region_results.h"
#include "storage/chain.h"
#include "storage/entity_codec.h"
#include "storage/run_directory.h"

namespace throng {
namespace {

/// Bounds the node's file descriptors.
constexpr size_t kMaxOpenStoreCount = 16;
/// Per store and inventory, because each read of a bad sector can take seconds.
constexpr size_t kMaxFailedRetryCount = 4;

/// One result per region, from the first store for which `read` does not return a missing one.
template <typename Read, typename IsMissing>
auto search_stores(const std::vector<std::shared_ptr<SegmentStore>>& stores,
                   std::span<const uint64_t> regions, Read read, IsMissing is_missing) {
  decltype(read(*stores[0], regions)) results(regions.size());
  for (const auto& store : stores) {
    std::vector<uint64_t> missing_regions;
    for (size_t index = 0; index < regions.size(); ++index) {
      if (is_missing(results[index])) missing_regions.push_back(regions[index]);
    }
    if (missing_regions.empty()) break;
    auto found = read(*store, missing_regions);
    auto next = found.begin();
    for (auto& result : results) {
      if (is_missing(result)) result = std::move(*next++);
    }
  }
  return results;
}

}  // namespace

bool RecordStores::record_error(const std::system_error& error) {
  if (!is_disk_failure(error)) return false;
  if (!has_disk_failed_.exchange(true))
    spdlog::warn("the records in {} do not count as copies: {}", directories_.front().string(), error.what());
  return true;
}

bool RecordStores::sync_segments(const std::filesystem::path& directory) {
  bool has_segments = false;
  for (const std::string& name : file_system_.list_directory(directory)) {
    has_segments |= name.ends_with(".segment");
    try {
      file_system_.sync_file(directory / name);
      file_system_.evict_cached_pages(directory / name);
    } catch (const std::system_error& error) {
      if (is_transient_error(error)) throw;
      if (!record_error(error)) spdlog::warn("{}", error.what());
    }
  }
  return has_segments;
}

bool RecordStores::is_verified(const std::shared_ptr<SegmentStore>& store) {
  const std::lock_guard lock(mutex_);
  return !unverified_stores_.contains(store);
}

void RecordStores::mark_verified(const std::shared_ptr<SegmentStore>& store) {
  const std::lock_guard lock(mutex_);
  std::erase_if(unverified_stores_,
                [&](const auto& entry) { return entry.expired() || entry.lock() == store; });
}

std::vector<std::shared_ptr<SegmentStore>> RecordStores::get_run_stores(RunId run) {
  if (const std::lock_guard lock(mutex_); stores_.contains(run)) return stores_.at(run);
  std::vector<std::shared_ptr<SegmentStore>> stores;
  for (const std::filesystem::path& directory : directories_) {
    const std::filesystem::path path = get_segment_directory(directory, run);
    stores.push_back(std::make_shared<SegmentStore>(file_system_, path, run));
    if (!sync_segments(path)) continue;
    const std::lock_guard lock(mutex_);
    unverified_stores_.insert(stores.back());
  }
  const std::lock_guard lock(mutex_);
  return stores_.try_emplace(run, std::move(stores)).first->second;
}

std::vector<std::shared_ptr<SegmentStore>> RecordStores::get_lineage_stores(const Lineage& lineage) {
  std::vector<std::shared_ptr<SegmentStore>> stores;
  for (const RunId run : lineage) std::ranges::move(get_run_stores(run), std::back_inserter(stores));
  return stores;
}

std::shared_ptr<SegmentStore> RecordStores::get_own_store(RunId run) {
  const auto stores = get_run_stores(run);
  if (stores.empty()) throw CorruptDataError("run {:016x} is deleted", run);
  std::erase_if(open_stores_,
                [&](const auto& store) { return store.expired() || store.lock() == stores.front(); });
  open_stores_.push_back(stores.front());
  if (open_stores_.size() > kMaxOpenStoreCount) {
    const std::shared_ptr<SegmentStore> oldest = open_stores_.front().lock();
    open_stores_.pop_front();
    if (oldest) oldest->close_segments();
  }
  return stores.front();
}

Generation RecordStores::get_max_generation(const Lineage& lineage) {
  Generation generation{};
  for (const auto& store : get_lineage_stores(lineage))
    generation = std::max(generation, store->get_max_generation());
  return generation;
}

void RecordStores::retry_unreadable_records(const SegmentStore& store) {
  std::vector<RecordId> ids = store.list_unreadable_records();
  if (ids.empty()) return;
  // Lasting damage must not always hide the same records.
  std::ranges::rotate(ids, ids.begin() + static_cast<ptrdiff_t>(mix_bits(++retry_count_) % ids.size()));
  size_t failure_count = 0;
  for (const RecordId& id : ids) {
    std::set<uint64_t> missing_regions = {id.region};
    store.take_whole_records(id.generation, id.tick, missing_regions);
    if (!missing_regions.empty() && ++failure_count == kMaxFailedRetryCount) return;
  }
}

void RecordStores::list_spans(const wire::InventoryRequest& request, wire::Inventory& inventory) {
  const Retention retention{.interval_ticks = request.retention_interval_ticks(),
                            .thinned_tick_count = request.thinned_tick_count()};
  const bool has_retired_directories = directories_.size() > 1;
  std::vector<RecordSpan> spans;
  std::vector<RecordSpan> own_spans;
  Tick tick_count = request.has_tick_count() ? request.tick_count() : kNoTick;
  for (int index = 0; index < request.lineage_size() && request.first_tick() < tick_count; ++index) {
    const TickRange ticks{request.first_tick(), tick_count == kNoTick ? kNoTick : tick_count - 1};
    const auto stores = get_run_stores(request.lineage(index));
    for (const auto& store : stores) {
      if (request.retries_unreadable_records()) retry_unreadable_records(*store);
      const std::vector<RecordSpan> store_spans = join_retained_spans(store->list_spans(ticks), retention);
      std::ranges::copy(store_spans, std::back_inserter(spans));
      if (has_retired_directories && store == stores.front())
        std::ranges::copy(store_spans, std::back_inserter(own_spans));
    }
    if (index == 0 && !stores.empty()) {
      *inventory.mutable_repair_spans() =
          compress_spans(join_retained_spans(stores.front()->list_repair_spans(ticks), retention));
    }
    if (request.has_ancestor_tick_count()) tick_count = std::min(tick_count, request.ancestor_tick_count());
  }
  *inventory.mutable_spans() = compress_spans(spans);
  if (has_retired_directories) *inventory.mutable_own_spans() = compress_spans(own_spans);
}

wire::Spans RecordStores::list_tick_records(const Lineage& lineage, const wire::StoredTick& tick) {
  wire::Spans spans;
  for (const auto& store : get_lineage_stores(lineage)) {
    store->read_frames(Generation(tick.generation()), tick.tick(), [&](const RecordHeader& header) {
      if (header.is_state())
        append_span(spans, {Generation(tick.generation()), header.region, tick.tick(), tick.tick()});
      return false;
    });
  }
  return spans;
}

Bytes RecordStores::read_inventory(const wire::InventoryRequest& request) {
  std::unique_lock removal_lock(mutex_);
  const bool has_pending_removal =
      std::ranges::any_of(request.lineage(), [this](RunId run) { return removal_runs_.contains(run); });
  removal_lock.unlock();
  wire::Inventory inventory;
  try {
    inventory = build_inventory(request);
  } catch (const std::system_error& error) {
    if (!record_error(error)) throw;
  }
  inventory.set_has_disk_failed(has_disk_failed_);
  inventory.set_has_pending_removal(has_pending_removal);
  inventory.set_reference_checksum(compute_reference_checksum());
  if (request.lineage_size() > 1 && inventory.spans().ByteSizeLong() > 0) {
    const std::lock_guard lock(mutex_);
    inventory.set_lacks_reference(!referenced_forks_.contains(request.lineage(0)));
  }
  return serialize_message(inventory);
}

wire::Inventory RecordStores::build_inventory(const wire::InventoryRequest& request) {
  wire::Inventory inventory;
  inventory.set_max_generation(get_max_generation(request.lineage()));
  if (request.has_expected_tick()) {
    *inventory.mutable_spans() = list_tick_records(request.lineage(), request.expected_tick());
  } else if (!request.lineage().empty()) {
    list_spans(request, inventory);
    inventory.set_is_verified(std::ranges::all_of(get_lineage_stores(request.lineage()),
                                                  [this](const auto& store) { return is_verified(store); }));
  }
  if (request.history_run() == 0) return inventory;
  BatchSet keys;
  std::optional<BatchSet> own_keys;
  for (const auto& store : get_run_stores(request.history_run())) {
    keys += store->list_history_batches(request.history_tag());
    if (!own_keys) own_keys = keys;
    for (const Bytes& batch :
         store->read_history_batches(parse_batch_set(request.history_keys()), request.history_tag()))
      inventory.add_history_batches(batch.data(), batch.size());
  }
  inventory.set_history_checksum(sum_checksums(inventory.history_batches()));
  *inventory.mutable_history_keys() = encode_batch_set(keys);
  if (own_keys && *own_keys != keys)
    *inventory.mutable_retired_history_keys() = encode_batch_set(keys - *own_keys);
  return inventory;
}

std::vector<std::vector<Frame>> RecordStores::read_chains(const Lineage& lineage, Generation generation,
                                                          Tick tick, std::span<const uint64_t> regions) {
  return search_stores(
      get_lineage_stores(lineage), regions,
      [&](const SegmentStore& store, const auto& keys) { return store.read_chains(generation, tick, keys); },
      [](const std::vector<Frame>& chain) { return chain.empty(); });
}

std::pair<wire::Response, Bytes> RecordStores::read_records(const wire::ReadRequest& request,
                                                            ThreadPool& pool) {
  const std::vector<uint64_t> regions(request.regions().begin(), request.regions().end());
  if (request.density_interval_ticks() != 0) {
    const RecordRangeQuery query{Generation(request.generation()),
                                 {request.first_tick(), request.tick()},
                                 request.density_interval_ticks()};
    return join_region_results(search_stores(
        get_lineage_stores(request.lineage()), regions,
        [&](const SegmentStore& store, const auto& keys) { return read_record_ranges(store, query, keys); },
        [](const std::optional<Bytes>& range) { return !range; }));
  }
  if (request.box().empty()) {
    const auto read_densities = [&](const SegmentStore& store, const auto& keys) {
      return store.read_densities(Generation(request.generation()), request.tick(), keys);
    };
    return join_region_results(search_stores(get_lineage_stores(request.lineage()), regions, read_densities,
                                             [](const std::optional<Bytes>& density) { return !density; }));
  }
  const auto box = ByteReader(view_as_bytes(request.box())).read_value<Box3>();
  const auto chains =
      read_chains(request.lineage(), Generation(request.generation()), request.tick(), regions);
  std::vector<std::optional<Bytes>> results(chains.size());
  pool.run_loop(chains.size(), [&](size_t index, size_t) {
    if (chains[index].empty()) return;
    std::vector<Entity> entities = decode_chain(chains[index]);
    std::erase_if(entities, [&](const Entity& entity) { return !box.contains(entity.position); });
    encode_snapshot(entities, results[index].emplace());
  });
  return join_region_results(results);
}

size_t RecordStores::copy_frames(const Lineage& lineage, const TickRecords& records, bool is_repair,
                                 Bytes& output) {
  // A refilled delta continues only a refilled chain, so a region's original and refilled records are both
  // copied, from whichever stores have them.
  std::set<std::tuple<uint64_t, RecordKind, bool>> copied_records;
  // A region's records may come from several partly damaged frames. They are sent in one, because a kRetained
  // marker protects only its own frame from thinning. By region, and by whether they are refilled.
  std::map<std::pair<uint64_t, bool>, size_t> frame_indices;
  std::vector<Frame> frames;
  std::set<uint64_t> missing_regions = records.regions;
  for (const auto& store : get_lineage_stores(lineage)) {
    std::set<uint64_t> regions = records.regions;
    for (Frame& frame : store->take_whole_records(records.generation, records.tick, regions)) {
      const bool is_refill = frame.header.epoch == kRefillEpoch;
      frame.header.run = lineage[0];
      if (frame.header.epoch == kRepairEpoch) frame.header.epoch = Epoch{};
      if (is_repair && !is_refill) frame.header.epoch = kRepairEpoch;
      frames.push_back({frame.header});
      for (Record& record : frame.records) {
        const uint64_t region = record.header.region;
        if (!copied_records.emplace(region, record.header.kind, is_refill).second) continue;
        const size_t index = frame_indices.try_emplace({region, is_refill}, frames.size() - 1).first->second;
        frames[index].records.push_back(std::move(record));
      }
    }
    for (const uint64_t region : regions) store->mark_unreadable({records.generation, records.tick, region});
    std::erase_if(missing_regions, [&](uint64_t region) { return !regions.contains(region); });
  }
  for (const Frame& frame : frames) {
    if (!frame.records.empty()) append_bytes(output, encode_frame(frame.header, frame.records));
  }
  return missing_regions.size();
}

void RecordStores::remove_run(RunId run) {
  {
    const std::lock_guard lock(mutex_);
    stores_[run].clear();
  }
  for (const std::filesystem::path& directory : directories_) {
    try {
      file_system_.remove_path(get_segment_directory(directory, run));
    } catch (const std::system_error& error) {
      // A retired directory may be read-only.
      if (directory == directories_.front()) throw;
      spdlog::debug("{}", error.what());
    }
  }
}

void RecordStores::restore_run(RunId run) {
  const std::lock_guard lock(mutex_);
  if (const auto entry = stores_.find(run); entry != stores_.end() && entry->second.empty())
    stores_.erase(entry);
}

void RecordStores::set_referenced_forks(const std::set<RunId>& forks) {
  const std::lock_guard lock(mutex_);
  referenced_forks_ = forks;
}

uint64_t RecordStores::compute_reference_checksum() {
  const std::lock_guard lock(mutex_);
  uint64_t checksum = 0;
  for (const RunId fork : referenced_forks_) checksum = mix_bits(checksum + fork);
  return checksum;
}

void RecordStores::begin_removal(RunId run) {
  const std::lock_guard lock(mutex_);
  removal_runs_.insert(run);
}

void RecordStores::end_removal(RunId run) {
  const std::lock_guard lock(mutex_);
  removal_runs_.erase(removal_runs_.find(run));
}

bool RecordStores::detect_loss() {
  std::unique_lock lock(mutex_);
  const auto stores_by_run = stores_;
  lock.unlock();
  bool has_loss = false;
  for (const auto& [run, stores] : stores_by_run) {
    if (std::ranges::all_of(stores, &SegmentStore::has_all_segments)) continue;
    has_loss = true;
    const std::lock_guard erase_lock(mutex_);
    stores_.erase(run);
  }
  try {
    if (has_disk_failed_) probe_disk();
  } catch (const std::runtime_error& error) {
    spdlog::debug("{}", error.what());
  }
  const bool has_failed = has_disk_failed_;
  return std::exchange(is_failure_reported_, has_failed) != has_failed || has_loss;
}

void RecordStores::probe_disk(size_t byte_count) {
  const std::filesystem::path path = directories_.front() / "probe";
  try {
    if (const uint64_t available = get_available_bytes(); available < kMinAvailableBytes + byte_count) {
      throw UnavailableError("the disk of {} is full: {} bytes are available", directories_.front().string(),
                             available);
    }
    file_system_.replace_file(path, Bytes(byte_count, 1));
    file_system_.open_file(path)->read_range(0, 1);
    file_system_.remove_path(path);
    has_disk_failed_ = false;
  } catch (const std::system_error& error) {
    record_error(error);
    throw;
  }
}

}  // namespace throng
