#pragma once

#include <map>
#include <string>

#include "protocol/coordinator.h"

namespace throng {

/// The nodes that each run avoids, because it has failed on them. The cause may be the run's, such as its
/// need of memory, so other runs keep using them. An exclusion lasts as long as a quarantine.
class RunExclusions {
 public:
  /// Returns its duration, which is longer each time.
  Duration add_exclusion(RunId run, NodeId node, std::string reason, Time now);
  /// For a node whose process has restarted, possibly with more memory.
  void remove_node(NodeId node);
  void remove_expired_exclusions(Time now);

  /// Each node with the reason.
  std::map<NodeId, std::string> list_exclusions(RunId run, Time now) const;

 private:
  struct Exclusion {
    Time end{};
    int count = 0;
    std::string reason;
  };

  std::map<std::pair<RunId, NodeId>, Exclusion> exclusions_;
};

}  // namespace throng
