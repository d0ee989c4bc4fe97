#include "protocol/coordinator/term/run_submission.h"

#include <algorithm>
#include <cmath>

#include "base/stream_hasher.h"
#include "partition/planner.h"
#include "validation/world_validation.h"

namespace throng {
namespace {

using namespace std::chrono_literals;
using Outcome = MetadataStore::Outcome;

constexpr size_t kMaxActiveSubmissionCount = 4;
constexpr size_t kMaxLabelSize = 256;
constexpr Duration kSubmissionPollInterval = 5ms;
/// For nodes of two hosts to register, and for the parent of a fork to load.
constexpr Duration kClusterTimeout = 20s;
constexpr Duration kReplicationTimeout = 2min;
constexpr Duration kAnnouncementTimeout = 2s;

void validate_request(const RunRequest& request) {
  const RunOptions& options = request.options;
  if (!options.is_uploaded) check_model_version(request.definition);
  if (options.is_uploaded && (request.fork || options.has_run_directory))
    throw InputError("is_uploaded is true for a fork, or with has_run_directory");
  if (request.world_file_hash && request.definition.model_version == kModelVersion)
    throw InputError(
        "world_file_hash is only for a run of an earlier release; this run's world_hash must "
        "be that of its world file");
  if (request.definition.last_tick == kNoTick) throw InputError("last_tick is {}, expected less", kNoTick);
  if (!std::isfinite(options.ticks_per_second) || options.ticks_per_second < 0) {
    throw InputError("ticks_per_second is {}, expected a number that is not negative",
                     options.ticks_per_second);
  }
  if (options.split_threshold != 0 && options.merge_threshold >= options.split_threshold) {
    throw InputError("merge_threshold is {}, expected less than split_threshold {}", options.merge_threshold,
                     options.split_threshold);
  }
  check_round_ticks(options.round_ticks);
  for (const auto& [key, text] :
       {std::pair("name", &request.labels.name), {"owner", &request.labels.owner}}) {
    if (text->size() > kMaxLabelSize)
      throw InputError("{} has {} bytes, expected at most {}", key, text->size(), kMaxLabelSize);
  }
  if (request.fork && !options.has_run_directory && options.retained_tick_count != 0) {
    throw InputError("retained_tick_count is {}, but a fork has its parent's retention",
                     options.retained_tick_count);
  }
  if (request.fork &&
      (request.fork->ancestors.empty() || request.fork->tick > request.definition.last_tick)) {
    throw InputError("a fork needs a parent, and a tick of at most {}; it has {} ancestors and tick {}",
                     request.definition.last_tick, request.fork->ancestors.size(), request.fork->tick);
  }
}

/// Splits no UTF-8 sequence.
std::string truncate_label(const std::string& text) {
  size_t size = std::min(text.size(), kMaxLabelSize);
  while (size > 0 && (static_cast<uint8_t>(text[size]) & 0xc0) == 0x80) --size;
  return text.substr(0, size);
}

/// The model trusts the events.
void validate_events(const RunDefinition& definition, const World& world) {
  const ClosableLayout& closables = world.get_closables();
  const uint32_t closable_count = closables.get_road_closable(closables.road_count);
  for (const Event& event : definition.events) {
    if (event.closable >= closable_count)
      throw InputError("an event has closable {}, but the world has {} closables", event.closable,
                       closable_count);
  }
  if (const auto event = std::ranges::is_sorted_until(definition.events, {}, &Event::tick);
      event != definition.events.end())
    throw InputError("the event of tick {} follows one of a later tick", event->tick);
}

/// Throws unless the parent has committed `tick`, and `definition` gives the same states up to it.
void validate_fork(RunArchive& parent, const RunDefinition& definition, Tick tick) {
  if (!definition.has_same_states(parent.get_definition(), tick)) {
    throw InputError("the fork's definition differs from its parent's before tick {}", tick);
  }
  const Tick tick_count = parent.get_history().get_committed_tick_count();
  if (tick < tick_count) return;
  if (parent.is_finished() || parent.is_stopped())
    throw InputError("tick {} is past the parent's last, {}", tick, int64_t{tick_count} - 1);
  throw UnavailableError("tick {} of the parent is not committed", tick);
}

/// Whether `definition` has an event at or after `tick`. Such a run cannot end earlier for lack of progress.
bool has_later_event(const RunDefinition& definition, Tick tick) {
  return !definition.events.empty() && definition.events.back().tick >= tick;
}

/// The first tick below `tick_count` at which `model` ends a run with the summaries of `history`.
std::optional<Tick> find_final_tick(const Model& model, const SharedHistory& history, Tick tick_count) {
  for (Tick tick = 0; tick < tick_count; ++tick) {
    // The event loop writes the history, so the lock is held for one tick only.
    const TickSummary summary =
        history.read_history([tick](const History& locked) { return locked.get_summary(tick, false); });
    if (model.is_finished(tick, summary.tally, summary.progress)) return tick;
  }
  return std::nullopt;
}

uint64_t compute_definition_checksum(const RunDefinition& definition) {
  return compute_checksum(view_as_bytes(serialize_run_definition(definition)));
}

/// Without what a fork takes from a listed parent.
wire::RunSpec make_spec(const RunRequest& request, const Address& world_source, int64_t submit_unix_time_us) {
  wire::RunSpec spec;
  spec.set_world_source(world_source);
  spec.set_submit_unix_time_us(submit_unix_time_us);
  spec.set_name(request.labels.name);
  spec.set_owner(request.labels.owner);
  spec.set_definition(serialize_run_definition(request.definition));
  spec.set_ticks_per_second(request.options.ticks_per_second);
  spec.set_split_threshold(request.options.split_threshold);
  spec.set_merge_threshold(request.options.merge_threshold);
  spec.set_initial_node_count(request.options.initial_node_count);
  spec.set_min_node_count(request.options.min_node_count);
  spec.set_priority(request.options.priority);
  spec.set_changes_epoch_every_tick(request.options.changes_epoch_every_tick);
  spec.set_retained_tick_count(request.options.retained_tick_count);
  spec.set_round_ticks(request.options.round_ticks);
  spec.set_is_uploaded(request.options.is_uploaded);
  spec.set_has_run_directory(request.options.has_run_directory);
  // In a run directory, the manifest ties the records to the definition.
  if (!spec.has_run_directory()) spec.set_history_tag(compute_definition_checksum(request.definition));
  if (!request.fork) return spec;
  spec.set_shared_tick_count(request.fork->tick + 1);
  spec.mutable_ancestors()->Add(request.fork->ancestors.begin(), request.fork->ancestors.end());
  return spec;
}

}  // namespace

wire::RunEntry make_run_entry(RunId run, const RunDefinition& definition) {
  wire::RunEntry entry;
  entry.add_lineage(run);
  entry.set_definition_checksum(compute_definition_checksum(definition));
  entry.set_model_version(definition.model_version);
  entry.set_world_hash(format_hash(definition.world_hash));
  return entry;
}

struct RunSubmitter::Submission : std::enable_shared_from_this<Submission> {
  Submission(RunSubmitter& run_submitter, RunRequest run_request, Callback<RunId> run_callback)
      : submitter(run_submitter),
        environment(submitter.environment_),
        node_client(submitter.node_client_),
        run_table(submitter.run_table_),
        queue(submitter.queue_),
        request(std::move(run_request)),
        callback(std::move(run_callback)),
        spec(make_spec(request, node_client.get_own_address(), environment.get_unix_time_us())),
        entry(make_run_entry(request.run, request.definition)),
        deadline(environment.get_time() + kClusterTimeout) {
    if (request.world_file_hash) entry.set_world_hash(format_hash(*request.world_file_hash));
  }

