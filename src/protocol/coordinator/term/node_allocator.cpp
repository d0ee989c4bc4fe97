#include "protocol/coordinator/term/node_allocator.h"

#include <algorithm>
#include <cmath>
#include <deque>
#include <ranges>
#include <tuple>

#include "partition/failure_domains.h"

namespace throng {
namespace {

/// Until a run has measured its useful node count: with fewer agents per thread, further nodes gain nothing.
constexpr uint64_t kMinAgentsPerThread = 5'000;
/// About 0.5 GB of memory. A run that would have more waits, unless it is the first.
constexpr uint64_t kMaxAgentsPerThread = 2'000'000;
constexpr double kAgentCountChangeRatio = 1.4;
/// A run takes nodes from others only when it has less than this fraction of its share.
constexpr double kMinShareFraction = 0.8;
/// Beyond its useful count, a run wants one node and this fraction, so that a failure takes none from others.
constexpr size_t kSpareNodeDivisor = 16;
/// While other runs can use all nodes, recomputations get one pair per this many nodes, or one pair.
constexpr size_t kNodesPerRecomputation = 16;
/// A group's next time slice starts after this service time, and again whenever the time has grown by the
/// factor.
constexpr Duration kFirstTimeSlice = std::chrono::seconds(2);
constexpr int kTimeSliceGrowth = 4;
/// The runs of a group end together if they keep pace, so the share of a later one grows in up to so many
/// steps.
constexpr Tick kLagStepTicks = 1000;
constexpr Tick kMaxLagStepCount = 6;
constexpr double kWeightPerLagStep = 0.25;

/// One admitted run, while nodes are being moved. It takes each failure domain for one host.
struct Share {
  const RunDemand* demand = nullptr;
  int64_t rank = 0;
  uint64_t agent_count = 0;
  /// The nodes that its memory needs, and those that make it fastest.
  size_t min_count = 0;
  size_t desired_count = 0;
  /// Its part of the nodes, relative to the mean run of its group.
  double weight = 1;
  /// False if the run is excluded from all zones but one, so that only real hosts can separate its copies.
  bool uses_zones = true;
  size_t target_count = 0;
  size_t node_count = 0;
  /// Without zeros.
  std::map<std::string_view, size_t> host_counts;

  /// The `zone` of `node` is its FailureDomains::get_domain.
  std::string_view get_host(const PlannerNode& node) const { return uses_zones ? node.zone : node.host; }
  void add_node(const PlannerNode& node) {
    ++node_count;
    ++host_counts[get_host(node)];
  }
  void remove_node(const PlannerNode& node) {
    --node_count;
    if (--host_counts.at(get_host(node)) == 0) host_counts.erase(get_host(node));
  }
  /// On the host of `node`.
  size_t count_nodes(const PlannerNode& node) const {
    return host_counts.contains(get_host(node)) ? host_counts.at(get_host(node)) : 0;
  }
  bool has_two_hosts() const { return host_counts.size() >= 2; }
  bool can_spare_node(const PlannerNode& node) const {
    return host_counts.size() > 2 || (has_two_hosts() && count_nodes(node) > 1);
  }
  double get_fill() const { return static_cast<double>(node_count) / static_cast<double>(target_count); }
};

/// The nodes, and the share that has each of them.
class NodePool {
 public:
  explicit NodePool(std::span<const PlannerNode> nodes)
      : nodes_(nodes), owners_(nodes.size()), holders_(nodes.size()) {}

  Share* get_owner(size_t index) const { return owners_[index]; }

  void set_owner(size_t index, Share* share) {
    if (owners_[index] != nullptr) owners_[index]->remove_node(nodes_[index]);
    if (share != nullptr) share->add_node(nodes_[index]);
    owners_[index] = share;
  }

  /// As set_owner, for a node that `share` can release only by moving regions.
  void set_holder(size_t index, Share& share) {
    set_owner(index, &share);
    holders_[index] = &share;
  }

  void release_nodes(const Share& share) {
    for (size_t index = 0; index < nodes_.size(); ++index) {
      if (owners_[index] == &share) set_owner(index, nullptr);
    }
  }

