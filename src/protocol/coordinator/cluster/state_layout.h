#pragma once

#include "proto/run_list.pb.h"
#include "protocol/coordinator.h"

namespace throng {

/// How a wire::ClusterState is divided among the keys that start with kStateKey. That key itself, the head,
/// is part of every write, so it has only the leader and the tick counts of the running runs. The lists of
/// nodes and each run have a key of their own, which a write includes only if it changes.
class StateLayout {
 public:
  struct Update {
    std::string head;
    MetadataStore::Writes other_writes;
  };

  /// `values` are all keys with the prefix kStateKey at one revision.
  explicit StateLayout(MetadataStore::Values values = {});

  /// Whether the other keys are unchanged in a store whose head is `head`.
  bool is_current(const MetadataStore::Value& head) const;
  /// Absent if `head` is malformed. The state `may_lack_writes` if another key is missing or malformed.
  std::optional<wire::ClusterState> decode_state(const MetadataStore::Value& head) const;
  /// Afterwards the layout describes the store in which the update has succeeded.
  Update encode_state(const wire::ClusterState& state);

 private:
  /// Without the head.
  MetadataStore::Values values_;
  /// ListedRun.position of each run.
  std::map<RunId, uint64_t> positions_;
  /// ClusterState.list_checksum of the head.
  uint64_t list_checksum_ = 0;
};

/// The highest marked tick count of any run in a write.
Tick find_marked_tick_count(const StateLayout::Update& update);

}  // namespace throng
