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

/// A process that was killed may have left frames in the page cache only, which must not count as copies.
void sync_segments(FileSystem& file_system, const std::filesystem::path& directory) {
  for (const std::string& name : file_system.list_directory(directory)) {
    try {
      file_system.sync_file(directory / name);
    } catch (const std::system_error& error) {
      spdlog::warn("{}", error.what());
    }
  }
}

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

std::vector<std::shared_ptr<SegmentStore>> RecordStores::get_run_stores(RunId run) {
  if (const std::lock_guard lock(mutex_); stores_.contains(run)) return stores_.at(run);
  std::vector<std::shared_ptr<SegmentStore>> stores;
  for (const std::filesystem::path& directory : directories_) {
    const std::filesystem::path path = get_segment_directory(directory, run);
    sync_segments(file_system_, path);
    stores.push_back(std::make_shared<SegmentStore>(file_system_, path, run));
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

wire::Spans RecordStores::list_spans(const Lineage& lineage) {
  wire::Spans spans;
  for (const auto& store : get_lineage_stores(lineage)) {
    for (const RecordSpan& span : store->list_spans()) append_span(spans, span);
  }
  return spans;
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
  wire::Inventory inventory;
  *inventory.mutable_spans() = request.has_expected_tick()
                                   ? list_tick_records(request.lineage(), request.expected_tick())
                                   : list_spans(request.lineage());
  if (request.history_run() == 0) return serialize_message(inventory);
  BatchSet keys;
  for (const auto& store : get_run_stores(request.history_run())) {
    keys += store->list_history_batches(request.history_tag());
    for (const Bytes& batch :
         store->read_history_batches(parse_batch_set(request.history_keys()), request.history_tag()))
      inventory.add_history_batches(batch.data(), batch.size());
  }
  *inventory.mutable_history_keys() = encode_batch_set(keys);
  return serialize_message(inventory);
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

void RecordStores::copy_frames(const Lineage& lineage, TickRecords records, Bytes& output) {
  for (const auto& store : get_lineage_stores(lineage)) {
    for (Frame& frame : store->take_whole_records(records.generation, records.tick, records.regions)) {
      frame.header.run = lineage[0];
      append_bytes(output, encode_frame(frame.header, frame.records));
    }
    for (const uint64_t region : records.regions)
      store->mark_unreadable({records.generation, records.tick, region});
  }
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
  return has_loss;
}

void RecordStores::probe_disk(size_t byte_count) {
  if (const uint64_t available = get_available_bytes(); available < kMinAvailableBytes + byte_count) {
    throw UnavailableError("the disk of {} is full: {} bytes are available", directories_.front().string(),
                           available);
  }
  const std::filesystem::path path = directories_.front() / "probe";
  file_system_.replace_file(path, Bytes(byte_count, 1));
  file_system_.remove_path(path);
}

}  // namespace throng
