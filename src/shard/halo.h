#pragma once

#include <span>
#include <vector>

#include "partition/read_boxes.h"

namespace throng {

/// The part of another node's region that a node steps itself between two exchanges.
struct HaloRegion {
  /// In the map.
  const Region* region = nullptr;
  /// At the first step of a whole round.
  SteppedBoxes stepped;
  /// The indices of the node's regions that need it.
  std::vector<uint32_t> own_indices;
};

/// Consecutive halo regions that one thread steps together. It has no state: each tick delivers its entities.
struct HaloBatch {
  struct StepBoxes {
    std::vector<Box3> pedestrian_boxes;
    std::vector<Box3> traffic_boxes;
  };

  uint32_t begin = 0;
  uint32_t end = 0;
  /// An estimate, which only orders the steps.
  size_t entity_count = 0;
  /// What a step must include, by the number of halo steps that remain after it.
  std::vector<StepBoxes> step_boxes;
};

/// What a node steps of other nodes' regions under one map (docs/partitioning.md#rounds). Empty if a round
/// has one tick.
struct Halo {
  Halo() = default;
  /// `own_regions` are the regions of one node in `map`, which must outlive the halo.
  Halo(const RegionMap& map, std::span<const Region> own_regions, const Reach& reach,
       size_t max_batch_entity_count);

  /// In key order.
  std::vector<HaloRegion> regions;
  /// They cover the regions in order.
  std::vector<HaloBatch> batches;
};

}  // namespace throng
