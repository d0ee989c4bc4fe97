#include "protocol/coordinator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <list>
#include <ranges>

#include "protocol/common/compute_watchdog.h"
#include "protocol/common/unclaimed_files.h"
#include "protocol/coordinator/cluster/cluster_fence.h"
#include "protocol/coordinator/standby/history_follower.h"
#include "protocol/coordinator/term/removal_guards.h"
#include "protocol/coordinator/term/run_recovery.h"
#include "protocol/coordinator/term/run_submission.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

/// For calls that wait for the metadata store or for a run to load, and for those that move much data.
constexpr Duration kCallTimeout = 10s;
constexpr Duration kTransferTimeout = 150s;
constexpr Duration kTombstoneTimeout = 2s;
/// How long a read waits for the leader to list a run that the metadata store may have lost.
constexpr Duration kListingTimeout = 4s;
constexpr Duration kDefinitionPollInterval = 20ms;
constexpr Duration kCacheCheckInterval = 500ms;
constexpr Duration kCacheCheckTimeout = 10s;
constexpr Duration kReplicationCheckInterval = 1s;

/// Absent unless `error` is an `Exception`.
template <typename Exception>
std::optional<Exception> cast_error(const std::exception_ptr& error) {
  try {
    if (error) std::rethrow_exception(error);
  } catch (const std::exception& exception) {
    if (const auto* const match = dynamic_cast<const Exception*>(&exception)) return *match;
  }
  return std::nullopt;
}

/// Calls a client's callback exactly once: with UnavailableError if the call is dropped without an answer.
template <typename... Result>
class ClientCall {
 public:
  explicit ClientCall(Callback<Result...> callback) : callback_(std::move(callback)) {}
  ClientCall(const ClientCall&) = delete;
  ~ClientCall() { fail_call("the call was interrupted by a change of leader or by the run's deletion"); }

  void complete_call(std::exception_ptr error, Result... result) {
    if (callback_) std::exchange(callback_, nullptr)(std::move(error), std::move(result)...);
  }

  void fail_call(std::string_view reason) {
    if (callback_) complete_call(std::make_exception_ptr(UnavailableError("{}", reason)), Result()...);
  }

 private:
  Callback<Result...> callback_;
};

class CoordinatorMachine final : public Coordinator {
 public:
  CoordinatorMachine(const CoordinatorConfig& config, Environment& environment, MetadataStore& metadata_store)
      : config_(config),
        environment_(environment),
        watchdog_(environment),
        messenger_(environment, config.address),
        files_(environment, messenger_, {config.world_directory}),
        membership_(environment, messenger_),
        leadership_(environment, metadata_store, config,
                    {[this] { change_role(); }, [this] { return get_fitness(); },
                     [this] { return membership_.count_running_nodes(); }}),
        node_client_(environment, messenger_, membership_, config.max_table_send_bytes),
        run_table_(leadership_, metadata_store),
        fence_(environment, config, messenger_, leadership_, run_table_,
               [this](RunId run) { return find_first_commit_time(run); }),
        cancellations_(environment, config),
        follower_(environment, leadership_, messenger_, files_),
        updates_(environment, 1ms, [this] { update_runs(); }),
        scheduler_(environment) {
    scheduler_.defer_call([this] {
      check_members();
      check_cache();
      check_replication();
    });
  }

  void handle_message(Message message) override {
    const uint64_t version = membership_.get_version();
    std::optional<wire::Envelope> envelope = messenger_.receive_message(message);
    try {
      if (envelope && envelope->has_heartbeat()) handle_heartbeat(*envelope);
      if (envelope && envelope->has_chunk_request()) files_.serve_chunk(*envelope);
      if (envelope && envelope->has_follow_request()) serve_follower(*envelope);
    } catch (const std::exception& error) {
      spdlog::error("ignoring a message from {}: {}", envelope->sender(), error.what());
    }
    if (membership_.get_version() != version) updates_.request_call();
  }

  void handle_connection_loss(const Address& address) override {
    messenger_.fail_calls(address);
    membership_.handle_connection_loss(address);
    leadership_.handle_connection_loss(address);
    updates_.request_call();
  }

