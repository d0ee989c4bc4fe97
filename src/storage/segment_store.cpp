#include "storage/segment_store.h"

#include <algorithm>
#include <unordered_map>

#include "storage/frame_layout.h"

namespace throng {

SegmentStore::SegmentStore(FileSystem& file_system, std::filesystem::path directory, uint64_t run)
    : run_(run),
      state_log_(std::make_unique<FrameLog>(file_system, directory, "state", run)),
      history_log_(std::make_unique<FrameLog>(file_system, std::move(directory), "history", run)),
      spans_(std::make_unique<SpanIndex>()) {}

void SegmentStore::append_frame(ByteSpan frame) {
  const auto [header, entries] = verify_frame(frame);
  if (header.run != run_) throw CorruptDataError("frame is of run {:x}, expected {:x}", header.run, run_);
  const auto is_history = [](const DirectoryEntry& entry) {
    return entry.header.kind == RecordKind::kHistory;
  };
  (std::ranges::any_of(entries, is_history) ? history_log_ : state_log_)->append_frame(frame);
  for (const DirectoryEntry& entry : entries)
    spans_->add_record(header.generation, header.tick, entry.header);
}

void SegmentStore::sync_frames() {
  state_log_->sync_frames();
  history_log_->sync_frames();
}

std::vector<Frame> SegmentStore::read_chain(const RecordId& id) const {
  return std::move(read_chains(id.generation, id.tick, std::span(&id.region, 1)).front());
}

std::vector<std::vector<Frame>> SegmentStore::read_chains(Generation generation, Tick tick,
                                                          std::span<const uint64_t> regions,
                                                          Tick first_tick) const {
  std::vector<std::vector<Frame>> chains(regions.size());
  // The regions whose record at the current tick is needed, with the index of their chain.
  std::unordered_map<uint64_t, size_t> pending;
  for (size_t index = 0; index < regions.size(); ++index) pending[regions[index]] = index;
  const auto is_needed = [&](const RecordHeader& header) {
    return header.is_state() && pending.contains(header.region);
  };
  for (Tick chain_tick = tick; !pending.empty() && chain_tick + 1 > first_tick; --chain_tick) {
    std::unordered_map<uint64_t, size_t> bases;
    for (Frame& frame : state_log_->read_frames(generation, chain_tick, is_needed)) {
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
  for (Frame& frame : state_log_->read_frames(generation, tick, is_needed)) {
    for (Record& record : frame.records) payloads[indices[record.header.region]] = std::move(record.payload);
  }
  return payloads;
}

std::optional<Record> SegmentStore::read_density(const RecordId& id) const {
  std::vector<Frame> frames =
      state_log_->read_frames(id.generation, id.tick, [&](const RecordHeader& header) {
        return header.kind == RecordKind::kDensity && header.region == id.region;
      });
  if (frames.empty()) return std::nullopt;
  return std::move(frames.front().records.front());
}

std::vector<Bytes> SegmentStore::read_history() const {
  const auto is_history = [](const RecordHeader& header) { return header.kind == RecordKind::kHistory; };
  std::vector<Bytes> payloads;
  for (const FrameHeader& header : history_log_->list_frames()) {
    for (Frame& frame : history_log_->read_frames(header.generation, header.tick, is_history)) {
      for (Record& record : frame.records) payloads.push_back(std::move(record.payload));
    }
  }
  return payloads;
}

std::vector<RecordSpan> SegmentStore::list_spans() const {
  return spans_->list_spans(*state_log_);
}

std::vector<FrameHeader> SegmentStore::list_frames() const {
  return state_log_->list_frames();
}

std::vector<Frame> SegmentStore::read_frames(Generation generation, Tick tick,
                                             const RecordFilter& filter) const {
  return state_log_->read_frames(generation, tick, filter);
}

}  // namespace throng
