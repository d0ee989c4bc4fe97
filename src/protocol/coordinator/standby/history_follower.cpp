#include "protocol/coordinator/standby/history_follower.h"

#include <algorithm>

#include "protocol/common/inventory_codec.h"

namespace throng {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(500);
constexpr Duration kRequestTimeout = std::chrono::seconds(10);
constexpr size_t kMaxResponseSize = 1 << 20;
/// Each costs the leader a copy of its history, and the standby its disk space and a world.
constexpr size_t kMaxFollowedRunCount = 4;

}  // namespace

HistoryFollower::HistoryFollower(Environment& environment, const Leadership& leadership, Messenger& messenger,
                                 FileCache& files)
    : environment_(environment),
      leadership_(leadership),
      messenger_(messenger),
      files_(files),
      scheduler_(environment) {
  scheduler_.defer_call([this] { poll_runs(); });
}

std::shared_ptr<AssembledHistory> HistoryFollower::take_history(RunId run) {
  const auto followed = runs_.find(run);
  return followed != runs_.end() ? std::move(followed->second.history) : nullptr;
}

bool HistoryFollower::has_other_leader() const {
  const wire::ClusterState& state = leadership_.get_state();
  return !state.leader_url().empty() && state.leader_address() != messenger_.get_address();
}

void HistoryFollower::poll_runs() {
  scheduler_.start_timer(kPollInterval, [this] { poll_runs(); });
  const wire::ClusterState& state = leadership_.get_state();
  std::map<RunId, FollowedRun> previous_runs = std::exchange(runs_, {});
  for (const wire::RunEntry& entry : state.runs()) {
    if (!is_running(entry) || runs_.size() == kMaxFollowedRunCount) continue;
    const RunId run = entry.lineage(0);
    FollowedRun& followed = runs_[run] = std::move(previous_runs[run]);
    if (!has_other_leader() || followed.is_requesting) continue;
    if (!followed.history) {
      followed.history = std::make_shared<AssembledHistory>();
      files_.load_file(parse_hash(entry.world_hash()), {state.leader_address()}, false,
                       scheduler_.guard_callback([this, run](const FileCache::FileResult& world) {
                         if (runs_.contains(run)) runs_.at(run).world = world.value;
                       }));
    }
    request_batches(run);
  }
}

void HistoryFollower::request_batches(RunId run) {
  FollowedRun& followed = runs_.at(run);
  followed.is_requesting = true;
  wire::Envelope envelope;
  wire::FollowRequest& request = *envelope.mutable_follow_request();
  request.set_run(run);
  request.set_batch_count(followed.history->batches.get_size());
  request.set_prefix_checksum(followed.history->batches.get_prefix_checksum(request.batch_count()));
  const auto accept_reply = [this, run, history = std::weak_ptr(followed.history)](const Reply& reply) {
    const auto entry = runs_.find(run);
    if (entry == runs_.end()) return;
    entry->second.is_requesting = false;
    // The reply continues only the history that was followed at its request.
    if (entry->second.history && entry->second.history == history.lock() &&
        accept_batches(reply, entry->second.history))
      request_batches(run);
  };
  messenger_.start_call(leadership_.get_state().leader_address(), Channel::kBulk, std::move(envelope),
                        nullptr, kRequestTimeout, scheduler_.guard_callback(accept_reply));
}

bool HistoryFollower::accept_batches(const Reply& reply, std::shared_ptr<AssembledHistory>& history) {
  if (reply.is_failed()) return false;
  try {
    const auto answer = parse_message<wire::FollowedBatches>(*reply.payload);
    if (answer.checksum() != sum_checksums(answer.batches())) return false;
    if (answer.is_from_start()) *history = {};
    for (const std::string& batch : answer.batches()) history->add_batch(view_as_bytes(batch));
  } catch (const CorruptDataError&) {
    history.reset();
    return false;
  }
  move_to_files(environment_, files_.get_directory(), history->batches.take_full_chunks());
  move_to_files(environment_, files_.get_directory(), history->history.take_full_chunks());
  return reply.payload->size() >= kMaxResponseSize && has_other_leader();
}

void send_batches(const BatchList& batches, size_t durable_count, const wire::FollowRequest& request,
                  const Messenger::Responder& responder) {
  wire::FollowedBatches answer;
  answer.set_is_from_start(request.batch_count() > batches.get_size() ||
                           request.prefix_checksum() != batches.get_prefix_checksum(request.batch_count()));
  size_t size = 0;
  for (size_t index = answer.is_from_start() ? 0 : request.batch_count();
       index < durable_count && size < kMaxResponseSize; ++index) {
    const MappedBytes payload = batches.get_payload(index);
    answer.add_batches(payload.bytes.data(), payload.bytes.size());
    size += payload.bytes.size();
  }
  answer.set_checksum(sum_checksums(answer.batches()));
  responder.send_response({}, share_bytes(serialize_message(answer)));
}

}  // namespace throng
