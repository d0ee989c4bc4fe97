#include "runtime/local/local_run.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <thread>

#include "base/stop_signals.h"
#include "model/model.h"
#include "runtime/http/api_json.h"
#include "runtime/http/cluster_client.h"
#include "runtime/local/copy_audit.h"
#include "runtime/local/supervisor.h"
#include "storage/disk_estimate.h"
#include "storage/run_directory.h"

namespace throng {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

/// The fastest thread count is about the square root of the agent count, divided by this
/// (journal/transport.md).
constexpr double kThreadCountDivisor = 20;
constexpr uint64_t kMinThreadsPerNode = 4;
constexpr uint64_t kMinCoresPerNode = 8;
/// From this size, a tick is long enough that nodes of twice as many cores are faster
/// (journal/committed-step.md).
constexpr double kLargeAgentCount = 2.5e6;
/// etcd preallocates two log files of 64 MB.
constexpr uint64_t kMetadataBytes = 160'000'000;
constexpr Tick kFirstTickCount = 20;
constexpr uint64_t kRestartBytes = 200'000'000;
constexpr auto kLockTimeout = std::chrono::milliseconds(300);
constexpr auto kMinPollInterval = std::chrono::milliseconds(10);
constexpr auto kMaxPollInterval = std::chrono::milliseconds(100);
constexpr auto kSubmitTimeout = std::chrono::seconds(120);

/// Removes what only a running cluster needs. Committed ticks are found on the nodes' disks, so each start
/// has a new etcd.
class TransientFiles {
 public:
  TransientFiles(fs::path directory, std::function<bool()> is_lock_replaced)
      : directory_(std::move(directory)), is_lock_replaced_(std::move(is_lock_replaced)) {
    check_directory();
    remove_files();
  }
  ~TransientFiles() {
    if (!is_lock_replaced_()) remove_files();
  }

  /// Throws if the directory no longer has its path, which may now be another run's.
  void check_directory() const {
    if (is_lock_replaced_())
      throw Error(
          "{} was moved or removed during the run; if it was moved, continue with `throng run --resume` and "
          "its new path",
          directory_.string());
  }

 private:
  void remove_files() const {
    std::error_code ignored;
    for (const fs::path& path : {directory_ / "etcd", directory_ / "coordinators", directory_ / "locks",
                                 get_world_directory(directory_), get_socket_directory(directory_)}) {
      fs::remove_all(path, ignored);
    }
  }