  ClusterStatus get_status() const override {
    if (term_ && !can_report_status()) return {};
    ClusterStatus status{leadership_.is_leader(), leadership_.get_state().leader_url()};
    status.is_confirmed = leadership_.has_lease();
    if (!term_) return status;
    status.has_lease = status.is_confirmed;
    status.is_confirmed &=
        !fence_.is_registration_pending() && !fence_.has_waiting_nodes() && !term_->restorer.has_lost_runs();
    status.is_confirmed &= !leadership_.may_have_missed_restore() || term_->has_merged_reachable_nodes;
    // Without a cluster ID, nothing names the absent nodes that may have the manifest of an unlisted run.
    if (leadership_.get_cluster_id() == 0)
      status.is_confirmed &= term_->queue.get_sweeper().get_unlisted_runs().empty();
    term_->queue.describe_cluster(status);
    return status;
  }

  void submit_run(RunRequest request, Callback<RunId> callback) override {
    serve_call(std::move(callback), kTransferTimeout, [&](const auto& answer) {
      term_->submitter.submit_run(std::move(request), confirm_refusal(confirm_success(answer)));
    });
  }

  void recover_runs(std::map<RunId, Hash128> world_hashes, Callback<RunRecovery> callback) override {
    serve_call(std::move(callback), kTransferTimeout, [&](const auto& answer) {
      // The nodes that are admitted now register with their next heartbeat.
      term_->scheduler.start_timer(
          fence_.admit_unidentified_nodes() ? timing::kRegistrationTimeout : Duration(),
          [this, world_hashes = std::move(world_hashes), answer] {
            term_->restorer.start_recovery(world_hashes, confirm_success(answer));
          });
    });
  }

  void start_upload(RunId run, Callback<UploadStart> callback) override {
    serve_call(std::move(callback), kTransferTimeout,
               [&](const auto& answer) { get_loaded_archive(run).start_upload(answer); });
  }

  void upload_part(RunId run, Generation generation, UploadPart part, Callback<> callback) override {
    serve_call(std::move(callback), kTransferTimeout, [&](const auto& answer) {
      UploadReceiver& receiver = get_loaded_archive(run).get_upload_receiver(generation);
      if (const auto* const frames = std::get_if<UploadedFrames>(&part))
        return receiver.store_frames(frames->owner, frames->frames, answer);
      receiver.commit_batch(std::get<HistoryBatch>(std::move(part)), answer);
    });
  }

  void cancel_run(RunId run, Callback<> callback) override {
    serve_call(std::move(callback), kCallTimeout, [&](const auto& answer) {
      check_listed_run(run);
      if (run_table_.cancel_run(run)) term_->queue.stop_run(run);
      const auto is_on_nodes = [this, run] {
        return !cancellations_.is_writing() && !term_->queue.is_manifest_updating(run) &&
               term_->queue.get_sweeper().is_spread(run);
      };
      const bool is_cancelled = get_run_state(run_table_.get_entry(run)) == RunState::kCancelled;
      store_edits_on_nodes(is_on_nodes, is_cancelled ? require_node_writes(answer) : answer);
    });
  }

  void delete_run(RunId run, Callback<> callback) override {
    serve_call(std::move(callback), kCallTimeout, [&](const auto& answer) {
      const RunSweeper& sweeper = term_->queue.get_sweeper();
      // A client takes the refusal of a repeated deletion for its success.
      if (sweeper.get_lifecycle(run).is_deleted() && sweeper.are_changes_unwritten())
        return require_node_writes(answer)(nullptr);
      // A run that no recovery can list would otherwise keep its records and its references for good.
      const bool is_unrecoverable = run_table_.find_entry(run) == nullptr &&
                                    sweeper.get_unlisted_runs().contains(run) && !sweeper.is_pending() &&
                                    !sweeper.is_recoverable(run);
      if (!is_unrecoverable) check_listed_run(run);
      if (const auto reason = sweeper.get_registry().describe_absent_holders();
          reason && membership_.count_hosts() < 2)
        throw UnavailableError("cannot delete run {:016x} while at most one host answers: {}", run, *reason);
      // After the last refusal, because an empty entry is valid only as a deleted one.
      if (is_unrecoverable) run_table_.add_empty_entry(run);
      run_table_.delete_run(run);
      // Full nodes can write the tombstone once they have removed the run's files.
      const auto is_on_nodes = [&sweeper, run] {
        return sweeper.is_spread(run) && !sweeper.are_changes_unwritten();
      };
      store_edits_on_nodes(is_on_nodes, require_node_writes(answer));
    });
  }