  RunSubmitter& submitter;
  Environment& environment;
  const NodeClient& node_client;
  RunTable& run_table;
  RunQueue& queue;
  const RunRequest request;
  const Callback<RunId> callback;
  wire::RunSpec spec;
  wire::RunEntry entry;
  Time deadline;
  /// Held, so that an eviction from the cache does not matter.
  SharedFile world;
  SharedFile catalog;
  /// Only for a fork that omits its parent's later events, and may therefore end before its tick.
  std::shared_ptr<const SharedHistory> parent_history;

  /// A callback that runs `step`, and ends the submission if that throws.
  template <typename Step>
  auto make_step(const Step& step) {
    return submitter.scheduler_.guard_callback([self = shared_from_this(), step](auto&&... arguments) {
      try {
        step(arguments...);
      } catch (const std::exception&) {
        self->finish_submission(std::current_exception());
      }
    });
  }

  /// Repeats `step` shortly, or after the deadline throws UnavailableError with `reason`.
  void retry_step(void (Submission::*step)(), const std::string& reason) {
    if (environment.get_time() >= deadline) throw UnavailableError("{}", reason);
    submitter.scheduler_.start_timer(kSubmissionPollInterval, make_step([this, step] { (this->*step)(); }));
  }

  void finish_submission(const std::exception_ptr& error) {
    --submitter.active_count_;
    submitter.scheduler_.defer_call([&owner = submitter] { owner.start_submissions(); });
    callback(error, error ? 0 : request.run);
  }

