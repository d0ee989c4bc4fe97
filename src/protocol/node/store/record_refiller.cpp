#include "protocol/node/store/record_refiller.h"

namespace throng {
namespace {

constexpr Duration kRefillFetchTimeout = std::chrono::seconds(30);
/// Leaves the node's link to the running run.
constexpr int kMaxPendingFetchCount = 4;

}  // namespace

struct RecordRefiller::Refill {
  wire::RefillRequest request;
  RunDefinition definition;
  Messenger::Responder responder;
  std::shared_ptr<const Model> model;
  /// Only without a model.
  SharedFile world;
  int sent_fetch_count = 0;
  std::vector<wire::FetchedFrames> fetched;
  bool has_failed = false;
  bool is_cancelled = false;
  std::optional<RegionReplay> replay;

  /// Returns whether the replay is finished.
  bool advance_replay(ThreadPool& pool) {
    if (!model) model = std::make_shared<const Model>(view_world(world), definition);
    replay ? replay->compute_tick(pool) : void(replay.emplace(model, request, std::exchange(fetched, {})));
    return replay->is_finished();
  }
};

void RecordRefiller::start_refill(const wire::Envelope& envelope, std::shared_ptr<const Model> recent_model) {
  const auto refill = std::make_shared<Refill>(
      Refill{envelope.refill_request(), parse_run_definition(envelope.refill_request().definition()),
             messenger_.make_responder(envelope, Channel::kControl)});
  if (refill->definition.model_version != kModelVersion)
    return refill->responder.send_status("the node has another model version");
  std::erase_if(refills_, [](const std::weak_ptr<Refill>& earlier) { return earlier.expired(); });
  refills_.push_back(refill);
  if (recent_model && recent_model->get_definition() == refill->definition) {
    refill->model = std::move(recent_model);
    return fetch_frames(refill);
  }
  files_.load_file(refill->definition.world_hash, {envelope.sender()}, false,
                   scheduler_.guard_callback([this, refill](const FileCache::FileResult& world) {
                     refill->world = world.value;
                     world.value ? fetch_frames(refill) : refill->responder.send_status(world.error);
                   }));
}

void RecordRefiller::cancel_refills(RunId run) {
  for (const std::weak_ptr<Refill>& entry : refills_) {
    if (const auto refill = entry.lock(); refill && refill->request.run() == run) refill->is_cancelled = true;
  }
}

void RecordRefiller::fetch_frames(const std::shared_ptr<Refill>& refill) {
  const auto& fetches = refill->request.fetches();
  if (std::ssize(refill->fetched) == fetches.size()) return compute_tick(refill);
  while (refill->sent_fetch_count < fetches.size() &&
         refill->sent_fetch_count < std::ssize(refill->fetched) + kMaxPendingFetchCount)
    start_fetch(refill, refill->sent_fetch_count++, scheduler_.get_time() + kRefillFetchTimeout, true);
}

void RecordRefiller::start_fetch(const std::shared_ptr<Refill>& refill, int index, Time deadline,
                                 bool may_retry) {
  const wire::RefillRequest::Fetch& fetch = refill->request.fetches(index);
  wire::Envelope envelope;
  *envelope.mutable_frames_request() = fetch.request();
  const auto accept_reply = [=, this](const Reply& reply) {
    if (refill->has_failed) return;
    std::optional<wire::FetchedFrames> answer = parse_reply<wire::FetchedFrames>(reply);
    // Refills follow the loss of machines, so the first use of a stream often finds it stale.
    if (!answer && may_retry && scheduler_.get_time() < deadline)
      return start_fetch(refill, index, deadline, false);
    refill->has_failed = !answer;
    if (!answer) return refill->responder.send_status("cannot fetch records: " + reply.response.error());
    refill->fetched.push_back(std::move(*answer));
    fetch_frames(refill);
  };
  messenger_.start_call(fetch.address(), Channel::kBulk, std::move(envelope), nullptr,
                        deadline - scheduler_.get_time(), scheduler_.guard_callback(accept_reply));
}

void RecordRefiller::compute_tick(const std::shared_ptr<Refill>& refill) {
  if (refill->is_cancelled) return refill->responder.send_status("the refill was cancelled");
  scheduler_.run_task(
      Executor::kRead,
      [refill, &environment = environment_] {
        return refill->advance_replay(environment.get_executor_pool(Executor::kRead));
      },
      [this, refill](const TaskResult<bool>& is_finished) {
        if (!is_finished.error.empty()) return refill->responder.send_status(is_finished.error);
        if (!is_finished.value) return compute_tick(refill);
        writer_.write_frames(
            refill->request.run(), share_bytes(refill->replay->take_frames()),
            [responder = refill->responder](const std::string& error) { responder.send_status(error); });
      });
}

}  // namespace throng
