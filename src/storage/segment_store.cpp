#include "storage/segment_store.h"

#include <algorithm>
#include <unordered_map>

#include "storage/frame_layout.h"

namespace throng {
namespace {

/// The removal of some surplus copies rewrites the others of their segment.
constexpr uint64_t kRepairSegmentSize = uint64_t{64} << 20;

}  // namespace

SegmentStore::SegmentStore(FileSystem& file_system, const std::filesystem::path& directory, uint64_t run,
                           const std::string& name_prefix)
    : run_(run),
      state_log_(std::make_unique<FrameLog>(file_system, directory, name_prefix + "state", run)),
      retained_log_(std::make_unique<FrameLog>(file_system, directory, name_prefix + "retained", run)),
      history_log_(std::make_unique<FrameLog>(file_system, directory, name_prefix + "history", run)),
      repair_state_log_(std::make_unique<FrameLog>(file_system, directory, name_prefix + "state-repair", run,
                                                   kRepairSegmentSize)),
      repair_retained_log_(std::make_unique<FrameLog>(file_system, directory, name_prefix + "retained-repair",
                                                      run, kRepairSegmentSize)),
      spans_(std::make_unique<SpanIndex>()) {}

SegmentStore::SegmentStore(FileSystem& file_system, const std::filesystem::path& directory, uint64_t run)
    : SegmentStore(file_system, directory, run, "") {
  refill_store_ = std::make_unique<SegmentStore>(SegmentStore(file_system, directory, run, "refill-"));
}

std::vector<FrameLog*> SegmentStore::list_logs() const {
  std::vector<FrameLog*> logs = refill_store_ ? refill_store_->list_logs() : std::vector<FrameLog*>();
  std::ranges::copy(list_record_logs(), std::back_inserter(logs));
  logs.push_back(history_log_.get());
  return logs;
}

void SegmentStore::append_frame(ByteSpan frame) {
  auto [header, entries] = verify_frame(frame);
  if (header.run != run_) throw CorruptDataError("frame is of run {:x}, expected {:x}", header.run, run_);
  if (header.epoch == kRefillEpoch && refill_store_) return refill_store_->append_frame(frame);
  const bool is_repair = header.epoch == kRepairEpoch;
  FrameLog* log = (is_repair ? repair_state_log_ : state_log_).get();
  for (const DirectoryEntry& entry : entries) {
    if (entry.header.kind == RecordKind::kHistory) log = history_log_.get();
    if (entry.header.kind == RecordKind::kRetained)
      log = (is_repair ? repair_retained_log_ : retained_log_).get();
  }
  // The store may be moved before the sync.
  log->append_frame(frame, [spans = spans_.get(), repair_spans = is_repair ? repair_spans_.get() : nullptr,
                            history = history_index_.get(), header = header, entries = std::move(entries)] {
    for (const DirectoryEntry& entry : entries) {
      spans->add_record(header.generation, header.tick, entry.header);
      if (repair_spans != nullptr) repair_spans->add_record(header.generation, header.tick, entry.header);
      if (entry.header.kind != RecordKind::kHistory || header.tick == kNoIndex) continue;
      const std::lock_guard lock(history->mutex);
      history->keys[entry.header.region].add(make_batch_key(header.generation, header.tick));
    }
  });
}

void SegmentStore::sync_frames() {
  std::ranges::for_each(list_logs(), &FrameLog::sync_frames);
}

void SegmentStore::discard_unsynced_frames() {
  std::ranges::for_each(list_logs(), &FrameLog::discard_unsynced_frames);
}

void SegmentStore::close_segments() {
  std::ranges::for_each(list_logs(), &FrameLog::close_segment);
}

bool SegmentStore::has_all_segments() const {
  return std::ranges::all_of(list_logs(), &FrameLog::has_all_segments);
}

std::set<uint64_t> SegmentStore::read_own_whole_records(Generation generation, Tick tick,
                                                        const std::set<uint64_t>& regions,
                                                        std::vector<Frame>& output) const {
  // For each region, the kinds of record that a directory lists, and those that verify, as bit masks.
  std::map<uint64_t, std::pair<uint32_t, uint32_t>> kinds;
  const auto is_needed = [&](const RecordHeader& header) {
    if (!regions.contains(header.region)) return false;
    kinds[header.region].first |= 1U << static_cast<int>(header.kind);
    return true;
  };
  OpenSegment segment;
  std::vector<Frame> frames = read_frames(generation, tick, is_needed, segment);
  // A damaged directory lists nothing, so equal masks do not imply a state record.
  std::set<uint64_t> whole_regions;
  for (const Frame& frame : frames) {
    for (const Record& record : frame.records) {
      kinds[record.header.region].second |= 1U << static_cast<int>(record.header.kind);
      if (record.header.is_state()) whole_regions.insert(record.header.region);
    }
  }
  std::erase_if(whole_regions, [&](uint64_t region) { return kinds[region].first != kinds[region].second; });
  for (const uint64_t region : whole_regions) spans_->restore_record({generation, tick, region});
  for (Frame& frame : frames) {
    std::erase_if(frame.records,
                  [&](const Record& record) { return !whole_regions.contains(record.header.region); });
    if (!frame.records.empty()) output.push_back(std::move(frame));
  }
  return whole_regions;
}

std::vector<Frame> SegmentStore::take_whole_records(Generation generation, Tick tick,
                                                    std::set<uint64_t>& regions) const {
  std::vector<Frame> frames;
  const std::set<uint64_t> originals = read_own_whole_records(generation, tick, regions, frames);
  const std::set<uint64_t> refills = refill_store_->read_own_whole_records(generation, tick, regions, frames);
  std::erase_if(regions, [&](uint64_t region) {
    const bool has_original = originals.contains(region);
    if (has_original != refills.contains(region))
      (has_original ? refill_store_->spans_ : spans_)->remove_record({generation, tick, region});
    return has_original || refills.contains(region);
  });
  return frames;
}

void SegmentStore::mark_unreadable(const RecordId& id) const {
  spans_->remove_record(id);
  refill_store_->spans_->remove_record(id);
}

std::vector<RecordId> SegmentStore::list_unreadable_records() const {
  std::vector<RecordId> ids = spans_->list_removed_records();
  std::ranges::copy(refill_store_->spans_->list_removed_records(), std::back_inserter(ids));
  return ids;
}

std::vector<std::vector<Frame>> SegmentStore::read_chains(Generation generation, Tick tick,
                                                          std::span<const uint64_t> regions,
                                                          Tick first_tick) const {
  std::vector<std::vector<Frame>> chains = read_own_chains(generation, tick, regions, first_tick);
  std::vector<uint64_t> missing_regions;
  for (size_t index = 0; index < regions.size(); ++index) {
    if (chains[index].empty()) missing_regions.push_back(regions[index]);
  }
  auto refilled_chains = refill_store_->read_own_chains(generation, tick, missing_regions, first_tick);
  auto next = refilled_chains.begin();
  for (std::vector<Frame>& chain : chains) {
    if (chain.empty()) chain = std::move(*next++);
  }
  return chains;
}

std::vector<std::vector<Frame>> SegmentStore::read_own_chains(Generation generation, Tick tick,
                                                              std::span<const uint64_t> regions,
                                                              Tick first_tick) const {
  std::vector<std::vector<Frame>> chains(regions.size());
  // The regions whose record at the current tick is needed, with the index of their chain.
  std::unordered_map<uint64_t, size_t> pending;
  for (size_t index = 0; index < regions.size(); ++index) pending[regions[index]] = index;
  const auto is_needed = [&](const RecordHeader& header) {
    return header.is_state() && pending.contains(header.region);
  };
  OpenSegment segment;
  for (Tick chain_tick = tick; !pending.empty() && chain_tick + 1 > first_tick; --chain_tick) {
    std::unordered_map<uint64_t, size_t> bases;
    for (Frame& frame : read_frames(generation, chain_tick, is_needed, segment)) {
      for (Record& record : frame.records) {
        auto entry = pending.extract(record.header.region);
        if (entry.empty()) continue;
        std::vector<Frame>& chain = chains[entry.mapped()];
        if (record.header.kind == RecordKind::kDelta) bases.insert(std::move(entry));
        chain.emplace_back(Frame{frame.header}).records.push_back(std::move(record));
      }
    }
    for (const auto& [region, index] : pending) spans_->remove_record({generation, chain_tick, region});
    pending = std::move(bases);
  }
  for (std::vector<Frame>& chain : chains) {
    if (chain.empty()) continue;
    std::ranges::reverse(chain);
    const bool has_snapshot = chain.front().records.front().header.kind == RecordKind::kSnapshot;
    if (!has_snapshot && (first_tick == 0 || chain.front().header.tick != first_tick)) chain.clear();
  }
  return chains;
}

std::vector<std::optional<Bytes>> SegmentStore::read_densities(Generation generation, Tick tick,
                                                               std::span<const uint64_t> regions) const {
  std::unordered_map<uint64_t, size_t> indices;
  for (size_t index = 0; index < regions.size(); ++index) indices[regions[index]] = index;
  std::vector<std::optional<Bytes>> payloads(regions.size());
  const auto is_needed = [&](const RecordHeader& header) {
    if (!indices.contains(header.region)) return false;
    if (header.is_state() && header.entity_count == 0) payloads[indices[header.region]].emplace();
    return header.kind == RecordKind::kDensity;
  };
  for (Frame& frame : read_frames(generation, tick, is_needed)) {
    for (Record& record : frame.records) payloads[indices[record.header.region]] = std::move(record.payload);
  }
  for (size_t index = 0; index < regions.size(); ++index) {
    if (!payloads[index]) mark_unreadable({generation, tick, regions[index]});
  }
  return payloads;
}

std::vector<Record> SegmentStore::read_history_records(BatchKey key, OpenSegment& segment) const {
  const auto is_history = [](const RecordHeader& record) { return record.kind == RecordKind::kHistory; };
  std::vector<Record> records;
  for (Frame& frame :
       history_log_->read_frames(get_batch_generation(key), get_batch_sequence(key), is_history, segment))
    records.push_back(std::move(frame.records.front()));
  return records;
}

void SegmentStore::visit_history(const std::function<void(BatchKey, Record&)>& visit) const {
  OpenSegment segment;
  history_log_->visit_ticks([&](Generation generation, Tick sequence) {
    if (sequence == kNoIndex) return;
    const BatchKey key = make_batch_key(generation, sequence);
    std::set<uint64_t> tags;
    for (Record& record : read_history_records(key, segment)) {
      if (tags.insert(record.header.region).second) visit(key, record);
    }
  });
}

std::vector<SharedBytes> SegmentStore::read_history() const {
  std::vector<SharedBytes> payloads;
  visit_history(
      [&](BatchKey, Record& record) { payloads.push_back(share_bytes(std::move(record.payload))); });
  return payloads;
}

std::optional<Bytes> SegmentStore::read_history_batch(BatchKey key) const {
  OpenSegment segment;
  std::vector<Record> records = read_history_records(key, segment);
  return records.empty() ? std::nullopt : std::optional(std::move(records.front().payload));
}

void SegmentStore::append_index(Bytes& output) const {
  for (FrameLog* log : list_logs()) log->append_index(output);
}

void SegmentStore::load_index(ByteReader& reader) {
  for (FrameLog* log : list_logs()) log->load_index(reader);
}

BatchSet SegmentStore::list_history_batches(uint64_t tag) const {
  HistoryIndex& index = *history_index_;
  const std::lock_guard listing_lock(index.listing_mutex);
  std::unique_lock lock(index.mutex);
  if (const uint64_t count = history_log_->get_removal_count(); index.removal_count != count) {
    index.keys.clear();
    lock.unlock();
    std::map<uint64_t, BatchSet> keys;
    visit_history([&](BatchKey key, const Record& record) { keys[record.header.region].add(key); });
    lock.lock();
    for (const auto& [found_tag, found_keys] : keys) index.keys[found_tag] += found_keys;
    index.removal_count = count;
  }
  return index.keys[tag];
}

std::vector<Bytes> SegmentStore::read_history_batches(const BatchSet& keys, uint64_t tag) const {
  std::vector<Bytes> payloads;
  OpenSegment segment;
  const auto read_records = [&](BatchKey key) {
    std::vector<Record> records = read_history_records(key, segment);
    std::erase_if(records, [tag](const Record& record) { return record.header.region != tag; });
    return records;
  };
  for (const BatchInterval& interval : list_history_batches(tag) & keys) {
    for (BatchKey key = interval.lower(); key < interval.upper(); ++key) {
      std::vector<Record> records = read_records(key);
      if (records.empty()) {
        // A new copy may have been synced meanwhile.
        const std::lock_guard lock(history_index_->mutex);
        records = read_records(key);
        if (records.empty()) history_index_->keys[tag].subtract(key);
      }
      if (!records.empty()) payloads.push_back(std::move(records.front().payload));
    }
  }
  return payloads;
}

std::vector<RecordSpan> SegmentStore::list_spans(const TickRange& ticks) const {
  std::vector<RecordSpan> spans = spans_->list_spans(list_record_logs(), ticks);
  if (!refill_store_) return spans;
  const auto own_count = std::ssize(spans);
  std::ranges::copy(refill_store_->list_spans(ticks), std::back_inserter(spans));
  std::ranges::inplace_merge(spans, spans.begin() + own_count);
  return spans;
}

Generation SegmentStore::get_max_generation() const {
  Generation generation = refill_store_ ? refill_store_->get_max_generation() : Generation{};
  for (FrameLog* log : list_record_logs()) generation = std::max(generation, log->get_max_generation());
  return generation;
}

std::vector<RecordSpan> SegmentStore::list_repair_spans(const TickRange& ticks) const {
  return repair_spans_->list_spans(list_repair_logs(), ticks);
}

std::vector<Frame> SegmentStore::read_frames(Generation generation, Tick tick,
                                             const RecordFilter& filter) const {
  OpenSegment segment;
  std::vector<Frame> frames = read_frames(generation, tick, filter, segment);
  std::ranges::move(refill_store_->read_frames(generation, tick, filter, segment),
                    std::back_inserter(frames));
  return frames;
}

std::vector<Frame> SegmentStore::read_frames(Generation generation, Tick tick, const RecordFilter& filter,
                                             OpenSegment& segment) const {
  std::vector<Frame> frames;
  for (FrameLog* log : list_record_logs())
    std::ranges::move(log->read_frames(generation, tick, filter, segment), std::back_inserter(frames));
  return frames;
}

}  // namespace throng
