#include "protocol/coordinator/archive/upload_receiver.h"

#include "partition/replicas.h"

namespace throng {
namespace {

constexpr Duration kUploadStoreTimeout = std::chrono::seconds(30);
constexpr Duration kUploadCommitPollInterval = std::chrono::milliseconds(5);

/// The client still has the records, so an upload fails rather than use a node that may be stopped.
std::vector<PlannerNode> list_upload_nodes(const Membership& membership) {
  return membership.get_failure_domains().apply_zones(membership.list_placement_nodes(
      [&](NodeId node) { return !membership.find_member(node)->is_draining; }));
}

}  // namespace

UploadReceiver::UploadReceiver(Environment& environment, const NodeClient& node_client, RunId run,
                               Generation generation, Committer& committer, Repairer& repairer)
    : node_client_(node_client),
      run_(run),
      generation_(generation),
      committer_(committer),
      repairer_(repairer),
      audit_(run, generation, committer.get_durable_tick_count()),
      scheduler_(environment) {
  committer.begin_generation(generation);
  const std::vector<PlannerNode> nodes = list_upload_nodes(node_client.get_membership());
  if (nodes.empty()) {
    error_ = "an upload needs working nodes on two hosts, which are neither leaving nor draining";
    return;
  }
  node_table_ = NodeTable(nodes);
  replica_indices_ = assign_replicas(node_table_.get_domains(), std::vector(nodes.size(), kNoIndex),
                                     std::vector(nodes.size(), true));
}

const std::array<PlannerNode, 2>& UploadReceiver::get_holders(NodeId owner) {
  if (const auto entry = holders_.find(owner); entry != holders_.end()) return entry->second;
  const std::vector<PlannerNode>& nodes = node_table_.get_nodes();
  const size_t index = (run_ % nodes.size() + holders_.size()) % nodes.size();
  const auto& holders = holders_[owner] = {nodes[index], nodes[replica_indices_[index]]};
  for (const PlannerNode& node : holders)
    sessions_.try_emplace(node.id, node_client_.get_membership().find_member(node.id)->session);
  return holders;
}

void UploadReceiver::check_holders() const {
  const Membership& membership = node_client_.get_membership();
  const std::vector<PlannerNode> nodes = list_upload_nodes(membership);
  for (const auto& [id, session] : sessions_) {
    const auto node = std::ranges::lower_bound(nodes, id, {}, &PlannerNode::id);
    if (node == nodes.end() || node->id != id || membership.find_member(id)->session != session ||
        node->host != node_table_.get_nodes()[node_table_.find_index(id)].host)
      throw UnavailableError("node {} has failed or is draining, and stores no further records", id);
  }
  std::vector<RegionPlacement> placements;
  for (const auto& [owner, holders] : holders_)
    placements.push_back({.owner = holders[0].id, .replica = holders[1].id});
  if (!membership.are_holders_separated(placements) && membership.get_failure_domains().are_separated(nodes))
    throw UnavailableError("the zones have changed, so that both copies of a region would be in one");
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
    const std::array<PlannerNode, 2>& holders = get_holders(owner);
    check_holders();
    for (const PlannerNode& node : holders) {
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
    check_holders();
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
    is_committing_ = true;
    await_commit(callback);
  });
}

void UploadReceiver::await_commit(const Callback<>& callback) {
  if (committer_.describe_wait())
    return scheduler_.start_timer(kUploadCommitPollInterval, [this, callback] { await_commit(callback); });
  is_committing_ = false;
  // A holder may have failed between its acknowledgement and the commit, unnoticed by that failure's audit.
  repairer_.request_audit();
  callback(nullptr);
}

}  // namespace throng
