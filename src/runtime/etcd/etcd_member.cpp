#include "runtime/etcd/etcd_member.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <numeric>
#include <set>
#include <thread>

#include "runtime/etcd/etcd_address.h"
#include "runtime/etcd/etcd_data.h"
#include "runtime/etcd/etcd_monitor.h"
#include "runtime/etcd/etcd_values.h"
#include "runtime/transport/network.h"
#include "storage/file_system.h"

namespace throng {
namespace {

namespace fs = std::filesystem;

constexpr auto kRetryDelay = std::chrono::milliseconds(200);
constexpr auto kTrialTimeout = std::chrono::seconds(20);
constexpr auto kJoinTimeout = std::chrono::seconds(60);
constexpr auto kLoadTimeout = std::chrono::milliseconds(500);
/// etcd exits within this time once a member that has removed its ID runs.
constexpr auto kRemovalTimeout = std::chrono::seconds(5);
constexpr auto kSurvivorTimeout = std::chrono::hours(24);
constexpr auto kQuorumTimeout = std::chrono::seconds(15);
constexpr auto kRecoveryTimeout = std::chrono::seconds(60);
/// The log may not record the most recent ones yet.
constexpr int kMinSnapshotCount = 3;
/// etcd preallocates two log files of 64 MB. With less space, its failure says nothing about its data.
constexpr uint64_t kStartBytes = 160'000'000;
/// A member with data needs about this much to start and to store a deletion.
constexpr uint64_t kBallastBytes = 16'000'000;
/// What etcd and Throng write in the directory `member`. A directory of credentials has that name too.
constexpr std::array kMemberEntries = {"snap", "wal", "wal.tmp", "rejected", "superseded"};

InitialCluster make_bootstrap_cluster(const EtcdMemberConfig& config) {
  InitialCluster cluster{std::vector<size_t>(config.member_urls.size())};
  std::iota(cluster.members.begin(), cluster.members.end(), 0);
  return cluster;
}

/// An empty name, and then the names of the snapshot files from the oldest on.
std::vector<std::string> list_snapshots(const fs::path& data_directory) {
  std::vector<std::string> names(1);
  std::ranges::copy_if(get_system_file_system().list_directory(data_directory / "member" / "snap"),
                       std::back_inserter(names),
                       [](const std::string& name) { return name.ends_with(".snap"); });
  return names;
}

/// Holds back disk space, unless the disk is nearly full.
void allocate_ballast(const fs::path& data_directory) {
  if (fs::space(data_directory).available < kStartBytes + kBallastBytes) return;
  const fs::path path = data_directory / "ballast";
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR),
                            "cannot create " + path.string());
  // A file system without preallocation gets no ballast.
  ::fallocate(file.get(), 0, 0, kBallastBytes);
}

void prepare_member(const EtcdMemberConfig& config) {
  const std::vector<std::string>& urls = config.member_urls;
  if (config.index >= urls.size())
    throw InputError("--index {} is not below the {} URLs of --members", config.index, urls.size());
  std::set<std::string> peer_urls;
  for (size_t index = 0; index < urls.size(); ++index) {
    if (!peer_urls.insert(get_advertised_urls(config, index).peer).second)
      throw InputError("--members lists {} twice", urls[index]);
  }
  if (!get_etcd_socket_directory(config) && !config.credentials) {
    throw InputError("listening on {} requires --credentials; create them with `throng credentials`",
                     urls[config.index]);
  }
  fs::create_directories(config.data_directory);
  fs::permissions(config.data_directory, fs::perms::owner_all);
  release_etcd_ballast(config.data_directory);
  if (urls.size() > 1) allocate_ballast(config.data_directory);
  claim_listen_addresses(config);
}

