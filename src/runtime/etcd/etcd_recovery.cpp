#include <spdlog/spdlog.h>

#include "runtime/etcd/etcd_address.h"
#include "runtime/etcd/etcd_data.h"
#include "runtime/etcd/etcd_peers.h"
#include "runtime/etcd/etcd_values.h"
#include "storage/run_directory.h"

namespace throng {
namespace {

namespace fs = std::filesystem;
using EtcdValues = std::map<std::string, std::string>;

constexpr auto kRecoveryTimeout = std::chrono::seconds(60);

/// Throws InputError if a member of --members, or of the data's previous store, is running.
void check_no_member_runs(const EtcdMemberConfig& config, const std::optional<EtcdDescriptor>& descriptor) {
  std::vector<std::string> peer_urls = descriptor ? descriptor->peer_urls : std::vector<std::string>();
  for (size_t index = 0; index < config.member_urls.size(); ++index)
    peer_urls.push_back(get_advertised_urls(config, index).peer);
  for (const std::string& peer_url : peer_urls) {
    if (is_etcd_peer_running(config, peer_url)) {
      throw InputError(
          "the etcd member with peer URL {} is running; --recover requires that no member with data runs",
          peer_url);
    }
  }
}

/// Saves the values in the data of an earlier release, read from a copy, at get_etcd_import_path. The first
/// release stored the definitions of its runs nowhere else.
void save_earlier_release_values(const EtcdMemberConfig& config) {
  const fs::path socket_directory =
      fmt::format("/tmp/throng-{}/import-{}", ::geteuid(), format_run_id(generate_run_id()));
  const EtcdMemberConfig copy{.member_urls = {fmt::format("unix://{}/etcd:0", socket_directory.string())},
                              .data_directory = config.data_directory / "throng-import"};
  claim_listen_addresses(copy);
  fs::remove_all(copy.data_directory);
  fs::create_directory(copy.data_directory, config.data_directory);
  const fs::path source = config.data_directory / "member";
  std::error_code copy_error;
  fs::copy(source, copy.data_directory / "member", fs::copy_options::recursive, copy_error);
  CommandLine command = make_etcd_command(copy, make_sole_member_cluster(copy));
  command.emplace_back("--force-new-cluster");
  std::optional<nlohmann::json> scan;
  const auto scan_values = [&](EtcdClient& member) {
    if (member.probe_read())
      scan = member.call_method("kv/range", make_scan_request(), Clock::now() + kRecoveryTimeout);
    return scan.has_value();
  };
  const bool is_unreadable =
      copy_error ? copy_error == std::errc::io_error
                 : run_etcd_trial(copy, command, kRecoveryTimeout, scan_values) == TrialOutcome::kExited;
  const bool has_space = has_etcd_start_space(copy.data_directory);
  for (const fs::path& path : {copy.data_directory, socket_directory}) fs::remove_all(path);
  if (!scan) {
    if (!has_space)
      throw Error("the disk lacks the space to start etcd from a copy of {}; free 400 MB and repeat",
                  source.string());
    if (is_unreadable) mark_etcd_data_rejected(config.data_directory);
    throw Error("etcd did not start from {}{}; if its data is damaged, move that directory away and repeat",
                source.string(), copy_error ? ": " + copy_error.message() : "");
  }
  get_system_file_system().replace_file(get_etcd_import_path(config.data_directory),
                                        view_as_bytes(scan->dump()));
}

EtcdValues read_saved_values(const fs::path& path) {
  if (!fs::exists(path)) return {};
  const auto scan = nlohmann::json::parse(get_system_file_system().read_file(path), nullptr, false);
  if (scan.is_discarded()) throw CorruptDataError("{} is damaged; remove it and repeat", path.string());
  EtcdValues values;
  for (const auto& [key, stored] : parse_values(scan)) {
    if (stored.value && stored.integrity != EtcdValue::Integrity::kDamaged) values[key] = *stored.value;
  }
  return values;
}

}  // namespace

void recover_etcd_member(const EtcdMemberConfig& config) {
  prepare_etcd_member(config);
  verify_own_url(config);
  check_etcd_options(config);
  const std::optional<EtcdDescriptor> descriptor = read_etcd_descriptor(config.data_directory);
  check_no_member_runs(config, descriptor);
  if (has_etcd_data(config.data_directory) && (!descriptor || is_etcd_import_pending(config.data_directory)))
    save_earlier_release_values(config);
  EtcdValues values = read_saved_values(get_etcd_import_path(config.data_directory));
  archive_etcd_data(config.data_directory);
  const InitialCluster cluster = make_sole_member_cluster(config);
  initialize_etcd_directory(config, cluster);
  CommandLine command = make_etcd_command(config, cluster);
  // No waiting member finds this one before its real start.
  command.push_back(fmt::format("--listen-peer-urls={}", get_etcd_socket_directory(config)
                                                             ? "unix://recovery:0"
                                                             : "https://127.0.0.1:0"));
  const auto has_stored_values = [&](EtcdClient& member) {
    if (!member.probe_write()) return false;
    std::erase_if(values, [&](const auto& entry) {
      nlohmann::json request = make_swap_request(entry.first, std::nullopt, entry.second);
      // A running coordinator may have written its state.
      request.erase("compare");
      return member.call_method("kv/txn", request, Clock::now() + kRecoveryTimeout).has_value();
    });
    return values.empty();
  };
  if (run_etcd_trial(config, command, kRecoveryTimeout, has_stored_values) != TrialOutcome::kHealthy)
    throw Error("etcd did not start in {}; see its message above", config.data_directory.string());
}

}  // namespace throng
