#pragma once

#include <map>
#include <span>
#include <vector>

#include "partition/peers.h"
#include "shard/entity_router.h"
#include "shard/region_set.h"

namespace throng {

/// The entities that come out of one source region.
struct SourceEntities {
  std::span<const Entity> entities;
  /// Ascending indices in `entities` to ignore.
  std::span<const uint32_t> removed_indices;
  std::span<const Entity> births;
  KnownVehicles vehicles;
};

/// How the entities of a tick reach their targets.
struct ExchangeKind {
  /// The tick starts a round. Otherwise the node's halo supplies what comes from other nodes' regions.
  bool has_peers = true;
  /// Traffic decides in the step from the tick, which then has peers.
  bool has_decision = true;

  auto operator<=>(const ExchangeKind&) const = default;
};

/// The routes of one node in the exchange that follows a step: every entity goes to the batch of target
/// regions that contains its position and to each one that can read it. Sources are the node's regions before
/// the step, and targets those after it. A link carries transfers from a producer to a consumer. The
/// producers are the batches of sources, and then the foreign ones: the senders, or without peers the halo
/// batches of the sources. A consumer is a batch of targets, one of their halo, or a receiver. Immutable.
class EntityExchange {
 public:
  struct Producer {
    uint32_t link_count = 0;
    bool has_receivers = false;
  };
  struct Input {
    /// Among the links of the producer.
    uint32_t link = 0;
    /// The index of a batch of sources, or else their count plus the index of a foreign producer.
    uint32_t producer = 0;
  };

  /// `sources` and `targets` must outlive the exchange.
  EntityExchange(NodeId node, const Reach& reach, const RegionSet& sources, const RegionSet& targets,
                 ExchangeKind kind = {});

  const Peers& get_peers() const { return peers_; }
  size_t get_producer_count() const { return producers_.size(); }
  const Producer& get_producer(size_t producer) const { return producers_[producer]; }
  std::span<const Input> get_batch_inputs(size_t batch) const { return batch_inputs_[batch]; }
  std::span<const Input> get_halo_inputs(size_t halo_batch) const { return halo_inputs_[halo_batch]; }
  std::span<const Input> get_receiver_inputs(size_t receiver) const { return receiver_inputs_[receiver]; }

  /// The target that is the same region as `source`, or kNoIndex.
  uint32_t get_successor(size_t source) const { return sources_[source].successor; }

  /// Whether `entity` is within the reach of `source`, which may then route it as a birth.
  bool is_within_reach(size_t source, const Entity& entity) const;

  /// Adds pointers to the entities of `source` to `transfers`, by the links of its batch. Sets
  /// `departed_indices` to the ascending indices of the entities that are removed or do not remain in the
  /// successor; the remaining ones are not delivered to it.
  /// Throws Error for an entity that has moved beyond the reach or out of the world.
  void route_source(size_t source, const SourceEntities& input, EntityTransferBuilder& transfers,
                    std::vector<uint32_t>& departed_indices) const;

  /// The same for a foreign producer, by its links. Drops the entities that no target needs.
  void route_foreign_entities(size_t foreign_producer, std::span<const Entity> entities,
                              EntityTransferBuilder& transfers) const;

 private:
  struct Source {
    const Region* region = nullptr;
    SourceBoxes boxes;
    uint32_t successor = kNoIndex;
    uint32_t successor_transfer = kNoIndex;
    /// Only the successor's batch owns or reads a narrow entity in this box.
    Box3 interior = kEmptyBox;
    EntityRouter router;
  };
  /// A target or a halo region of the targets.
  struct LocalTarget {
    TargetBoxes boxes;
    /// Of its batch.
    std::vector<Input>* inputs = nullptr;
  };
  /// What linking needs. The first local targets are the target regions, and the others their halo.
  struct Linker {
    const RegionSet& targets;
    ExchangeKind kind;
    std::vector<LocalTarget> local_targets;
    std::map<NodeId, std::vector<Input>> receivers;
    ReachTest can_reach = make_reach_test();
  };

  std::vector<LocalTarget> list_local_targets(const RegionSet& targets, bool has_decision);
  /// Returns the index, among the links of the last producer, of the one to the consumer with `inputs`.
  uint32_t link_last_producer(std::vector<Input>& inputs);
  void link_source(const Region& region, Linker& linker);
  void link_senders(const RegionMap& source_map, const Linker& linker);
  void link_halo(const Halo& halo, const Linker& linker);
  void add_foreign_producer(const SourceBoxes& boxes, std::span<const LocalTarget* const> targets);
  void route_movers(size_t source_index, const EntityRouter::Delivery& movers) const;

  NodeId node_;
  Reach reach_;
  Peers peers_;
  std::vector<Source> sources_;
  std::vector<EntityRouter> foreign_routers_;
  std::vector<Producer> producers_;
  std::vector<std::vector<Input>> batch_inputs_;
  std::vector<std::vector<Input>> halo_inputs_;
  std::vector<std::vector<Input>> receiver_inputs_;
};

}  // namespace throng
