#pragma once

#include <map>
#include <optional>

#include "partition/region_map.h"
#include "proto/protocol.pb.h"
#include "protocol/common/epoch_schedule.h"
#include "protocol/common/tick_share.h"

namespace throng {

/// A region map, and what the leader derives from it off the event loop.
struct PlannedMap {
  /// `previous` is null for the first map of a generation.
  PlannedMap(RegionMapPointer region_map, const RegionMapPointer& previous,
             const std::map<NodeId, std::string>& hosts);

  RegionMapPointer map;
  /// The difference from the previous map.
  Bytes encoding;
  RegionMapChanges changes;
  /// Without an epoch and a first tick. Its hosts are those of exactly the owners and replicas.
  Layout layout;
  std::map<NodeId, uint32_t> owned_region_counts;
  uint64_t region_key_hash = 0;
};

/// A tick whose records are all durable on two hosts.
struct AssembledTick {
  /// Without its congestion table.
  TickSummary summary;

  /// Present at the first tick of an epoch.
  std::optional<Layout> layout;
  RegionMapChanges changes;
};

/// Adds up the nodes' reports of one generation, and checks each sum before it may be committed.
class TickAssembler {
 public:
  /// The first report is of `first_tick`, and `previous` is the summary of the tick before.
  TickAssembler(Generation generation, Tick first_tick, const TickSummary& previous, Epoch first_epoch,
                std::shared_ptr<const PlannedMap> first_map);

  /// Starts the next epoch at `first_tick`, which no node has been allowed to compute.
  void add_epoch(Tick first_tick, std::shared_ptr<const PlannedMap> map);

  /// `bytes` is the result of encode_tick_shares. Throws CorruptDataError.
  void add_shares(ByteSpan bytes);

  /// The number of nodes that compute `tick`. Throws Error if it precedes the current epoch.
  size_t count_shares(Tick tick) const;

  /// The next tick, if every node that computes it has reported. Throws Error unless its regions tile the map
  /// and its agents and ID hashes balance against the births and removals.
  std::optional<AssembledTick> take_tick();

  Tick get_next_tick() const { return next_tick_; }
  const StateSummary& get_previous_state() const { return previous_state_; }
  Epoch get_last_epoch() const { return epochs_.get_last().epoch; }
  const PlannedMap& get_last_map() const { return *epochs_.get_last().value.map; }
  /// The epoch and the map of the last tick taken.
  Epoch get_current_epoch() const { return epochs_.get_first().epoch; }
  const PlannedMap& get_current_map() const { return *epochs_.get_first().value.map; }

 private:
  struct ScheduledMap {
    std::shared_ptr<const PlannedMap> map;
    /// The owners under this map or the previous one, who all report its first tick.
    size_t first_share_count;
  };
  struct PartialTick {
    TickShare sum;
    size_t share_count = 0;
  };

  void verify_tick(const TickShare& tick, const PlannedMap& map) const;

  const Generation generation_;
  Tick next_tick_;
  StateSummary previous_state_;
  ProgressMark progress_;
  bool is_first_tick_ = true;
  EpochSchedule<ScheduledMap> epochs_;
  std::map<Tick, PartialTick> partial_ticks_;
};

}  // namespace throng
