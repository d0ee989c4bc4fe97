#pragma once

#include <memory>
#include <span>
#include <vector>

#include "world/entity.h"

namespace throng {

using EntityArray = std::shared_ptr<std::vector<Entity>>;

/// Part of an array, which is freed with its last slice.
struct EntitySlice {
  EntityArray array;
  std::span<const Entity> entities;
};

/// Some of the entities that a set of regions owns, and of the others that it reads.
struct EntityTransfer {
  EntitySlice arrivals;
  EntitySlice ghosts;
};

/// Collects pointers to the entities of several transfers in scratch memory that one thread reuses, so that
/// each entity is copied once, and the transfers take two allocations in all (journal/committed-step.md).
class EntityTransferBuilder {
 public:
  /// These return room for pointers to `count` more entities of a transfer, which is valid until their next
  /// call. The entities must exist until take_transfers or clear_transfers.
  const Entity** add_arrivals(uint32_t transfer, size_t count) {
    return arrivals_.add_segment(transfer, count);
  }
  const Entity** add_ghosts(uint32_t transfer, size_t count) { return ghosts_.add_segment(transfer, count); }

  /// Keeps `entities` for that long.
  std::span<const Entity> retain_entities(std::vector<Entity> entities) {
    return retained_.emplace_back(std::move(entities));
  }

  /// Removes what was added, and returns it as `transfer_count` transfers.
  std::vector<EntityTransfer> take_transfers(size_t transfer_count);
  void clear_transfers();

 private:
  struct Segment {
    uint32_t transfer = 0;
    size_t begin = 0;
    size_t count = 0;
  };
  struct SegmentList {
    const Entity** add_segment(uint32_t transfer, size_t count);
    void fill_slices(std::span<EntityTransfer> transfers, EntitySlice EntityTransfer::* slice);
    void clear_segments();

    std::vector<Segment> segments;
    /// Only the first `entity_count` are in use.
    std::vector<const Entity*> entities;
    size_t entity_count = 0;
  };

  SegmentList arrivals_;
  SegmentList ghosts_;
  std::vector<std::vector<Entity>> retained_;
};

}  // namespace throng