/// Throws InputError if etcd exits even without data, so that its options do not count against the data.
void check_etcd_options(const EtcdMemberConfig& config) {
  if (get_etcd_socket_directory(config) || fs::space(config.data_directory).available < kStartBytes) return;
  EtcdMemberConfig trial = config;
  trial.data_directory /= "throng-option-check";
  fs::remove_all(trial.data_directory);
  CommandLine command = make_etcd_command(trial, {{config.index}});
  // No other process may find this empty store.
  for (const char* option : {"--listen-client-urls", "--listen-peer-urls"})
    command.push_back(fmt::format("{}=https://{}", option, format_endpoint({config.listen_host, 0})));
  const auto has_started = [&](EtcdClient&) { return has_etcd_data(trial.data_directory); };
  const TrialOutcome outcome = run_etcd_trial(trial, command, kTrialTimeout, has_started);
  fs::remove_all(trial.data_directory);
  if (outcome == TrialOutcome::kExited) {
    throw InputError(
        "etcd exits even without data, so the membership is unchanged; check its message above, that "
        "--listen {} "
        "is an IP address, and the files of --credentials",
        config.listen_host);
  }
}

bool has_exited_on_data(const EtcdMemberConfig& config, TrialOutcome outcome) {
  return outcome == TrialOutcome::kExited && fs::space(config.data_directory).available >= kStartBytes;
}

/// Throws InputError if the data is of a member with another URL, or of a cluster that --members cannot be.
void check_data_owner(const EtcdMemberConfig& config, const EtcdData& data, bool is_recovery) {
  const auto& urls = data.database.peer_urls;
  const auto stored = urls.find(data.log.metadata.member_id());
  // No peer uses a sole member's URL, so it may change.
  if (config.member_urls.size() == 1 && urls.size() <= 1) return;
  if (config.member_urls.size() == 1 && !is_recovery) {
    throw InputError("--members has one URL, but the data in {} is of a cluster of {} members; list them all",
                     config.data_directory.string(), urls.size());
  }
  const std::string url = get_advertised_urls(config, config.index).peer;
  if (stored == urls.end()) return;
  std::set<std::string> listed_urls;
  for (size_t index = 0; index < config.member_urls.size(); ++index)
    listed_urls.insert(get_advertised_urls(config, index).peer);
  if (stored->second == url) {
    // A member learns of its removal only from a stored URL, so it would form a second cluster.
    for (const auto& [id, peer_url] : urls) {
      if (is_recovery || listed_urls.contains(peer_url)) continue;
      throw InputError(
          "the data has a member with peer URL {}, which --members lacks; correct --members, or, if that "
          "member has a new name, run --recover on one member and delete the data of all others, here {}",
          peer_url, (config.data_directory / "member").string());
    }
    return;
  }
  // A recovery gives the member its new URL.
  if (is_recovery && !listed_urls.contains(stored->second)) {
    if (std::ranges::any_of(urls, [&](const auto& entry) { return listed_urls.contains(entry.second); }))
      return;
    throw InputError(
        "the data is of the member at {}, and names no member of --members, so it may be another cluster's; "
        "correct --data-dir, or, if the members have new names, run --recover with --index 0 --members {}{}",
        stored->second, config.member_urls[config.index],
        urls.size() > 1 ? ",URL, where URL is the previous URL of another member" : "");
  }
  throw InputError(
      "--index {} has peer URL {}, but the data is of the member at {}; correct --index and --members, use "
      "--recover if the member has a new name, or, if it is a copy of that member's disk, delete {}",
      config.index, url, stored->second, (config.data_directory / "member").string());
}

/// The log records a commit late. If the members were copied at different moments, a leader could replace an
/// entry that this member has applied, and its values would differ for good.
void commit_applied_entries(const EtcdData& data) {
  // etcd decides whether a partly written record is damage.
  if (data.log.torn_byte_count == 0 || data.is_log_behind())
    commit_etcd_log(data.log, data.database.applied_index);
}