  /// Whether the run is listed. Throws InputError if it is deleted, or has another definition.
  bool is_listed() const {
    const wire::RunEntry* const listed = run_table.find_entry(request.run);
    if (listed != nullptr ? listed->is_deleted() : queue.get_sweeper().has_tombstone(request.run))
      throw InputError("run {:016x} was deleted", request.run);
    const auto& unlisted_runs = queue.get_sweeper().get_unlisted_runs();
    const uint64_t checksum = listed != nullptr                     ? listed->definition_checksum()
                              : unlisted_runs.contains(request.run) ? unlisted_runs.at(request.run)
                                                                    : 0;
    if (checksum != 0 && checksum != entry.definition_checksum())
      throw InputError("run {:016x} exists with another definition", request.run);
    return listed != nullptr;
  }

  /// Throws unless the run may be added to the list now. Returns false while its parent is loading.
  bool check_admission() {
    const auto& runs = run_table.get_entries();
    if (std::ranges::count(runs, false, &wire::RunEntry::is_deleted) >= kMaxListedRunCount)
      throw InputError("the cluster already lists {} runs; delete some", kMaxListedRunCount);
    if (request.fork && !spec.has_run_directory()) {
      // If the nodes already hold this fork, the absence of its parent is no reason to refuse it for good.
      if (const wire::RunEntry* const listed = run_table.find_entry(request.fork->ancestors.front());
          listed == nullptr || listed->is_deleted()) {
        if (queue.get_sweeper().get_unlisted_runs().contains(request.run)) throw UnknownRunError(request.run);
        if (queue.get_sweeper().is_pending()) return false;
        throw UnknownRunError(request.fork->ancestors.front());
      }
      RunArchive& parent = queue.get_archive(request.fork->ancestors.front());
      if (!parent.is_loaded()) return false;
      validate_fork(parent, request.definition, request.fork->tick);
      if (has_later_event(parent.get_definition(), request.fork->tick) &&
          !has_later_event(request.definition, request.fork->tick))
        parent_history = parent.get_committer().get_shared_history();
      *spec.mutable_ancestors() = parent.get_lineage();
      spec.set_parent_history_tag(parent.get_spec().history_tag());
      spec.set_retained_tick_count(parent.get_history().get_retention().recent_tick_count);
    }
    if (spec.ByteSizeLong() > kMaxSpecSize) {
      throw InputError("the run's definition and ancestors have {} bytes, expected at most {}",
                       spec.ByteSizeLong(), kMaxSpecSize);
    }
    return true;
  }

  void start_submission() {
    if (!is_listed() && !check_admission())
      return retry_step(&Submission::start_submission, "the fork's parent is loading");
    if (!spec.has_run_directory() && node_client.get_membership().list_placement_nodes().empty())
      return retry_step(&Submission::start_submission, "storing a run needs working nodes on two hosts");
    if (spec.is_uploaded() && !is_listed() && list_upload_nodes(node_client.get_membership()).empty()) {
      return retry_step(&Submission::start_submission,
                        "an upload needs working nodes on two hosts, which are neither leaving nor draining");
    }
    await_tombstones(environment.get_time() + kAnnouncementTimeout);
  }

