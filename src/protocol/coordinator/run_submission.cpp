#include "protocol/coordinator/run_submission.h"

#include <algorithm>
#include <cmath>

namespace throng {
namespace {

/// The list is part of every write to the metadata store.
constexpr int kMaxListedRunCount = 1000;
constexpr int kMaxDeletedRunCount = 200;
constexpr size_t kWorldHostCount = 2;

void validate_request(const RunRequest& request) {
  const RunOptions& options = request.options;
  check_model_version(request.definition);
  if (!std::isfinite(options.ticks_per_second) || options.ticks_per_second < 0) {
    throw InputError("ticks_per_second is {}, expected a number that is not negative",
                     options.ticks_per_second);
  }
  if (options.split_threshold != 0 && options.merge_threshold >= options.split_threshold) {
    throw InputError("merge_threshold is {}, expected less than split_threshold {}", options.merge_threshold,
                     options.split_threshold);
  }
  if (request.fork && options.retained_tick_count != 0) {
    throw InputError("retained_tick_count is {}, but a fork has its parent's retention",
                     options.retained_tick_count);
  }
  if (request.fork &&
      (request.fork->ancestors.empty() || request.fork->tick > request.definition.last_tick)) {
    throw InputError("a fork needs a parent, and a tick of at most {}", request.definition.last_tick);
  }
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

uint64_t compute_definition_checksum(const RunRequest& request) {
  return compute_checksum(view_as_bytes(serialize_run_definition(request.definition)));
}

std::string serialize_spec(const RunRequest& request, const Address& world_source) {
  wire::RunSpec spec;
  spec.set_world_source(world_source);
  spec.set_definition(serialize_run_definition(request.definition));
  spec.set_ticks_per_second(request.options.ticks_per_second);
  spec.set_split_threshold(request.options.split_threshold);
  spec.set_merge_threshold(request.options.merge_threshold);
  spec.set_initial_node_count(request.options.initial_node_count);
  spec.set_changes_epoch_every_tick(request.options.changes_epoch_every_tick);
  spec.set_shared_tick_count(request.fork ? request.fork->tick + 1 : 0);
  spec.set_retained_tick_count(request.options.retained_tick_count);
  return spec.SerializeAsString();
}

struct Submission : std::enable_shared_from_this<Submission> {
  Submission(const LeaderContext& leader_context, const Scheduler& owner_scheduler, RunQueue& run_queue)
      : context(leader_context), scheduler(owner_scheduler), queue(run_queue) {}

  const LeaderContext& context;
  const Scheduler& scheduler;
  RunQueue& queue;
  RunRequest request;
  Callback<RunId> callback;
  std::shared_ptr<void> world_token;

  /// A callback that runs `step`, and ends the submission if that throws.
  template <typename Step>
  auto make_step(const Step& step) {
    return scheduler.guard_callback([self = shared_from_this(), step](auto&&... arguments) {
      try {
        step(arguments...);
      } catch (const Error&) {
        self->callback(std::current_exception(), 0);
      }
    });
  }

  void check_parent() {
    if (!request.fork || context.leadership.find_run(request.fork->ancestors.front()) == nullptr)
      return store_world();
    RunArchive& parent = queue.get_archive(request.fork->ancestors.front());
    parent.call_when_loaded(make_step([this, &parent] {
      validate_fork(parent, request.definition, request.fork->tick);
      request.fork->ancestors.assign(parent.get_lineage().begin(), parent.get_lineage().end());
      store_world();
    }));
  }

  void store_world() {
    if (!request.world) return store_spec();
    if (hash_bytes(*request.world) != request.definition.world_hash) {
      throw InputError("the world file does not have the hash of the run's definition");
    }
    context.worlds.store_world(request.definition.world_hash, std::move(request.world),
                               make_step([this](const WorldCache::WorldResult& world) {
                                 if (!world.value)
                                   throw UnavailableError("cannot store the world file: {}", world.error);
                                 replicate_world();
                               }));
  }

  /// So that a standby can run it. Without nodes on two hosts, the run's archive makes the copies later.
  void replicate_world() {
    const auto error = std::make_shared<std::string>();
    const auto barrier = std::make_shared<CompletionBarrier>(make_step([this, error] {
      if (!error->empty()) throw UnavailableError("cannot copy the world file to two hosts: {}", *error);
      store_spec();
    }));
    struct Holder {
      uint64_t session;
      std::string host;
    };
    std::map<NodeId, Holder> holders;
    const auto get_rank = [seed = context.environment.generate_random()](NodeId node) {
      return mix_bits(seed + node);
    };
    for (const Member* const member :
         context.membership.replace_holders(holders, kWorldHostCount, get_rank)) {
      barrier->add_operation();
      request_world_copy(context, *member, request.definition.world_hash, {},
                         [barrier, error](const Reply& reply) {
                           if (reply.is_failed()) *error = reply.response.error();
                           barrier->finish_operation();
                         });
    }
    barrier->finish_operation();
  }

  /// Calls `next_step` afterwards. A conflict is an earlier write of the same run.
  void store_spec(void (Submission::*next_step)() = &Submission::list_run) {
    context.metadata_store.compare_and_swap(get_run_spec_key(request.run), std::nullopt,
                                            serialize_spec(request, context.messenger.get_address()),
                                            make_step([this, next_step](MetadataStore::Outcome outcome) {
                                              if (outcome == MetadataStore::Outcome::kUnavailable) {
                                                throw UnavailableError("the metadata store does not answer");
                                              }
                                              (this->*next_step)();
                                            }));
  }

  void list_run() {
    if (context.leadership.find_run(request.run) == nullptr) add_entry();
    confirm_run();
  }

  void add_entry() {
    auto& runs = *context.leadership.edit_state().mutable_runs();
    const auto deleted_count = std::ranges::count_if(runs, &wire::RunEntry::is_deleted);
    if (runs.size() - deleted_count >= kMaxListedRunCount) {
      throw InputError("the cluster already lists {} runs; delete some", kMaxListedRunCount);
    }
    // The parent may have been deleted, and its records removed, since it was checked.
    if (request.fork && context.leadership.find_run(request.fork->ancestors.front()) != nullptr) {
      queue.get_archive(request.fork->ancestors.front());
    }
    if (deleted_count > kMaxDeletedRunCount) forget_deleted_run();
    wire::RunEntry& entry = *runs.Add();
    entry.add_lineage(request.run);
    if (request.fork)
      entry.mutable_lineage()->Add(request.fork->ancestors.begin(), request.fork->ancestors.end());
    entry.set_definition_checksum(compute_definition_checksum(request));
    entry.set_model_version(request.definition.model_version);
    entry.set_world_hash(format_hash(request.definition.world_hash));
    queue.update_runs();
  }

  /// Drops the oldest deleted entry that no fork needs.
  void forget_deleted_run() {
    auto& runs = *context.leadership.edit_state().mutable_runs();
    const auto oldest = std::ranges::find_if(runs, [&](const wire::RunEntry& deleted) {
      return std::ranges::none_of(runs, [&](const wire::RunEntry& entry) {
        return !entry.is_deleted() && std::ranges::count(entry.lineage(), deleted.lineage(0)) != 0;
      });
    });
    if (oldest != runs.end()) runs.erase(oldest);
  }

  void confirm_run() {
    const wire::RunEntry& entry = *context.leadership.find_run(request.run);
    if (entry.is_deleted()) throw InputError("run {:016x} was deleted", request.run);
    if (entry.definition_checksum() != compute_definition_checksum(request))
      throw InputError("run {:016x} exists with another definition", request.run);
    // The second write of the definition covers a metadata store that has lost the first.
    context.leadership.store_state(make_step([this] { store_spec(&Submission::answer_client); }));
  }

  void answer_client() { callback(nullptr, request.run); }
};

}  // namespace

void start_submission(const LeaderContext& context, const Scheduler& scheduler, RunQueue& queue,
                      RunRequest request, Callback<RunId> callback) {
  validate_request(request);
  while (request.run == 0) request.run = context.environment.generate_random();
  const auto submission = std::make_shared<Submission>(context, scheduler, queue);
  submission->world_token = queue.retain_world(format_hash(request.definition.world_hash));
  submission->request = std::move(request);
  submission->callback = std::move(callback);
  context.leadership.find_run(submission->request.run) == nullptr ? submission->check_parent()
                                                                  : submission->confirm_run();
}

}  // namespace throng
