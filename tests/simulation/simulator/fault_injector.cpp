#include "simulation/simulator/fault_injector.h"

#include <spdlog/spdlog.h>

#include "protocol/common/messenger.h"
#include "simulation/simulator/earlier_release.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxNodeCount = 12;

}  // namespace

FaultInjector::FaultInjector(SimulatedCluster& cluster, RunId run)
    : cluster_(cluster),
      system_(cluster.get_system()),
      random_(system_.random),
      run_(run),
      max_interval_(random_.draw_log_duration(250ms, 8s)),
      duration_divisor_(1U << random_.draw_index(4)),
      waits_for_commits_(random_.draw_percent(70)) {
  const std::vector<FaultKind> all_kinds = {
      {"kill_node", &FaultInjector::kill_node},
      {"kill_host", &FaultInjector::kill_host},
      {"kill_zone", &FaultInjector::kill_zone},
      {"relabel_node", &FaultInjector::relabel_node},
      {"give_notice", &FaultInjector::give_notice},
      {"destroy_node", &FaultInjector::destroy_node},
      {"pause_node", &FaultInjector::pause_node},
      {"slow_node", &FaultInjector::slow_node},
      {"delay_node", &FaultInjector::delay_node},
      {"hang_disk", &FaultInjector::hang_disk},
      {"hang_computation", &FaultInjector::hang_computation},
      {"fill_disk", &FaultInjector::fill_disk},
      {"fill_all_disks", &FaultInjector::fill_all_disks},
      {"fill_coordinator_disk", &FaultInjector::fill_coordinator_disk},
      {"remove_live_files", &FaultInjector::remove_live_files},
      {"truncate_live_files", &FaultInjector::truncate_live_files},
      {"fail_disk", &FaultInjector::fail_disk},
      {"fail_syncs", &FaultInjector::fail_syncs},
      {"kill_copy_target", &FaultInjector::kill_copy_target},
      {"clear_caches", &FaultInjector::clear_caches},
      {"empty_disk", &FaultInjector::empty_disk},
      {"restore_old_disk", &FaultInjector::restore_old_disk},
      {"truncate_files", &FaultInjector::truncate_files},
      {"flip_bits", &FaultInjector::flip_bits},
      {"lose_two_disks", &FaultInjector::lose_two_disks},
      {"lose_power", &FaultInjector::lose_power},
      {"isolate_node", &FaultInjector::isolate_node},
      {"partition_network", &FaultInjector::partition_network},
      {"block_one_link", &FaultInjector::block_one_link},
      {"resolve_stale_address", &FaultInjector::resolve_stale_address},
      {"reset_connection", &FaultInjector::reset_connection},
      {"kill_coordinator", &FaultInjector::kill_coordinator},
      {"pause_coordinator", &FaultInjector::pause_coordinator},
      {"isolate_coordinator", &FaultInjector::isolate_coordinator},
      {"stop_metadata_store", &FaultInjector::stop_metadata_store},
      {"lose_metadata_writes", &FaultInjector::lose_metadata_writes},
      {"lose_metadata_store", &FaultInjector::lose_metadata_store},
      {"hide_later_runs", &FaultInjector::hide_later_runs},
      {"lose_references", &FaultInjector::lose_references},
      {"start_second_store", &FaultInjector::start_second_store},
      {"start_foreign_node", &FaultInjector::start_foreign_node},
      {"add_node", &FaultInjector::add_node},
      {"drain_node", &FaultInjector::drain_node},
  };
  for (uint32_t count = random_.draw_between(1, 10); count > 0; --count)
    kinds_.push_back(random_.draw_element(all_kinds));
}

FaultInjector::~FaultInjector() {
  system_.send_listener = nullptr;
}

void FaultInjector::start_faults() {
  is_active_ = true;
  system_.send_listener = [this](const Address&, const Address&, const Message& message) {
    if (!is_armed_ && !kills_copy_target_) return;
    const auto envelope = parse_message<wire::Envelope>(message.envelope);
    if (envelope.has_copy_request() && std::exchange(kills_copy_target_, false))
      schedule_target_kill(envelope.copy_request().target());
    if (!is_armed_ || (!envelope.has_prepare() && !envelope.has_start_generation())) return;
    is_armed_ = false;
    system_.events.schedule_event(random_.draw_log_duration(50us, 100ms), [this] { inject_fault(); });
  };
  await_commit(random_.draw_index(3), cluster_.get_time() + 5s);
}

