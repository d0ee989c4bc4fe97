#include "protocol/coordinator/execution/checkpointer.h"

#include <algorithm>
#include <set>

#include "storage/chain.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr size_t kHostCount = 3;
/// Copies whose IDs differ by this much are not all among so many consecutive ones.
constexpr uint32_t kMinIdDistance = 10;
/// It doubles with each attempt, for large regions on slow disks.
constexpr Duration kFirstAttemptDuration = 1s;
constexpr int kMaxDoublingCount = 5;
/// From this attempt on, the links to the targets are probed, because no tick may use them.
constexpr int kLateAttempt = 2;
constexpr Duration kCopyTimeout = 10min;
/// This fraction of the rollback limit is reserved for the ticks before a generation's first checkpoint,
/// which rely on the previous generation's last.
constexpr Tick kStartAllowanceDivisor = 15;

/// A node, and the index of its host among the hosts in the order of their lowest node IDs.
struct Site {
  NodeId node{};
  uint32_t host_index = 0;
};

/// Rises as `sites` spread, until they meet the goals. A distance that `all_sites` lack is no goal.
class SpreadMeasure {
 public:
  explicit SpreadMeasure(std::span<const Site> all_sites)
      : node_goal_(get_goal(all_sites, &Site::node)), host_goal_(get_goal(all_sites, &Site::host_index)) {}

  uint32_t measure_spread(std::span<const Site> sites) const {
    std::set<uint32_t> hosts;
    for (const Site& site : sites) hosts.insert(site.host_index);
    return std::min(hosts.size(), kHostCount) + std::min(get_distance(sites, &Site::node), node_goal_) +
           std::min(get_distance(sites, &Site::host_index), host_goal_);
  }

  uint32_t get_max_spread() const { return kHostCount + node_goal_ + host_goal_; }

 private:
  static uint32_t get_distance(std::span<const Site> sites, auto Site::* field) {
    if (sites.empty()) return 0;
    const auto [lowest, highest] = std::ranges::minmax(sites, {}, field);
    return highest.*field - lowest.*field;
  }

  static uint32_t get_goal(std::span<const Site> sites, auto Site::* field) {
    return get_distance(sites, field) >= kMinIdDistance ? kMinIdDistance : 0;
  }

  uint32_t node_goal_;
  uint32_t host_goal_;
};

/// Chooses the nodes of a checkpoint's further copies.
class TargetChooser {
 public:
  /// `nodes` are sorted by ID.
  explicit TargetChooser(std::span<const PlannerNode> nodes) : sites_(list_sites(nodes)), measure_(sites_) {}

  /// With these, what `holders` hold outlasts the loss of any two hosts, and of ten nodes or hosts with
  /// consecutive IDs, as far as the nodes allow. `seed` varies the choice.
  std::vector<NodeId> choose_targets(std::span<const NodeId> holders, uint64_t seed) const {
    std::vector<Site> chosen;
    for (const NodeId holder : holders) {
      const auto site = std::ranges::lower_bound(sites_, holder, {}, &Site::node);
      if (site != sites_.end() && site->node == holder) chosen.push_back(*site);
    }
    std::vector<NodeId> targets;
    while (const std::optional<Site> site = find_best_site(chosen, seed)) {
      chosen.push_back(*site);
      targets.push_back(site->node);
    }
    return targets;
  }

 private:
  static std::vector<Site> list_sites(std::span<const PlannerNode> nodes) {
    std::map<std::string_view, uint32_t> host_indices;
    std::vector<Site> sites;
    for (const PlannerNode& node : nodes)
      sites.push_back({node.id, host_indices.try_emplace(node.host, host_indices.size()).first->second});
    return sites;
  }

  /// Absent if none spreads `chosen` further.
  std::optional<Site> find_best_site(std::vector<Site> chosen, uint64_t seed) const {
    std::optional<Site> best;
    uint32_t best_spread = measure_.measure_spread(chosen);
    chosen.emplace_back();
    for (size_t offset = 0; offset < sites_.size() && best_spread < measure_.get_max_spread(); ++offset) {
      chosen.back() = sites_[(seed % sites_.size() + offset) % sites_.size()];
      if (const uint32_t spread = measure_.measure_spread(chosen); spread > best_spread) {
        best = chosen.back();
        best_spread = spread;
      }
    }
    return best;
  }