/// etcd exits on data that is damaged, that belongs to a removed ID, or that is older than what the leader
/// knows it to have. Only damage shows without a quorum.
bool is_data_rejected(const EtcdMemberConfig& config, const std::optional<EtcdData>& data, EtcdPeers& peers) {
  if (data && data->is_log_behind()) {
    spdlog::warn("the database of etcd member {} has applied entry {}, but its log ends at entry {}",
                 config.index, data->database.applied_index, data->log.last_index);
    return true;
  }
  const bool has_quorum = peers.commit_barrier();
  if (has_quorum && is_etcd_data_marked_rejected(config.data_directory)) return true;
  const bool is_recovered = data && data->is_sole_member();
  // Its etcd would tell the others that they are removed, and they would discard acknowledged writes.
  if (has_quorum && is_recovered) get_system_file_system().replace_file(get_refusal_path(config), {});
  if (fs::exists(get_refusal_path(config))) {
    throw InputError(
        "this member was recovered, but the others have formed a quorum without it; stop them and repeat "
        "--recover to keep its data, or delete {} to keep theirs",
        (config.data_directory / "member").string());
  }
  if (has_quorum && data && peers.is_data_ahead(*data)) {
    spdlog::warn("etcd member {} has entries up to {} that the others lack", config.index,
                 data->log.last_index);
    return true;
  }
  // A member whose join was interrupted knows no peer that could tell it of its removal.
  if (has_quorum && data && data->database.peer_urls.empty() && peers.is_id_removed(*data)) return true;
  if (data) commit_applied_entries(*data);
  // No other member could replace its data. Between a trial and the real start, the others would not see that
  // they are removed.
  if (is_recovered) return false;
  EtcdMonitor monitor(config, data);
  auto health = EtcdMonitor::Health::kStarting;
  const Clock::duration timeout = has_quorum ? Clock::duration(kTrialTimeout) : kSurvivorTimeout;
  const Clock::time_point load_end_time = Clock::now() + kLoadTimeout;
  const auto has_started = [&](EtcdClient& member) {
    // If a recovery has removed this ID, etcd exits when it reaches the recovered member. So the trial lasts
    // until another member lists the ID, or, since several of over three may have been removed, until it
    // serves.
    if (!has_quorum && config.member_urls.size() <= 3) {
      if (member.probe_read())
        return Clock::now() >= load_end_time ||
               peers.list_running_members().size() + 1 == config.member_urls.size();
      if (Clock::now() < load_end_time || !peers.is_own_member_running()) return false;
      if (!data || peers.is_listed_by_any_member(*data)) return true;
      if (peers.list_running_members().empty()) return false;
    }
    health = monitor.check_member();
    return health != EtcdMonitor::Health::kStarting;
  };
  std::optional<Clock::time_point> removal_deadline;
  const auto is_decided = [&](EtcdClient& member) {
    if (removal_deadline) return Clock::now() >= *removal_deadline || peers.is_listed_by_all_members(*data);
    if (!has_started(member)) return false;
    if (!data || health == EtcdMonitor::Health::kRejected || peers.is_listed_by_all_members(*data))
      return true;
    // Removed members still list each other. The one that lacks the ID may also just be lagging or foreign.
    removal_deadline = Clock::now() + kRemovalTimeout;
    return false;
  };
  const TrialOutcome outcome =
      run_etcd_trial(config, make_etcd_command(config, make_bootstrap_cluster(config)), timeout, is_decided);
  return health == EtcdMonitor::Health::kRejected || has_exited_on_data(config, outcome);
}

InitialCluster prepare_sole_member(const EtcdMemberConfig& config, const std::optional<EtcdData>& data) {
  if (!has_etcd_data(config.data_directory) && !config.is_bootstrap) {
    throw InputError(
        "--members has one URL, and {} has no etcd data; list all members, or pass --bootstrap for a new "
        "cluster, or run once with --recover if the only member lost its data",
        config.data_directory.string());
  }
  if (data) commit_applied_entries(*data);
  return make_bootstrap_cluster(config);
}

