#include <spdlog/spdlog.h>

#include "cli/command.h"
#include "cli/daemon/daemon_options.h"
#include "cli/number_options.h"
#include "runtime/etcd/etcd_member.h"
#include "runtime/transport/network.h"

namespace throng {
namespace {

struct EtcdArguments {
  DaemonOptions daemon;
  EtcdMemberConfig config{.listen_host = "0.0.0.0"};
  bool is_recovery = false;
};

void add_etcd_command(CLI::App& app) {
  const auto arguments = std::make_shared<EtcdArguments>();
  EtcdMemberConfig& config = arguments->config;
  CLI::App& command =
      *app.add_subcommand("etcd", "Run an etcd member, safely also after its disk was lost or restored");
  command
      .add_option("--members", config.member_urls,
                  "https://HOST:PORT of each member, comma-separated; members also use PORT + 1")
      ->required()
      ->delimiter(',');
  add_integer_option(command, "--index", config.index, "This member's index in --members, from 0")
      ->required();
  CLI::Option* bootstrap =
      command.add_flag("--bootstrap", config.is_bootstrap, "Form a new cluster; only for the first start");
  command
      .add_flag(
          "--recover", arguments->is_recovery,
          "After the loss of most members' data: make this member the only one of an empty store, and exit")
      ->excludes(bootstrap);
  command.add_option("--listen", config.listen_host, "The IP address to bind")->capture_default_str();
  add_daemon_options(command, arguments->daemon);
  command.callback([arguments] {
    arguments->config.credentials = start_daemon(arguments->daemon);
    arguments->config.data_directory = arguments->daemon.data_directory;
    arguments->config.lock_path = arguments->daemon.lock_path;
    arguments->config.listen_host = parse_host(arguments->config.listen_host);
    if (!arguments->is_recovery) execute_etcd_member(arguments->config);
    recover_etcd_member(arguments->config);
    spdlog::info("recovered; start this member without --recover, and then the others");
  });
}

const CommandRegistration kRegistration(2, add_etcd_command);

}  // namespace
}  // namespace throng
