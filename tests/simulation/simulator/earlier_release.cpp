#include "simulation/simulator/earlier_release.h"

#include "protocol/common/message_file.h"
#include "protocol/common/messenger.h"
#include "protocol/conversion/earlier_releases.h"

namespace throng {
namespace {

wire::EarlierTombstones make_earlier_tombstones(const wire::StoredLifecycles& stored,
                                                EarlierRelease release) {
  wire::EarlierTombstones earlier;
  // A sorted copy, so that a seed replays exactly.
  for (const auto& [run, lifecycle] : std::map(stored.lifecycles().begin(), stored.lifecycles().end())) {
    if (lifecycle.is_deleted()) earlier.add_deleted_runs(run);
    if (release == EarlierRelease::kSecond) continue;
    if (lifecycle.is_announced()) earlier.add_announced_runs(run);
    if (lifecycle.has_cancelled_tick_count())
      (*earlier.mutable_cancelled_tick_counts())[run] = lifecycle.cancelled_tick_count();
  }
  if (release == EarlierRelease::kSecond) return earlier;
  *earlier.mutable_known_nodes() = stored.node_list().known_nodes();
  *earlier.mutable_host_checksums() = stored.node_list().host_checksums();
  *earlier.mutable_drain_list() = stored.node_list().drain_list();
  earlier.set_node(stored.node_list().node());
  return earlier;
}

}  // namespace

void convert_to_earlier_release(SimulatedCluster& cluster, EarlierRelease release) {
  cluster.has_lost_references = true;
  for (Server& coordinator : cluster.get_coordinators()) cluster.stop_server(coordinator);
  for (Server& node : cluster.get_nodes()) {
    cluster.stop_server(node);
    const std::filesystem::path path = fmt::format("/nodes/{}/tombstones", node.id);
    // A file on a full or faulty disk stays as it is.
    read_message_file(node.disk, path, [&](ByteSpan bytes) {
      node.disk.replace_file(
          path, encode_message_file(make_earlier_tombstones(parse_stored_lifecycles(bytes), release)));
    });
  }
  convert_to_earlier_release(cluster.get_system().metadata);
}

void convert_to_earlier_release(std::map<std::string, std::string>& metadata) {
  if (!metadata.contains("state")) return;
  auto state = decode_cluster_state(metadata);
  for (wire::RunEntry& entry : *state.mutable_runs()) entry.clear_are_forks_referenced();
  replace_cluster_state(metadata, state);
}

}  // namespace throng
