#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <span>

#include "partition/failure_domains.h"

namespace throng {

/// A node, and the indices of its host and of its failure domain, each in the order of their lowest node IDs.
struct Site {
  NodeId node{};
  uint32_t host_index = 0;
  uint32_t domain_index = 0;
};

/// Rises as `sites` spread, until they meet the goals. A distance that `all_sites` lack is no goal.
class SpreadMeasure {
 public:
  explicit SpreadMeasure(std::span<const Site> all_sites)
      : node_goal_(get_goal(all_sites, &Site::node)),
        host_goal_(get_goal(all_sites, &Site::host_index)),
        max_spread_(measure_spread(all_sites)) {}

  uint32_t measure_spread(std::span<const Site> sites) const {
    return count_values(sites, &Site::host_index) + count_values(sites, &Site::domain_index) +
           std::min(get_distance(sites, &Site::node), node_goal_) +
           std::min(get_distance(sites, &Site::host_index), host_goal_);
  }

  uint32_t get_max_spread() const { return max_spread_; }

 private:
  /// Of hosts, and of domains.
  static constexpr size_t kGoalCount = 3;
  /// Copies whose IDs differ by this much are not all among so many consecutive ones.
  static constexpr uint32_t kMinIdDistance = 10;

  static uint32_t count_values(std::span<const Site> sites, uint32_t Site::* field) {
    std::set<uint32_t> values;
    for (const Site& site : sites) values.insert(site.*field);
    return std::min(values.size(), kGoalCount);
  }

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
  uint32_t max_spread_;
};

/// Chooses the nodes for further copies of a checkpoint, a history or a manifest.
class TargetChooser {
 public:
  /// `nodes` are sorted by ID.
  explicit TargetChooser(std::span<const PlannerNode> nodes) : sites_(list_sites(nodes)), measure_(sites_) {}

  /// Among equally good nodes, choose_targets with a `seed` of zero then takes the one with the lowest rank.
  template <typename GetRank>
  void rank_nodes(GetRank get_rank) {
    std::ranges::sort(sites_, {}, [&](const Site& site) { return get_rank(site.node); });
  }

  /// With these, what `holders` hold outlasts the loss of any two hosts or zones, and of ten nodes or hosts
  /// with consecutive IDs, as far as the nodes allow. `seed` varies the choice. One of `avoided_nodes` is
  /// chosen only if it spreads the copies further than every other node.
  std::vector<NodeId> choose_targets(std::span<const NodeId> holders, uint64_t seed,
                                     const std::set<NodeId>& avoided_nodes = {}) const {
    std::vector<Site> chosen;
    for (const NodeId holder : holders) {
      const auto site = std::ranges::find(sites_, holder, &Site::node);
      if (site != sites_.end()) chosen.push_back(*site);
    }
    std::vector<NodeId> targets;
    while (const std::optional<Site> site = find_best_site(chosen, seed, avoided_nodes)) {
      chosen.push_back(*site);
      targets.push_back(site->node);
    }
    return targets;
  }

 private:
  static std::vector<Site> list_sites(std::span<const PlannerNode> nodes) {
    std::map<std::string_view, uint32_t> host_indices;
    std::map<std::string, uint32_t> domain_indices;
    const FailureDomains domains(nodes);
    std::vector<Site> sites;
    for (const PlannerNode& node : nodes) {
      sites.push_back(
          {node.id, host_indices.try_emplace(node.host, host_indices.size()).first->second,
           domain_indices.try_emplace(domains.get_domain(node.host, node.zone), domain_indices.size())
               .first->second});
    }
    return sites;
  }

  /// Absent if none spreads `chosen` further.
  std::optional<Site> find_best_site(std::vector<Site> chosen, uint64_t seed,
                                     const std::set<NodeId>& avoided_nodes) const {
    std::optional<Site> best;
    uint32_t best_spread = measure_.measure_spread(chosen);
    chosen.emplace_back();
    for (const bool is_avoided : {false, true}) {
      for (size_t offset = 0; offset < sites_.size() && best_spread < measure_.get_max_spread(); ++offset) {
        chosen.back() = sites_[(seed % sites_.size() + offset) % sites_.size()];
        if (avoided_nodes.contains(chosen.back().node) != is_avoided) continue;
        if (const uint32_t spread = measure_.measure_spread(chosen); spread > best_spread) {
          best = chosen.back();
          best_spread = spread;
        }
      }
    }
    return best;
  }

  std::vector<Site> sites_;
  const SpreadMeasure measure_;
};

}  // namespace throng
