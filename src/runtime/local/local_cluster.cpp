#include "runtime/local/local_cluster.h"

#include <fmt/ranges.h>
#include <sys/wait.h>

#include <cstring>
#include <set>

#include "storage/run_directory.h"

namespace throng {
namespace {

namespace fs = std::filesystem;

std::string format_loopback_address(uint16_t port) {
  return format_endpoint({"127.0.0.1", port});
}

LocalProcess make_process(const fs::path& directory, const std::string& role, uint32_t id, std::string host,
                          const fs::path& parent_directory, const CommandLine& arguments) {
  const std::string name = fmt::format("{}-{}", role, id);
  LocalProcess process{.role = role,
                       .id = id,
                       .host = std::move(host),
                       .data_directory = parent_directory / std::to_string(id),
                       .command = {get_sibling_executable("throng"), role},
                       .log_path = directory / "logs" / (name + ".log"),
                       .lock_path = directory / "locks" / name};
  process.command.insert(process.command.end(), arguments.begin(), arguments.end());
  if (role != "etcd") process.command.push_back("--cluster-id=" + get_cluster_id(directory));
  process.command.insert(process.command.end(),
                         {"--data-dir", process.data_directory, "--lock-file", process.lock_path});
  return process;
}

/// The entries of the nodes directory that no node of `config` uses, by the node that serves them.
std::vector<CommandLine> assign_retired_directories(const fs::path& directory,
                                                    const LocalClusterConfig& config) {
  std::set<std::string> active_names;
  for (uint32_t id = 0; id < config.node_count; ++id) active_names.insert(std::to_string(id));
  std::vector<CommandLine> arguments(config.node_count);
  size_t retired_count = 0;
  for (const std::string& name : get_system_file_system().list_directory(get_nodes_directory(directory))) {
    const fs::path path = get_nodes_directory(directory) / name;
    if (active_names.contains(name) || !fs::is_directory(path)) continue;
    CommandLine& node_arguments = arguments[retired_count++ % config.node_count];
    node_arguments.insert(node_arguments.end(), {"--retired-dir", path});
  }
  return arguments;
}

}  // namespace

void check_host_count(const LocalClusterConfig& config) {
  if (config.host_count < 2 || config.host_count > config.node_count) {
    throw InputError("--hosts {} must be from 2 to the node count, {}: each tick is stored on two hosts",
                     config.host_count, config.node_count);
  }
  if (config.zone_count > config.host_count) {
    throw InputError("--zones {} must be at most the host count, {}: each zone needs a host",
                     config.zone_count, config.host_count);
  }
}

std::vector<BoundSocket> reserve_cluster_ports(LocalClusterConfig& config, Clock::duration release_timeout) {
  config.ports.resize(1 + 2 * config.coordinator_count);
  const Clock::time_point deadline = Clock::now() + release_timeout;
  std::vector<BoundSocket> sockets;
  for (uint16_t& port : config.ports) {
    const auto try_reserve_port = [&] {
      try {
        sockets.push_back(reserve_loopback_port(port));
        return true;
      } catch (const std::system_error&) {
        return false;
      }
    };
    if (!wait_until(try_reserve_port, deadline - Clock::now())) sockets.push_back(reserve_loopback_port(0));
    port = sockets.back().endpoint.port;
  }
  return sockets;
}

std::string get_cluster_url(const LocalClusterConfig& config) {
  return "http://" + format_loopback_address(config.ports.at(0));
}

fs::path get_world_directory(const fs::path& directory) {
  return directory / "worlds";
}

std::string get_cluster_id(const fs::path& directory) {
  return fmt::format("{:016x}", compute_checksum(view_as_bytes(directory.native())));
}

fs::path get_socket_directory(const fs::path& directory) {
  return fmt::format("/tmp/throng-{}/{}", ::geteuid(), get_cluster_id(directory));
}

std::vector<std::string> list_etcd_urls(const fs::path& directory, const LocalClusterConfig& config) {
  std::vector<std::string> urls(config.coordinator_count);
  for (uint32_t id = 0; id < config.coordinator_count; ++id)
    urls[id] = fmt::format("unix://{}/etcd-{}:0", get_socket_directory(directory).string(), id);
  return urls;
}

std::vector<LocalProcess> list_local_processes(const fs::path& directory, const LocalClusterConfig& config) {
  std::vector<std::string> coordinator_addresses(config.coordinator_count);
  for (uint32_t id = 0; id < config.coordinator_count; ++id)
    coordinator_addresses[id] = format_loopback_address(config.ports.at(1 + 2 * id));
  const std::string etcd_list = fmt::to_string(fmt::join(list_etcd_urls(directory, config), ","));
  const std::string coordinator_list = fmt::to_string(fmt::join(coordinator_addresses, ","));
  std::vector<LocalProcess> processes;
  for (uint32_t id = 0; id < config.coordinator_count; ++id) {
    processes.push_back(make_process(directory, "etcd", id, fmt::format("control-{}", id), directory / "etcd",
                                     {"--index", std::to_string(id), "--members", etcd_list}));
  }
  for (uint32_t id = 0; id < config.coordinator_count; ++id) {
    processes.push_back(make_process(directory, "coordinator", id, fmt::format("control-{}", id),
                                     directory / "coordinators",
                                     {"--listen", coordinator_addresses[id], "--http",
                                      format_loopback_address(config.ports.at(2 + 2 * id)), "--shared-http",
                                      format_loopback_address(config.ports.at(0)), "--etcd", etcd_list,
                                      "--world-dir", get_world_directory(directory)}));
    processes.back().url = "http://" + format_loopback_address(config.ports.at(2 + 2 * id));
  }
  const std::vector<CommandLine> retired_arguments = assign_retired_directories(directory, config);
  for (uint32_t id = 0; id < config.node_count; ++id) {
    const std::string host = fmt::format("host-{}", id % config.host_count);
    CommandLine arguments = {"--id",           std::to_string(id),
                             "--host",         host,
                             "--threads",      std::to_string(config.thread_count),
                             "--coordinators", coordinator_list,
                             "--world-dir",    get_world_directory(directory)};
    const std::string zone =
        config.zone_count == 0 ? "" : fmt::format("zone-{}", id % config.host_count % config.zone_count);
    if (!zone.empty()) arguments.insert(arguments.end(), {"--zone", zone});
    arguments.insert(arguments.end(), retired_arguments[id].begin(), retired_arguments[id].end());
    processes.push_back(make_process(directory, "node", id, host, get_nodes_directory(directory), arguments));
    processes.back().retired_arguments = retired_arguments[id];
    processes.back().zone = zone;
  }
  // The sole etcd member of `throng run` is disposable, and is restarted when the disk has space again.
  for (LocalProcess& process : processes) {
    if (config.coordinator_count == 1)
      process.command.emplace_back(process.role == "etcd" ? "--bootstrap" : "--reserve-disk=0");
  }
  return processes;
}

pid_t start_local_process(const LocalProcess& process, bool is_detached, const CommandLine& extra_arguments) {
  CommandLine command = process.command;
  command.insert(command.end(), extra_arguments.begin(), extra_arguments.end());
  if (!is_detached) command.insert(command.end(), {"--parent-pid", std::to_string(::getpid())});
  return spawn_process(get_sibling_executable("throng-daemon"), command, process.log_path, is_detached);
}

std::string describe_process_exit(const LocalProcess& process, int wait_status) {
  if (WIFSIGNALED(wait_status)) {
    return fmt::format("{} {} was ended by signal {}", process.role, process.id, WTERMSIG(wait_status));
  }
  constexpr uint64_t kLogTailBytes = 1024;
  FileSystem& file_system = get_system_file_system();
  const uint64_t log_size = file_system.get_file_size(process.log_path);
  const Bytes tail = file_system.open_file(process.log_path)
                         ->read_range(log_size - std::min(log_size, kLogTailBytes), kLogTailBytes);
  std::string_view line = view_as_text(tail);
  line = line.substr(0, line.find_last_not_of('\n') + 1);
  line = line.substr(line.rfind('\n') + 1);
  return fmt::format("{} {} exited with status {}: {} ({})", process.role, process.id,
                     WEXITSTATUS(wait_status), line, process.log_path.string());
}

}  // namespace throng
