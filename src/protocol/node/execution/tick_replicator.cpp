#include "protocol/node/execution/tick_replicator.h"

#include "entity/congestion_schedule.h"
#include "protocol/common/group_interval.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

/// The leader detects a replica that does not answer; this timeout only releases the call.
constexpr Duration kReplicaTimeout = 10min;

constexpr uint64_t kMaxGroupSize = 1 << 20;

SharedBytes join_frames(const std::vector<SharedBytes>& frames) {
  if (frames.size() == 1) return frames.front();
  Bytes joined;
  for (const SharedBytes& frame : frames) append_bytes(joined, *frame);
  return share_bytes(std::move(joined));
}

}  // namespace

EncodedTick encode_tick(const FrameHeader& header, ShardOutput& output) {
  EncodedTick encoded;
  uint64_t stored_bytes = 0;
  for (const ReplicaRecords& frame : output.frames) {
    encoded.frames.emplace_back(frame.replica, share_bytes(encode_frame(header, frame.records)));
    stored_bytes += encoded.frames.back().second->size();
  }
  encoded.share = {{header.tick,
                    {},
                    output.state,
                    output.tally,
                    output.candidate_count,
                    output.ghost_count,
                    output.ghost_bytes,
                    stored_bytes},
                   output.region_count,
                   output.region_key_hash};
  if (header.tick > 0 && is_congestion_sample_due(header.tick - 1))
    encoded.congestion_sums = output.congestion_sums.encode_sums();
  return encoded;
}

TickReplicator::TickReplicator(const NodeContext& context, RunId run,
                               const std::map<NodeId, Address>& addresses)
    : context_(context),
      run_(run),
      addresses_(addresses),
      sends_(context.environment, {}, [this] { send_group(); }),
      scheduler_(context.environment) {}

void TickReplicator::add_tick(Tick tick, EncodedTick encoded, bool is_urgent) {
  if (encoded.congestion_sums) {
    wire::CongestionSums& sums = congestion_sums_.emplace_back();
    sums.set_table_index(count_stored_tables(tick) - 1);
    *sums.mutable_sums() = view_as_text(*encoded.congestion_sums);
    context_.request_heartbeat();
  }
  if (groups_.empty() || groups_.back().is_sent) groups_.push_back({tick});
  TickGroup& group = groups_.back();
  group.shares.push_back(std::move(encoded.share));
  if (!encoded.load_report.empty()) group.load_reports.push_back(std::move(encoded.load_report));
  for (auto& [replica, frame] : encoded.frames) {
    group.byte_count += frame->size();
    group.frames[replica].push_back(std::move(frame));
  }
  if (is_urgent || group.byte_count >= kMaxGroupSize) return send_group();
  sends_.set_interval(get_group_interval(addresses_.size()));
  sends_.request_call();
}

void TickReplicator::send_group() {
  if (groups_.empty() || groups_.back().is_sent) return;
  TickGroup& group = groups_.back();
  group.is_sent = true;
  for (const auto& [replica, frames] : std::exchange(group.frames, {})) {
    const SharedBytes bytes = join_frames(frames);
    group.awaited_nodes.insert({context_.node, replica});
    context_.writer.write_frames(run_, bytes,
                                 scheduler_.guard_callback([this, &group](const std::string& error) {
                                   acknowledge_write(group, context_.node, error);
                                 }));
    wire::Envelope request;
    request.set_store_frames_run(run_);
    request.set_receiver_node(replica);
    context_.messenger.start_call(
        addresses_.at(replica), Channel::kBulk, std::move(request), bytes, kReplicaTimeout,
        scheduler_.guard_callback([this, &group, node = replica](const Reply& reply) {
          acknowledge_write(group, node, reply.response.error());
        }));
  }
  if (groups_.front().is_durable()) context_.request_heartbeat();
}

void TickReplicator::acknowledge_write(TickGroup& group, NodeId node, const std::string& error) {
  if (error.empty()) {
    group.awaited_nodes.erase(group.awaited_nodes.find(node));
  } else {
    failed_nodes_.push_back(node);
  }
  if (!error.empty() || groups_.front().is_durable()) context_.request_heartbeat();
}

void TickReplicator::take_progress(wire::Progress& progress) {
  std::vector<TickShare> shares;
  for (; !groups_.empty() && groups_.front().is_durable(); groups_.pop_front()) {
    std::ranges::move(groups_.front().shares, std::back_inserter(shares));
    for (const Bytes& report : groups_.front().load_reports)
      progress.mutable_reports()->add_load_reports(report.data(), report.size());
  }
  if (!shares.empty())
    *progress.mutable_reports()->mutable_tick_shares() = view_as_text(encode_tick_shares(shares));
  for (wire::CongestionSums& sums : std::exchange(congestion_sums_, {}))
    *progress.mutable_reports()->add_congestion_sums() = std::move(sums);
  for (const NodeId node : std::exchange(failed_nodes_, {})) progress.add_disconnected_peers(node);
  progress.set_durable_tick_count(groups_.empty() ? progress.computed_tick_count()
                                                  : groups_.front().first_tick);
  for (const TickGroup& group : groups_)
    progress.set_pending_bytes(progress.pending_bytes() + group.byte_count);
  if (groups_.empty()) return;
  for (const NodeId node : groups_.front().awaited_nodes) {
    if (node != context_.node) progress.add_awaited_replicas(node);
  }
}

}  // namespace throng
