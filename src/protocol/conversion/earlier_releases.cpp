#include "protocol/conversion/earlier_releases.h"

#include "protocol/common/messenger.h"

namespace throng {

google::protobuf::RepeatedField<uint64_t> list_ancestors(const wire::RunEntry& entry,
                                                         const wire::RunSpec& spec) {
  google::protobuf::RepeatedField<uint64_t> ancestors(entry.lineage().begin() + 1, entry.lineage().end());
  ancestors.MergeFrom(spec.ancestors());
  return ancestors;
}

wire::StoredLifecycles parse_stored_lifecycles(ByteSpan bytes) {
  auto stored = parse_message<wire::StoredLifecycles>(bytes);
  if (stored.has_node_list()) return stored;
  // No run gets RunLifecycle.are_forks_referenced, so all records stay until a collection.
  const auto earlier = parse_message<wire::EarlierTombstones>(bytes);
  wire::StoredLifecycles converted;
  auto& lifecycles = *converted.mutable_lifecycles();
  for (const uint64_t run : earlier.deleted_runs()) lifecycles[run].set_is_deleted(true);
  for (const uint64_t run : earlier.announced_runs()) lifecycles[run].set_is_announced(true);
  for (const auto& [run, tick_count] : earlier.cancelled_tick_counts())
    lifecycles[run].set_cancelled_tick_count(tick_count);
  wire::NodeList& node_list = *converted.mutable_node_list();
  *node_list.mutable_known_nodes() = earlier.known_nodes();
  *node_list.mutable_host_checksums() = earlier.host_checksums();
  *node_list.mutable_drain_list() = earlier.drain_list();
  if (earlier.has_node()) node_list.set_node(earlier.node());
  return converted;
}

}  // namespace throng