  /// If the metadata store may have lost runs, the nodes that are about to register count too.
  bool has_all_inventories() const {
    const RunSweeper& sweeper = queue.get_sweeper();
    return run_table.may_lack_writes() ? sweeper.have_nodes_reported() : sweeper.have_nodes_answered();
  }

  /// The metadata store may have lost the ID's deletion, and a deleted run must not be listed again.
  void await_tombstones(Time answer_deadline) {
    if (!is_listed() && !spec.has_run_directory() && !has_all_inventories() &&
        environment.get_time() < answer_deadline) {
      return submitter.scheduler_.start_timer(
          kSubmissionPollInterval, make_step([this, answer_deadline] { await_tombstones(answer_deadline); }));
    }
    // A recovery orders the runs by this time.
    if (const std::optional<int64_t> time_us = queue.get_sweeper().find_submit_unix_time_us(request.run))
      spec.set_submit_unix_time_us(*time_us);
    if (is_listed() && is_replicated()) return list_run();
    submitter.files_.load_file(parse_hash(entry.world_hash()), node_client.list_file_sources(), false,
                               make_step([this](const FileCache::FileResult& file) { accept_world(file); }));
  }

  void accept_world(const FileCache::FileResult& file) {
    if (!file.value)
      throw UnavailableError("the cluster lacks the world file: PUT /worlds/{} first", entry.world_hash());
    world = file.value;
    submitter.scheduler_.run_task(
        Executor::kSmallRead,
        [file = world, is_computable = has_own_model(entry), is_renamed = request.world_file_hash.has_value(),
         hash = request.definition.world_hash] {
          if (is_renamed && !has_file_hash(file->bytes, hash))
            throw InputError("it does not have the definition's world_hash {}", format_hash(hash));
          // Of another model version, only the catalog is read. The first two releases wrote no checksum.
          if (!is_computable) return true;
          WorldFile(file->bytes, file).verify_checksum();
          validate_world(*view_world(file));
          return true;
        },
        make_step([this](const TaskResult<bool>& result) {
          if (!result.value) throw InputError("world {} is invalid: {}", entry.world_hash(), result.error);
          accept_verified_world();
        }));
  }

  void accept_verified_world() {
    try {
      const Catalog header = parse_catalog_header(view_catalog(world));
      if (has_own_model(entry)) validate_events(request.definition, *view_world(world));
      if (spec.name().empty()) spec.set_name(truncate_label(header.name));
    } catch (const CorruptDataError& error) {
      throw InputError("world {} is invalid: {}", entry.world_hash(), error.what());
    }
    if (spec.has_run_directory()) return store_spec(&Submission::list_run);
    parent_history ? check_fork_end() : extract_catalog();
  }

  void check_fork_end() {
    submitter.scheduler_.run_task(
        Executor::kSmallRead,
        [file = world, definition = request.definition, history = parent_history, tick = request.fork->tick] {
          return find_final_tick(Model(view_world(file), definition), *history, tick);
        },
        make_step([this](const TaskResult<std::optional<Tick>>& final_tick) {
          if (!final_tick.error.empty())
            throw UnavailableError("cannot find the end of the fork's definition: {}", final_tick.error);
          if (final_tick.value) {
            throw InputError(
                "the fork's tick is {}, but without the parent's later events the run ends at tick {}",
                request.fork->tick, *final_tick.value);
          }
          extract_catalog();
        }));
  }

  void extract_catalog() {
    submitter.files_.extract_catalog(
        world, make_step([this](const Hash128& hash, const FileCache::FileResult& result) {
          if (!result.value) throw UnavailableError("cannot extract the catalog: {}", result.error);
          catalog = result.value;
          entry.set_catalog_hash(format_hash(hash));
          deadline = environment.get_time() + kClusterTimeout;
          await_original_spec();
        }));
  }

