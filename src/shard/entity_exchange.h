#pragma once

#include <map>
#include <span>
#include <vector>

#include "shard/entity_router.h"
#include "storage/entity_codec.h"

namespace throng {

/// The entities that one node sends to another in one tick. Each is a delta against the previous tick's, so
/// it must be delivered exactly once, to the same tick of the same generation.
struct PeerMessage {
  /// The receiver of an outgoing message, or the sender of an incoming one.
  NodeId peer = 0;
  Bytes payload;
};

/// The entities that come out of one source region.
struct SourceEntities {
  std::span<const Entity> entities;
  /// Ascending indices in `entities` to ignore.
  std::span<const uint32_t> removed_indices;
  std::span<const Entity> births;
};

/// The consecutive regions of one node that are stepped together, and need no ghosts of each other.
struct BatchRange {
  uint32_t begin = 0;
  uint32_t end = 0;

  bool operator==(const BatchRange&) const = default;
};

/// One node's side of the exchange that follows each step: every entity goes to the batch of target regions
/// that contains its position and to each one that can read it. Sources are the node's regions under the
/// source map and targets those under the target map, each indexed in key order. A tick calls route_source
/// for each source, encode_message for each receiver, decode_message for each sender, and collect_batch for
/// each batch. Calls with distinct arguments may run concurrently.
class EntityExchange {
 public:
  EntityExchange(NodeId node, const Reach& reach);

  /// Applies to the following ticks. `batches` cover the targets in order.
  void set_maps(const RegionMap& source_map, const RegionMap& target_map,
                std::span<const BatchRange> batches);

  /// The target that is the same region as `source`, or kNoIndex.
  uint32_t get_successor(size_t source) const { return sources_[source].successor; }
  bool has_receivers(size_t source) const { return sources_[source].has_receivers; }
  bool has_senders(size_t batch) const { return batches_[batch].has_senders; }
  Peers list_peers() const;

  /// Whether `entity` is within the reach of `source`, which may then route it as a birth.
  bool is_within_reach(size_t source, const Entity& entity) const;

  /// Sets `departed_indices` to the ascending indices of the entities that are removed or do not remain in
  /// the successor; the remaining ones are not delivered to it.
  /// Throws Error for an entity that has moved beyond the reach or out of the world.
  void route_source(size_t source, const SourceEntities& input, std::vector<uint32_t>& departed_indices);

  /// Requires that the sources with receivers are routed.
  Bytes encode_message(NodeId peer);

  /// The number of entities in the last encoded and decoded messages.
  uint64_t count_sent_entities() const;
  uint64_t count_received_entities() const;

  /// Throws CorruptDataError.
  void decode_message(const PeerMessage& message);

  /// Overwrites `arrivals` and `ghosts` with the delivered entities that `batch` owns and reads. Requires
  /// that all sources are routed and, if it has senders, that all messages are decoded.
  void collect_batch(size_t batch, std::vector<Entity>& arrivals, std::vector<Entity>& ghosts) const;

 private:
  struct OutboxReference {
    const EntityRouter* router = nullptr;
    uint32_t outbox = 0;

    const Outbox& get_outbox() const { return router->get_outbox(outbox); }
  };
  struct Source {
    Region region;
    uint32_t successor = kNoIndex;
    uint32_t successor_outbox = kNoIndex;
    /// Only the successor's batch owns or reads a narrow entity in this box.
    Box3 interior = kEmptyBox;
    bool has_receivers = false;
    EntityRouter router;
  };
  struct Target {
    Region region;
    uint32_t batch = 0;
  };
  struct Batch {
    std::vector<OutboxReference> inputs;
    bool has_senders = false;
  };
  struct Receiver {
    std::vector<OutboxReference> inputs;
    EntityStreamEncoder encoder;
  };
  struct Sender {
    std::vector<Entity> entities;
    EntityRouter router;
  };
  struct Workspace {
    RouteSelection selection;
    std::vector<uint32_t> border_indices;
    /// The births, and the entities that leave their source.
    std::vector<const Entity*> movers;
  };

  static Workspace& get_workspace();
  static size_t count_entities(std::span<const OutboxReference> inputs);
  uint32_t find_target(CellKey key) const;
  void link_source(Source& source, const RegionMap& target_map);
  void link_senders(const RegionMap& source_map);
  void route_movers(size_t source_index, Workspace& workspace);

  NodeId node_;
  Reach reach_;
  std::vector<Source> sources_;
  std::vector<Target> targets_;
  std::vector<Batch> batches_;
  /// The stream to or from a peer lasts for as long as it remains a peer, on both sides.
  std::map<NodeId, Receiver> receivers_;
  std::map<NodeId, Sender> senders_;
};

}  // namespace throng
