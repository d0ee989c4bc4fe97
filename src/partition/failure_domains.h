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
  /// `nodes` are those that may receive copies.
  explicit FailureDomains(std::span<const PlannerNode> nodes);

  /// False without labels, and if under a tenth of the nodes lie outside the largest zone: those few could
  /// not store a copy of everything.
  bool has_zones() const { return has_zones_; }

  /// The label that counts for a node, which need not be among the constructor's; empty for none. If the
  /// nodes of a host disagree, it is the first one's.
  std::string get_zone(const std::string& host, const std::string& label) const;

  /// A name that the nodes of one domain share.
  std::string get_domain(const std::string& host, const std::string& label) const;

 private:
  bool has_zones_ = false;
  /// By host.
  std::map<std::string, std::string> labels_;
};

/// `nodes` without the contended ones, if the others still provide the same kind of failure domains.
std::vector<PlannerNode> omit_contended_nodes(std::span<const PlannerNode> nodes);

/// `nodes` with their failure domains as their hosts, for code that only keeps hosts apart.
std::vector<PlannerNode> merge_hosts_by_domain(std::vector<PlannerNode> nodes);

}  // namespace throng
