#include "protocol/coordinator/archive/upload_receiver.h"

#include "protocol/coordinator/cluster/target_chooser.h"

namespace throng {
namespace {

constexpr Duration kUploadStoreTimeout = std::chrono::seconds(30);
constexpr Duration kUploadCommitPollInterval = std::chrono::milliseconds(5);

}  // namespace

UploadReceiver::UploadReceiver(Environment& environment, const NodeClient& node_client, RunId run,
                               Generation generation, Committer& committer, Repairer& repairer)
    : node_client_(node_client),
      run_(run),
      generation_(generation),
      committer_(committer),
      repairer_(repairer),
      nodes_(node_client.get_membership().list_placement_nodes()),
      audit_(run, generation, committer.get_durable_tick_count()),
      scheduler_(environment) {
  committer.begin_generation(generation);
  if (nodes_.empty()) error_ = "storing a run needs working nodes on two hosts";
}

const std::array<PlannerNode, 2>& UploadReceiver::get_holders(NodeId owner) {
  if (const auto entry = holders_.find(owner); entry != holders_.end()) return entry->second;
  const PlannerNode& first = nodes_[(run_ % nodes_.size() + holders_.size()) % nodes_.size()];
  const NodeId replica = TargetChooser(nodes_).choose_targets({&first.id, 1}, mix_bits(run_ + owner)).at(0);
  const PlannerNode& second = *std::ranges::find(nodes_, replica, &PlannerNode::id);
  THRONG_CHECK(first.host != second.host);
  return holders_[owner] = {first, second};
}

void UploadReceiver::run_step(const std::function<void()>& step) {
  if (!error_.empty()) throw UnavailableError("the upload has failed: {}", error_);
  try {
    step();
  } catch (const CorruptDataError& error) {
    error_ = error.what();
    throw InputError("the uploaded run is invalid: {}", error_);
  } catch (const std::exception& error) {
    error_ = error.what();
    throw;
  }
}

void UploadReceiver::store_frames(NodeId owner, const SharedBytes& frames, const Callback<>& callback) {
  run_step([&] {
    audit_.add_frames(owner, *frames);
    const auto pending_count = std::make_shared<int>(2);
    for (const PlannerNode& node : get_holders(owner)) {
      wire::Envelope request;
      request.set_store_frames_run(run_);
      ++pending_store_count_;
      node_client_.start_call(
          node.id, Channel::kBulk, std::move(request), frames, kUploadStoreTimeout,
          scheduler_.guard_callback([this, id = node.id, pending_count, callback](const Reply& reply) {
            --pending_store_count_;
            if (reply.is_failed())
              error_ = fmt::format("node {} cannot store records: {}", id, reply.response.error());
            if (--*pending_count > 0) return;
            callback(error_.empty() ? nullptr : std::make_exception_ptr(UnavailableError("{}", error_)));
          }));
    }
  });
}

void UploadReceiver::commit_batch(HistoryBatch batch, const Callback<>& callback) {
  run_step([&] {
    if (pending_store_count_ > 0 || committer_.get_history().is_finished() || committer_.describe_wait())
      throw UnavailableError("the run's previous records or ticks are still being stored, or it is finished");
    audit_.verify_batch(batch);
    const History& history = committer_.get_history();
    for (const TickSummary& summary : batch.ticks) {
      if (summary.tick < history.get_known_tick_count() &&
          summary.state != history.get_summary(summary.tick).state)
        throw CorruptDataError("tick {} has another digest than in an earlier upload", summary.tick);
    }
    for (Layout& layout : batch.layouts) {
      layout.hosts.clear();
      for (RegionPlacement& region : layout.regions) {
        const auto& [owner, replica] = get_holders(region.owner);
        std::tie(region.owner, region.replica) = std::tie(owner.id, replica.id);
        layout.hosts.insert({{owner.id, owner.host}, {replica.id, replica.host}});
      }
    }
    batch.retention.thinned_tick_count =
        std::max(batch.retention.thinned_tick_count, committer_.get_retention().thinned_tick_count);
    if (const Retention& stored = committer_.get_retention();
        history.get_known_tick_count() > 0 && stored.interval_ticks != batch.retention.interval_ticks)
      throw CorruptDataError("the retention interval is {}, expected {}", batch.retention.interval_ticks,
                             stored.interval_ticks);
    committer_.set_retention(batch.retention);
    committer_.edit_counters() = batch.counters;
    auto layout = batch.layouts.begin();
    for (TickSummary& summary : batch.ticks) {
      const bool has_layout = layout != batch.layouts.end() && layout->first_tick == summary.tick;
      committer_.add_tick(std::move(summary),
                          has_layout ? std::optional(std::move(*layout++)) : std::nullopt);
    }
    if (batch.final_tick) committer_.set_final_tick(*batch.final_tick);
    await_commit(callback);
  });
}

void UploadReceiver::await_commit(const Callback<>& callback) {
  if (committer_.describe_wait())
    return scheduler_.start_timer(kUploadCommitPollInterval, [this, callback] { await_commit(callback); });
  // A holder may have failed between its acknowledgement and the commit, unnoticed by that failure's audit.
  repairer_.request_audit();
  callback(nullptr);
}

}  // namespace throng
