#include "protocol/coordinator/term/run_scheduler.h"

#include <spdlog/spdlog.h>

#include <ranges>

namespace throng {
namespace {

bool span_two_hosts(std::span<const PlannerNode> nodes) {
  return std::ranges::any_of(nodes, [&](const PlannerNode& node) { return node.host != nodes.front().host; });
}

std::string make_group_key(const RunArchive& archive) {
  return fmt::format("{} {} {}", archive.get_entry().world_hash(), archive.get_definition().last_tick,
                     archive.get_spec().ticks_per_second());
}

/// Describes the tick from which the run would continue.
void update_demand(RunArchive& archive, RunDemand& demand) {
  const Tick tick_count = archive.get_committer().get_durable_tick_count();
  if (tick_count == 0) return;
  demand.agent_count = archive.get_history().get_summary(tick_count - 1).state.agent_count;
  demand.preferred_nodes.clear();
  for (const auto& [node, host] : archive.get_history().get_layout(tick_count - 1).hosts)
    demand.preferred_nodes.insert(node);
}

}  // namespace

RunScheduler::RunScheduler(Environment& environment, NodeClient& node_client, const RunArchives& all_archives,
                           Tick max_rollback_tick_count, EndHandler handle_end)
    : environment_(environment),
      node_client_(node_client),
      all_archives_(all_archives),
      max_rollback_tick_count_(max_rollback_tick_count),
      handle_end_(std::move(handle_end)),
      update_time_(environment.get_time()),
      own_cpu_seconds_(environment.get_process_cpu_seconds()) {}

void RunScheduler::schedule_runs(std::span<RunArchive* const> archives) {
  distribute_cpu_time();
  const Membership& membership = node_client_.get_membership();
  std::vector<RunDemand> demands;
  for (RunArchive* const archive : archives) {
    const RunId run = archive->get_run();
    const bool is_new = !runs_.contains(run);
    if (is_new)
      runs_.emplace(run, ScheduledRun{archive, {run}, CrashGuard(node_client_.edit_membership(), run)});
    ScheduledRun& scheduled = runs_.at(run);
    if (is_new) {
      scheduled.demand.group = make_group_key(*archive);
      scheduled.demand.priority = archive->get_spec().priority();
      if (is_fine_partition(archive->get_spec().split_threshold()))
        scheduled.demand.useful_node_count = kNoIndex;
      update_demand(*archive, scheduled.demand);
    }
    if (const GenerationController* const controller = scheduled.get_controller();
        controller != nullptr && controller->has_committed_tick()) {
      scheduled.demand.agent_count = controller->get_agent_count();
      if (const size_t count = controller->get_balance().useful_node_count; count != 0)
        scheduled.demand.useful_node_count = count;
    }
    scheduled.demand.committed_tick_count = archive->get_committer().get_durable_tick_count();
    scheduled.demand.is_recomputation = get_run_state(archive->get_entry()) > RunState::kRunning;
    if (scheduled.driver ? !scheduled.driver->needs_nodes() : awaits_registrations(*archive)) continue;
    scheduled.demand.excluded_nodes.clear();
    for (const auto& [node, reason] : membership.list_exclusions(run))
      scheduled.demand.excluded_nodes.insert(node);
    if (!scheduled.demand.excluded_nodes.empty()) {
      std::vector<PlannerNode> nodes = membership.list_placement_nodes();
      std::erase_if(
          nodes, [&](const PlannerNode& node) { return scheduled.demand.excluded_nodes.contains(node.id); });
      if (!span_two_hosts(nodes)) continue;
    }
    demands.push_back(scheduled.demand);
    if (GenerationController* const controller = scheduled.get_controller())
      demands.back().held_nodes = controller->list_needed_nodes();
  }
  const uint64_t version = node_client_.get_membership().get_version();
  const bool have_members_changed = std::exchange(membership_version_, version) != version;
  if (have_members_changed) placement_nodes_ = membership.list_placement_nodes();
  const Time now = environment_.get_time();
  allocator_.update_allocation(demands, placement_nodes_, now - std::exchange(update_time_, now));
  for (auto& [run, scheduled] : runs_) apply_allocation(run, scheduled, have_members_changed);
}

bool RunScheduler::awaits_registrations(const RunArchive& archive) {
  return get_run_state(archive.get_entry()) == RunState::kQueued &&
         archive.get_history().get_known_tick_count() <= archive.get_spec().shared_tick_count() &&
         archive.get_spec().min_node_count() > 0 && !archive.get_entry().is_min_node_count_reached();
}

void RunScheduler::apply_allocation(RunId run, ScheduledRun& scheduled, bool have_members_changed) {
  RunArchive& archive = *scheduled.archive;
  const auto allocation = allocator_.get_allocation().find(run);
  const bool is_admitted = allocation != allocator_.get_allocation().end();
  if (!is_admitted && scheduled.driver && scheduled.driver->needs_nodes()) {
    spdlog::info("run {:016x} waits for nodes", run);
    scheduled.driver->check_crashes();
    scheduled.driver.reset();
    update_demand(archive, scheduled.demand);
  }
  (is_admitted || scheduled.driver) ? archive.get_source().request_world()
                                    : archive.get_source().release_world();
  const std::set<NodeId> no_nodes;
  const std::set<NodeId>& nodes = is_admitted ? allocation->second : no_nodes;
  const bool have_nodes_changed = scheduled.nodes != nodes;
  if (have_nodes_changed) {
    if (!nodes.empty()) spdlog::info("run {:016x} has {} nodes", run, nodes.size());
    scheduled.nodes = nodes;
  }
  if (is_admitted && !scheduled.driver && archive.get_world()) {
    if (archive.get_committer().get_durable_tick_count() == 0)
      scheduled.demand.agent_count =
          parse_catalog_header(archive.get_world()->get_catalog_bytes()).count_agents();
    scheduled.driver = std::make_unique<RunDriver>(
        environment_, node_client_, archive, scheduled.nodes, scheduled.crash_guard, max_rollback_tick_count_,
        [this, run](const std::string& error) { handle_end_(run, error); });
  }
  if (GenerationController* const controller = scheduled.get_controller())
    controller->update_participants(have_members_changed || have_nodes_changed);
  if (scheduled.driver) scheduled.driver->advance_run();
}

void RunScheduler::distribute_cpu_time() {
  std::map<Generation, RunCounters*> counters;
  for (const auto& [run, scheduled] : runs_) {
    if (const GenerationController* const controller = scheduled.get_controller())
      counters[controller->get_generation()] = &scheduled.archive->get_committer().edit_counters();
  }
  const double own_seconds = environment_.get_process_cpu_seconds();
  double shared_seconds = own_seconds - std::exchange(own_cpu_seconds_, own_seconds);
  for (const auto& [id, member] : node_client_.get_membership().get_members()) {
    double& previous = node_cpu_seconds_.try_emplace(id, member.total_cpu_seconds).first->second;
    (counters.contains(member.generation) ? counters.at(member.generation)->cpu_seconds : shared_seconds) +=
        member.total_cpu_seconds - std::exchange(previous, member.total_cpu_seconds);
  }
  auto driven_runs = runs_ | std::views::values | std::views::filter([](const ScheduledRun& scheduled) {
                       return scheduled.driver != nullptr;
                     });
  const auto driven_count = static_cast<double>(std::ranges::distance(driven_runs));
  for (const ScheduledRun& scheduled : driven_runs)
    scheduled.archive->get_committer().edit_counters().cpu_seconds += shared_seconds / driven_count;
}

void RunScheduler::stop_run(RunId run) {
  if (const auto entry = runs_.extract(run)) entry.mapped().archive->get_source().release_world();
}

const RunScheduler::ScheduledRun* RunScheduler::find_node_run(NodeId node) const {
  const Member* const member = node_client_.get_membership().find_member(node);
  if (member == nullptr || member->generation == 0) return nullptr;
  for (const auto& [run, scheduled] : runs_) {
    const GenerationController* const controller = scheduled.get_controller();
    if (controller != nullptr && controller->get_generation() == member->generation) return &scheduled;
  }
  return nullptr;
}

void RunScheduler::handle_progress(NodeId node, wire::Progress& progress) {
  if (const ScheduledRun* const scheduled = find_node_run(node))
    scheduled->get_controller()->handle_progress(node, progress);
}

bool RunScheduler::needs_node(NodeId node) const {
  const ScheduledRun* const scheduled = find_node_run(node);
  return (scheduled != nullptr && scheduled->get_controller()->needs_node(node)) ||
         std::ranges::any_of(all_archives_,
                             [node](const auto& entry) { return entry.second->does_upload_need_node(node); });
}

void RunScheduler::describe_run(RunStatus& status) const {
  const auto entry = runs_.find(status.run);
  if (entry == runs_.end()) return;
  if (entry->second.driver) {
    entry->second.driver->describe_run(status);
  } else if (is_admitted(status.run)) {
    status.set_wait({WaitReason::kWorldFile});
  } else if (awaits_registrations(*entry->second.archive)) {
    status.set_wait({WaitReason::kRegistration});
  } else if (const auto exclusions = node_client_.get_membership().list_exclusions(status.run);
             !exclusions.empty()) {
    status.set_wait({.reason = WaitReason::kSecondHost,
                     .node = exclusions.begin()->first,
                     .error = exclusions.begin()->second});
  } else if (status.state == RunState::kRunning) {
    status.set_wait({WaitReason::kAllocation});
  }
}

void RunScheduler::describe_node(NodeStatus& status) const {
  const ScheduledRun* const scheduled = find_node_run(status.id);
  if (scheduled == nullptr) return;
  status.run = scheduled->demand.run;
  scheduled->get_controller()->describe_node(status);
}

}  // namespace throng
