#include "protocol/coordinator/standby/history_follower.h"

#include <algorithm>

#include "protocol/common/inventory_codec.h"

namespace throng {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(500);
constexpr Duration kRequestTimeout = std::chrono::seconds(10);
constexpr size_t kMaxResponseSize = 1 << 20;

}  // namespace

HistoryFollower::HistoryFollower(Environment& environment, const Leadership& leadership, Messenger& messenger,
                                 FileCache& files)
    : environment_(environment),
      leadership_(leadership),
      messenger_(messenger),
      files_(files),
      scheduler_(environment) {
  scheduler_.defer_call([this] { request_batches(); });
}

std::shared_ptr<AssembledHistory> HistoryFollower::take_history(RunId run) {
  return run == run_ ? std::move(history_) : nullptr;
}

void HistoryFollower::request_batches() {
  const wire::ClusterState& state = leadership_.get_state();
  const auto running = std::ranges::find_if(state.runs(), is_running);
  if (const RunId run = running == state.runs().end() ? 0 : running->lineage(0);
      std::exchange(run_, run) != run) {
    world_.reset();
    history_.reset();
  }
  if (run_ == 0 || state.leader_url().empty() || state.leader_address() == messenger_.get_address())
    return scheduler_.start_timer(kPollInterval, [this] { request_batches(); });
  if (!history_) {
    history_ = std::make_shared<AssembledHistory>();
    files_.load_file(parse_hash(running->world_hash()), {state.leader_address()}, false,
                     scheduler_.guard_callback([this, run = run_](const FileCache::FileResult& world) {
                       if (run == run_) world_ = world.value;
                     }));
  }
  wire::Envelope envelope;
  wire::FollowRequest& request = *envelope.mutable_follow_request();
  request.set_run(run_);
  request.set_batch_count(history_->batches.get_size());
  request.set_prefix_checksum(history_->batches.get_prefix_checksum(request.batch_count()));
  messenger_.start_call(state.leader_address(), Channel::kBulk, std::move(envelope), nullptr, kRequestTimeout,
                        scheduler_.guard_callback([this](const Reply& reply) {
                          scheduler_.start_timer(accept_batches(reply) ? Duration() : kPollInterval,
                                                 [this] { request_batches(); });
                        }));
}

bool HistoryFollower::accept_batches(const Reply& reply) {
  if (reply.is_failed() || !history_) return false;
  try {
    const auto answer = parse_message<wire::FollowedBatches>(*reply.payload);
    if (answer.checksum() != sum_checksums(answer.batches())) return false;
    if (answer.is_from_start()) *history_ = {};
    for (const std::string& batch : answer.batches()) history_->add_batch(view_as_bytes(batch));
  } catch (const CorruptDataError&) {
    history_.reset();
    return false;
  }
  move_to_files(environment_, files_.get_directory(), history_->batches.take_full_chunks());
  move_to_files(environment_, files_.get_directory(), history_->history.take_full_chunks());
  return reply.payload->size() >= kMaxResponseSize;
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