  void set_draining(NodeId node, bool is_draining, Callback<> callback) override {
    serve_call(std::move(callback), kCallTimeout, [&](const auto& answer) {
      term_->queue.check_known_node(node);
      if (is_draining) check_drain(term_->queue.get_sweeper(), node, membership_.find_member(node));
      run_table_.set_draining(node, is_draining, environment_.get_unix_time_us());
      store_drains(answer);
    });
  }

  void drain_lost_node(NodeId node, Callback<> callback) override {
    serve_call(std::move(callback), kCallTimeout, [&](const auto& answer) {
      if (const Member* const member = membership_.find_member(node);
          member != nullptr && member->is_reachable)
        throw InputError("node {} is running; drain it without --lost", node);
      run_table_.set_draining(node, true, environment_.get_unix_time_us());
      run_table_.finish_drain(node);
      store_drains(answer);
    });
  }

  void collect_records(Callback<> callback) override {
    serve_call(std::move(callback), kCallTimeout, [&](const auto& answer) {
      RunSweeper& sweeper = term_->queue.get_sweeper();
      check_collection(sweeper, term_->queue.get_archives());
      const auto is_on_nodes = [&sweeper, runs = sweeper.collect_runs()] {
        return std::ranges::all_of(runs, [&](RunId run) { return sweeper.is_spread(run); });
      };
      // The metadata store has no copy of the result, so a timeout is a failure.
      await_nodes(is_on_nodes, Time::max(), answer);
    });
  }

  void read_definition(RunId run, Callback<RunDefinition> callback) override {
    serve_call(std::move(callback), kCallTimeout, [&](const auto& answer) {
      await_definition(run, scheduler_.get_time() + kCallTimeout, answer);
    });
  }

  void open_run(RunId run, Callback<RunView> callback) override {
    serve_call(std::move(callback), kCallTimeout, [&](const auto& answer) {
      open_archive(run, answer, [this, answer](RunArchive& archive) {
        // Only a run with lost summaries needs the list, which has a cost per node.
        archive.open_view(archive.count_lost_summaries() > 0 && !run_table_.may_lack_writes() &&
                              term_->queue.get_sweeper().get_registry().list_absent_nodes().empty(),
                          answer);
      });
    });
  }

  void open_run_file(RunId run, RunFile file, Callback<SharedFile> callback) override {
    serve_call(std::move(callback), kTransferTimeout, [&](const auto& answer) {
      const auto handle_file = [answer, file](const FileCache::FileResult& result) {
        const UnavailableError error("the run's {} is not reachable: {}",
                                     file == RunFile::kWorld ? "world file" : "catalog", result.error);
        answer(result.value ? nullptr : std::make_exception_ptr(error), result.value);
      };
      open_archive(run, answer, [file, handle_file](RunArchive& archive) {
        archive.get_source().load_file(file, handle_file);
      });
    });
  }

  void read_records(RecordQuery query, Callback<std::vector<Bytes>> callback) override {
    serve_call(std::move(callback), kTransferTimeout,
               [&](const auto& answer) { read_located_records(std::move(query), answer); });
  }

 private:
  /// What exists only while this coordinator leads.
  struct TermState {
    explicit TermState(CoordinatorMachine& process)
        : queue(process.environment_, process.node_client_, process.run_table_, process.cancellations_,
                process.config_.max_rollback_tick_count,
                [&process](RunId run) { return process.make_archive(run); }),
          submitter(process.environment_, process.node_client_, process.run_table_, process.files_, queue),
          restorer(process.environment_, process.node_client_, process.run_table_, process.files_, queue),