  /// The metadata store may have lost the spec of a run with this ID. The request's owner and options must
  /// not replace that run's, so the request waits until the RunListRestorer has stored them again.
  void await_original_spec() {
    const RunSweeper& sweeper = queue.get_sweeper();
    const auto wait = [this](std::string_view reason) {
      retry_step(&Submission::await_original_spec,
                 fmt::format("run {:016x} {}; repeat the request", request.run, reason));
    };
    const RunSource* const source = is_listed() ? &queue.get_archive(request.run).get_source() : nullptr;
    if (source != nullptr && source->has_spec()) {
      spec = source->get_spec();
    } else if (source != nullptr && !source->is_resolved()) {
      return wait("is being loaded");
    } else if (sweeper.has_reachable_manifest(request.run)) {
      return wait("is being restored from the nodes");
    } else if (request.is_from_user && sweeper.is_reported(request.run)) {
      throw UnavailableError(
          "run {:016x} exists, and no reachable node knows its owner; start all nodes, or have an "
          "administrator submit it again",
          request.run);
    } else if (request.is_from_user && run_table.may_lack_writes() && !has_all_inventories()) {
      return wait("may exist on nodes that have not reported their runs");
    }
    store_spec(&Submission::list_run);
  }

  void store_spec(void (Submission::*next_step)()) {
    run_table.store_spec(request.run, spec, make_step([this, next_step](const std::exception_ptr& error) {
                           if (error) std::rethrow_exception(error);
                           (this->*next_step)();
                         }));
  }

  void list_run() {
    if (!is_listed()) {
      // Since the first check, the parent may have been deleted. From here on, the entry protects
      // the records that the fork shares.
      if (!check_admission()) return retry_step(&Submission::list_run, "the fork's parent is loading");
      // A run that the nodes already hold may be of an earlier release.
      entry.set_are_forks_referenced(spec.has_run_directory() ||
                                     !queue.get_sweeper().is_reported(request.run));
      *entry.mutable_spec_summary() = summarize_spec(spec);
      run_table.add_run(entry, queue.find_next_run(request.run));
      queue.update_runs();
    }
    deadline = environment.get_time() + kReplicationTimeout;
    // The second write of the definition covers a metadata store that has lost the first.
    run_table.store_edits(make_step([this] {
      queue.update_runs();
      store_spec(&Submission::await_replication);
    }));
  }

  bool is_replicated() const { return queue.get_archive(request.run).get_source().is_replicated(); }

  void await_replication() {
    if (is_listed() && is_replicated()) {
      deadline = environment.get_time() + (request.fork ? kClusterTimeout : kAnnouncementTimeout);
      return await_announcement();
    }
    if (node_client.get_membership().list_placement_nodes().empty())
      deadline = std::min(deadline, environment.get_time() + kClusterTimeout);
    retry_step(&Submission::await_replication,
               fmt::format("run {:016x} is queued, but not stored on two hosts yet; repeat the request",
                           request.run));
  }

  /// Any node may have a tombstone of the ID that the metadata store has lost, or ticks that a fork shares.
  void await_announcement() {
    if (is_listed() && (spec.has_run_directory() || queue.get_sweeper().is_spread(request.run) ||
                        (!request.fork && environment.get_time() >= deadline)))
      return finish_submission(nullptr);
    retry_step(
        &Submission::await_announcement,
        fmt::format("run {:016x} is queued, but not announced to the working nodes yet; repeat the request",
                    request.run));
  }
};

void RunSubmitter::submit_run(RunRequest request, Callback<RunId> callback) {
  validate_request(request);
  while (request.run == 0) request.run = environment_.generate_random();
  waiting_submissions_.push_back(
      std::make_shared<Submission>(*this, std::move(request), std::move(callback)));
  start_submissions();
}

void RunSubmitter::start_submissions() {
  while (!waiting_submissions_.empty() && active_count_ < kMaxActiveSubmissionCount) {
    ++active_count_;
    Submission& submission = *waiting_submissions_.front();
    auto start = submission.make_step([&submission] { submission.start_submission(); });
    waiting_submissions_.pop_front();
    start();
  }
}

}  // namespace throng
