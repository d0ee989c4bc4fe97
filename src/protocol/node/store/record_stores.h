#pragma once

#include <atomic>
#include <deque>
#include <filesystem>
#include <map>
#include <mutex>
#include <set>
#include <vector>

#include "protocol/common/file_cache.h"
#include "protocol/common/inventory_codec.h"
#include "protocol/node/store/span_sweep.h"
#include "storage/segment_store.h"

namespace throng {

/// A run, then the ancestors whose records it shares. Generations are unique in a lineage, so a RecordId
/// names the same record in each of its stores.
using Lineage = google::protobuf::RepeatedField<uint64_t>;

/// The segment stores in a node's own and retired data directories. Thread-safe; methods block on the disk.
class RecordStores {
 public:
  /// The first of `directories` is the node's own.
  RecordStores(FileSystem& file_system, std::vector<std::filesystem::path> directories)
      : file_system_(file_system), directories_(std::move(directories)) {}

  /// The store to which the node appends the frames of `run`. For the appending thread. Throws
  /// CorruptDataError for a removed run.
  std::shared_ptr<SegmentStore> get_own_store(RunId run);

  std::vector<std::shared_ptr<SegmentStore>> get_lineage_stores(const Lineage& lineage);

  /// False for a store that was opened with segments, until mark_verified. Its spans come from the frames'
  /// directories, so they may include records with damaged payloads.
  bool is_verified(const std::shared_ptr<SegmentStore>& store);
  void mark_verified(const std::shared_ptr<SegmentStore>& store);

  /// As in wire::Inventory.
  Generation get_max_generation(const Lineage& lineage);

  /// A span for each region with a record of `tick`. Unlike an inventory, it does not check their chains.
  wire::Spans list_tick_records(const Lineage& lineage, const wire::StoredTick& tick);

  /// A serialized wire::Inventory.
  Bytes read_inventory(const wire::InventoryRequest& request);

  /// The chain of each of the distinct `regions`; empty without a copy that verifies.
  std::vector<std::vector<Frame>> read_chains(const Lineage& lineage, Generation generation, Tick tick,
                                              std::span<const uint64_t> regions);

  /// The response to a wire::ReadRequest, and its payload.
  std::pair<wire::Response, Bytes> read_records(const wire::ReadRequest& request, ThreadPool& pool);

  /// Appends `records` to `output`, as frames of the lineage's first run. Returns the count of those that are
  /// unreadable. `is_repair` is as in wire::CopyRequest.
  size_t copy_frames(const Lineage& lineage, const TickRecords& records, bool is_repair, Bytes& output);

  /// Later frames of `run` are refused, until restore_run.
  void remove_run(RunId run);
  void restore_run(RunId run);
  /// The forks whose references are durable on this node; see Inventory.lacks_reference.
  void set_referenced_forks(const std::set<RunId>& forks);
  uint64_t compute_reference_checksum();

  /// Between these calls, the inventories of `run` and of its forks have has_pending_removal. They do not
  /// block.
  void begin_removal(RunId run);
  void end_removal(RunId run);

  /// Whether earlier inventories are outdated: the disk has failed or works again, or segments were removed,
  /// truncated or have become unreadable. Their runs are then indexed again. For the appending thread.
  bool detect_loss();

  uint64_t get_available_bytes() { return file_system_.get_available_bytes(directories_.front()); }

  /// Throws unless the node's own directory has space and accepts a durable write of `byte_count` and a read.
  void probe_disk(size_t byte_count = 1);

 private:
  /// Empty for a removed run.
  std::vector<std::shared_ptr<SegmentStore>> get_run_stores(RunId run);
  /// Sets the spans and the repair spans of `inventory`.
  void list_spans(const wire::InventoryRequest& request, wire::Inventory& inventory);
  void retry_unreadable_records(const SegmentStore& store);
  wire::Inventory build_inventory(const wire::InventoryRequest& request);
  /// A process that was killed may have left frames in the page cache only, which must not count as copies.
  /// Returns whether `directory` has segments.
  bool sync_segments(const std::filesystem::path& directory);
  /// Returns is_disk_failure, and remembers a failure.
  bool record_error(const std::system_error& error);

  FileSystem& file_system_;
  const std::vector<std::filesystem::path> directories_;
  /// The own stores that may have open segments, most recently used last.
  std::deque<std::weak_ptr<SegmentStore>> open_stores_;
  /// Until probe_disk succeeds. The page cache may still serve reads.
  std::atomic<bool> has_disk_failed_ = false;
  /// Its value at the last detect_loss.
  bool is_failure_reported_ = false;
  std::atomic<uint64_t> retry_count_ = 0;
  std::mutex mutex_;
  std::set<std::weak_ptr<SegmentStore>, std::owner_less<>> unverified_stores_;
  std::map<RunId, std::vector<std::shared_ptr<SegmentStore>>> stores_;
  std::set<RunId> referenced_forks_;
  std::multiset<RunId> removal_runs_;
};

}  // namespace throng