          scheduler(process.environment_) {}

    RunQueue queue;
    RunSubmitter submitter;
    RunListRestorer restorer;
    Scheduler scheduler;
    /// Whether RunQueue::has_merged_reachable_nodes has held in this term.
    bool has_merged_reachable_nodes = false;
  };

  std::unique_ptr<RunArchive> make_archive(RunId run) {
    return std::make_unique<RunArchive>(environment_, node_client_, run_table_, files_, load_budget_, config_,
                                        run, follower_.take_history(run));
  }

  /// Reads the records once the runs of `query` have record catalogs.
  void read_located_records(RecordQuery query, const Callback<std::vector<Bytes>>& answer) {
    RunArchive& archive = get_loaded_archive(query.run);
    RunArchive* const compared = query.compared_run ? &get_loaded_archive(query.compared_run->run) : nullptr;
    for (RunArchive* const source : {&archive, compared}) {
      if (source == nullptr || source->get_repairer().has_catalog()) continue;
      return source->get_repairer().load_catalog([this, query = std::move(query), answer] {
        try {
          read_located_records(query, answer);
        } catch (const std::exception&) {
          confirm_refusal(answer)(std::current_exception(), {});
        }
      });
    }
    archive.read_records(std::move(query), compared, answer);
  }

  RunArchive& get_loaded_archive(RunId run) {
    RunArchive& archive = term_->queue.get_archive(run);
    if (!archive.is_loaded())
      throw UnavailableError("the run waits for {}", format_wait(archive.get_loading_step()));
    return archive;
  }

  /// Passes `serve` a callback that answers the client, unless this coordinator does not lead.
  template <typename... Result, typename Serve>
  void serve_call(Callback<Result...> callback, Duration timeout, const Serve& serve) {
    const auto call = std::make_shared<ClientCall<Result...>>(std::move(callback));
    if (!term_) return call->fail_call("this coordinator is not the leader");
    call_checks_.emplace_back(
        [weak_call = std::weak_ptr(call), timeout, start_time = scheduler_.get_time()](Time now) {
          if (now < start_time + timeout) return weak_call.expired();
          if (const auto pending = weak_call.lock())
            pending->fail_call(
                fmt::format("the cluster did not answer within {} s", convert_to_seconds(timeout)));
          return true;
        });
    const Callback<Result...> answer = [call](std::exception_ptr error, Result... result) {
      call->complete_call(std::move(error), std::move(result)...);
    };
    try {
      serve(answer);
    } catch (const std::exception&) {
      confirm_refusal(answer)(std::current_exception(), Result()...);
    }
  }

  /// Delays a result until the previous leader can answer no client.
  template <typename Result>
  Callback<Result> confirm_success(const Callback<Result>& answer) {
    return [this, answer](const std::exception_ptr& error, const Result& result) {
      if (error) return answer(error, result);
      leadership_.confirm_leadership([answer, result] { answer(nullptr, result); });
    };
  }

  /// Delays an InputError until a write has confirmed this leader, because a deposed one may not know a run
  /// or a node.
  template <typename... Result>
  Callback<Result...> confirm_refusal(const Callback<Result...>& answer) {
    return [this, answer](const std::exception_ptr& error, Result... result) {
      if (!cast_error<InputError>(error)) return answer(error, std::move(result)...);
      const auto refuse = [this, answer](const std::exception_ptr& cause) {
        leadership_.store_state([answer, cause] { answer(cause, Result()...); });
      };
      const auto unknown = cast_error<UnknownRunError>(error);
      if (!unknown) return refuse(error);
      if (!fence_.has_waiting_nodes()) return confirm_absence(unknown->run, refuse);
      answer(
          std::make_exception_ptr(UnavailableError("the leader has not adopted the nodes' cluster ID yet")),
          Result()...);
    };
  }