void FaultInjector::schedule_fault() {
  const Duration delay = random_.draw_percent(20) ? random_.draw_log_duration(100us, 1s)
                                                  : random_.draw_duration(0s, max_interval_);
  system_.events.schedule_event(delay, [this] {
    inject_fault();
    const bool waits = waits_for_commits_ && random_.draw_percent(70);
    await_commit(cluster_.get_commit_times().size() + 2, cluster_.get_time() + (waits ? 12s : 0s));
  });
}

void FaultInjector::await_commit(size_t commit_count, Time deadline) {
  if (!is_active_) return;
  if (cluster_.get_commit_times().size() >= commit_count || cluster_.get_time() >= deadline)
    return schedule_fault();
  system_.events.schedule_event(100ms, [=, this] { await_commit(commit_count, deadline); });
}

void FaultInjector::inject_fault() {
  if (!is_active_) return;
  const FaultKind& kind = random_.draw_element(kinds_);
  spdlog::info("fault: {}", kind.name);
  ++fault_counts_[kind.name];
  (this->*kind.inject)();
  is_armed_ |= random_.draw_percent(30);
}

void FaultInjector::schedule_undo(Duration max_duration, std::function<void()> undo) {
  undo_actions_[++next_undo_number_] = std::move(undo);
  max_duration /= duration_divisor_;
  const Duration delay = random_.draw_percent(50) ? random_.draw_log_duration(1ms, max_duration)
                                                  : random_.draw_duration(0s, max_duration);
  system_.events.schedule_event(delay, [this, number = next_undo_number_] {
    if (const auto action = undo_actions_.extract(number)) action.mapped()();
  });
}

void FaultInjector::heal_faults() {
  spdlog::info("healing all faults");
  is_active_ = is_armed_ = kills_copy_target_ = false;
  for (const auto& [number, undo] : std::exchange(undo_actions_, {})) undo();
  // Only a client can replace a world file that was never stored, or of which every copy was destroyed.
  cluster_.upload_worlds();
  if (!fault_counts_.contains("drain_node")) return;
  // A rollback of the metadata store may restore a drain that the current leader does not know of yet.
  cluster_.run_for(2s);
  for (const Server& node : cluster_.get_nodes()) {
    cluster_.call_leader([&](Coordinator& leader, const Callback<>& callback) {
      leader.set_draining(node.id, false, callback);
    });
  }
}

Server& FaultInjector::draw_node() {
  Server& node = random_.draw_element(cluster_.get_nodes());
  spdlog::info("  on {}", node.address);
  return node;
}

Server& FaultInjector::draw_coordinator() {
  Server* const leader = cluster_.find_leader();
  Server& coordinator = leader != nullptr && random_.draw_percent(80)
                            ? *leader
                            : random_.draw_element(cluster_.get_coordinators());
  spdlog::info("  on {}", coordinator.address);
  return coordinator;
}

void FaultInjector::restart_later(Server& server) {
  schedule_undo(20s, [this, &server] {
    if (server.process || (server.is_node && destroyed_nodes_.contains(server.id))) return;
    // A node may get another port.
    if (server.is_node && random_.draw_percent(30)) server.address += "'";
    spdlog::info("restarting {}", server.address);
    cluster_.start_server(server);
  });
}

void FaultInjector::kill_node() {
  Server& node = draw_node();
  cluster_.stop_server(node);
  restart_later(node);
}

void FaultInjector::kill_host() {
  const std::string host = draw_node().host;
  for (Server& node : cluster_.get_nodes()) {
    if (node.host != host) continue;
    cluster_.stop_server(node, true);
    restart_later(node);
  }
}

void FaultInjector::kill_zone() {
  const std::string zone = draw_node().zone;
  for (Server& node : cluster_.get_nodes()) {
    if (node.zone != zone) continue;
    cluster_.stop_server(node, true);
    restart_later(node);
  }
}

void FaultInjector::relabel_node() {
  Server& node = draw_node();
  cluster_.stop_server(node);
  node.zone = random_.draw_percent(20) ? "" : fmt::format("zone-{}", random_.draw_index(3));
  restart_later(node);
}

void FaultInjector::give_notice() {
  Server& node = draw_node();
  const std::shared_ptr<SimulatedProcess> process = node.process;
  if (!process) return;
  cluster_.give_notice(node, random_.draw_log_duration(100ms, 20s));
  schedule_undo(20s, [this, &node, process] {
    if (node.process == process) cluster_.stop_server(node);
    if (!destroyed_nodes_.contains(node.id)) cluster_.start_server(node);
  });
}

