#include <ranges>

#include "cli/cluster_progress.h"
#include "cli/console/run_store.h"
#include "runtime/http/api_json.h"
#include "runtime/open_run.h"
#include "storage/run_directory.h"

namespace throng {
namespace {

class ClusterStore final : public RunStore {
 public:
  explicit ClusterStore(const std::string& url) : client_(url) {}

  std::string get_location() const override { return client_.get_url(); }

  ClientIdentity get_identity() const override { return {client_.get_role(), client_.get_default_owner()}; }

  StoreStatus read_status() override {
    const ClusterStatus cluster = client_.get_status();
    const ClientIdentity user = get_identity();
    StoreStatus status{.nodes = cluster.nodes, .warnings = cluster.removal_blockers};
    if (!cluster.is_confirmed)
      status.warnings.push_back("the list may be outdated: " + describe_unconfirmed_status(cluster));
    if (cluster.unlisted_run_count > 0) status.warnings.push_back(describe_unlisted_runs(cluster));
    if (cluster.under_replicated_record_count > 0) {
      status.warnings.push_back(
          fmt::format("{} records have fewer than two copies", cluster.under_replicated_record_count));
    }
    const std::lock_guard lock(mutex_);
    std::map<RunId, LastCommit> last_commits;
    for (const RunStatus& run : cluster.runs | std::views::reverse) {
      ListedRun& entry = status.runs.emplace_back(
          ListedRun{.id = format_run_id(run.run),
                    .location = client_.get_run_url(run.run),
                    .labels = run.labels,
                    .state = nlohmann::json(run.state),
                    .note = run.error,
                    .submit_unix_time_us = run.submit_unix_time_us,
                    .committed_tick_count = run.committed_tick_count,
                    .is_changeable = user.role == Role::kAdministrator ||
                                     (user.role == Role::kUser && run.labels.owner == user.user_name)});
      if (run.state == RunState::kQueued && !run.waiting_reason.empty()) entry.note = describe_wait(run);
      if (run.state != RunState::kRunning) continue;
      const LastCommit& commit = last_commits[run.run] = find_last_commit(run);
      if (!run.is_recovering && Clock::now() - commit.time < kStallReportInterval) continue;
      entry.state = run.is_recovering ? "recovering" : "waiting";
      entry.note = describe_wait(run);
    }
    last_commits_ = std::move(last_commits);
    return status;
  }

  std::string find_location(const std::string& id) override { return client_.get_run_url(parse_run_id(id)); }

  std::optional<std::string> find_id(const std::string& location) override {
    if (!is_run_url(location)) return std::nullopt;
    const RunUrl url = parse_run_url(location);
    return url.cluster_url == client_.get_url() ? std::optional(format_run_id(parse_run_id(url.run_id)))
                                                : std::nullopt;
  }

  RunCommand prepare_submission(const std::string& name,
                                const std::filesystem::path& /*scenario_path*/) override {
    return {{"submit", "--cluster=" + client_.get_url(), "--name=" + name}};
  }

  RunCommand prepare_fork(const std::string& name, const std::string& parent_location) override {
    if (!find_id(parent_location)) {
      throw InputError("{0} is not on this console's cluster; make its variants with `throng view {0}`",
                       parent_location);
    }
    return {{"fork", parent_location, "--name=" + name}};
  }

  RunCommand prepare_resumption(const std::string& id) override {
    throw InputError("run {} is on a cluster, which resumes its runs by itself", id);
  }

  void cancel_run(const std::string& id) override { client_.cancel_run(parse_run_id(id)); }
  void delete_run(const std::string& id) override { client_.delete_run(parse_run_id(id)); }

 private:
  /// When the console first saw a running run with `tick_count` ticks.
  struct LastCommit {
    Tick tick_count = 0;
    Clock::time_point time;
  };

  /// Requires `mutex_`.
  LastCommit find_last_commit(const RunStatus& run) const {
    const auto entry = last_commits_.find(run.run);
    if (entry != last_commits_.end() && entry->second.tick_count == run.committed_tick_count)
      return entry->second;
    return {run.committed_tick_count, Clock::now()};
  }

  ClusterClient client_;
  std::mutex mutex_;
  std::map<RunId, LastCommit> last_commits_;
};

}  // namespace

std::unique_ptr<RunStore> make_cluster_store(const std::string& url) {
  return std::make_unique<ClusterStore>(url);
}

}  // namespace throng