  /// A client that repeats a deletion takes the refusal for its success, so that waits for the tombstone too.
  void confirm_absence(RunId run, const Callback<>& refuse) {
    const auto is_on_nodes = [this, run] {
      const wire::RunEntry* const entry = run_table_.find_entry(run);
      return entry == nullptr || !entry->is_deleted() ||
             (run_table_.is_deletion_stored(*entry) && term_->queue.get_sweeper().is_spread(run));
    };
    if (is_on_nodes()) return term_->queue.confirm_absence(run, refuse);
    store_edits_on_nodes(is_on_nodes,
                         [=, this](const std::exception_ptr&) { term_->queue.confirm_absence(run, refuse); });
  }

  /// False while the previous leader may still answer, and while this one reaches neither the metadata store
  /// nor most nodes, so that clients look for another.
  bool can_report_status() const {
    return leadership_.has_lease() || (!leadership_.has_active_predecessor() && membership_.has_majority());
  }

  /// It has no hosts if one of its executors hangs, it lacks memory, or its disk is full, read-only or hung.
  Leadership::Fitness get_fitness() const {
    auto running = run_table_.get_entries() | std::views::filter(is_running);
    const bool is_working = !watchdog_.is_hung() && !is_disk_full_ && !leadership_.is_short_of_memory() &&
                            scheduler_.get_time() - cache_check_time_ < kCacheCheckTimeout;
    return {is_working ? membership_.count_hosts() : 0, membership_.list_reached_nodes(),
            membership_.list_placement_nodes().empty(),
            !running.empty() && std::ranges::none_of(running, has_own_model)};
  }

  void check_listed_run(RunId run) const {
    const wire::RunEntry* const entry = run_table_.find_entry(run);
    if (entry == nullptr || entry->is_deleted()) throw UnknownRunError(run);
  }

  void store_edits(const Callback<>& answer) {
    update_runs();
    // The predecessor answers from its own state until its lease ends.
    run_table_.store_edits([this, answer] { leadership_.confirm_leadership([answer] { answer(nullptr); }); });
  }

  /// Answers once the edits are stored and `is_on_nodes`, so that they survive a loss of the metadata store.
  void store_edits_on_nodes(const std::function<bool()>& is_on_nodes, const Callback<>& answer) {
    store_edits([=, this](const std::exception_ptr&) {
      await_nodes(is_on_nodes, scheduler_.get_time() + kTombstoneTimeout, answer);
    });
  }

  void store_drains(const Callback<>& answer) {
    store_edits_on_nodes([this] { return term_->queue.get_sweeper().is_drain_list_spread(); },
                         require_node_writes(answer));
  }

  /// Refuses to acknowledge an edit that the nodes have only in memory.
  Callback<> require_node_writes(const Callback<>& answer) {
    return [this, answer](const std::exception_ptr& error) {
      if (error || !term_->queue.get_sweeper().are_changes_unwritten()) return answer(error);
      answer(std::make_exception_ptr(UnavailableError(
          "the request is in effect, but nodes of fewer than two hosts could write it; free disk space, and "
          "repeat it")));
    };
  }

  void await_nodes(const std::function<bool()>& is_on_nodes, Time deadline, const Callback<>& answer) {
    update_runs();
    if (is_on_nodes() || scheduler_.get_time() >= deadline) return answer(nullptr);
    term_->scheduler.start_timer(5ms, [=, this] { await_nodes(is_on_nodes, deadline, answer); });
  }

  void await_definition(RunId run, Time deadline, const Callback<RunDefinition>& answer) {
    confirm_archive(run, answer, [=, this](const RunArchive& archive) {
      // The nodes may have a tombstone that the metadata store has lost.
      if (archive.is_loaded() ||
          (archive.get_source().has_spec() && term_->queue.get_sweeper().have_nodes_reported()))
        return answer(nullptr, archive.get_source().get_definition());
      if (scheduler_.get_time() >= deadline)
        throw UnavailableError("the definition of run {:016x} is not loaded", run);
      term_->scheduler.start_timer(kDefinitionPollInterval,
                                   [=, this] { await_definition(run, deadline, answer); });
    });
  }

  /// Passes `use` the archive of `run` once that is loaded, and has all ticks that any leader has reported.
  template <typename Result, typename Use>
  void open_archive(RunId run, const Callback<Result>& answer, const Use& use) {
    confirm_archive(run, answer, [use](RunArchive& archive) {
      archive.call_when_loaded([&archive, use] { use(archive); });
    });
  }