void FaultInjector::destroy_node() {
  Server& target = draw_node();
  std::set<std::string> remaining_hosts;
  for (const Server& node : cluster_.get_nodes()) {
    if (node.id != target.id && !destroyed_nodes_.contains(node.id)) remaining_hosts.insert(node.host);
  }
  if (remaining_hosts.size() < 2) return;
  destroyed_nodes_.insert(target.id);
  cluster_.has_damaged_disks = true;
  cluster_.stop_server(target, true);
  target.disk.files.clear();
}

void FaultInjector::pause_server(Server& server) {
  if (!server.process) return;
  server.process->pause_process();
  schedule_undo(15s, [process = server.process] {
    spdlog::info("resuming {}", process->get_address());
    process->resume_process();
  });
}

void FaultInjector::pause_node() {
  pause_server(draw_node());
}

void FaultInjector::slow_node() {
  const std::shared_ptr<SimulatedProcess> process = draw_node().process;
  if (!process) return;
  process->slowdown = 10;
  schedule_undo(30s, [process] { process->slowdown = 1; });
}

void FaultInjector::delay_node() {
  const std::shared_ptr<SimulatedProcess> process = draw_node().process;
  if (!process) return;
  const bool is_link = random_.draw_percent(50);
  process->send_delay = is_link ? 100ms : 0ms;
  process->disk_delay = is_link ? 0ms : 700ms;
  schedule_undo(30s, [process] { process->send_delay = process->disk_delay = {}; });
}

void FaultInjector::hang_disk() {
  const std::shared_ptr<SimulatedProcess> process = draw_node().process;
  if (!process) return;
  process->disk_hang_end = Time::max();
  schedule_undo(30s, [process] { process->disk_hang_end = {}; });
}

void FaultInjector::hang_computation() {
  const std::shared_ptr<SimulatedProcess> process =
      (random_.draw_percent(70) ? draw_node() : draw_coordinator()).process;
  if (!process) return;
  process->compute_state = SimulatedProcess::ComputeState::kBlocked;
  schedule_undo(30s, [process] { process->compute_state = SimulatedProcess::ComputeState::kWorking; });
}

void FaultInjector::fill_disk() {
  Server& node = draw_node();
  node.disk.is_full = true;
  schedule_undo(20s, [&node] { node.disk.is_full = false; });
}

void FaultInjector::fill_all_disks() {
  for (Server& node : cluster_.get_nodes()) {
    node.disk.is_full = true;
    schedule_undo(10s, [&node] { node.disk.is_full = false; });
  }
}

void FaultInjector::fill_coordinator_disk() {
  Server& coordinator = random_.draw_element(cluster_.get_coordinators());
  coordinator.disk.is_full = true;
  schedule_undo(30s, [&coordinator] { coordinator.disk.is_full = false; });
}

void FaultInjector::remove_live_files() {
  cluster_.has_damaged_disks = true;
  const uint32_t percent = random_.draw_percent(50) ? 100 : 30;
  std::erase_if(draw_node().disk.files, [&](const auto&) { return random_.draw_percent(percent); });
}

void FaultInjector::truncate_live_files() {
  cluster_.has_damaged_disks = true;
  draw_node().disk.truncate_file(random_);
}

void FaultInjector::fail_disk() {
  SimulatedDisk& disk = draw_node().disk;
  disk.has_read_errors = random_.draw_percent(40);
  disk.write_error = disk.has_read_errors || random_.draw_percent(50) ? std::errc::io_error
                                                                      : std::errc::read_only_file_system;
  cluster_.has_damaged_disks |= disk.has_read_errors;
  schedule_undo(20s, [&disk] {
    disk.write_error.reset();
    disk.has_read_errors = false;
  });
}

void FaultInjector::fail_syncs() {
  SimulatedDisk& disk = draw_node().disk;
  disk.has_sync_errors = true;
  disk.has_truncation_errors = random_.draw_percent(50);
  schedule_undo(20s, [&disk] { disk.has_sync_errors = disk.has_truncation_errors = false; });
}

void FaultInjector::kill_copy_target() {
  // The repair of the disk needs copies.
  if (!std::exchange(kills_copy_target_, true)) empty_disk();
}

void FaultInjector::schedule_target_kill(const Address& address) {
  const Timing& timing = system_.timing;
  system_.events.schedule_event(
      random_.draw_duration(timing.disk, timing.disk + 2 * timing.network), [this, address] {
        const auto node = std::ranges::find(cluster_.get_nodes(), address, &Server::address);
        if (!is_active_ || node == cluster_.get_nodes().end()) return;
        cluster_.stop_server(*node);
        restart_later(*node);
      });
}

void FaultInjector::clear_caches() {
  for (std::deque<Server>* servers : {&cluster_.get_nodes(), &cluster_.get_coordinators()}) {
    for (Server& server : *servers) {
      if (!server.disk.write_error) server.disk.remove_path("/worlds");
    }
  }
}