  /// Gives `share` a free node, or one that an owner for which `is_donor` holds can spare. Returns false if
  /// there is none.
  template <typename Predicate>
  bool take_node(Share& share, const Predicate& is_donor) {
    // A node that it holds needs no move. Replicas need other hosts; beyond that, whole hosts keep the faults
    // of runs apart.
    const auto get_rank = [&](size_t index) {
      const size_t host_count = share.count_nodes(nodes_[index]);
      return std::tuple(
          owners_[index] != nullptr, holders_[index] != &share, 2 * host_count > share.node_count,
          owners_[index] != nullptr ? -owners_[index]->get_fill() : 0.0, holders_[index] != nullptr,
          !share.demand->preferred_nodes.contains(nodes_[index].id), host_count == 0);
    };
    std::optional<std::pair<decltype(get_rank(0)), size_t>> best;
    for (size_t index = 0; index < nodes_.size(); ++index) {
      const Share* const owner = owners_[index];
      if (owner == &share || share.demand->excluded_nodes.contains(nodes_[index].id) ||
          (owner != nullptr && !(is_donor(*owner) && owner->can_spare_node(nodes_[index]))))
        continue;
      if (!share.has_two_hosts() && share.count_nodes(nodes_[index]) > 0) continue;
      if (const std::pair candidate(get_rank(index), index); !best || candidate < *best) best = candidate;
    }
    if (best) set_owner(best->second, &share);
    return best.has_value();
  }

  /// A share releases the nodes that it holds once two of its hosts have nodes that no other share holds.
  /// Returns the last of `shares` that never does, although another waits for it; null if there is none.
  const Share* find_deadlocked_holder(const std::deque<Share>& shares) const {
    std::set<const Share*> waiting_shares;
    for (const Share& share : shares) waiting_shares.insert(&share);
    for (size_t count = 0; std::exchange(count, waiting_shares.size()) != waiting_shares.size();) {
      std::map<const Share*, std::set<std::string_view>> hosts;
      for (size_t index = 0; index < nodes_.size(); ++index) {
        const Share* const owner = owners_[index];
        if (owner != nullptr && (holders_[index] == owner || !waiting_shares.contains(holders_[index])))
          hosts[owner].insert(owner->get_host(nodes_[index]));
      }
      std::erase_if(waiting_shares, [&](const Share* share) { return hosts[share].size() >= 2; });
    }
    for (const Share& share : std::views::reverse(shares)) {
      for (size_t index = 0; index < nodes_.size() && waiting_shares.contains(&share); ++index) {
        if (holders_[index] == &share && owners_[index] != &share && waiting_shares.contains(owners_[index]))
          return &share;
      }
    }
    return nullptr;
  }