  /// Passes `use` the archive of `run`, loaded or not, once this leader is confirmed.
  template <typename Result, typename Use>
  void confirm_archive(RunId run, const Callback<Result>& answer, const Use& use, Duration wait_time = {}) {
    if (const RunSweeper& sweeper = term_->queue.get_sweeper();
        wait_time < kListingTimeout && run_table_.find_stored_entry(run) == nullptr &&
        !sweeper.has_tombstone(run) &&
        (sweeper.is_pending() || sweeper.is_recoverable(run) || run_table_.find_entry(run) != nullptr)) {
      return term_->scheduler.start_timer(kDefinitionPollInterval, [=, this] {
        confirm_archive(run, answer, use, wait_time + kDefinitionPollInterval);
      });
    }
    // Even a finished run needs the confirmation, because a successor may have deleted it.
    leadership_.confirm_leadership([this, run, use, answer] {
      try {
        RunArchive& archive = term_->queue.get_archive(run);
        if (run_table_.find_stored_entry(run) == nullptr)
          throw UnavailableError("run {:016x} is being submitted", run);
        use(archive);
      } catch (const std::exception&) {
        confirm_refusal(answer)(std::current_exception(), {});
      }
    });
  }

  /// Evicts the files of deleted runs, and unclaimed ones, from the cache, and finds out whether its disk is
  /// full or read-only.
  void check_cache() {
    cache_check_time_ = scheduler_.get_time();
    const std::set<std::string> hashes = list_unused_files(run_table_);
    for (const std::string& hash : hashes) {
      if (!evicted_hashes_.contains(hash)) files_.evict_file(parse_hash(hash));
    }
    evicted_hashes_ = hashes;
    std::set<std::string> claimed_hashes;
    for (const wire::RunEntry& entry : run_table_.get_stored_entries()) {
      if (!entry.is_deleted()) claimed_hashes.insert(entry.world_hash());
    }
    scheduler_.run_task(
        Executor::kDisk,
        [&file_system = environment_.get_file_system(), directory = config_.world_directory,
         claimed_hashes = std::move(claimed_hashes), unix_time_us = environment_.get_unix_time_us()] {
          const uint64_t available_bytes = file_system.get_available_bytes(directory);
          try {
            remove_unclaimed_files(file_system, directory, claimed_hashes, unix_time_us, available_bytes);
          } catch (const std::system_error& error) {
            // Another coordinator that shares the directory may have removed a marker.
            spdlog::debug("cannot remove unclaimed world files: {}", error.what());
          }
          return available_bytes;
        },
        [this](const TaskResult<uint64_t>& available_bytes) {
          is_disk_full_ = available_bytes.value < kMinAvailableBytes;
          scheduler_.start_timer(kCacheCheckInterval, [this] { check_cache(); });
        });
  }

  std::optional<int64_t> find_first_commit_time(RunId run) {
    const RunArchive* const archive = term_ ? term_->queue.find_loaded_archive(run) : nullptr;
    if (archive == nullptr) return std::nullopt;
    const std::vector<CommitMark> commits = archive->get_history().list_commits();
    return commits.empty() ? 0 : commits.front().unix_time_us;
  }

  void change_role() {
    term_.reset();
    fence_.update_identity(false);
    membership_.set_term(leadership_.is_leader() ? Term(leadership_.get_state().term()) : Term{});
    if (!leadership_.is_leader()) return;
    term_ = std::make_unique<TermState>(*this);
    update_runs();
  }

  void update_runs() {
    // Without a leader's URL, a standby's state may have edits of its own term that were never stored.
    if (term_ || !leadership_.get_state().leader_url().empty())
      cancellations_.add_cancellations(term_ ? run_table_.get_stored_entries() : run_table_.get_entries());
    if (!term_) return;
    const auto apply_drains = [this] {
      membership_.set_draining(run_table_.list_draining_nodes(), run_table_.list_finished_drains());
    };
    apply_drains();
    term_->queue.update_runs();
    // The update may have finished a drain.
    apply_drains();
  }

