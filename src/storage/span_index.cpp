#include "storage/span_index.h"

#include <algorithm>

#include "storage/chain.h"

namespace throng {
namespace {

uint64_t count_stored_ticks(std::span<FrameLog* const> logs, const TickRange& ticks) {
  uint64_t count = 0;
  for (FrameLog* log : logs) log->visit_ticks([&](Generation, Tick) { ++count; }, ticks);
  return count;
}

}  // namespace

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

void SpanIndex::restore_record(const RecordId& id) {
  const std::lock_guard lock(mutex_);
  if (unreadable_records_.erase(id) > 0) intervals_.reset();
}

std::vector<RecordId> SpanIndex::list_removed_records() {
  const std::lock_guard lock(mutex_);
  return {unreadable_records_.begin(), unreadable_records_.end()};
}

void SpanIndex::scan_logs(std::span<FrameLog* const> logs, const TickRange& ticks) {
  OpenSegment segment;
  for (FrameLog* log : logs) {
    const auto scan_tick = [&](Generation generation, Tick tick) {
      const auto insert_state = [&](const RecordHeader& header) {
        const RecordId id{generation, tick, header.region};
        const std::lock_guard lock(mutex_);
        if (intervals_ && header.is_state() && !unreadable_records_.contains(id))
          insert_record(id, header.kind);
        return false;
      };
      log->read_frames(generation, tick, insert_state, segment);
    };
    log->visit_ticks(scan_tick, ticks);
  }
}

std::vector<RecordSpan> SpanIndex::scan_spans(std::span<FrameLog* const> logs, const TickRange& ticks) {
  SpanIndex index;
  index.intervals_.emplace();
  {
    const std::lock_guard lock(mutex_);
    index.unreadable_records_ = unreadable_records_;
  }
  index.scan_logs(logs, ticks);
  Tick first_tick = ticks.first_tick;
  const auto may_have_earlier_snapshot = [&](const auto& entry) {
    return std::get<2>(entry.first) == first_tick && entry.second.last_tick >= ticks.first_tick &&
           entry.second.first_snapshot_tick > ticks.first_tick;
  };
  while (first_tick > 0 && std::ranges::any_of(*index.intervals_, may_have_earlier_snapshot)) {
    const Tick last_tick = first_tick - 1;
    first_tick -= std::min(first_tick, kSnapshotIntervalTicks);
    index.scan_logs(logs, {first_tick, last_tick});
  }
  return index.select_spans(ticks);
}

std::vector<RecordSpan> SpanIndex::select_spans(const TickRange& ticks) {
  std::vector<RecordSpan> spans;
  for (auto entry = intervals_->begin(); entry != intervals_->end();) {
    const auto [generation, region, first_tick] = entry->first;
    const auto chain_end = intervals_->upper_bound({generation, region, kNoTick});
    if (first_tick < ticks.first_tick) entry = find_interval({generation, ticks.first_tick, region});
    for (; entry != chain_end && std::get<2>(entry->first) <= ticks.last_tick; ++entry) {
      const auto [last_tick, snapshot_tick] = entry->second;
      if (snapshot_tick != kNoTick && snapshot_tick <= ticks.last_tick && last_tick >= ticks.first_tick)
        spans.push_back({generation, region, snapshot_tick, last_tick});
    }
    entry = chain_end;
  }
  return spans;
}

std::vector<RecordSpan> SpanIndex::list_spans(std::span<FrameLog* const> logs, const TickRange& ticks) {
  const auto count_removals = [logs] {
    uint64_t count = 0;
    for (const FrameLog* log : logs) count += log->get_removal_count();
    return count;
  };
  const auto is_current = [this](uint64_t removal_count) {
    return intervals_ && removal_count == log_removal_count_ && !is_scanning_;
  };
  if (const std::lock_guard lock(mutex_); is_current(count_removals())) return select_spans(ticks);
  if (ticks != kAllTicks && 2 * count_stored_ticks(logs, ticks) < count_stored_ticks(logs, kAllTicks))
    return scan_spans(logs, ticks);
  const std::lock_guard listing_lock(listing_mutex_);
  const uint64_t removal_count = count_removals();
  std::unique_lock lock(mutex_);
  // Retention removes segments throughout a run, and the commits must not wait for each scan that follows.
  while (!is_current(removal_count)) {
    log_removal_count_ = removal_count;
    intervals_.emplace();
    is_scanning_ = true;
    lock.unlock();
    scan_logs(logs, kAllTicks);
    lock.lock();
    is_scanning_ = false;
  }
  return select_spans(ticks);
}

}  // namespace throng
