#include "protocol/coordinator/cluster/run_exclusions.h"

#include "protocol/common/timing.h"

namespace throng {

Duration RunExclusions::add_exclusion(RunId run, NodeId node, std::string reason, Time now) {
  Exclusion& exclusion = exclusions_[{run, node}];
  const Duration duration = timing::get_quarantine_duration(exclusion.count);
  exclusion = {now + duration, exclusion.count + 1, std::move(reason)};
  return duration;
}

void RunExclusions::remove_node(NodeId node) {
  std::erase_if(exclusions_, [node](const auto& entry) { return entry.first.second == node; });
}

void RunExclusions::remove_expired_exclusions(Time now) {
  std::erase_if(exclusions_,
                [now](const auto& entry) { return now > entry.second.end + timing::kFailureMemory; });
}

std::map<NodeId, std::string> RunExclusions::list_exclusions(RunId run, Time now) const {
  std::map<NodeId, std::string> reasons;
  for (auto entry = exclusions_.lower_bound({run, NodeId{}});
       entry != exclusions_.end() && entry->first.first == run; ++entry) {
    if (now < entry->second.end) reasons[entry->first.second] = entry->second.reason;
  }
  return reasons;
}

}  // namespace throng
