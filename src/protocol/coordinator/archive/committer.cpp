#include "protocol/coordinator/archive/committer.h"

namespace throng {
namespace {

/// Each batch costs three fsyncs and a write to the metadata store, so batches are spaced out.
constexpr Duration kBatchInterval = std::chrono::milliseconds(20);
constexpr Duration kUrgentBatchInterval = std::chrono::milliseconds(2);

bool is_empty(const HistoryBatch& batch) {
  return batch.ticks.empty() && batch.commits.empty() && !batch.final_tick;
}

}  // namespace

Committer::Committer(Environment& environment, RunTable& run_table, std::filesystem::path cache_directory,
                     RunId run, History history, std::unique_ptr<HistoryLog> log)
    : environment_(environment),
      run_table_(run_table),
      cache_directory_(std::move(cache_directory)),
      run_(run),
      history_(std::make_shared<SharedHistory>(std::move(history))),
      log_(std::move(log)),
      counters_(get_history().get_counters()),
      retention_(get_history().get_retention()),
      // A batch beyond the watermark may be on one disk only.
      durable_tick_count_(
          std::max(get_history().get_committed_tick_count(),
                   std::min(get_history().get_known_tick_count(), get_entry().watermark_tick_count()))),
      marked_tick_count_(get_history().get_committed_tick_count()),
      reported_tick_count_(get_entry().marked_tick_count()),
      batches_(environment, kBatchInterval, [this] { append_batch(); }),
      urgent_batches_(environment, kUrgentBatchInterval, [this] { append_batch(); }),
      scheduler_(environment) {
  history_->limit_committed_ticks(reported_tick_count_);
  if (!has_current_history_summary(get_entry())) update_history_summary();
}

std::optional<wire::HistorySummary> Committer::summarize_history(Tick tick_count) const {
  const History& history = get_history();
  if (tick_count > history.get_known_tick_count()) return std::nullopt;
  wire::HistorySummary summary;
  summary.set_tick_count(tick_count);
  if (tick_count > 0) summary.set_agent_count(history.get_summary(tick_count - 1, false).state.agent_count);
  summary.set_cpu_seconds(history.get_counters().cpu_seconds);
  summary.set_recovery_count(history.get_counters().recovery_count);
  summary.set_split_count(history.get_counters().split_count);
  summary.set_merge_count(history.get_counters().merge_count);
  return summary;
}

void Committer::update_history_summary() {
  if (const auto summary = summarize_history(get_entry().marked_tick_count())) {
    run_table_.set_history_summary(run_, *summary);
  } else if (!has_current_history_summary(get_entry())) {
    wire::HistorySummary placeholder;
    placeholder.set_tick_count(kNoTick);
    run_table_.set_history_summary(run_, placeholder);
  }
}

void Committer::begin_generation(Generation generation) {
  next_batch_ = {.generation = generation, .commits = std::move(next_batch_.commits)};
  has_final_tick_ = false;
  // An earlier leader may have failed between a watermark and its mark.
  if (durable_tick_count_ > marked_tick_count_)
    store_watermark(Generation{}, durable_tick_count_, scheduler_.get_time());
}

void Committer::add_tick(TickSummary summary, std::optional<Layout> layout, bool is_urgent) {
  has_urgent_tick_ |= is_urgent;
  next_batch_.ticks.push_back(std::move(summary));
  if (layout) next_batch_.layouts.push_back(std::move(*layout));
  request_batch();
}

void Committer::set_final_tick(Tick tick) {
  next_batch_.final_tick = tick;
  has_final_tick_ = true;
  request_batch();
}

void Committer::repeat_last_mark() {
  next_batch_.commits.insert(next_batch_.commits.begin(), get_history().get_last_commit().value());
  request_batch();
}

void Committer::request_batch() {
  const bool is_urgent = has_urgent_tick_ || has_final_tick_;
  if (!is_empty(next_batch_)) (is_urgent ? urgent_batches_ : batches_).request_call();
}

void Committer::append_batch() {
  if (log_->is_appending() || is_empty(next_batch_)) return;
  has_urgent_tick_ = false;
  next_batch_.counters = counters_;
  // The batch with the mark of the final tick is the last.
  if (const Tick count = has_final_tick_ ? marked_tick_count_ : get_history().get_committed_tick_count();
      retention_.interval_ticks != 0 && count > retention_.recent_tick_count) {
    const Tick old_count = count - retention_.recent_tick_count;
    // Clients see the mark of `count` only once the metadata store has it.
    if (has_final_tick_) history_->defer_thinning(retention_.thinned_tick_count, count);
    retention_.thinned_tick_count =
        std::max(retention_.thinned_tick_count, old_count - old_count % retention_.interval_ticks);
  }
  next_batch_.retention = retention_;
  const auto batch = std::make_shared<HistoryBatch>(std::exchange(
      next_batch_, {.generation = next_batch_.generation, .sequence = next_batch_.sequence + 1}));
  appending_batch_ = batch;
  const SharedBytes payload = share_bytes(encode_history_batch(*batch));
  log_->append_batch(make_batch_key(batch->generation, batch->sequence), *payload,
                     [this, batch, payload, start_time = scheduler_.get_time()] {
                       move_to_files(environment_, cache_directory_, history_->apply_batch(*payload));
                       move_to_files(environment_, cache_directory_, log_->take_full_chunks());
                       handle_durable_batch(*batch, start_time);
                     });
}

void Committer::handle_durable_batch(const HistoryBatch& batch, Time start_time) {
  appending_batch_.reset();
  if (!batch.commits.empty()) run_table_.raise_marked_tick_count(run_, batch.commits.back().tick + 1);
  update_history_summary();
  if (!batch.ticks.empty()) {
    const Tick tick_count = batch.ticks.back().tick + 1;
    if (batch.ticks.front().tick < durable_tick_count_) ++recomputed_batch_count_;
    durable_tick_count_ = std::max(durable_tick_count_, tick_count);
    store_watermark(batch.generation, tick_count, start_time);
  } else if (!batch.commits.empty()) {
    store_entry([this] { handle_event_({CommitEvent::Step::kMarkStored}); });
  }
  request_batch();
  handle_event_({CommitEvent::Step::kBatchDurable});
}

void Committer::store_watermark(Generation generation, Tick tick_count, Time start_time) {
  run_table_.raise_watermark(run_, tick_count);
  store_entry([this, tick_count, generation, start_time] {
    if (tick_count > marked_tick_count_) {
      marked_tick_count_ = tick_count;
      next_batch_.commits.push_back({tick_count - 1, environment_.get_unix_time_us()});
      request_batch();
    }
    handle_event_(
        {CommitEvent::Step::kWatermarkStored, generation, tick_count, scheduler_.get_time() - start_time});
  });
}

void Committer::store_entry(std::function<void()> callback) {
  ++pending_write_count_;
  run_table_.store_edits(scheduler_.guard_callback(
      [this, marked_count = get_entry().marked_tick_count(), callback = std::move(callback)] {
        --pending_write_count_;
        reported_tick_count_ = marked_count;
        history_->limit_committed_ticks(marked_count);
        callback();
      }));
}

std::vector<RecordSpan> Committer::list_pending_spans() const {
  std::vector<RecordSpan> spans;
  std::optional<Layout> layout;
  for (const HistoryBatch* const batch : {appending_batch_.get(), &next_batch_}) {
    if (batch == nullptr || batch->ticks.empty()) continue;
    Tick first_tick = batch->ticks.front().tick;
    const auto add_spans = [&](Tick tick_count) {
      if (first_tick == tick_count) return;
      if (!layout) layout = get_history().get_layout(first_tick - 1);
      for (const RegionPlacement& region : layout->regions)
        spans.push_back({batch->generation, region.key, first_tick, tick_count - 1});
      first_tick = tick_count;
    };
    for (const Layout& next_layout : batch->layouts) {
      add_spans(next_layout.first_tick);
      layout = next_layout;
    }
    add_spans(batch->ticks.back().tick + 1);
  }
  return spans;
}

std::optional<Wait> Committer::describe_wait() const {
  if (pending_write_count_ > 0) return Wait{WaitReason::kMetadataStore};
  if (!log_->is_appending() && is_empty(next_batch_)) return std::nullopt;
  const std::optional<NodeId> holder = log_->find_awaited_holder();
  return Wait{log_->is_appending() && !holder ? WaitReason::kSecondHost : WaitReason::kHistorySync, holder};
}

}  // namespace throng
