#include "protocol/coordinator/archive/upload_receiver.h"

#include "partition/replicas.h"

namespace throng {
namespace {

constexpr Duration kUploadStoreTimeout = std::chrono::seconds(30);
constexpr Duration kUploadCommitPollInterval = std::chrono::milliseconds(5);

void await_upload_audit(Repairer& repairer, Scheduler& scheduler, uint64_t audit_number,
                        const std::function<void(Tick)>& callback) {
  if (repairer.get_audit_number() < audit_number) {
    return scheduler.start_timer(kUploadCommitPollInterval, [&repairer, &scheduler, audit_number, callback] {
      await_upload_audit(repairer, scheduler, audit_number, callback);
    });
  }
  const std::vector<TickRange>& lost_ticks = repairer.get_audit().lost_ticks;
  callback(lost_ticks.empty() ? kNoTick : lost_ticks.front().first_tick);
}

/// Moves the last tick of `batch`, and a layout that starts at it, to the result.
HistoryBatch split_final_tick(HistoryBatch& batch) {
  HistoryBatch final_batch{.ticks = {std::move(batch.ticks.back())},
                           .final_tick = std::exchange(batch.final_tick, std::nullopt)};
  batch.ticks.pop_back();
  if (batch.layouts.back().first_tick == final_batch.final_tick) {
    final_batch.layouts.push_back(std::move(batch.layouts.back()));
    batch.layouts.pop_back();
  }
  return final_batch;
}

}  // namespace

std::vector<PlannerNode> list_upload_nodes(const Membership& membership) {
  return membership.get_failure_domains().apply_zones(membership.list_placement_nodes(
      [&](NodeId node) { return !membership.find_member(node)->is_draining; }));
}

void find_first_lost_tick(Repairer& repairer, Scheduler& scheduler,
                          const std::function<void(Tick)>& callback) {
  await_upload_audit(repairer, scheduler, repairer.request_prompt_audit(), callback);
}

UploadReceiver::UploadReceiver(Environment& environment, const NodeClient& node_client, RunId run,
                               Generation generation, Tick first_tick, Committer& committer,
                               Repairer& repairer, std::function<bool()> is_cancelled)
    : node_client_(node_client),
      run_(run),
      generation_(generation),
      committer_(committer),
      repairer_(repairer),
      is_cancelled_(std::move(is_cancelled)),
      audit_(run, generation, first_tick),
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

bool UploadReceiver::needs_node(NodeId node) const {
  return is_committing_ && sessions_.contains(node) &&
         !(committer_.awaits_second_host() && may_be_released(node));
}

bool UploadReceiver::may_be_released(NodeId node) const {
  return has_awaited_second_host_ && node_client_.get_membership().find_member(node)->is_leaving;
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
    if (pending_store_count_ > 0 || is_committing_ || committer_.get_history().is_finished() ||
        committer_.describe_wait())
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
    is_committing_ = true;
    if (!batch.final_tick) {
      add_ticks(std::move(batch));
      return await_commit([this, callback] { finish_commit(callback); });
    }
    // A finished run takes no further frames, so the audit precedes its final tick.
    const HistoryBatch final_batch = split_final_tick(batch);
    add_ticks(std::move(batch));
    await_commit([this, final_batch, callback] { commit_final_tick(final_batch, callback); });
  });
}

void UploadReceiver::add_ticks(HistoryBatch batch) {
  auto layout = batch.layouts.begin();
  for (TickSummary& summary : batch.ticks) {
    const bool has_layout = layout != batch.layouts.end() && layout->first_tick == summary.tick;
    committer_.add_tick(std::move(summary), has_layout ? std::optional(std::move(*layout++)) : std::nullopt);
  }
  if (batch.final_tick) committer_.set_final_tick(*batch.final_tick);
}

void UploadReceiver::commit_final_tick(HistoryBatch batch, const Callback<>& callback) {
  find_first_lost_tick(repairer_, scheduler_, [this, batch = std::move(batch), callback](Tick lost_tick) {
    try {
      run_step([&] {
        if (is_cancelled_()) throw UnavailableError("the run has been cancelled");
        if (lost_tick != kNoTick) throw UnavailableError("tick {} has no reachable copy", lost_tick);
        // The audit has omitted the final tick. A leaving holder waits for its commit, unless it is released.
        for (const auto& [id, session] : sessions_) {
          const Member* const member = node_client_.get_membership().find_member(id);
          if (!member->is_reachable || member->session != session || may_be_released(id))
            throw UnavailableError("node {} has failed or is leaving", id);
        }
      });
    } catch (const UnavailableError&) {
      is_committing_ = false;
      return callback(std::current_exception());
    }
    add_ticks(batch);
    await_commit([this, callback] { finish_commit(callback); });
  });
}

void UploadReceiver::await_commit(const std::function<void()>& callback) {
  if (!committer_.describe_wait()) return callback();
  has_awaited_second_host_ |= committer_.awaits_second_host();
  scheduler_.start_timer(kUploadCommitPollInterval, [this, callback] { await_commit(callback); });
}

void UploadReceiver::finish_commit(const Callback<>& callback) {
  is_committing_ = false;
  // A holder may have failed between its acknowledgement and the commit, unnoticed by that failure's audit.
  repairer_.request_audit();
  callback(nullptr);
}

}  // namespace throng
