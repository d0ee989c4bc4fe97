#pragma once

#include <map>
#include <span>
#include <string>

#include "partition/node_table.h"

namespace throng {

/// The groups of nodes that two copies must not share. They are the hosts, unless zones are in use: then they
/// are the zones, and each host without a label.
class FailureDomains {
 public:
  FailureDomains() = default;
  /// `nodes` are all of the cluster that may receive copies.
  explicit FailureDomains(std::span<const PlannerNode> nodes);

  /// For some of a cluster's nodes, after apply_zones. Their zones count however few lie outside the largest.
  static FailureDomains make_for_subset(std::span<const PlannerNode> nodes);

  /// False without labels, and if under a tenth of the nodes lie outside the largest zone: those few could
  /// not store a copy of everything.
  bool has_zones() const { return has_zones_; }

  /// The label that counts for a node, which need not be among the constructor's; empty for none. If the
  /// nodes of a host disagree, it is the first one's.
  std::string get_zone(const std::string& host, const std::string& label) const;

  /// A name that the nodes of one domain share.
  std::string get_domain(const std::string& host, const std::string& label) const;

  /// `nodes`, each with its get_zone as its zone.
  std::vector<PlannerNode> apply_zones(std::vector<PlannerNode> nodes) const;

  /// Whether `nodes` are on two hosts and in two domains, as the copies of a record must be.
  bool are_separated(std::span<const PlannerNode> nodes) const;

 private:
  /// Zones are in use if at least one node in `max_nodes_per_outside_node` lies outside the largest domain.
  FailureDomains(std::span<const PlannerNode> nodes, size_t max_nodes_per_outside_node);

  bool has_zones_ = false;
  /// By host.
  std::map<std::string, std::string> labels_;
};

/// `nodes` without the contended ones, if the others are separated. `nodes` are a result of apply_zones.
std::vector<PlannerNode> omit_contended_nodes(std::span<const PlannerNode> nodes);

}  // namespace throng
