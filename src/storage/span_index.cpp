#include "storage/span_index.h"

namespace throng {

SpanIndex::Intervals::iterator SpanIndex::find_interval(const RecordId& id) {
  auto interval = intervals_->upper_bound({id.generation, id.region, id.tick});
  if (interval == intervals_->begin()) return intervals_->end();
  const auto& [generation, region, first_tick] = (--interval)->first;
  return generation == id.generation && region == id.region ? interval : intervals_->end();
}

void SpanIndex::insert_record(const RecordId& id, RecordKind kind) {
  auto entry = find_interval(id);
  if (entry == intervals_->end() || entry->second.last_tick + 1 < id.tick) {
    entry = intervals_->emplace(IntervalKey(id.generation, id.region, id.tick), Interval{id.tick}).first;
  }
  Interval& interval = entry->second;
  interval.last_tick = std::max(interval.last_tick, id.tick);
  if (kind == RecordKind::kSnapshot)
    interval.first_snapshot_tick = std::min(interval.first_snapshot_tick, id.tick);
  const auto next = std::next(entry);
  if (next != intervals_->end() &&
      next->first == IntervalKey(id.generation, id.region, interval.last_tick + 1)) {
    interval = {next->second.last_tick,
                std::min(interval.first_snapshot_tick, next->second.first_snapshot_tick)};
    intervals_->erase(next);
  }
}

void SpanIndex::add_record(Generation generation, Tick tick, const RecordHeader& header) {
  if (!header.is_state()) return;
  const RecordId id{generation, tick, header.region};
  const std::lock_guard lock(mutex_);
  unreadable_records_.erase(id);
  if (intervals_) insert_record(id, header.kind);
}

void SpanIndex::remove_record(const RecordId& id) {
  const std::lock_guard lock(mutex_);
  if (intervals_) {
    const auto entry = find_interval(id);
    const bool is_indexed = entry != intervals_->end() && entry->second.last_tick >= id.tick;
    if (!is_indexed && !is_scanning_) return;
    // The next snapshot after the gap is not known without another scan.
    if (is_indexed) intervals_.reset();
  }
  unreadable_records_.insert(id);
}

void SpanIndex::scan_logs(std::span<FrameLog* const> logs) {
  OpenSegment segment;
  for (FrameLog* log : logs) {
    log->visit_ticks([&](Generation generation, Tick tick) {
      const auto insert_state = [&](const RecordHeader& header) {
        const RecordId id{generation, tick, header.region};
        const std::lock_guard lock(mutex_);
        if (intervals_ && header.is_state() && !unreadable_records_.contains(id))
          insert_record(id, header.kind);
        return false;
      };
      log->read_frames(generation, tick, insert_state, segment);
    });
  }
}

std::vector<RecordSpan> SpanIndex::list_spans(std::span<FrameLog* const> logs) {
  const std::lock_guard listing_lock(listing_mutex_);
  uint64_t removal_count = 0;
  for (const FrameLog* log : logs) removal_count += log->get_removal_count();
  std::unique_lock lock(mutex_);
  // Retention removes segments throughout a run, and the commits must not wait for each scan that follows.
  while (!intervals_ || removal_count != log_removal_count_ || is_scanning_) {
    log_removal_count_ = removal_count;
    intervals_.emplace();
    is_scanning_ = true;
    lock.unlock();
    scan_logs(logs);
    lock.lock();
    is_scanning_ = false;
  }
  std::vector<RecordSpan> spans;
  for (const auto& [key, interval] : *intervals_) {
    if (interval.first_snapshot_tick == kNoTick) continue;
    spans.push_back({std::get<0>(key), std::get<1>(key), interval.first_snapshot_tick, interval.last_tick});
  }
  return spans;
}

}  // namespace throng
