#pragma once

#include <optional>
#include <span>
#include <vector>

#include "entity/tally.h"
#include "partition/load_report.h"
#include "partition/region_map.h"
#include "shard/entity_transfer.h"
#include "storage/frame.h"

namespace throng {

/// The entities of one region and the end of its chain of records. A tick is take_entities and keep_entities,
/// unless the region is new, then add_arrivals and take_record. The chain's order has the survivors of the
/// previous tick, then the arrivals.
struct RegionState {
  /// The first entities: the region's part of its batch's last step, except the ascending `departed_indices`.
  /// They stay there until the next step copies them (journal/node-step.md).
  EntitySlice stepped;
  std::vector<uint32_t> departed_indices;
  /// The others.
  std::vector<Entity> entities;
  StateSummary summary;
  /// Whether both the owner and the replica hold the region's record of the previous tick.
  bool has_chain = false;
  /// The region's part of its batch's last step; 0 before the first.
  uint64_t cost = 0;
  uint32_t ghost_count = 0;
  /// The current tick's delta so far; absent when the tick gets a snapshot or no record.
  std::optional<Bytes> delta;
  size_t previous_delta_size = 0;

  size_t count_entities() const {
    return stepped.entities.size() - departed_indices.size() + entities.size();
  }

  /// Moves all entities to `output`, and returns their end.
  Entity* take_entities(Entity* output);

  /// Moves all entities to `entities`, and returns them.
  std::span<Entity> compact_entities();

  /// If the tick gets a delta: `previous` is the result of take_entities, and the others are the arguments of
  /// keep_entities.
  void begin_delta(std::span<const Entity> previous, std::span<const Entity> next,
                   std::span<const uint32_t> departed);

  /// Sets the entities to `next` without the ascending indices `departed`.
  void keep_entities(EntitySlice next, std::span<const uint32_t> departed);

  /// Reorders `arrivals`.
  void add_arrivals(std::span<Entity> arrivals);

  /// With a proposed split if the region is above the threshold of `map`.
  RegionLoad describe_load(CellKey key, const RegionMap& map);

  /// The delta, or else a snapshot, which sorts the entities by ID.
  Record take_record(CellKey key);
};

}  // namespace throng