  fs::path directory_;
  std::function<bool()> is_lock_replaced_;
};

/// Replaces the zeros in `options`, and saves the result for the next start.
LocalRunOptions resolve_options(const fs::path& directory, LocalRunOptions options) {
  FileSystem& file_system = get_system_file_system();
  const fs::path path = directory / "options.json";
  const json saved = fs::exists(path) ? json::parse(file_system.read_file(path)) : json::object();
  if (options.run.split_threshold == 0 && options.run.merge_threshold == 0) {
    options.run.split_threshold = saved.value("split_threshold", 0U);
    options.run.merge_threshold = saved.value("merge_threshold", 0U);
  }
  const double agent_count =
      parse_catalog_header(open_world(get_world_path(directory))->get_catalog_bytes()).count_agents();
  const auto useful_thread_count =
      static_cast<uint64_t>(std::round(std::sqrt(agent_count) / kThreadCountDivisor));
  const uint64_t cores_per_node = kMinCoresPerNode * (agent_count < kLargeAgentCount ? 1 : 2);
  const uint64_t core_count = get_core_count();
  if (options.node_count == 0) {
    if (options.host_count == 0) options.host_count = saved.value("host_count", 0U);
    const uint64_t useful_count =
        std::min(useful_thread_count / kMinThreadsPerNode, core_count / cores_per_node);
    options.node_count = std::max<uint64_t>({2, options.host_count, saved.value("node_count", useful_count)});
  }
  if (options.host_count == 0) options.host_count = options.node_count;
  if (options.thread_count == 0) {
    const uint64_t useful_count = std::min(useful_thread_count, core_count + options.node_count / 2);
    options.thread_count = std::max<uint64_t>(1, useful_count / options.node_count);
  }
  check_host_count({options.node_count, options.host_count});
  json resolved = saved;
  resolved.update({{"node_count", options.node_count},
                   {"host_count", options.host_count},
                   {"split_threshold", options.run.split_threshold},
                   {"merge_threshold", options.run.merge_threshold}});
  file_system.replace_file(path, view_as_bytes(resolved.dump(2) + "\n"));
  options.run.initial_node_count = options.node_count;
  return options;
}

/// Prefers the ports of the previous start, so that a resumed run keeps its URL.
std::vector<BoundSocket> reserve_run_ports(const fs::path& directory, LocalClusterConfig& config) {
  FileSystem& file_system = get_system_file_system();
  const fs::path path = directory / "options.json";
  json options = json::parse(file_system.read_file(path));
  config.ports = options.value("ports", config.ports);
  std::vector<BoundSocket> sockets = reserve_cluster_ports(config, kPortReleaseTimeout);
  options["ports"] = config.ports;
  file_system.replace_file(path, view_as_bytes(options.dump(2) + "\n"));
  return sockets;
}

/// A finished run whose history is damaged counts as unfinished, because the cluster recomputes it.
RunProgress read_resumable_progress(const fs::path& directory) {
  try {
    return open_run_directory(directory)->get_progress();
  } catch (const CorruptDataError& error) {
    if (!fs::exists(get_finished_marker_path(directory))) throw;
    spdlog::warn("{}", error.what());
    return {};
  }
}

RunRequest make_run_request(const RunManifest& manifest, const RunOptions& options) {
  RunRequest request{.run = manifest.run, .definition = manifest.definition, .options = options};
  request.options.has_run_directory = true;
  request.options.retained_tick_count = manifest.retained_tick_count;
  for (const Ancestor& ancestor : manifest.ancestors) {
    if (!request.fork) request.fork = ForkOrigin{.tick = ancestor.last_shared_tick};
    request.fork->ancestors.push_back(ancestor.run);
  }
  return request;
}

/// Whether the finished run in `directory` lacks copies. Throws InputError if only another build can restore
/// them.
bool needs_repair(const fs::path& directory, const RunManifest& manifest) {
  const uint64_t count = manifest.is_reference ? 0 : count_missing_copies(directory);
  if (count == 0) return false;
  spdlog::warn("{} records of the finished run have fewer than two copies", count);
  check_model_version(manifest.definition);
  return true;
}

/// Returns when the run is finished and has two copies of everything, or a stop signal has arrived.
void supervise_run(Supervisor& supervisor, const TransientFiles& transient_files, ClusterClient& client,
                   const RunRequest& request, const StatusObserver& report_status) {
  const Clock::time_point start_time = Clock::now();
  bool is_submitted = false;
  RunStatus status;
  bool is_replicated = false;
  while (!DeferredSignals::has_received_signal()) {
    transient_files.check_directory();
    supervisor.restart_ended_processes();
    try {
      if (!is_submitted) client.submit_run(request, {});
      is_submitted = true;
      status = client.get_run_status(request.run);
      if (status.state == RunState::kFinished) {
        const ClusterStatus cluster = client.get_status();
        is_replicated = !cluster.is_audit_pending && cluster.under_replicated_record_count == 0;
        if (!is_replicated) status.waiting_reason = "second copies of its records";
      }
    } catch (const UnavailableError& error) {
      if (!is_submitted && Clock::now() - start_time > kSubmitTimeout) {
        throw Error("the cluster did not start: {}", error.what());
      }
      status.waiting_node.reset();
      status.waiting_reason = fmt::format("the coordinator ({})", error.what());
    }
    report_status(client, status);
    if (has_run_finished(status) && is_replicated) return;
    std::this_thread::sleep_for(
        std::clamp<Clock::duration>((Clock::now() - start_time) / 100, kMinPollInterval, kMaxPollInterval));
  }
}

/// Starts the cluster, supervises the run and stops the cluster. Returns false when a process failed on a
/// full disk, as etcd does.
bool run_until_disk_is_full(const fs::path& directory, const LocalClusterConfig& config,
                            const RunRequest& request, const std::function<bool()>& is_lock_replaced,
                            const StatusObserver& report_status) {
  const TransientFiles transient_files(directory, is_lock_replaced);
  try {
    fs::create_directories(get_world_directory(directory));
    fs::create_symlink(get_world_path(".."),
                       get_cached_world_path(get_world_directory(directory), request.definition.world_hash));
    std::vector<LocalProcess> processes = list_local_processes(directory, config);
    for (LocalProcess& process : processes) {
      if (process.role != "coordinator") continue;
      process.command.insert(process.command.end(), {fmt::format("--only-run={}", request.run),
                                                     "--run-directory", directory.string()});
    }
    Supervisor supervisor(processes);
    ClusterClient client(get_cluster_url(config), Clock::duration::zero());
    spdlog::info(
        "{} node processes with {} compute threads each, labelled as {} hosts but all on this machine; live "
        "at {}",
        config.node_count, config.thread_count, config.host_count, client.get_run_url(request.run));
    supervise_run(supervisor, transient_files, client, request, report_status);
    transient_files.check_directory();
    return true;
  } catch (const std::runtime_error& error) {
    transient_files.check_directory();
    if (fs::space(directory).available >= kMetadataBytes / 2) throw;
    spdlog::warn("{}", error.what());
    return false;
  }
}

}  // namespace

