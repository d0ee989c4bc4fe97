#include "runtime/http/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <map>

#include "runtime/http/api_json.h"
#include "storage/run_directory.h"

namespace throng {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;

class MetricSet {
 public:
  /// A name that ends in "_total" is a counter, and any other a gauge.
  void add_sample(const std::string& name, const std::string& help, double value, Labels labels = {}) {
    prometheus::MetricFamily& family = families_[name];
    family.name = "throng_" + name;
    family.help = help;
    family.type = name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge;
    prometheus::ClientMetric& metric = family.metric.emplace_back();
    metric.label = std::move(labels);
    metric.gauge.value = metric.counter.value = value;
  }

  std::string serialize() const {
    std::vector<prometheus::MetricFamily> families;
    for (const auto& [name, family] : families_) families.push_back(family);
    return prometheus::TextSerializer().Serialize(families);
  }

 private:
  std::map<std::string, prometheus::MetricFamily> families_;
};

void add_run_metrics(MetricSet& metrics, const RunStatus& run) {
  const Labels labels = {{"run", format_run_id(run.run)}};
  metrics.add_sample("committed_tick", "The last committed tick; -1 before the first.",
                     run.committed_tick_count - 1.0, labels);
  metrics.add_sample("run_state", "The run's state.", 1, {labels[0], {"state", nlohmann::json(run.state)}});
  if (run.state != RunState::kRunning) return;
  metrics.add_sample("agents", "Agents at the last committed tick.", run.agent_count, labels);
  metrics.add_sample("regions", "Leaves of the region tree.", run.region_count, labels);
  metrics.add_sample("load_p95", "Load over speed of the p95 node, relative to a perfect balance.",
                     run.balance.p95_load, labels);
  metrics.add_sample("load_max", "The same of the busiest node.", run.balance.max_load, labels);
  metrics.add_sample("ghost_heavy_nodes", "Nodes that receive more ghosts than they own entities.",
                     run.balance.ghost_heavy_node_count, labels);
  metrics.add_sample("recovering", "1 during a recovery.", run.is_recovering ? 1 : 0, labels);
  metrics.add_sample("recoveries_total", "Recoveries.", run.counters.recovery_count, labels);
  metrics.add_sample("splits_total", "Region splits.", run.counters.split_count, labels);
  metrics.add_sample("merges_total", "Region merges.", run.counters.merge_count, labels);
  metrics.add_sample("cpu_seconds_total", "Processor time of the nodes and the leader.",
                     run.counters.cpu_seconds, labels);
  // Tick numbers in a label would create a time series for each scrape.
  const std::string reason = format_wait_reason(run.waiting_kind);
  metrics.add_sample(
      "waiting", "What the next commit waits for.", 1,
      {labels[0], {"node", run.waiting_node ? std::to_string(*run.waiting_node) : ""}, {"reason", reason}});
}

void add_node_metrics(MetricSet& metrics, const NodeStatus& node) {
  const Labels labels = {{"node", std::to_string(node.id)}, {"host", node.host}};
  metrics.add_sample("node_state", "The node's state.", 1,
                     {labels[0], labels[1], {"state", nlohmann::json(node.state)}});
  metrics.add_sample("node_available_disk_bytes", "Free disk space.", node.available_disk_bytes, labels);
  metrics.add_sample("node_regions", "Regions that the node owns.", node.region_count, labels);
  metrics.add_sample("node_computed_tick", "The last tick computed.", node.computed_tick_count - 1.0, labels);
  metrics.add_sample("node_durable_tick", "The last tick stored on two hosts.", node.durable_tick_count - 1.0,
                     labels);
}

}  // namespace

std::string format_metrics(const ClusterStatus& status) {
  MetricSet metrics;
  metrics.add_sample("leader_confirmed", "1 from a leader that can write to etcd.",
                     status.is_leader && status.has_lease ? 1 : 0);
  if (!status.is_leader) return metrics.serialize();
  metrics.add_sample("unlisted_runs", "Runs on the nodes that the run list lacks.",
                     status.unlisted_run_count);
  metrics.add_sample("under_replicated_records", "Committed records with fewer than two reachable copies.",
                     status.under_replicated_record_count);
  metrics.add_sample("audit_pending", "1 while that count predates a change of the nodes.",
                     status.is_audit_pending ? 1 : 0);
  for (const RunStatus& run : status.runs) add_run_metrics(metrics, run);
  for (const NodeStatus& node : status.nodes) add_node_metrics(metrics, node);
  return metrics.serialize();
}

}  // namespace throng