void FaultInjector::damage_disk(const std::function<void(Server&)>& damage) {
  Server& node = draw_node();
  cluster_.stop_server(node, random_.draw_percent(50));
  cluster_.has_damaged_disks = true;
  damage(node);
  restart_later(node);
}

void FaultInjector::empty_disk() {
  damage_disk([](Server& node) { node.disk.files.clear(); });
}

void FaultInjector::restore_old_disk() {
  if (old_disks_.empty() || random_.draw_percent(30)) {
    for (const Server& node : cluster_.get_nodes()) old_disks_[node.id] = node.disk.files;
    return;
  }
  damage_disk([this](Server& node) { node.disk.files = old_disks_[node.id]; });
}

void FaultInjector::truncate_files() {
  damage_disk([this](Server& node) {
    for (uint32_t count = random_.draw_between(1, 3); count > 0; --count) node.disk.truncate_file(random_);
  });
}

void FaultInjector::flip_bits() {
  const auto flip_some = [this](Server& node) {
    for (uint32_t count = random_.draw_between(1, 8); count > 0; --count) node.disk.flip_bit(random_);
  };
  cluster_.has_damaged_disks = true;
  random_.draw_percent(50) ? damage_disk(flip_some) : flip_some(draw_node());
}

void FaultInjector::lose_two_disks() {
  empty_disk();
  empty_disk();
}

void FaultInjector::lose_power() {
  for (std::deque<Server>* servers : {&cluster_.get_nodes(), &cluster_.get_coordinators()}) {
    for (Server& server : *servers) {
      cluster_.stop_server(server, true);
      restart_later(server);
    }
  }
  if (!cluster_.has_damaged_disks) cluster_.check_disks(run_, 1);
}

std::vector<Address> FaultInjector::list_addresses() {
  std::vector<Address> addresses = {SimulatedSystem::kMetadataAddress};
  for (const Server& server : cluster_.get_coordinators()) addresses.push_back(server.address);
  for (const Server& server : cluster_.get_nodes()) addresses.push_back(server.address);
  return addresses;
}

void FaultInjector::block_links(const std::vector<Address>& sources, const std::vector<Address>& targets,
                                bool is_symmetric) {
  spdlog::info("  {} {} {}", fmt::join(sources, ","), is_symmetric ? "<-/->" : "-/->",
               fmt::join(targets, ","));
  std::vector<std::pair<Address, Address>> links;
  for (const Address& source : sources) {
    for (const Address& target : targets) {
      links.emplace_back(source, target);
      if (is_symmetric) links.emplace_back(target, source);
    }
  }
  system_.blocked_links.insert(links.begin(), links.end());
  schedule_undo(30s, [this, links] {
    spdlog::info("unblocking {} links", links.size());
    for (const auto& link : links) system_.blocked_links.erase(system_.blocked_links.find(link));
  });
}

void FaultInjector::isolate_node() {
  const std::vector<Address> node = {draw_node().address};
  const bool is_symmetric = random_.draw_percent(50);
  random_.draw_percent(50) ? block_links(node, list_addresses(), is_symmetric)
                           : block_links(list_addresses(), node, is_symmetric);
}

void FaultInjector::partition_network() {
  const uint32_t percent = random_.draw_between(20, 50);
  const bool spares_coordinators = random_.draw_percent(30);
  std::array<std::vector<Address>, 2> sides;
  for (const Address& address : list_addresses()) {
    if (!spares_coordinators || address.starts_with("node"))
      sides.at(random_.draw_percent(percent) ? 1 : 0).push_back(address);
  }
  block_links(sides[0], sides[1], random_.draw_percent(70));
}

void FaultInjector::block_one_link() {
  const Address source = draw_node().address;
  const Address target = random_.draw_percent(80) ? draw_node().address : draw_coordinator().address;
  block_links({source}, {target}, random_.draw_percent(50));
}

void FaultInjector::resolve_stale_address() {
  const Address address = draw_node().address;
  const Address resolved_address = draw_node().address;
  for (const auto& [source, process] : system_.processes) {
    if (random_.draw_percent(30)) continue;
    system_.stale_addresses[{source, address}] = resolved_address;
    process->reset_streams(address);
  }
  schedule_undo(30s, [this] { system_.stale_addresses.clear(); });
}

void FaultInjector::reset_connection() {
  const Server& source = random_.draw_percent(70) ? draw_node() : draw_coordinator();
  const Server& target = random_.draw_percent(70) ? draw_node() : draw_coordinator();
  if (source.process) source.process->reset_streams(target.address);
}