InitialCluster prepare_membership(const EtcdMemberConfig& config) {
  const std::optional<EtcdData> data = read_etcd_data(config.data_directory);
  if (data) check_data_owner(config, *data, false);
  if (config.member_urls.size() == 1) return prepare_sole_member(config, data);
  EtcdPeers peers(config);
  const bool has_data = has_etcd_data(config.data_directory);
  if (has_data && !is_data_rejected(config, data, peers)) return make_bootstrap_cluster(config);
  if (!has_data && config.is_bootstrap && peers.list_running_members().empty())
    return make_bootstrap_cluster(config);
  check_etcd_options(config);
  const Clock::time_point deadline = Clock::now() + kQuorumTimeout;
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    std::optional<InitialCluster> cluster;
    if (!has_etcd_data(config.data_directory)) cluster = peers.find_unused_registration();
    if (!cluster && peers.commit_barrier())
      cluster = peers.replace_member([&] { move_etcd_data_aside(config.data_directory); });
    if (cluster) {
      if (cluster->is_existing)
        spdlog::info("etcd member {} joins with a new ID and copies the data of the others", config.index);
      return *cluster;
    }
    // The cause may be outside the data, so the next start tries it again.
    if (has_etcd_data(config.data_directory) && Clock::now() > deadline) {
      throw Error(
          "the etcd data in {} is unusable, and the other members have no quorum; if most are damaged or "
          "were "
          "copied while they ran, use `throng cluster recover --dir`, or `throng etcd --recover` on real "
          "machines",
          config.data_directory.string());
    }
    if (is_first_attempt) {
      spdlog::warn(
          "etcd member {} has no usable data, and waits for a quorum of the other members; a new cluster "
          "needs --bootstrap, and one that lost most members' data needs `throng etcd --recover`",
          config.index);
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

/// etcd exits unless it starts with the current members, which change while others join too.
void join_cluster(const EtcdMemberConfig& config, InitialCluster& cluster) {
  const EtcdPeers peers(config);
  // etcd answers on its client URL only once it has applied a write of its own.
  const auto has_joined = [&](EtcdClient&) {
    const auto client = make_http_client(config.member_urls[config.index], config.credentials);
    set_http_timeout(*client, kLoadTimeout);
    return static_cast<bool>(client->Get("/version"));
  };
  const auto has_started = [&] {
    CommandLine command = make_etcd_command(config, cluster);
    // The trial is killed, so no client may take the member for joined yet.
    command.emplace_back("--enable-grpc-gateway=false");
    if (run_etcd_trial(config, command, kTrialTimeout, has_joined) != TrialOutcome::kExited ||
        has_etcd_data(config.data_directory))
      return true;
    std::this_thread::sleep_for(kRetryDelay);
    cluster = peers.fetch_current_cluster().value_or(cluster);
    return false;
  };
  wait_until(has_started, kJoinTimeout);
}

/// `cluster recover` restores their runs from the nodes. False if a request fails.
bool delete_damaged_values(EtcdClient& member) {
  const Clock::time_point deadline = Clock::now() + kTrialTimeout;
  const std::optional<nlohmann::json> scan = member.call_method("kv/range", make_scan_request(), deadline);
  return scan && std::ranges::all_of(list_damaged_keys(*scan), [&](const std::string& key) {
           spdlog::warn("deleting the value of '{}', which fails its checksum", key);
           return member.call_method("kv/txn", make_delete_request(key), deadline).has_value();
         });
}

/// Gives the sole member the peer URL of `config`. False if a request fails.
bool update_peer_url(const EtcdMemberConfig& config, EtcdClient& member) {
  const Clock::time_point deadline = Clock::now() + kTrialTimeout;
  const auto list = member.call_method("cluster/member/list", nlohmann::json::object(), deadline);
  if (!list) return false;
  const nlohmann::json& own = list->at("members").at(0);
  const auto urls = nlohmann::json::array({get_advertised_urls(config, config.index).peer});
  return own.at("peerURLs") == urls ||
         member.call_method("cluster/member/update", {{"ID", own.at("ID")}, {"peerURLs", urls}}, deadline);
}

}  // namespace

fs::path get_refusal_path(const EtcdMemberConfig& config) {
  return config.data_directory / "member" / "superseded";
}

bool has_etcd_data(const fs::path& data_directory) {
  return !list_etcd_log_files(data_directory).empty();
}

void move_etcd_data_aside(const fs::path& data_directory) {
  const fs::path path = data_directory / "member";
  std::vector<std::string> foreign_names = get_system_file_system().list_directory(path);
  const auto is_own_entry = [](const std::string& name) {
    return std::ranges::count(kMemberEntries, name) > 0;
  };
  if (std::erase_if(foreign_names, is_own_entry) == 0) return;
  const fs::path replaced_path = data_directory / "member.replaced";
  fs::remove_all(replaced_path);
  fs::rename(path, replaced_path);
  for (const std::string& name : foreign_names) {
    fs::create_directory(path, replaced_path);
    fs::rename(replaced_path / name, path / name);
  }
  spdlog::warn("unusable etcd data was moved to {}", replaced_path.string());
}

void release_etcd_ballast(const fs::path& data_directory) {
  if (fs::exists(data_directory) && fs::space(data_directory).available < kBallastBytes)
    fs::remove(data_directory / "ballast");
}

void execute_etcd_member(const EtcdMemberConfig& config) {
  prepare_member(config);
  InitialCluster cluster = prepare_membership(config);
  // A database without its log must not be the base of a new log.
  if (!has_etcd_data(config.data_directory)) move_etcd_data_aside(config.data_directory);
  if (cluster.is_existing) join_cluster(config, cluster);
  set_etcd_join_pending(config.data_directory, false);
  if (config.member_urls.size() > 1) fork_etcd_monitor(config);
  execute_etcd(config, make_etcd_command(config, cluster));
}

void recover_etcd_member(const EtcdMemberConfig& config) {
  prepare_member(config);
  verify_own_url(config);
  check_etcd_options(config);
  if (config.member_urls.size() > 1) {
    if (const std::vector<size_t> running = EtcdPeers(config).list_running_members(); !running.empty()) {
      throw InputError("etcd member {} is running at {}; --recover requires that no member with data runs",
                       running.front(), config.member_urls[running.front()]);
    }
  }
  if (const std::optional<EtcdData> data = read_etcd_data(config.data_directory)) {
    check_data_owner(config, *data, true);
    if (const std::optional<std::string> peer_url = find_running_stored_peer(config, *data)) {
      throw InputError(
          "the data names a member with peer URL {}, which is running; --recover requires that no member "
          "with data runs, so stop it or correct --data-dir",
          *peer_url);
    }
    // Forcing drops the entries after the last recorded commit, although they may have been acknowledged.
    commit_etcd_log(data->log, data->get_end_index());
  }
  CommandLine command = make_etcd_command(config, {{config.index}});
  if (has_etcd_data(config.data_directory)) {
    command.emplace_back("--force-new-cluster");
  } else {
    move_etcd_data_aside(config.data_directory);
  }
  // The database may have applied entries that the log lacks. After a snapshot, the others copy the database
  // instead of replaying the log, which would leave them with other values.
  command.emplace_back("--snapshot-count=1");
  // No waiting member finds this one before the restart that discards the log.
  command.push_back(fmt::format("--listen-peer-urls={}", get_etcd_socket_directory(config)
                                                             ? "unix://recovery:0"
                                                             : "https://127.0.0.1:0"));
  std::optional<std::string> previous_snapshot;
  const auto has_snapshot = [&](EtcdClient& member) {
    if (!member.probe_write()) return false;
    if (!previous_snapshot && update_peer_url(config, member) && delete_damaged_values(member))
      previous_snapshot = list_snapshots(config.data_directory).back();
    return previous_snapshot &&
           std::ranges::count_if(list_snapshots(config.data_directory), [&](const std::string& name) {
             return name > *previous_snapshot;
           }) >= kMinSnapshotCount;
  };
  const TrialOutcome outcome = run_etcd_trial(config, command, kRecoveryTimeout, has_snapshot);
  if (outcome != TrialOutcome::kHealthy) {
    if (has_exited_on_data(config, outcome)) mark_etcd_data_rejected(config.data_directory);
    throw Error("etcd did not start from {}; if its data is damaged, move that directory away and repeat",
                (config.data_directory / "member").string());
  }
  clear_etcd_data_rejection(config.data_directory);
  fs::remove(get_refusal_path(config));
}

}  // namespace throng
