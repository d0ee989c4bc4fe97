#include "query/run_transfer.h"

#include <algorithm>
#include <map>

#include "base/thread_pool.h"
#include "storage/record_range.h"
#include "storage/untrusted_history.h"

namespace throng {
namespace {

/// Each window adds one snapshot per region.
constexpr Tick kMaxWindowTickCount = 2000;
/// These leave room for the ticks up to the next retained one, within the limits of an uploaded batch.
constexpr size_t kMaxWindowTableBytes = 4 << 20;
constexpr size_t kMaxWindowCountEntryCount = kMaxUploadedBatchCountEntryCount / 8;
/// The estimated records that one thread holds, and the most of one region in a window.
constexpr double kMaxTaskBytes = 8 << 20;

/// Consecutive ticks of a region that the same nodes have stored in one generation.
struct RegionSpan {
  RegionPlacement region;
  Generation generation{};
  TickRange ticks;
  double estimated_bytes = 0;
};

/// By tick.
using TickRecordMap = std::map<Tick, std::vector<Record>>;

/// Each region needs its own, because repair copies single regions.
void add_retained_markers(std::vector<Record>& records) {
  for (size_t index = 0, count = records.size(); index < count; ++index) {
    if (const RecordHeader header = records[index].header; header.is_state())
      records.push_back({{header.region, RecordKind::kRetained}});
  }
}

class RunCopier {
 public:
  RunCopier(RunReader& source, const TransferStart& start, TransferTarget& target)
      : source_(source),
        start_(start),
        target_(target),
        progress_(source.get_progress()),
        retention_(progress_.get_retention()),
        commits_(source.list_commits()),
        pool_(start.thread_count) {}

  Tick get_tick_count() const { return progress_.committed_tick_count; }

  /// Returns the tick after the window.
  Tick copy_window(Tick first_tick) {
    HistoryBatch batch{.generation = start_.generation,
                       .ticks = read_summaries(first_tick),
                       .counters = progress_.counters,
                       .retention = retention_};
    batch.layouts = read_layouts(batch.ticks);
    limit_region_count(batch);
    const Tick last_tick = batch.ticks.back().tick;
    const std::vector<std::vector<RegionSpan>> tasks = divide_spans(list_spans(batch));
    pool_.run_loop(tasks.size(), [&](size_t index, size_t) { copy_spans(tasks[index], batch.layouts); });

    for (TickSummary& summary : batch.ticks) summary.generation = start_.generation;
    for (auto mark = std::ranges::lower_bound(commits_, first_tick, {}, &CommitMark::tick);
         mark != commits_.end() && (batch.commits.empty() || batch.commits.back().tick < last_tick); ++mark)
      batch.commits.push_back({std::min(mark->tick, last_tick), mark->unix_time_us});
    if (progress_.is_finished && last_tick + 1 == get_tick_count()) batch.final_tick = last_tick;
    target_.commit_batch(std::move(batch));
    return last_tick + 1;
  }

 private:
  /// Ends `batch` before the first layout that exceeds the limit of an upload, but keeps one.
  static void limit_region_count(HistoryBatch& batch) {
    size_t region_count = batch.layouts.front().regions.size();
    const auto layout = std::find_if(batch.layouts.begin() + 1, batch.layouts.end(), [&](const Layout& next) {
      return (region_count += next.regions.size()) > kMaxUploadedBatchRegionCount;
    });
    if (layout == batch.layouts.end()) return;
    batch.ticks.resize(layout->first_tick - batch.ticks.front().tick);
    batch.layouts.erase(layout, batch.layouts.end());
  }

  /// The next window starts at a tick that has its state.
  std::vector<TickSummary> read_summaries(Tick first_tick) {
    constexpr Tick kPageTickCount = 250;
    const auto region_count = static_cast<double>(source_.get_layout(first_tick).regions.size());
    std::vector<TickSummary> summaries;
    double region_bytes = 0;
    size_t table_bytes = 0;
    size_t entry_count = 0;
    for (Tick tick = first_tick; tick < get_tick_count();) {
      std::vector<TickSummary> page =
          source_.get_summaries(tick, std::min(kPageTickCount, get_tick_count() - tick));
      if (page.empty()) throw UnavailableError("the history from tick {} is not available", tick);
      for (TickSummary& summary : page) {
        if (retention_.has_state(tick++)) {
          if (summaries.size() >= kMaxWindowTickCount || region_bytes >= kMaxTaskBytes ||
              table_bytes >= kMaxWindowTableBytes || entry_count >= kMaxWindowCountEntryCount)
            return summaries;
          region_bytes += static_cast<double>(summary.stored_bytes) / region_count;
        }
        table_bytes += summary.congestion_table.size();
        entry_count += summary.tally.exit_counts.get_entries().size() +
                       summary.tally.door_counts.get_entries().size() +
                       summary.tally.cohort_removal_counts.get_entries().size();
        summaries.push_back(std::move(summary));
      }
    }
    return summaries;
  }

  /// A thinned tick gets the layout of the retained tick before it. The first one needs its own, and is
  /// thinned if the copy or the source was resumed after an interrupted transfer.
  std::vector<Layout> read_layouts(std::span<const TickSummary> summaries) {
    std::vector<Layout> layouts;
    for (auto summary = summaries.rbegin(); summary != summaries.rend(); ++summary) {
      if (!retention_.has_state(summary->tick) && summary + 1 != summaries.rend()) continue;
      Layout& layout = layouts.emplace_back(source_.get_layout(summary->tick));
      const auto has_same_layout = [&, generation = summary->generation](const TickSummary& earlier) {
        return earlier.tick >= layout.first_tick && earlier.generation == generation &&
               retention_.has_state(earlier.tick);
      };
      while (summary + 1 != summaries.rend() && has_same_layout(summary[1])) ++summary;
      layout.first_tick = summary->tick;
    }
    std::ranges::reverse(layouts);
    return layouts;
  }

