#include "runtime/etcd/etcd_process.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <csignal>

#include "runtime/etcd/etcd_address.h"
#include "runtime/etcd/etcd_data.h"
#include "storage/run_directory.h"

namespace throng {
namespace {

namespace fs = std::filesystem;

CommandLine make_tls_arguments(const Credentials& credentials) {
  // Peers are authenticated by their certificate, whichever address they connect from.
  CommandLine arguments = {"--experimental-peer-skip-client-san-verification"};
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.insert(arguments.end(), {prefix + "cert-file=" + credentials.certificate.string(),
                                       prefix + "key-file=" + credentials.key.string(),
                                       prefix + "trusted-ca-file=" + credentials.member_authority.string(),
                                       prefix + "client-cert-auth"});
  }
  return arguments;
}

void set_etcd_environment() {
  // etcd reads each ETCD_* variable as an option.
  std::vector<std::string> option_names;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (const std::string_view text = *entry; text.starts_with("ETCD_"))
      option_names.emplace_back(text.substr(0, text.find('=')));
  }
  for (const std::string& name : option_names) ::unsetenv(name.c_str());
#ifdef __aarch64__
  ::setenv("ETCD_UNSUPPORTED_ARCH", "arm64", 1);
#endif
  // Members and the JSON gateway connect directly, whatever proxy the user has for the internet.
  ::setenv("NO_PROXY", "*", 1);
  // A few threads serve this load, and more only cost processor time in the Go scheduler.
  ::setenv("GOMAXPROCS", "2", 0);
}

pid_t fork_etcd(const EtcdMemberConfig& config, const CommandLine& command) {
  const pid_t parent = ::getpid();
  const pid_t child = ::fork();
  if (child < 0) throw_system_error("cannot start etcd");
  if (child > 0) return child;
  try {
    bind_lifetime_to_parent(parent);
    execute_etcd(config, command);
  } catch (const std::exception& error) {
    spdlog::error("{}", error.what());
  }
  // Unlike an exit status, a signal does not count as etcd's rejection of the data.
  std::raise(SIGKILL);
  std::abort();
}

}  // namespace

InitialCluster make_sole_member_cluster(const EtcdMemberConfig& config) {
  return {{config.index}, format_run_id(generate_run_id())};
}

void initialize_etcd_directory(const EtcdMemberConfig& config, const InitialCluster& cluster) {
  // A database without its log must not be the base of a new log.
  move_etcd_data_aside(config.data_directory);
  EtcdDescriptor descriptor{get_advertised_urls(config, config.index).peer};
  for (const size_t index : cluster.members)
    descriptor.peer_urls.push_back(get_advertised_urls(config, index).peer);
  write_etcd_descriptor(config.data_directory, descriptor);
}

CommandLine make_etcd_command(const EtcdMemberConfig& config, const InitialCluster& cluster) {
  const std::string name_suffix = cluster.is_token_published ? "-" + cluster.token.value() : "";
  std::vector<std::string> members;
  for (const size_t index : cluster.members)
    members.push_back(
        fmt::format("etcd-{}{}={}", index, name_suffix, get_advertised_urls(config, index).peer));
  const EtcdUrls listen_urls = get_listen_urls(config);
  const EtcdUrls advertised_urls = get_advertised_urls(config, config.index);
  // A sole member elects itself after one election timeout, and can never lose that election.
  const int heartbeat_ms = config.member_urls.size() == 1 ? 5 : 50;
  CommandLine command = {"etcd", fmt::format("--name=etcd-{}{}", config.index, name_suffix),
                         "--data-dir=" + fs::absolute(config.data_directory).string(),
                         "--listen-client-urls=" + listen_urls.client,
                         "--listen-peer-urls=" + listen_urls.peer,
                         "--advertise-client-urls=" + advertised_urls.client,
                         "--initial-advertise-peer-urls=" + advertised_urls.peer,
                         fmt::format("--initial-cluster={}", fmt::join(members, ",")),
                         fmt::format("--initial-cluster-state={}", cluster.token ? "new" : "existing"),
                         fmt::format("--heartbeat-interval={}", heartbeat_ms),
                         fmt::format("--election-timeout={}", 10 * heartbeat_ms), "--pre-vote",
                         // This check refuses to add a member while any other is down. verify_own_url proves
                         // more: that the member to be removed is not running.
                         "--strict-reconfig-check=false",
                         // The first write after an upgrade has a value and a checksum for each run.
                         "--max-txn-ops=8192",
                         // Each commit is a write, and nothing reads earlier revisions.
                         "--auto-compaction-retention=10s",
                         // etcd keeps the log since its last snapshot.
                         "--snapshot-count=100", "--max-wals=1", "--logger=zap", "--log-level=error"};
  if (cluster.token) command.push_back("--initial-cluster-token=" + *cluster.token);
  if (!get_etcd_socket_directory(config))
    std::ranges::move(make_tls_arguments(config.credentials.value()), std::back_inserter(command));
  return command;
}

void execute_etcd(const EtcdMemberConfig& config, const CommandLine& command) {
  if (const auto directory = get_etcd_socket_directory(config)) fs::current_path(*directory);
  set_etcd_environment();
  const fs::path bundled_etcd = get_sibling_executable("etcd");
  replace_process(fs::exists(bundled_etcd) ? bundled_etcd.string() : "etcd", command);
}

TrialOutcome run_etcd_trial(const EtcdMemberConfig& config, const CommandLine& command,
                            Clock::duration timeout, const std::function<bool(EtcdClient&)>& is_healthy) {
  // With an inherited SIG_IGN, the kernel would reap the child.
  std::signal(SIGCHLD, SIG_DFL);
  EtcdClient member({config.member_urls[config.index]}, config.credentials);
  const pid_t child = fork_etcd(config, command);
  int wait_status = 0;
  bool has_ended = false;
  const auto is_decided = [&] {
    has_ended = ::waitpid(child, &wait_status, WNOHANG) == child;
    return has_ended || is_healthy(member);
  };
  const bool is_in_time = wait_until(is_decided, timeout);
  if (!has_ended) {
    ::kill(child, SIGKILL);
    ::waitpid(child, nullptr, 0);
  } else if (WIFSIGNALED(wait_status)) {
    throw Error("etcd member {} was ended by signal {}", config.index, WTERMSIG(wait_status));
  }
  claim_listen_addresses(config);
  if (has_ended) return TrialOutcome::kExited;
  return is_in_time ? TrialOutcome::kHealthy : TrialOutcome::kTimedOut;
}

}  // namespace throng