  const std::vector<Site> sites_;
  const SpreadMeasure measure_;
};

}  // namespace

Checkpointer::Checkpointer(Environment& environment, NodeClient& node_client, RunArchive& archive,
                           Tick first_tick, Tick max_rollback_tick_count,
                           std::function<void()> handle_completion)
    : environment_(environment),
      node_client_(node_client),
      archive_(archive),
      first_tick_(first_tick),
      max_rollback_tick_count_(max_rollback_tick_count),
      handle_completion_(std::move(handle_completion)) {
  if (first_tick == 0) completed_tick_ = 0;
}

Tick Checkpointer::get_tick_limit() const {
  const Tick allowance = max_rollback_tick_count_ / kStartAllowanceDivisor;
  if (!completed_tick_) return first_tick_ - 1 + allowance;
  return *completed_tick_ + std::max(max_rollback_tick_count_ - allowance,
                                     archive_.get_committer().get_retention().interval_ticks);
}

void Checkpointer::start_checkpoint_if_due(Tick tick) {
  if (scheduler_) return;
  // Only retained ticks outlast thinning, and a refill starts after the end of a block. A generation's first
  // tick is cheap to copy, because it has no deltas.
  const Tick retention_interval = archive_.get_committer().get_retention().interval_ticks;
  const Tick step = retention_interval != 0 ? retention_interval : kRefillBlockTickCount;
  pending_tick_ = completed_tick_ ? tick - tick % step : first_tick_;
  if (completed_tick_) {
    const bool is_due = *completed_tick_ % step != 0 ||
                        pending_tick_ + step > *completed_tick_ + max_rollback_tick_count_ / 2;
    if (pending_tick_ <= *completed_tick_ || !is_due) return;
  }
  const History& history = archive_.get_history();
  const Generation generation = history.get_generation(pending_tick_);
  for (const RegionPlacement& region : history.get_layout(pending_tick_).regions)
    append_span(pending_spans_[{region.owner, region.replica}],
                {generation, region.key, pending_tick_, pending_tick_});
  scheduler_ = std::make_unique<Scheduler>(environment_);
  start_attempt(0);
}

void Checkpointer::start_attempt(int attempt) {
  scheduler_->start_timer(kFirstAttemptDuration * (1 << std::min(attempt, kMaxDoublingCount)),
                          [this, attempt] { start_attempt(attempt + 1); });
  const TargetChooser chooser(node_client_.get_membership().list_placement_nodes());
  for (const auto& [holders, spans] : pending_spans_)
    request_copies(holders, holders.at(attempt % 2),
                   chooser.choose_targets(holders, environment_.generate_random()), attempt >= kLateAttempt);
}

void Checkpointer::request_copies(const Holders& holders, NodeId source, std::span<const NodeId> targets,
                                  bool is_late) {
  const auto barrier = std::make_shared<CompletionBarrier>([this, holders] { finish_holders(holders); });
  wire::Envelope envelope;
  wire::CopyRequest& request = *envelope.mutable_copy_request();
  request.add_lineage(archive_.get_run());
  *request.mutable_spans() = pending_spans_.at(holders);
  for (const NodeId target : targets) {
    if (is_late) node_client_.edit_membership().verify_link({source, target});
    request.set_target(node_client_.get_address(target));
    request.set_target_node(target);
    barrier->add_operation();
    node_client_.start_call(source, Channel::kBulk, envelope, nullptr, kCopyTimeout,
                            scheduler_->guard_callback([this, barrier](const Reply& reply) {
                              // Repair then takes the omitted records from the other holder, or finds them
                              // lost.
                              if (reply.response.damaged_record_count() > 0)
                                archive_.get_repairer().report_checkpoint_damage();
                              if (!reply.is_failed()) barrier->finish_operation();
                            }));
  }
  scheduler_->defer_call([barrier] { barrier->finish_operation(); });
}

void Checkpointer::finish_holders(const Holders& holders) {
  pending_spans_.erase(holders);
  if (!pending_spans_.empty()) return;
  scheduler_.reset();
  completed_tick_ = pending_tick_;
  archive_.get_repairer().set_checkpoint_tick(pending_tick_);
  handle_completion_();
}

}  // namespace throng
