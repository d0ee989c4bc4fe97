#include <spdlog/spdlog.h>

#include "base/stop_signals.h"
#include "cli/command.h"
#include "cli/daemon/daemon_options.h"
#include "cli/number_options.h"
#include "runtime/etcd/etcd_client.h"
#include "runtime/http/coordinator_api.h"
#include "runtime/http/http_server.h"
#include "runtime/local/count_storing_metadata_store.h"
#include "runtime/process_environment.h"
#include "runtime/trace_writer.h"

namespace throng {
namespace {

struct CoordinatorArguments {
  DaemonOptions daemon;
  MemberOptions member{.listen_address = "127.0.0.1:7400"};
  std::vector<std::string> etcd_urls;
  std::string http_address = "127.0.0.1:7401";
  std::string shared_http_address;
  RunId only_run = 0;
  std::string run_directory;
  uint32_t scrub_interval_seconds = CoordinatorConfig().scrub_interval / std::chrono::seconds(1);
};

void run_coordinator(const CoordinatorArguments& arguments) {
  const std::optional<Credentials> credentials =
      start_daemon(arguments.daemon, !arguments.member.cluster_id.empty());
  start_trace_writer();
  const Endpoint http_endpoint = parse_endpoint(arguments.http_address);
  if (http_endpoint.port == 0)
    throw InputError("--http {} needs a port other than 0", arguments.http_address);
  ProcessEnvironment environment(parse_endpoint(arguments.member.listen_address), credentials, 1,
                                 arguments.member.get_reserved_disk_bytes(), arguments.member.cluster_id);
  const CoordinatorConfig config{
      .address = get_advertised_address(arguments.member, environment.get_port()),
      .client_url = (credentials ? "https://" : "http://") +
                    get_advertised_address(arguments.member, http_endpoint.port),
      .world_directory = resolve_world_directory(arguments.daemon, arguments.member),
      .scrub_interval = std::chrono::seconds(arguments.scrub_interval_seconds),
      .data_directory = arguments.daemon.data_directory,
      .is_transient = arguments.only_run != 0};
  remove_abandoned_temporary_files(config.world_directory);
  EtcdClient etcd_client(arguments.etcd_urls, credentials);
  EtcdMetadataStore metadata_store(environment.get_loop(), etcd_client);
  CountStoringMetadataStore counting_store(environment, metadata_store,
                                           StoredTickCount::locate_committed_count(arguments.run_directory));
  const std::unique_ptr<Coordinator> coordinator = make_coordinator(
      config, environment,
      arguments.run_directory.empty() ? static_cast<MetadataStore&>(metadata_store) : counting_store);
  HttpServer server(credentials);
  add_coordinator_routes(
      server, {environment.get_loop(), *coordinator, environment.get_file_system(), config.world_directory,
               [&] { return etcd_client.is_available(); }, arguments.only_run});
  server.start_listener(http_endpoint);
  if (!arguments.shared_http_address.empty())
    server.start_listener(parse_endpoint(arguments.shared_http_address), true);
  spdlog::info("coordinator listens at {} for nodes and at {} for clients", config.address,
               config.client_url);
  environment.run_machine(*coordinator);
}

void add_coordinator_command(CLI::App& app) {
  const auto arguments = std::make_shared<CoordinatorArguments>();
  CLI::App& command =
      *app.add_subcommand("coordinator", "Run a coordinator, which leads the cluster or stands by");
  command.add_option("--etcd", arguments->etcd_urls, "The client URL of each etcd member, comma-separated")
      ->required()
      ->delimiter(',');
  add_daemon_options(command, arguments->daemon);
  add_member_options(command, arguments->member);
  command.add_option("--http", arguments->http_address, "HOST:PORT for clients")->capture_default_str();
  command.add_option("--shared-http", arguments->shared_http_address,
                     "Another HOST:PORT for clients, which the coordinators of one machine share");
  add_integer_option(command, "--scrub-interval", arguments->scrub_interval_seconds,
                     "Seconds between two verifications of each stored copy")
      ->capture_default_str()
      ->check(CLI::PositiveNumber);
  // For `throng run`. An empty group hides an option from --help.
  add_integer_option(command, "--only-run", arguments->only_run, "")->group("");
  command.add_option("--run-directory", arguments->run_directory)->group("");
  command.callback([arguments] { run_coordinator(*arguments); });
}

const CommandRegistration kRegistration(1, add_coordinator_command);

}  // namespace
}  // namespace throng