void check_disk_space(const fs::path& directory, const World& world, const RunDefinition& definition,
                      const RunOptions& options) {
  const double available_bytes = get_system_file_system().get_available_bytes(directory);
  const DiskEstimate estimate(parse_catalog_header(world.get_catalog_bytes()), options.retained_tick_count,
                              2);
  const double fixed_bytes = kMetadataBytes + world.get_file().get_bytes().size();
  const double initial_bytes =
      fixed_bytes + estimate.estimate_bytes(std::min(definition.last_tick, kFirstTickCount));
  if (initial_bytes > available_bytes) {
    throw InputError("{} has {:.0f} MB free, and the first ticks of this run need about {:.0f} MB",
                     directory.string(), available_bytes / 1e6, initial_bytes / 1e6);
  }
  estimate.log_estimate(definition.last_tick, available_bytes - fixed_bytes);
}

void run_local_cluster(const fs::path& run_directory, const LocalRunOptions& requested_options,
                       const StatusObserver& report_status) {
  const RunManifest manifest = read_run_manifest(run_directory);
  const fs::path directory = fs::canonical(run_directory);
  const FileDescriptor lock = acquire_lock_file(get_run_lock_path(directory), kLockTimeout);
  const std::function<bool()> is_lock_replaced = make_replacement_check(get_run_lock_path(directory));
  if (const RunProgress progress = read_resumable_progress(directory);
      progress.is_finished && !needs_repair(directory, manifest)) {
    spdlog::info("the run is already finished, at tick {}", progress.committed_tick_count - 1);
    const TransientFiles stale_files(directory, is_lock_replaced);
    // The previous process may have been killed after the last commit.
    if (!fs::exists(get_finished_marker_path(directory)))
      get_system_file_system().replace_file(get_finished_marker_path(directory), {});
    return;
  }
  if (manifest.is_reference) {
    throw InputError("{} is a reference run, which a cluster cannot resume", directory.string());
  }
  check_model_version(manifest.definition);
  const LocalRunOptions options = resolve_options(directory, requested_options);
  LocalClusterConfig config{options.node_count, options.host_count, options.thread_count, 1};
  const std::vector<BoundSocket> reserved_ports = reserve_run_ports(directory, config);

  get_system_file_system().remove_path(get_finished_marker_path(directory));
  const DeferredSignals signals;
  const RunRequest request = make_run_request(manifest, options.run);
  while (!DeferredSignals::has_received_signal() &&
         !run_until_disk_is_full(directory, config, request, is_lock_replaced, report_status)) {
    spdlog::warn("the disk of {} is full; the run continues when {} MB are free", directory.string(),
                 kRestartBytes / 1'000'000);
    wait_until(
        [&] {
          return DeferredSignals::has_received_signal() || fs::space(directory).available >= kRestartBytes;
        },
        std::chrono::years(1));
  }
  if (!DeferredSignals::has_received_signal())
    return get_system_file_system().replace_file(get_finished_marker_path(directory), {});
  spdlog::info("interrupted; continue with: throng run --resume {}", run_directory.string());
}

}  // namespace throng
