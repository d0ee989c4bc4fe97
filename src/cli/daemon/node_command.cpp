#include <spdlog/spdlog.h>

#include <asio/signal_set.hpp>
#include <fstream>

#include "base/number_text.h"
#include "base/stop_signals.h"
#include "cli/command.h"
#include "cli/daemon/daemon_options.h"
#include "cli/number_options.h"
#include "protocol/node.h"
#include "protocol/node/store/manifest_files.h"
#include "runtime/process_environment.h"
#include "runtime/trace_writer.h"

namespace throng {
namespace {

constexpr uint64_t kBytesPerMegabyte = 1'000'000;
/// The rest is for the system, the world file, and the growth between two checks.
constexpr uint64_t kMemoryBudgetPercent = 90;
/// After SIGTERM, if the node may have the only copies of committed ticks.
constexpr int kExitIncompleteHandover = 3;

struct NodeArguments {
  DaemonOptions daemon;
  MemberOptions member{.listen_address = "127.0.0.1:0"};
  NodeConfig config;
  std::vector<std::string> retired_directories;
  size_t thread_count = get_core_count();
  uint32_t memory_budget_megabytes =
      read_memory_limit_bytes() / kBytesPerMegabyte * kMemoryBudgetPercent / 100;
  /// Providers give two minutes' notice.
  uint32_t drain_timeout_seconds = 110;
};

/// The machine ID tells apart machines with one name.
std::string get_default_host() {
  constexpr size_t kMachineIdDigits = 8;
  std::string machine_id;
  std::ifstream("/etc/machine-id") >> machine_id;
  const std::string name = get_default_advertised_host("0.0.0.0");
  return machine_id.empty() ? name : name + "-" + machine_id.substr(0, kMachineIdDigits);
}

void run_node(const NodeArguments& arguments) {
  NodeConfig config = arguments.config;
  for (Address& address : config.coordinators) address = format_endpoint(parse_endpoint(address));
  const std::optional<Credentials> credentials =
      start_daemon(arguments.daemon, !arguments.member.cluster_id.empty());
  start_trace_writer();
  ProcessEnvironment environment(parse_endpoint(arguments.member.listen_address), credentials,
                                 arguments.thread_count, arguments.member.get_reserved_disk_bytes(),
                                 arguments.member.cluster_id);
  if (config.host.empty()) config.host = get_default_host();
  config.address = get_advertised_address(arguments.member, environment.get_port());
  config.memory_budget_bytes = arguments.memory_budget_megabytes * kBytesPerMegabyte;
  config.data_directory = arguments.daemon.data_directory;
  config.retired_directories.assign(arguments.retired_directories.begin(),
                                    arguments.retired_directories.end());
  // A local cluster names each directory after its node.
  for (const std::filesystem::path& directory : config.retired_directories) {
    const std::string name = directory.filename();
    if (const auto id = convert_to_number<uint32_t>(name);
        id && std::to_string(*id) == name && !arguments.member.cluster_id.empty())
      config.retired_nodes.push_back(NodeId(*id));
  }
  config.world_directory = resolve_world_directory(arguments.daemon, arguments.member);
  remove_abandoned_temporary_files(get_input_directory(config.data_directory));
  // Further signals are ignored, because some supervisors signal both the process and its group.
  asio::signal_set signals(environment.get_loop(), SIGTERM);
  spdlog::info("node {} of host {} listens at {}", config.id, config.host, config.address);
  const std::unique_ptr<NodeProcess> node = make_node(std::move(config), environment);
  signals.async_wait([&](std::error_code, int) {
    node->start_leaving(std::chrono::seconds(arguments.drain_timeout_seconds), [](bool is_dispensable) {
      std::_Exit(is_dispensable ? EXIT_SUCCESS : kExitIncompleteHandover);
    });
  });
  environment.run_machine(*node);
}

void add_node_command(CLI::App& app) {
  const auto arguments = std::make_shared<NodeArguments>();
  CLI::App& command = *app.add_subcommand("node", "Run a node, which steps regions and stores ticks");
  add_integer_option(command, "--id", arguments->config.id, "A number that no other node of the cluster has")
      ->required()
      ->check(CLI::Range(0U, kNoIndex - 1));
  command
      .add_option("--coordinators", arguments->config.coordinators,
                  "HOST:PORT of each coordinator, comma-separated")
      ->required()
      ->delimiter(',');
  add_daemon_options(command, arguments->daemon);
  add_member_options(command, arguments->member);
  command.add_option(
      "--host", arguments->config.host,
      "The machine; the two copies of a tick are on different ones (default: this machine's name)");
  command
      .add_option("--zone", arguments->config.zone,
                  "A group of hosts that may be lost together, such as an availability zone or a rack")
      ->envname("THRONG_ZONE");
  add_thread_option(command, arguments->thread_count);
  add_integer_option(command, "--memory-budget", arguments->memory_budget_megabytes,
                     "MB of memory beyond which a run moves to other nodes (default: 90% of the machine's or "
                     "the control group's)")
      ->check(CLI::Range(1U, UINT32_MAX));
  add_integer_option(
      command, "--drain-timeout", arguments->drain_timeout_seconds,
      "The most seconds that the node takes after SIGTERM to hand over its regions and records")
      ->capture_default_str();
  command.add_option(
      "--retired-dir", arguments->retired_directories,
      "The data directory of a node that no longer runs, to serve without adding to it; repeatable");
  command.callback([arguments] { run_node(*arguments); });
}

const CommandRegistration kRegistration(0, add_node_command);

}  // namespace
}  // namespace throng