void FaultInjector::kill_coordinator() {
  Server& coordinator = draw_coordinator();
  cluster_.stop_server(coordinator, random_.draw_percent(50));
  restart_later(coordinator);
}

void FaultInjector::pause_coordinator() {
  pause_server(draw_coordinator());
}

void FaultInjector::isolate_coordinator() {
  const Address coordinator = draw_coordinator().address;
  std::vector<Address> others = list_addresses();
  // From everything, from only the metadata store, or from all but it.
  const uint64_t extent = random_.draw_index(3);
  if (extent == 1) others.resize(1);
  if (extent == 2) others.erase(others.begin());
  const bool is_symmetric = random_.draw_percent(60);
  random_.draw_percent(50) ? block_links({coordinator}, others, is_symmetric)
                           : block_links(others, {coordinator}, is_symmetric);
}

void FaultInjector::stop_metadata_store() {
  ++system_.metadata_outage_count;
  schedule_undo(5s, [this] { --system_.metadata_outage_count; });
}

void FaultInjector::lose_metadata_writes() {
  schedule_undo(5s, [this, metadata = system_.metadata] {
    spdlog::info("the metadata store returns to an earlier state");
    cluster_.restore_metadata(metadata);
  });
}

void FaultInjector::lose_metadata_store() {
  cluster_.restore_metadata({});
  if (random_.draw_percent(50)) return;
  // The operator's recovery races with the leader's own, and with the clients' repeated submissions.
  system_.events.schedule_event(random_.draw_log_duration(50ms, 3s), [&cluster = cluster_] {
    if (Server* const leader = cluster.find_leader())
      leader->get_coordinator().recover_runs({}, [](const std::exception_ptr&, const RunRecovery&) {});
  });
}

void FaultInjector::hide_later_runs() {
  schedule_undo(20s, [this, metadata = system_.metadata] {
    if (!is_active_) return;
    spdlog::info("the cluster restarts with an earlier metadata store");
    const auto is_later_manifest = [&](const auto& file) {
      const std::filesystem::path path = file.first;
      return path.filename() == "manifest" &&
             !metadata.contains("runs/" + path.parent_path().filename().string());
    };
    for (std::deque<Server>* servers : {&cluster_.get_nodes(), &cluster_.get_coordinators()}) {
      for (Server& server : *servers) {
        if (!server.process) continue;
        cluster_.stop_server(server);
        std::ranges::any_of(server.disk.files, is_later_manifest) ? restart_later(server)
                                                                  : cluster_.start_server(server);
      }
    }
    cluster_.restore_metadata(metadata);
  });
}

void FaultInjector::lose_references() {
  convert_to_earlier_release(cluster_,
                             random_.draw_percent(50) ? EarlierRelease::kSecond : EarlierRelease::kThird);
  for (std::deque<Server>* servers : {&cluster_.get_nodes(), &cluster_.get_coordinators()}) {
    for (Server& server : *servers) restart_later(server);
  }
}

void FaultInjector::start_second_store() {
  const Server& coordinator = random_.draw_element(cluster_.get_coordinators());
  if (system_.second_metadata.contains(coordinator.address)) return;
  cluster_.start_second_store(coordinator,
                              random_.draw_percent(50) ? system_.metadata : decltype(system_.metadata)());
  schedule_undo(20s, [this, &coordinator, prevails = random_.draw_percent(50)] {
    spdlog::info("the {} store prevails", prevails ? "second" : "first");
    cluster_.stop_second_store(coordinator, prevails);
  });
}

void FaultInjector::start_foreign_node() {
  // A coordinator without an ID cannot tell it from a node of its own cluster.
  if (!std::ranges::all_of(cluster_.get_coordinators(), [](const Server& coordinator) {
        return coordinator.disk.files.contains("/coordinator/identity");
      }))
    return;
  const Server& node = draw_node();
  cluster_.set_foreign_node_running(node, true);
  schedule_undo(20s, [this, &node] { cluster_.set_foreign_node_running(node, false); });
}

void FaultInjector::add_node() {
  if (cluster_.get_nodes().size() < kMaxNodeCount)
    cluster_.add_node(fmt::format("host-{}", random_.draw_index(6)));
}

void FaultInjector::drain_node() {
  const NodeId node = draw_node().id;
  const auto set_draining = [this, node](bool is_draining) {
    Server* const leader = cluster_.find_leader();
    if (leader != nullptr)
      leader->get_coordinator().set_draining(node, is_draining, [](const std::exception_ptr&) {});
  };
  set_draining(true);
  schedule_undo(20s, [set_draining] { set_draining(false); });
}

}  // namespace throng
