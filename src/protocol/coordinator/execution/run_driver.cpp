#include "protocol/coordinator/execution/run_driver.h"

#include <spdlog/spdlog.h>

#include "storage/disk_estimate.h"
#include "validation/world_validation.h"

namespace throng {
namespace {

/// A run fails after this many generations in a row that fail without committing a tick.
constexpr int kMaxConsecutiveFailureCount = 3;
/// A run or its recomputation fails when a goal that was reached is due this often again, while the
/// membership does not change.
constexpr int kMaxRepeatedGoalCount = 5;
/// A standby replaces a leader that lacks memory after about 5 s.
constexpr Duration kTakeoverTimeout = std::chrono::seconds(30);
/// A recomputation is abandoned when the copies return, unless it is within this many ticks of them.
constexpr Tick kMinSkippedTickCount = 200;
/// After this many generations in a row without a commit, each further one waits, so that a lasting fault
/// does not exhaust the generation numbers.
constexpr int kMaxUndelayedGenerationCount = 10;
/// A generation waits for the batches of its predecessor if they have more ticks than this. It would
/// otherwise recompute them after clients have seen them.
constexpr size_t kMaxPendingTickCount = 16;
constexpr Duration kGenerationDelay = std::chrono::seconds(1);
constexpr Duration kFailureRetryDelay = std::chrono::minutes(10);

}  // namespace

RunDriver::RunDriver(Environment& environment, NodeClient& node_client, RunArchive& archive,
                     const std::set<NodeId>& allocated_nodes, CrashGuard& crash_guard,
                     Tick max_rollback_tick_count, std::function<void(const std::string&)> handle_end)
    : environment_(environment),
      node_client_(node_client),
      archive_(archive),
      committer_(archive.get_committer()),
      allocated_nodes_(allocated_nodes),
      crash_guard_(crash_guard),
      max_rollback_tick_count_(max_rollback_tick_count),
      handle_end_(std::move(handle_end)),
      has_started_generation_(committer_.get_durable_tick_count() > archive.get_spec().shared_tick_count()),
      scheduler_(environment) {
  committer_.set_event_handler(
      scheduler_.guard_callback([this](const CommitEvent& event) { handle_commit(event); }));
  if (const Tick count = archive.get_spec().retained_tick_count();
      count != 0 && archive.get_history().get_known_tick_count() == 0) {
    committer_.set_retention(
        choose_retention(parse_catalog_header(archive.get_world()->get_catalog_bytes()), count));
  }
  scheduler_.run_task(
      // The planning of other runs does not wait for it.
      Executor::kSmallRead,
      [world = archive.get_world(), definition = archive.get_definition(), spec = archive.get_spec()] {
        world->get_file().verify_checksum();
        validate_world(*world);
        return std::make_shared<RunPlanner>(world, definition, spec);
      },
      [this](auto& planner) {
        if (!planner.value) return end_run(planner.error);
        planner_ = std::move(planner.value);
        refills_.emplace(environment_, node_client_, archive_,
                         std::shared_ptr<const Model>(planner_, &planner_->get_model()));
        is_busy_ = false;
        advance_run();
      });
}

void RunDriver::end_run(const std::string& error) {
  is_busy_ = true;
  Duration delay(0);
  if (is_allocation_failure(error)) {
    spdlog::warn("out of memory; run {:016x} fails unless a standby takes over", archive_.get_run());
    archive_.report_allocation_failure();
    delay = kTakeoverTimeout;
  }
  scheduler_.start_timer(delay, [handle_end = handle_end_, error] { handle_end(error); });
}

bool RunDriver::is_cancelled_or_failed() const {
  return get_run_state(archive_.get_entry()) >= RunState::kCancelled;
}

void RunDriver::handle_commit(const CommitEvent& event) {
  controller_ ? controller_->handle_commit(event) : advance_run();
}

void RunDriver::advance_run() {
  if (is_busy_) return;
  check_crashes();
  if (!crash_guard_.get_error().empty() || crash_guard_.is_paused()) {
    if (controller_)
      return handle_generation_end({GenerationEnd::Kind::kInterrupted, "its nodes keep crashing"});
    if (!crash_guard_.get_error().empty()) end_run(crash_guard_.get_error());
    return;
  }
  if (delayed_retry_ && scheduler_.get_time() < delayed_retry_->time &&
      node_client_.get_membership().get_members().size() == delayed_retry_->member_count)
    return;
  delayed_retry_.reset();
  if (!controller_) return choose_goal();
  const Repairer& repairer = archive_.get_repairer();
  if (controller_->has_committed_tick() &&
      std::exchange(examined_audit_number_, repairer.get_audit_number()) != repairer.get_audit_number() &&
      can_skip_ticks()) {
    return handle_generation_end({GenerationEnd::Kind::kInterrupted, "the lost records are reachable again"});
  }
  if (is_extending_ && controller_->has_committed_tick()) {
    // An earlier audit lists ticks as lost that the generation has recomputed since.
    refills_->start_round(repairer.covers_recomputed_ticks() ? controller_->get_uncommitted_tick()
                                                             : controller_->get_first_tick(),
                          false);
  }
  controller_->advance_window();
}

bool RunDriver::can_skip_ticks() const {
  const Repairer& repairer = archive_.get_repairer();
  const Tick tick = controller_->get_uncommitted_tick();
  // The ticks of a batch are durable before its watermark is stored.
  const auto is_computed = [&](Tick durable_tick) {
    return archive_.get_history().get_generation(durable_tick) == controller_->get_generation();
  };
  if (is_extending_) {
    const auto is_restorable = [&](Tick tick_count) {
      return tick + kMinSkippedTickCount < tick_count && !is_computed(tick_count - 1) &&
             archive_.get_history().get_retention().has_state(tick_count - 1) &&
             controller_->can_restore_tick(repairer.get_catalog(), tick_count - 1);
    };
    return is_restorable(committer_.get_durable_tick_count()) ||
           is_restorable(count_ticks_before_loss(repairer.get_audit()));
  }
  const Tick last_tick = controller_->get_goal().last_tick;
  return tick <= last_tick && !is_computed(last_tick) &&
         std::ranges::none_of(repairer.get_audit().lost_ticks, [&](const TickRange& range) {
           return range.last_tick >= tick && range.first_tick <= last_tick;
         });
}

std::optional<NodeId> RunDriver::find_unregistered_node() const {
  const Tick tick_count = committer_.get_durable_tick_count();
  if (tick_count == 0 || archive_.get_spec().has_run_directory()) return std::nullopt;
  const Layout layout = archive_.get_history().get_layout(tick_count - 1);
  for (const auto& [node, host] : layout.hosts) {
    if (node_client_.get_membership().find_member(node) == nullptr) return node;
  }
  return std::nullopt;
}

Tick RunDriver::count_computed_ticks() const {
  return earlier_computed_tick_count_ +
         (controller_ ? controller_->get_uncommitted_tick() - controller_->get_first_tick() : 0);
}

void RunDriver::check_crashes() {
  crash_guard_.check_nodes(controller_ ? controller_->get_generation() : Generation{},
                           controller_ ? controller_->list_needed_nodes() : std::vector<NodeId>(),
                           count_computed_ticks(), scheduler_.get_time());
}

void RunDriver::choose_goal() {
  const History& history = archive_.get_history();
  const Tick tick_count = committer_.get_durable_tick_count();
  const Tick final_count =
      std::max(committer_.get_reported_tick_count(), archive_.get_entry().watermark_tick_count());
  is_extending_ =
      is_cancelled_or_failed() ? history.get_committed_tick_count() < final_count : !history.is_finished();
  if (is_extending_) {
    // After the last tick, only its commit mark may be missing.
    if (is_completed_ && committer_.describe_wait()) return;
    if (committer_.count_pending_ticks() > kMaxPendingTickCount) return;
    return start_generation(tick_count, is_cancelled_or_failed() ? final_count - 1 : kNoTick);
  }
  Repairer& repairer = archive_.get_repairer();
  if (!final_audit_number_) {
    // Only a run without any failure or repair is known to be complete.
    const bool is_complete = repairer.is_current() && repairer.get_audit_number() == 0;
    final_audit_number_ = is_complete ? 0 : repairer.request_incremental_audit();
  }
  if (repairer.get_audit_number() < *final_audit_number_) return;
  const std::vector<TickRange>& lost_ticks = repairer.get_audit().lost_ticks;
  refills_->cancel_needless_round();
  if (lost_ticks.empty()) return end_run("");
  if (refills_->is_effective()) return refills_->start_round(tick_count, true);
  TickRange ticks = lost_ticks.front();
  // A retained tick is recomputed from the previous one, so one generation covers consecutive ones.
  for (const TickRange& range : std::span(lost_ticks).subspan(1)) {
    if (history.get_retention().find_stored_tick(range.first_tick - 1) > ticks.last_tick) break;
    ticks.last_tick = range.last_tick;
  }
  spdlog::warn("ticks {} to {} of run {:016x} have lost records; recomputing them", ticks.first_tick,
               ticks.last_tick, archive_.get_run());
  start_generation(ticks.first_tick, ticks.last_tick);
}

void RunDriver::start_generation(Tick start_tick_count, Tick last_tick) {
  // The nodes compute no later tick, although an upload may have one.
  last_tick = std::min(last_tick, archive_.get_definition().last_tick);
  const uint64_t version = node_client_.get_membership().get_version();
  if (std::exchange(membership_version_, version) != version) repeated_goal_counts_.clear();
  if (is_completed_ && ++repeated_goal_counts_[{start_tick_count, last_tick}] > kMaxRepeatedGoalCount) {
    return end_run(fmt::format("{} generations from tick {} have ended without progress",
                               kMaxRepeatedGoalCount, start_tick_count));
  }
  is_busy_ = true;
  archive_.allocate_generation(scheduler_.guard_callback([=, this](Generation generation) {
    is_busy_ = false;
    committer_.begin_generation(generation);
    // The previous generation's last batch may have become durable meanwhile.
    const Tick tick_count = is_extending_ ? committer_.get_durable_tick_count() : start_tick_count;
    const TickSummary last =
        tick_count > 0 ? archive_.get_history().get_summary(tick_count - 1) : TickSummary();
    const bool is_final = tick_count > 0 && is_final_tick(planner_->get_model(), archive_, last);
    if (is_final) committer_.set_final_tick(tick_count - 1);
    is_completed_ = is_final || tick_count > last_tick;
    if (is_completed_) return;
    examined_audit_number_ = archive_.get_repairer().get_audit_number();
    // After a thinned tick, the generation recomputes the ticks since the retained one, which must have their
    // stored digests.
    const Tick stored_count =
        tick_count > 0 ? archive_.get_history().get_retention().find_stored_tick(tick_count - 1) + 1 : 0;
    controller_ = std::make_unique<GenerationController>(
        environment_, node_client_, archive_, planner_, allocated_nodes_, generation,
        GenerationGoal{stored_count, last_tick, has_started_generation_, needs_inventory_,
                       max_rollback_tick_count_, is_revoked_},
        [this](const GenerationEnd& end) { handle_generation_end(end); });
  }));
}

void RunDriver::handle_generation_end(const GenerationEnd& end) {
  has_started_generation_ |= controller_->is_started();
  if (controller_->has_committed_tick()) {
    consecutive_failure_count_ = 0;
    failed_nodes_.clear();
    needs_inventory_ = false;
    uncommitted_generation_count_ = 0;
  }
  needs_inventory_ |= end.kind == GenerationEnd::Kind::kMissingRecords;
  check_crashes();
  earlier_computed_tick_count_ = count_computed_ticks();
  controller_.reset();
  is_completed_ = end.kind == GenerationEnd::Kind::kCompleted;
  final_audit_number_.reset();
  is_revoked_ = end.kind == GenerationEnd::Kind::kRevoked;
  if (!is_completed_) archive_.get_repairer().request_audit();
  if (end.kind == GenerationEnd::Kind::kFailed) {
    spdlog::error("a generation of run {:016x} failed: {}", archive_.get_run(), end.reason);
    const bool is_host_fault = end.node && exclude_failing_host(*end.node);
    if (!is_host_fault && ++consecutive_failure_count_ >= kMaxConsecutiveFailureCount) {
      // The run may fit only in the memory of the nodes that have yet to start.
      const std::optional<NodeId> node = find_unregistered_node();
      if (!node) return end_run(end.reason);
      consecutive_failure_count_ = 0;
      delayed_retry_ = {{.reason = WaitReason::kRegistration, .node = node},
                        node_client_.get_membership().get_members().size(),
                        scheduler_.get_time() + kFailureRetryDelay};
    }
  }
  if (!is_completed_)
    spdlog::log(is_revoked_ ? spdlog::level::info : spdlog::level::warn, "recovering after tick {}: {}",
                int64_t{committer_.get_durable_tick_count()} - 1, end.reason);
  if (++uncommitted_generation_count_ <= kMaxUndelayedGenerationCount) return advance_run();
  is_busy_ = true;
  scheduler_.start_timer(kGenerationDelay, [this] { is_busy_ = false; });
}

bool RunDriver::exclude_failing_host(NodeId node) {
  Membership& membership = node_client_.edit_membership();
  const std::string& host = membership.find_member(node)->host;
  const auto is_on_other_host = [&](NodeId other) { return membership.find_member(other)->host != host; };
  std::set<NodeId>& nodes = failed_nodes_[host];
  if (!nodes.insert(node).second || nodes.size() < 2 ||
      membership.list_run_nodes(archive_.get_run(), is_on_other_host).empty())
    return false;
  for (const auto& [id, member] : membership.get_members()) {
    if (member.host == host && member.generation == 0 && member.can_store())
      membership.exclude_node(archive_.get_run(), id,
                              fmt::format("the run has failed on {} nodes of its host", nodes.size()));
  }
  return true;
}

void RunDriver::describe_run(RunStatus& status) const {
  if (controller_) return controller_->describe_run(status);
  status.is_recovering = has_started_generation_ && !is_completed_;
  if (crash_guard_.is_paused()) return status.set_wait({WaitReason::kCrashPause});
  if (delayed_retry_) return status.set_wait(delayed_retry_->wait);
  status.set_wait(committer_.describe_wait().value_or(Wait{!planner_  ? WaitReason::kModel
                                                           : is_busy_ ? WaitReason::kMetadataStore
                                                                      : WaitReason::kAudit}));
}

}  // namespace throng