  void check_members() {
    call_checks_.remove_if([now = scheduler_.get_time()](const auto& check) { return check(now); });
    fence_.update_identity(term_ && !term_->queue.get_sweeper().is_pending() &&
                           !term_->restorer.has_lost_runs());
    messenger_.set_has_lease(leadership_.has_lease());
    membership_.check_members();
    update_runs();
    if (term_) catch_up_with_nodes();
    scheduler_.start_timer(timing::kCheckInterval, [this] { check_members(); });
  }

  void catch_up_with_nodes() {
    if (leadership_.may_have_missed_restore() && !term_->has_merged_reachable_nodes)
      term_->has_merged_reachable_nodes = term_->queue.has_merged_reachable_nodes();
    if (fence_.has_waiting_nodes() || term_->restorer.has_lost_runs()) {
      run_table_.set_may_lack_writes(true);
    } else if (run_table_.may_lack_writes() && term_->queue.has_merged_all_nodes()) {
      run_table_.set_may_lack_writes(false);
    }
    term_->restorer.list_lost_runs();
  }

  /// Tells the membership when no record depends on the unreachable nodes any more.
  void check_replication() {
    const auto may_hold_copies = [](const auto& entry) {
      return !entry.second.is_reachable && !entry.second.are_copies_replaced;
    };
    if (term_ && std::ranges::any_of(membership_.get_members(), may_hold_copies)) {
      const ClusterStatus status = get_status();
      if (status.has_lease && !status.is_audit_pending && status.unlisted_run_count == 0 &&
          status.under_replicated_record_count == 0)
        membership_.record_full_replication();
    }
    scheduler_.start_timer(kReplicationCheckInterval, [this] { check_replication(); });
  }

  void serve_follower(const wire::Envelope& envelope) {
    const Messenger::Responder responder = messenger_.make_responder(envelope, Channel::kBulk);
    RunArchive* const archive =
        term_ ? term_->queue.find_loaded_archive(envelope.follow_request().run()) : nullptr;
    if (archive == nullptr) return responder.send_status("this coordinator has not loaded the run");
    const HistoryLog& log = archive->get_committer().get_log();
    send_batches(log.get_batches(), log.get_durable_batch_count(), envelope.follow_request(), responder);
  }

  void handle_heartbeat(wire::Envelope& envelope) {
    wire::Heartbeat& heartbeat = *envelope.mutable_heartbeat();
    if (!fence_.admit_node(envelope)) return;
    leadership_.observe_term(Term(heartbeat.term()), heartbeat.has_confirmed_leader());
    // Only a heartbeat to the leader's advertised address has an echo and the node's health. One to an alias
    // of that address is only a registration, as is one without a term.
    if (heartbeat.echoed_stamp_us() == 0) heartbeat.clear_term();
    if (membership_.handle_heartbeat(envelope)) {
      term_->queue.handle_progress(NodeId(heartbeat.node()), *heartbeat.mutable_progress());
    }
  }

  const CoordinatorConfig config_;
  Environment& environment_;
  ProcessWatchdog watchdog_;
  Messenger messenger_;
  FileCache files_;
  std::set<std::string> evicted_hashes_;
  bool is_disk_full_ = false;
  /// When the last check of the disk began.
  Time cache_check_time_{};
  Membership membership_;
  Leadership leadership_;
  NodeClient node_client_;
  RunTable run_table_;
  ClusterFence fence_;
  CancellationFile cancellations_;
  HistoryFollower follower_;
  LoadBudget load_budget_{environment_};
  std::unique_ptr<TermState> term_;
  /// Each applies the timeout of a client's call, and returns whether the call has ended. A timer would hold
  /// its memory until the timeout.
  std::list<std::function<bool(Time)>> call_checks_;
  Throttle updates_;
  Scheduler scheduler_;
};

}  // namespace

std::unique_ptr<Coordinator> make_coordinator(const CoordinatorConfig& config, Environment& environment,
                                              MetadataStore& metadata_store) {
  return std::make_unique<CoordinatorMachine>(config, environment, metadata_store);
}

}  // namespace throng
