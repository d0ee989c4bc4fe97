#pragma once

#include <set>

#include "protocol/node/execution/node_context.h"
#include "shard/shard.h"

namespace throng {

/// Loads the regions of a stored tick that a generation's Start assigns to this node, from its own disk or
/// from the nodes that hold them.
class RegionLoader {
 public:
  /// To be called on the compute executor. Absent if a region has no readable chain.
  using LoadFunction = std::function<std::optional<std::vector<LoadedRegion>>()>;

  /// Starts fetching. `listener` is called when that has ended, and may destroy the loader, unless
  /// is_fetching is false at once. Throws CorruptDataError.
  RegionLoader(const NodeContext& context, const Lineage& lineage, const wire::Start& start,
               const RegionMap& loaded_map, std::function<void()> listener);

  bool is_fetching() const { return pending_call_count_ > 0; }
  /// The holders whose calls have failed.
  const std::set<NodeId>& get_failed_holders() const { return failed_holders_; }
  /// The result must not be called while is_fetching.
  LoadFunction get_load_function() const;

 private:
  struct Sources;

  void fetch_regions(NodeId holder, std::span<const uint64_t> keys);

  const NodeContext& context_;
  const std::shared_ptr<Sources> sources_;
  const std::function<void()> listener_;
  size_t pending_call_count_ = 0;
  std::set<NodeId> failed_holders_;
  Scheduler scheduler_;
};

}  // namespace throng
