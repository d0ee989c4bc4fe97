#pragma once

#include "protocol/coordinator/archive/history_log.h"
#include "protocol/coordinator/archive/shared_history.h"
#include "protocol/coordinator/cluster/run_table.h"
#include "storage/span_index.h"

namespace throng {

/// One completed step of a commit.
struct CommitEvent {
  enum class Step : uint8_t { kBatchDurable, kWatermarkStored, kMarkStored };

  Step step = Step::kBatchDurable;
  // The other fields are set only for kWatermarkStored.
  /// The generation that has computed the ticks; zero for those of an earlier leader.
  Generation generation{};
  Tick watermark_tick_count = 0;
  /// From the start of the batch's append.
  Duration latency{};
};

/// Commits ticks whose records are durable. A batch of summaries is fsynced on two hosts; then the watermark
/// is stored; then a later batch carries the commit mark; then the marked count is stored. Only then does the
/// History count the ticks as committed, so that both a later leader and a reader of the nodes' disks know
/// every tick that a client was told of.
class Committer {
 public:
  /// `history` is that of the batches of `log`. Its full chunks move to `cache_directory`.
  Committer(Environment& environment, RunTable& run_table, std::filesystem::path cache_directory, RunId run,
            History history, std::unique_ptr<HistoryLog> log);

  const std::shared_ptr<SharedHistory>& get_shared_history() const { return history_; }
  const History& get_history() const { return history_->get_history(); }
  HistoryLog& get_log() { return *log_; }
  const HistoryLog& get_log() const { return *log_; }

  /// Ticks whose summaries are known to be durable on two hosts: a generation may continue any of them.
  Tick get_durable_tick_count() const { return durable_tick_count_; }
  /// Whether some of those lack a commit mark. While nothing is awaited, only begin_generation adds it.
  bool has_unmarked_ticks() const { return durable_tick_count_ > marked_tick_count_; }

  /// The ticks that clients may have been told of, by any leader.
  Tick get_reported_tick_count() const { return reported_tick_count_; }

  /// The batches since the construction that have replaced the records of durable ticks.
  uint64_t get_recomputed_batch_count() const { return recomputed_batch_count_; }

  /// Later ticks belong to `generation`; earlier ones that are not in a batch yet are dropped.
  void begin_generation(Generation generation);
  /// Ticks are consecutive within a generation. `layout` is present if it starts at this tick. With
  /// `is_urgent`, the batch does not wait for further ticks.
  void add_tick(TickSummary summary, std::optional<Layout> layout, bool is_urgent = true);
  /// Whether added ticks are not in a batch yet.
  bool has_queued_ticks() const { return !next_batch_.ticks.empty(); }
  /// The added ticks whose batch is not durable yet.
  size_t count_pending_ticks() const {
    return next_batch_.ticks.size() + (appending_batch_ ? appending_batch_->ticks.size() : 0);
  }
  /// The records of those ticks.
  std::vector<RecordSpan> list_pending_spans() const;
  void set_final_tick(Tick tick);
  /// Stores the last commit mark again. One that was found on a disk may never have been fsynced.
  void repeat_last_mark();
  /// The next batch stores the edits.
  RunCounters& edit_counters() { return counters_; }
  /// Absent if the history has fewer than `tick_count` ticks.
  std::optional<wire::HistorySummary> summarize_history(Tick tick_count) const;
  /// For a run without ticks. Each batch then advances the thinned ticks.
  void set_retention(const Retention& retention) { retention_ = retention; }
  const Retention& get_retention() const { return retention_; }

  /// Absent while every added tick is committed.
  std::optional<Wait> describe_wait() const;
  /// Whether each holder's domain has the pending batch, and only a further host can make it durable.
  bool awaits_second_host() const {
    return describe_wait().value_or(Wait{}).reason == WaitReason::kSecondHost;
  }

  /// Replaces the previous handler.
  void set_event_handler(std::function<void(const CommitEvent&)> handler) {
    handle_event_ = std::move(handler);
  }

 private:
  void update_history_summary();
  void request_batch();
  void append_batch();
  void handle_durable_batch(const HistoryBatch& batch, Time start_time);
  /// Stores the run's entry, shows its marked ticks to clients, and then calls `callback`.
  void store_entry(std::function<void()> callback);
  /// `start_time` is when the append of the ticks of `generation` started.
  void store_watermark(Generation generation, Tick tick_count, Time start_time);
  const wire::RunEntry& get_entry() const { return run_table_.get_entry(run_); }

  Environment& environment_;
  RunTable& run_table_;
  const std::filesystem::path cache_directory_;
  const RunId run_;
  std::shared_ptr<SharedHistory> history_;
  const std::unique_ptr<HistoryLog> log_;
  HistoryBatch next_batch_;
  RunCounters counters_;
  Retention retention_;
  Tick durable_tick_count_;
  /// Ticks with a mark in some batch, the next one included.
  Tick marked_tick_count_;
  Tick reported_tick_count_;
  uint64_t recomputed_batch_count_ = 0;
  bool has_final_tick_ = false;
  bool has_urgent_tick_ = false;
  /// Null unless the log is appending.
  std::shared_ptr<const HistoryBatch> appending_batch_;
  int pending_write_count_ = 0;
  std::function<void(const CommitEvent&)> handle_event_ = [](const CommitEvent&) {};
  Throttle batches_;
  Throttle urgent_batches_;
  Scheduler scheduler_;
};

}  // namespace throng