  std::vector<RegionSpan> list_spans(const HistoryBatch& batch) const {
    std::vector<RegionSpan> spans;
    std::map<uint64_t, size_t> last_span_indices;
    auto summary = batch.ticks.begin();
    for (auto layout = batch.layouts.begin(); layout != batch.layouts.end(); ++layout) {
      const Tick end_tick =
          layout + 1 == batch.layouts.end() ? batch.ticks.back().tick + 1 : layout[1].first_tick;
      RegionSpan part{{}, summary->generation, {layout->first_tick}};
      for (; summary != batch.ticks.end() && summary->tick < end_tick; ++summary) {
        if (!retention_.has_state(summary->tick)) continue;
        part.ticks.last_tick = summary->tick;
        part.estimated_bytes +=
            static_cast<double>(summary->stored_bytes) / static_cast<double>(layout->regions.size());
      }
      if (!retention_.has_state(layout->first_tick)) continue;
      for (const RegionPlacement& region : layout->regions) {
        part.region = region;
        const auto [entry, is_new] = last_span_indices.try_emplace(region.key, spans.size());
        if (is_new || !extend_span(spans[entry->second], part)) {
          entry->second = spans.size();
          spans.push_back(part);
        }
      }
    }
    return spans;
  }

  /// Returns false unless `part` continues `span`.
  static bool extend_span(RegionSpan& span, const RegionSpan& part) {
    if (span.region != part.region || span.generation != part.generation ||
        span.ticks.last_tick + 1 != part.ticks.first_tick)
      return false;
    span.ticks.last_tick = part.ticks.last_tick;
    span.estimated_bytes += part.estimated_bytes;
    return true;
  }

  /// The spans of a task have one owner, and are in the order of their ticks.
  static std::vector<std::vector<RegionSpan>> divide_spans(std::vector<RegionSpan> spans) {
    std::ranges::sort(spans, {}, [](const RegionSpan& span) {
      return std::tuple(span.region.owner, span.ticks, span.region.key);
    });
    std::vector<std::vector<RegionSpan>> tasks;
    double task_bytes = 0;
    size_t task_record_count = 0;
    for (const RegionSpan& span : spans) {
      const size_t record_count = kMaxRegionRecordCount * (span.ticks.last_tick - span.ticks.first_tick + 1);
      if (tasks.empty() || task_bytes >= kMaxTaskBytes ||
          task_record_count + record_count > kMaxUploadedPartRecordCount ||
          tasks.back()[0].region.owner != span.region.owner) {
        tasks.emplace_back();
        task_bytes = 0;
        task_record_count = 0;
      }
      tasks.back().push_back(span);
      task_bytes += span.estimated_bytes;
      task_record_count += record_count;
    }
    return tasks;
  }

  void copy_spans(std::span<const RegionSpan> spans, std::span<const Layout> layouts) {
    TickRecordMap records;
    for (size_t index = 0; index < spans.size();) {
      const TickRange ticks = spans[index].ticks;
      std::vector<uint64_t> regions;
      while (index < spans.size() && spans[index].ticks == ticks && regions.size() < kMaxRangeRegionCount)
        regions.push_back(spans[index++].region.key);
      read_records(ticks, regions, records);
    }
    Bytes frames;
    for (auto& [tick, tick_records] : records) {
      if (retention_.interval_ticks != 0 && tick % retention_.interval_ticks == 0)
        add_retained_markers(tick_records);
      const Epoch epoch = std::prev(std::ranges::upper_bound(layouts, tick, {}, &Layout::first_tick))->epoch;
      append_bytes(frames, encode_frame({start_.run, start_.generation, epoch, tick},
                                        std::exchange(tick_records, {})));
    }
    target_.store_frames(spans[0].region.owner, frames);
  }

  /// Halves the range while no single holder can return all of it.
  void read_records(TickRange ticks, std::span<const uint64_t> regions, TickRecordMap& records) {
    const auto [first_tick, last_tick] = ticks;
    std::vector<Bytes> ranges;
    try {
      ranges = source_.read_record_ranges(ticks, regions);
    } catch (const InputError& error) {
      // The request follows from the source's history, so a recomputation or a deletion has changed that.
      throw UnavailableError("the history of ticks {} to {} has changed during the copy: {}", first_tick,
                             last_tick, error.what());
    } catch (const UnavailableError&) {
      if (first_tick == last_tick) throw;
      const Tick middle_tick = first_tick + (last_tick - first_tick) / 2;
      read_records({first_tick, middle_tick}, regions, records);
      return read_records({middle_tick + 1, last_tick}, regions, records);
    }
    for (size_t index = 0; index < regions.size(); ++index) {
      Tick tick = first_tick;
      for (auto& parsed : parse_record_range(ranges.at(index), regions[index], last_tick - first_tick + 1))
        std::ranges::move(parsed, std::back_inserter(records[tick++]));
    }
  }

  RunReader& source_;
  const TransferStart start_;
  TransferTarget& target_;
  const RunProgress progress_;
  const Retention retention_;
  const std::vector<CommitMark> commits_;
  ThreadPool pool_;
};

}  // namespace

void transfer_run(RunReader& source, const TransferStart& start, TransferTarget& target,
                  const TransferObserver& observe_progress) {
  RunCopier copier(source, start, target);
  for (Tick tick_count = start.tick_count; tick_count < copier.get_tick_count();) {
    tick_count = copier.copy_window(tick_count);
    observe_progress(tick_count, copier.get_tick_count());
  }
}

}  // namespace throng