 private:
  std::span<const PlannerNode> nodes_;
  std::vector<Share*> owners_;
  std::vector<const Share*> holders_;
};

/// The number of disjoint pairs of nodes in different domains.
size_t count_node_pairs(std::span<const PlannerNode> nodes) {
  std::map<std::string_view, size_t> host_counts;
  size_t largest_count = 0;
  for (const PlannerNode& node : nodes) largest_count = std::max(largest_count, ++host_counts[node.zone]);
  return std::min(nodes.size() / 2, nodes.size() - largest_count);
}

/// Whether the nodes that `demand` does not exclude lie in two domains.
bool has_two_domains(const RunDemand& demand, std::span<const PlannerNode> nodes) {
  const PlannerNode* first = nullptr;
  for (const PlannerNode& node : nodes) {
    if (demand.excluded_nodes.contains(node.id)) continue;
    if (first == nullptr) first = &node;
    if (node.zone != first->zone) return true;
  }
  return false;
}

/// The nodes of `thread_count` threads that have at most `agents_per_thread` each; at least two.
size_t count_needed_nodes(uint64_t agent_count, uint64_t agents_per_thread, uint64_t thread_count) {
  const uint64_t agents_per_node = agents_per_thread * thread_count;
  return std::max<size_t>(2, (agent_count + agents_per_node - 1) / agents_per_node);
}

/// Those of `shares`, which are in the order of admission, that compute on `nodes` together. The quota of the
/// recomputations yields only to the first share.
std::deque<Share> select_admitted_shares(const std::deque<Share>& shares,
                                         std::span<const PlannerNode> nodes) {
  const size_t pair_count = count_node_pairs(nodes);
  std::set<size_t> indices;
  size_t min_count = 0;
  const auto admit_share = [&](size_t index) {
    if (indices.contains(index)) return true;
    if (index > 0 && (indices.size() >= pair_count || min_count + shares[index].min_count > nodes.size()))
      return false;
    indices.insert(index);
    min_count += shares[index].min_count;
    return true;
  };
  size_t quota_count = std::max<size_t>(nodes.size() / kNodesPerRecomputation, 1);
  for (size_t index = 0; index < shares.size() && quota_count > 0; ++index) {
    if (index == 0 || shares[index].demand->is_recomputation) admit_share(index);
    if (shares[index].demand->is_recomputation) --quota_count;
  }
  size_t desired_count = 0;
  // The desired counts of the earlier ranks, and the least counts of this one.
  size_t reserved_count = 0;
  for (size_t index = 0; index < shares.size(); ++index) {
    const Share& share = shares[index];
    if (index > 0 && share.rank != shares[index - 1].rank) reserved_count = desired_count;
    reserved_count += share.min_count;
    desired_count += share.desired_count;
    if (reserved_count > nodes.size() || !admit_share(index)) break;
  }
  std::deque<Share> admitted_shares;
  for (const size_t index : indices) admitted_shares.push_back(shares[index]);
  return admitted_shares;
}

/// Keeps the mean weight of each group at 1. The time of a tick falls ever less with further nodes, so the
/// sum for a group is least with shares in proportion to the square roots of the agent counts.
void normalize_weights(std::deque<Share>& shares) {
  std::map<std::pair<int64_t, std::string_view>, std::vector<Share*>> groups;
  for (Share& share : shares) {
    share.weight *= std::sqrt(static_cast<double>(share.agent_count + kMinAgentsPerThread));
    groups[{share.rank, share.demand->group}].push_back(&share);
  }
  for (const auto& [key, members] : groups) {
    double sum = 0;
    for (const Share* const share : members) sum += share->weight;
    for (Share* const share : members)
      share->weight = share->weight * static_cast<double>(members.size()) / sum;
  }
}

/// Rank by rank, weighted shares up to what each run can use. The rest goes to the first rank's runs with the
/// most agents per node.
void choose_targets(std::deque<Share>& shares, size_t node_count) {
  const auto get_rank = [&](const Share& share) {
    const bool is_saturated = share.target_count >= share.desired_count;
    const double nodes_per_agent = 1.0 * share.target_count / (share.agent_count + kMinAgentsPerThread);
    return std::tuple(
        share.target_count >= share.min_count, is_saturated, share.rank,
        is_saturated ? nodes_per_agent : static_cast<double>(share.target_count) / share.weight);
  };
  for (Share& share : shares) share.target_count = 2;
  for (size_t count = 2 * shares.size(); count < node_count; ++count)
    ++std::ranges::min_element(shares, {}, get_rank)->target_count;
}

/// Gives every share two hosts if it can, and then moves the shares towards their targets.
void fill_shares(std::deque<Share>& shares, NodePool& pool) {
  std::vector<Share*> viable_shares;
  for (Share& share : shares) {
    while (!share.has_two_hosts() && pool.take_node(share, [](const Share&) { return true; })) {
    }
    share.has_two_hosts() ? viable_shares.push_back(&share) : pool.release_nodes(share);
  }
  // A share that finds no free node leaves those that it excludes to the others.
  for (std::vector<Share*> open_shares = viable_shares; !open_shares.empty();) {
    const auto share = std::ranges::min_element(open_shares, {}, &Share::get_fill);
    if (!pool.take_node(**share, [](const Share&) { return false; })) open_shares.erase(share);
  }
  const auto has_surplus = [](const Share& owner) { return owner.node_count > owner.target_count; };
  for (Share* const share : viable_shares) {
    const auto can_yield = [&](const Share& owner) {
      return has_surplus(owner) && (owner.node_count > owner.desired_count || owner.rank > share->rank);
    };
    const bool is_short = share->get_fill() < kMinShareFraction;
    while (share->node_count < std::min(share->target_count, share->desired_count) &&
           pool.take_node(*share, can_yield)) {
    }
    while (is_short && share->node_count < share->target_count && pool.take_node(*share, has_surplus)) {
    }
  }
}

}  // namespace

void NodeAllocator::update_allocation(std::span<const RunDemand> demands, std::span<const PlannerNode> nodes,
                                      Duration elapsed) {
  record_service(demands, elapsed);
  std::vector<Request> requests = list_requests(demands);
  if (!std::exchange(has_deadlock_, false) && requests == requests_ &&
      std::ranges::equal(nodes, given_nodes_))
    return;
  requests_ = std::move(requests);
  given_nodes_.assign(nodes.begin(), nodes.end());
  nodes_ = given_nodes_;
  const FailureDomains domains(nodes);
  for (PlannerNode& node : nodes_) node.zone = domains.get_domain(node.host, node.zone);
  allocate_nodes(demands);
}

void NodeAllocator::record_service(std::span<const RunDemand> demands, Duration elapsed) {
  std::map<std::string, Duration> times;
  for (const RunDemand& demand : demands) {
    const Duration time =
        service_times_[demand.group] + (allocation_.contains(demand.run) ? elapsed : Duration());
    times[demand.group] = std::max(times[demand.group], time);
  }
  service_times_ = std::move(times);
}

std::vector<NodeAllocator::Request> NodeAllocator::list_requests(std::span<const RunDemand> demands) const {
  std::map<RunId, uint64_t> previous_counts;
  for (const Request& request : requests_) previous_counts[request.run] = request.agent_count;
  std::map<std::string_view, Tick> first_tick_counts;
  for (const RunDemand& demand : demands) {
    Tick& tick_count = first_tick_counts[demand.group];
    if (!demand.is_recomputation) tick_count = std::max(tick_count, demand.committed_tick_count);
  }
  std::vector<Request> requests;
  for (const RunDemand& demand : demands) {
    Request& request = requests.emplace_back(
        Request{demand.run, demand.is_recomputation ? 1 : -int64_t{demand.priority}, 0,
                previous_counts[demand.run], demand.useful_node_count, demand.excluded_nodes});
    const Tick first_tick_count = std::max(first_tick_counts.at(demand.group), demand.committed_tick_count);
    request.lag_step_count =
        std::min((first_tick_count - demand.committed_tick_count) / kLagStepTicks, kMaxLagStepCount);
    for (Duration slice = kFirstTimeSlice; slice <= service_times_.at(demand.group);
         slice *= kTimeSliceGrowth)
      ++request.time_slice;
    const auto [low, high] = std::minmax({request.agent_count, demand.agent_count});
    if (high > kAgentCountChangeRatio * low) request.agent_count = demand.agent_count;
  }
  return requests;
}

std::vector<size_t> NodeAllocator::order_demands(std::span<const RunDemand> demands) {
  std::map<NodeId, const PlannerNode*> nodes_by_id;
  for (const PlannerNode& node : nodes_) nodes_by_id.emplace(node.id, &node);
  std::vector<std::tuple<int64_t, int, bool, size_t>> keys;
  for (size_t index = 0; index < demands.size(); ++index) {
    std::set<std::string_view> hosts;
    std::set<NodeId>& nodes = allocation_[demands[index].run];
    std::erase_if(nodes, [&](NodeId node) {
      return !nodes_by_id.contains(node) || demands[index].excluded_nodes.contains(node);
    });
    const Share share{.uses_zones = has_two_domains(demands[index], nodes_)};
    for (const NodeId node : nodes) hosts.insert(share.get_host(*nodes_by_id.at(node)));
    // A run that has lost a host waits before one that computes.
    keys.emplace_back(requests_[index].rank, requests_[index].time_slice, hosts.size() < 2, index);
  }
  std::ranges::sort(keys);
  std::vector<size_t> order;
  for (const auto& key : keys) order.push_back(std::get<size_t>(key));
  return order;
}

void NodeAllocator::allocate_nodes(std::span<const RunDemand> demands) {
  std::map<NodeId, size_t> node_indices;
  uint64_t thread_count = 0;
  for (const PlannerNode& node : nodes_) {
    node_indices.emplace(node.id, node_indices.size());
    thread_count += node.thread_count;
  }
  const uint64_t threads_per_node = std::max<uint64_t>(thread_count / std::max<size_t>(nodes_.size(), 1), 1);
  std::deque<Share> shares;
  for (const size_t index : order_demands(demands)) {
    const Request& request = requests_[index];
    const size_t min_count = count_needed_nodes(request.agent_count, kMaxAgentsPerThread, threads_per_node);
    const size_t useful_count = request.useful_node_count;
    const size_t desired_count =
        useful_count != 0 ? std::max<size_t>(useful_count, 2) + 1 + useful_count / kSpareNodeDivisor
                          : count_needed_nodes(request.agent_count, kMinAgentsPerThread, threads_per_node);
    shares.push_back({&demands[index], request.rank, request.agent_count, min_count,
                      std::max(min_count, desired_count), 1 + kWeightPerLagStep * request.lag_step_count,
                      has_two_domains(demands[index], nodes_)});
  }
  shares = select_admitted_shares(shares, nodes_);

  NodePool pool(nodes_);
  for (Share& share : shares) {
    for (const NodeId node : allocation_.at(share.demand->run)) pool.set_owner(node_indices.at(node), &share);
  }
  // A move that is still pending is decided anew. Further moves on top of it could leave each of two runs
  // with only nodes that the other holds.
  for (Share& share : shares) {
    for (const NodeId node : share.demand->held_nodes) {
      if (node_indices.contains(node) && !share.demand->excluded_nodes.contains(node))
        pool.set_holder(node_indices.at(node), share);
    }
  }
  allocation_.clear();
  if (shares.empty()) return;
  allocation_[shares.front().demand->run] = {};
  if (nodes_.empty()) return;
  normalize_weights(shares);
  choose_targets(shares, nodes_.size());
  fill_shares(shares, pool);
  // A share that found free nodes on only one host has left them to the others, which can now spare other
  // hosts.
  if (!std::ranges::all_of(shares, &Share::has_two_hosts)) fill_shares(shares, pool);
  for (size_t index = 0; index < nodes_.size(); ++index) {
    if (const Share* const owner = pool.get_owner(index))
      allocation_[owner->demand->run].insert(nodes_[index].id);
  }
  if (const Share* const holder = pool.find_deadlocked_holder(shares)) {
    allocation_.erase(holder->demand->run);
    has_deadlock_ = true;
  }
}

}  // namespace throng
