#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include <set>
#include <thread>

#include "cli/cluster_options.h"
#include "cli/cluster_progress.h"
#include "cli/command.h"
#include "cli/number_options.h"
#include "cli/transfer_commands.h"
#include "query/csv.h"
#include "runtime/http/api_json.h"
#include "runtime/local/persistent_cluster.h"
#include "storage/run_directory.h"

namespace throng {
namespace {

using nlohmann::json;
using nlohmann::ordered_json;

constexpr size_t kWorldDigitCount = 8;
constexpr auto kStatusLeaderTimeout = std::chrono::seconds(2);
constexpr auto kRecoveryLeaderTimeout = std::chrono::seconds(30);
constexpr auto kDrainPollInterval = std::chrono::milliseconds(100);
constexpr auto kDrainReportInterval = std::chrono::seconds(10);

struct ClusterArguments {
  std::string directory;
  std::string url;
  LocalClusterConfig config;
  bool is_json = false;
  NodeId node{};
  bool is_undo = false;
  bool is_lost = false;
  std::string run_url;
  /// "RUN=HASH".
  std::vector<std::string> worlds;

  std::string get_url() const {
    if (directory.empty() == url.empty()) throw InputError("expected either --dir DIR or --cluster URL");
    return url.empty() ? get_cluster_url(read_cluster_config(directory)) : url;
  }

