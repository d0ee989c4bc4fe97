#pragma once

#include "protocol/coordinator.h"
#include "protocol/coordinator/archive/holder_set.h"
#include "protocol/coordinator/cluster/node_client.h"

namespace throng {

/// Keeps what cannot be recomputed of a run on nodes of up to three hosts: its manifest, its world file and
/// its catalog.
class ManifestReplicator {
 public:
  /// `handle_answer` is called when a holder has a tombstone of the run, or cannot obtain a file.
  ManifestReplicator(Environment& environment, const NodeClient& node_client, wire::Manifest manifest,
                     std::function<void(const wire::StoreManifestResponse&)> handle_answer);

  const wire::Manifest& get_manifest() const { return manifest_; }
  void set_manifest(wire::Manifest manifest);

  /// Chooses the holders, and replaces those that can no longer store; call it when the membership changes.
  void update_holders();
  /// Has `node`, if it is a holder, read its copies and replace those that are damaged.
  void scrub_copies(NodeId node);
  /// Repeats the requests of the holders that lack a file, without the usual delay.
  void repeat_requests();

  /// Whether holders of two failure domains have confirmed their copies.
  bool is_replicated() const;
  /// Whether some holders are not leaving, and each of them has confirmed its copies.
  bool is_handed_over() const;
  /// Whether a holder has yet to answer since set_manifest.
  bool is_updating() const;

 private:
  struct Holder : HolderSite {
    bool is_confirmed = false;
    /// Drops the reply to, and the repetition of, an earlier request.
    std::unique_ptr<Scheduler> scheduler;
    bool is_lacking_files = false;
    bool is_updating = false;
  };

  void send_request(NodeId node, bool is_scrub = false);
  void accept_reply(NodeId node, const Reply& reply);
  /// The first release stored its definitions only in the metadata store, whose copies and recoveries are
  /// empty. So while there are no holders, nodes of three hosts get the manifest alone, even on full disks.
  void send_provisional_copies();

  Environment& environment_;
  const NodeClient& node_client_;
  wire::Manifest manifest_;
  const std::function<void(const wire::StoreManifestResponse&)> handle_answer_;
  std::map<NodeId, Holder> holders_;
  /// The session in which each node was sent a provisional copy, and the nodes that have not refused it.
  std::map<NodeId, uint64_t> provisional_sessions_;
  std::set<NodeId> provisional_nodes_;
  /// Orders the candidates, alike for all runs of a world, which so share its copies. It changes after a
  /// failure.
  uint64_t seed_;
  Scheduler scheduler_;
};

}  // namespace throng