  std::string get_running_url() const {
    const std::string checked_url = get_url();
    return directory.empty() ? checked_url : get_running_cluster_url(directory);
  }
};

std::string describe_unlisted_runs(const ClusterStatus& status) {
  return fmt::format("the nodes hold {} runs that the run list lacks; add them with `throng cluster recover`",
                     status.unlisted_run_count);
}

void execute_up(const std::string& directory, const LocalClusterConfig& requested) {
  const LocalClusterConfig config = start_cluster(directory, requested);
  spdlog::info(
      "{} node processes, labelled as {} hosts but all on this machine; {} coordinators and etcd members",
      config.node_count, config.host_count, config.coordinator_count);
  if (const ClusterStatus status = ClusterClient(get_cluster_url(config)).get_status();
      status.unlisted_run_count > 0)
    spdlog::warn("{}", describe_unlisted_runs(status));
  fmt::print("{}\n", get_cluster_url(config));
}

json describe_processes(const std::string& directory) {
  const LocalClusterConfig config = read_cluster_config(directory);
  json processes = json::array();
  for (const LocalProcess& process : list_local_processes(std::filesystem::canonical(directory), config)) {
    const std::optional<pid_t> pid = find_lock_holder(process.lock_path);
    processes.push_back({{"role", process.role},
                         {"id", process.id},
                         {"host", process.host},
                         {"zone", process.zone.empty() ? json() : json(process.zone)},
                         {"pid", pid ? json(*pid) : json()},
                         {"url", process.url.empty() ? json() : json(process.url)},
                         {"data_directory", process.data_directory},
                         {"log", process.log_path},
                         {"command", process.command}});
  }
  return processes;
}

std::string describe_unconfirmed_status(const ClusterStatus& status) {
  if (status.awaited_nodes.empty()) return "the leader is loading a run, or is not confirmed by etcd";
  return fmt::format(
      "nodes {} have not answered since the coordinators started or etcd lost data; start them, or run "
      "`throng cluster drain --lost` for those whose disks are lost",
      fmt::join(status.awaited_nodes, ", "));
}

void print_leader_status(const ClusterStatus& status) {
  fmt::print("leader: {}{}\nunder-replicated records: {}{}\n", status.leader_url,
             status.is_confirmed
                 ? ""
                 : fmt::format(" (the runs below may be outdated: {})", describe_unconfirmed_status(status)),
             status.under_replicated_record_count,
             status.is_audit_pending ? " (outdated; counting again)" : "");
  if (status.unlisted_run_count > 0) fmt::print("{}\n", describe_unlisted_runs(status));
  for (const std::string& message : status.removal_blockers) fmt::print("{}\n", message);
  for (const RunStatus& run : status.runs) {
    fmt::print("run {}: {}, ", format_run_id(run.run), json(run.state).get<std::string>());
    fmt::print("{}", run.committed_tick_count == 0
                         ? "no committed tick"
                         : fmt::format("committed tick {}", run.committed_tick_count - 1));
    if (run.state == RunState::kRunning) {
      fmt::print(", {} agents, {} regions, {} recoveries; {}{}", run.agent_count, run.region_count,
                 run.counters.recovery_count, run.is_recovering ? "recovering, " : "", describe_wait(run));
    } else if (run.state == RunState::kQueued && !run.waiting_reason.empty()) {
      fmt::print("; {}", describe_wait(run));
    }
    fmt::print("{}{}\n", run.error.empty() ? "" : ": ", run.error);
  }
  constexpr std::string_view kRowFormat = "{:>5}  {:<20} {:<12} {:>7} {:>9} {:>8} {:>10}{}\n";
  const bool has_zones =
      std::ranges::any_of(status.nodes, [](const NodeStatus& node) { return !node.zone.empty(); });
  fmt::print(kRowFormat, "node", "host", "state", "regions", "computed", "durable", "disk left",
             has_zones ? "  zone" : "");
  for (const NodeStatus& node : status.nodes) {
    fmt::print(kRowFormat, node.id, node.host, json(node.state).get<std::string>(), node.region_count,
               node.computed_tick_count, node.durable_tick_count,
               fmt::format("{:.1f} GB", static_cast<double>(node.available_disk_bytes) / 1e9),
               node.zone.empty() ? "" : "  " + node.zone);
  }
}

/// With --dir it succeeds without a leader too, because its commands are what restarts the cluster.
void execute_status(const ClusterArguments& arguments) {
  const std::string url = arguments.get_url();
  json report = {{"url", url}, {"processes", json::array()}};
  if (!arguments.directory.empty()) report["processes"] = describe_processes(arguments.directory);
  const bool has_coordinator =
      arguments.directory.empty() || std::ranges::any_of(report["processes"], [](const json& process) {
        return process["role"] == "coordinator" && !process["pid"].is_null();
      });
  try {
    if (!has_coordinator) throw UnavailableError("no coordinator is running");
    report.update(json(ClusterClient(url, kStatusLeaderTimeout).get_status()));
  } catch (const UnavailableError& error) {
    if (arguments.directory.empty()) throw;
    report["error"] = error.what();
  }
  if (arguments.is_json)
    return fmt::print("{}\n", report.dump(2, ' ', false, json::error_handler_t::replace));
  fmt::print("url: {}\n", url);
  for (const json& process : report["processes"]) {
    if (process["pid"].is_null())
      fmt::print("not running: {} {}\n", process["role"].get<std::string>(), process["id"].get<int>());
  }
  if (report.contains("error")) return fmt::print("unavailable: {}\n", report["error"].get<std::string>());
  print_leader_status(report);
}

/// ISO 8601 in UTC; empty for zero.
std::string format_unix_time(int64_t unix_time_us) {
  return unix_time_us == 0 ? "" : fmt::format("{:%FT%TZ}", fmt::gmtime(unix_time_us / 1'000'000));
}

ordered_json make_list_row(const std::string& url, const RunStatus& run,
                           const std::optional<RunDefinition>& known_definition) {
  const RunDefinition definition = known_definition.value_or(RunDefinition());
  ordered_json row = {{"url", url},
                      {"state", json(run.state).get<std::string>()},
                      {"committed_tick_count", run.committed_tick_count},
                      {"world", format_hash(definition.world_hash).substr(0, kWorldDigitCount)},
                      {"seed", definition.seed},
                      {"closures", fmt::to_string(fmt::join(definition.added_closures, " "))},
                      {"openings", fmt::to_string(fmt::join(definition.added_openings, " "))},
                      {"name", run.labels.name},
                      {"owner", run.labels.owner},
                      {"submitted", format_unix_time(run.submit_unix_time_us)}};
  if (!known_definition) row["world"] = nullptr;
  if (!known_definition || definition.is_inferred())
    row["seed"] = row["closures"] = row["openings"] = nullptr;
  return row;
}

ordered_json list_runs(ClusterClient& client) {
  std::map<RunId, std::optional<RunDefinition>> definitions;
  for (const RunStatus& run : client.get_status().runs) {
    try {
      definitions[run.run] = parse_run_definition(
          client.send_request("GET", fmt::format("/runs/{}/definition", format_run_id(run.run))));
    } catch (const InputError& error) {
      // Another client may have deleted it.
      spdlog::warn("{}", error.what());
    } catch (const Error& error) {
      // Without a leader or a node, the timeout would repeat for each run.
      if (client.get_status().nodes.empty())
        throw UnavailableError("cannot list the runs: no node has registered with the leader; start one");
      spdlog::warn("cannot read the definition of run {}: {}", format_run_id(run.run), error.what());
      definitions[run.run] = std::nullopt;
    }
  }
  // A new leader knows a run's labels only once it has loaded the definition.
  ordered_json rows = ordered_json::array();
  const ClusterStatus status = client.get_status();
  if (!status.is_confirmed) spdlog::warn("the list may be outdated: {}", describe_unconfirmed_status(status));
  for (const RunStatus& run : status.runs) {
    if (definitions.contains(run.run))
      rows.push_back(make_list_row(client.get_run_url(run.run), run, definitions[run.run]));
  }
  return rows;
}

void execute_list(const ClusterArguments& arguments) {
  ClusterClient client(arguments.get_running_url());
  const ordered_json rows = list_runs(client);
  if (arguments.is_json) return fmt::print("{}\n", rows.dump(2));
  const ordered_json empty_row = make_list_row("", {}, {});
  std::vector<std::string> fields;
  for (const auto& column : empty_row.items()) fields.push_back(column.key());
  fmt::print("{}\n", fmt::join(fields, ","));
  for (const ordered_json& row : rows) {
    // An empty field would mean no closures.
    std::transform(row.begin(), row.end(), fields.begin(), [](const ordered_json& value) {
      return value.is_null() ? "unknown" : format_csv_value(value);
    });
    fmt::print("{}\n", fmt::join(fields, ","));
  }
}

size_t count_live_hosts(const ClusterStatus& status) {
  std::set<std::string> hosts;
  for (const NodeStatus& node : status.nodes) {
    if (node.state == NodeState::kLive) hosts.insert(node.host);
  }
  return hosts.size();
}

std::string describe_drain_wait(const ClusterStatus& status) {
  if (count_live_hosts(status) < 2) return "live nodes on two hosts; start or add a node";
  if (!status.awaited_nodes.empty() && !status.is_audit_pending && status.under_replicated_record_count == 0)
    return "the operator: " + describe_unconfirmed_status(status);
  if (status.under_replicated_record_count > 0)
    return fmt::format("copies of {} records; `throng cluster status` names any run that cannot be repaired",
                       status.under_replicated_record_count);
  if (!status.is_audit_pending && !status.removal_blockers.empty())
    return "the operator: " + status.removal_blockers.front();
  return status.is_audit_pending ? "an audit of the copies" : "a committed tick without the node";
}

void execute_drain(const ClusterArguments& arguments) {
  ClusterClient client(arguments.get_running_url());
  const std::string target = fmt::format("/nodes/{}/{}", arguments.node,
                                         arguments.is_undo   ? "undrain"
                                         : arguments.is_lost ? "drain-lost"
                                                             : "drain");
  client.post_with_retries(target);
  if (arguments.is_undo) return;
  spdlog::info("waiting until other hosts have the regions and records of node {}", arguments.node);
  Clock::time_point report_time = Clock::now() + kDrainReportInterval;
  for (;; std::this_thread::sleep_for(kDrainPollInterval)) {
    const ClusterStatus status = client.get_status();
    if (std::ranges::count(status.drained_nodes, arguments.node) > 0) break;
    if (status.unlisted_run_count > 0)
      throw UnavailableError("node {} must not be stopped: {}", arguments.node,
                             describe_unlisted_runs(status));
    if (Clock::now() < report_time) continue;
    report_time = Clock::now() + kDrainReportInterval;
    spdlog::info("waiting for {}", describe_drain_wait(status));
  }
  spdlog::info("node {} is drained and may be stopped", arguments.node);
}

void execute_recover(const ClusterArguments& arguments) {
  const std::string url = arguments.get_url();
  json worlds = json::object();
  for (const std::string& text : arguments.worlds) {
    const std::vector<std::string> parts = CLI::detail::split(text, '=');
    if (parts.size() != 2) throw InputError("--world {}: expected RUN=HASH", text);
    worlds[parts[0]] = parts[1];
  }
  const std::string live_url =
      arguments.url.empty() ? get_cluster_url(recover_cluster(arguments.directory)) : url;
  ClusterClient client(live_url, kRecoveryLeaderTimeout);
  const json result = json::parse(client.post_with_retries("/runs/recover", json{{"worlds", worlds}}.dump()));
  for (const std::string warning : result.at("warnings")) spdlog::warn("{}", warning);
  for (const std::string run : result.at("runs"))
    spdlog::info("recovered {}", client.get_run_url(parse_run_id(run)));
  spdlog::info("added {} runs to the list, which now has {}", result["runs"].size(),
               client.get_status().runs.size());
  fmt::print("{}\n", live_url);
}

void execute_cancel(const RunUrl& url) {
  ClusterClient(url.cluster_url).send_request("POST", "/runs/" + url.run_id + "/cancel");
}

void execute_delete(const RunUrl& url) {
  ClusterClient client(url.cluster_url);
  client.delete_run(parse_run_id(url.run_id));
  try {
    for (const std::string& message : client.get_status().removal_blockers) spdlog::warn("{}", message);
  } catch (const UnavailableError& error) {
    spdlog::warn("the run is deleted, but its records may remain: {}", error.what());
  }
}

void add_lifecycle_commands(CLI::App& cluster, const std::shared_ptr<ClusterArguments>& arguments) {
  LocalClusterConfig& config = arguments->config;
  const auto add_command = [&](const std::string& name, const std::string& description) -> CLI::App& {
    CLI::App& command = *cluster.add_subcommand(name, description);
    command.add_option("--dir", arguments->directory, "The local cluster's directory")->required();
    return command;
  };
  CLI::App& up =
      add_command("up", "Start a lasting local cluster, or those of its processes that are not running");
  add_cluster_size_options(up, config.node_count, config.host_count, config.thread_count);
  add_integer_option(up, "--zones", config.zone_count,
                     "Zones that the hosts are labelled as (default: no labels)")
      ->check(CLI::Range(1U, 1024U));
  up.callback([arguments] { execute_up(arguments->directory, arguments->config); });

  CLI::App& add = add_command("add", "Add nodes to a local cluster");
  add_integer_option(add, "--nodes", config.node_count, "Nodes to add")
      ->required()
      ->check(CLI::Range(1U, 1024U));
  add.callback([arguments] {
    execute_up(arguments->directory,
               {read_cluster_config(arguments->directory).node_count + arguments->config.node_count});
  });

  add_command("down", "Stop a local cluster, and keep its runs").callback([arguments] {
    stop_cluster(arguments->directory);
  });
}

void add_control_commands(CLI::App& cluster, const std::shared_ptr<ClusterArguments>& arguments) {
  const auto add_command = [&](const std::string& name, const std::string& description) -> CLI::App& {
    CLI::App& command = *cluster.add_subcommand(name, description);
    command.add_option("--dir", arguments->directory, "A local cluster's directory");
    command.add_option("--cluster", arguments->url, "Any cluster's URL, instead of --dir");
    return command;
  };
  CLI::App& status = add_command("status", "Show the runs, the nodes and what the next commit waits for");
  status.add_flag("--json", arguments->is_json,
                  "Print JSON, with the command that restarts each local process");
  status.callback([arguments] { execute_status(*arguments); });

  CLI::App& list = add_command("list", "Print the runs as CSV, in order of submission");
  list.add_flag("--json", arguments->is_json, "Print a JSON array instead");
  list.callback([arguments] { execute_list(*arguments); });

  CLI::App& recover =
      add_command("recover", "Rebuild the run list from the nodes, after etcd has lost its data");
  recover
      .add_option("--world", arguments->worlds, "The world of a run whose records fit several (repeatable)")
      ->type_name("RUN=HASH");
  recover.callback([arguments] { execute_recover(*arguments); });

  CLI::App& drain =
      add_command("drain", "Move a node's regions and records to other nodes, without a rollback");
  add_integer_option(drain, "--node", arguments->node, "The node's ID")->required();
  CLI::Option* const undo = drain.add_flag("--undo", arguments->is_undo, "Take the node back into service");
  drain
      .add_flag("--lost", arguments->is_lost,
                "The node's disk is lost for good, with any run that only it had")
      ->excludes(undo);
  drain.callback([arguments] { execute_drain(*arguments); });

  add_command("collect", "After an upgrade, with all nodes up: release deleted and thinned records")
      .callback(
          [arguments] { ClusterClient(arguments->get_running_url()).post_with_retries("/runs/collect"); });

  const auto add_run_command = [&](const std::string& name, const std::string& description,
                                   void (*execute)(const RunUrl&)) {
    CLI::App& command = *cluster.add_subcommand(name, description);
    command.add_option("RUN", arguments->run_url, "The run's URL")->required();
    command.callback([arguments, execute] { execute(parse_run_url(arguments->run_url)); });
  };
  add_run_command("cancel", "Stop a queued or running run; its committed ticks stay readable",
                  execute_cancel);
  add_run_command("delete", "Cancel a run and remove its records from the cluster", execute_delete);
}

void add_cluster_command(CLI::App& app) {
  const auto arguments = std::make_shared<ClusterArguments>();
  CLI::App& cluster =
      *app.add_subcommand("cluster", "Start, inspect and stop a persistent cluster")->require_subcommand(1);
  add_lifecycle_commands(cluster, arguments);
  add_control_commands(cluster, arguments);
  add_transfer_commands(cluster);
}

const CommandRegistration kRegistration(90, add_cluster_command);

}  // namespace
}  // namespace throng
