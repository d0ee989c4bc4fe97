#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "model/pedestrian/simd/block_geometry.h"
#include "model/pedestrian/terrain.h"

namespace throng {

struct BoxedBarrier : Barrier {
  BoxedBarrier() = default;
  explicit BoxedBarrier(const Barrier& barrier) : Barrier(barrier), box(barrier.get_box()) {}

  Box2 box;
  /// The lanes of the block that it may affect.
  LaneSet lanes = ~LaneSet{0};
};

/// The barriers that can affect a block of pedestrians on one surface. Every list may hold surplus items,
/// which change no result.
class Surroundings {
 public:
  /// A barrier that restricts steps.
  struct Obstacle {
    BoxedBarrier barrier;
    /// The segment whose flow limit is the obstacle, or null.
    const DoorSegment* limit = nullptr;
    /// With a limit: the lanes that it does not hold back. DoorStep sets them.
    LaneSet permitted_lanes = 0;
    /// The share of its radius that a body keeps from it. It is 0 for Passability::kBlocked, which stops only
    /// centres: bodies overlap it as they leave the connector, and routes do not avoid gaps beside it.
    float radius_share = 1;
  };

  struct Door {
    const DoorSegment* segment = nullptr;
    Passability passability = Passability::kOpen;
  };

  /// A portal from the block's surface to `surface`.
  struct Opening {
    BoxedBarrier barrier;
    uint32_t surface = 0;
  };

  /// Queries the index for the barriers in sight of `box` on `surface`.
  void query_barriers(const Terrain& terrain, uint32_t surface, const Box2& box);

  /// Prepares for blocks in `box`, which lies in the box of the last query.
  void select_barriers(const Box2& box);

  /// Finds the surroundings of such a block. Obstacles matter up to `obstacle_range_mm`, and other bodies can
  /// be touched up to `contact_range_mm`.
  void load_barriers(const Terrain& terrain, const Block& block, int32_t obstacle_range_mm,
                     int32_t contact_range_mm);

  /// The surroundings of a mixed block, which has no door in sight and holds its own walls.
  void reset_barriers(LaneSet flanked_lanes) {
    doors_.clear();
    door_lanes_ = 0;
    flanked_lanes_ = flanked_lanes;
  }

  /// The walls and closed doors of the joined surface `surface` that may block the block's sight.
  std::span<const BoxedBarrier> find_joined_occluders(const Terrain& terrain, uint32_t surface);

  /// In the order of the barrier index.
  std::span<const Obstacle> get_obstacles() const { return std::span(obstacles_).first(obstacle_count_); }
  std::span<Obstacle> get_obstacles() { return std::span(obstacles_).first(obstacle_count_); }
  /// The walls and closed doors of the block's surface.
  std::span<const BoxedBarrier> get_occluders() const { return std::span(occluders_).first(occluder_count_); }
  /// Contains the lanes of all occluders.
  LaneSet get_occluded_lanes() const { return occluded_lanes_; }
  /// Contains the lanes within kInteractionRangeMm of two barriers, or of another surface.
  LaneSet get_flanked_lanes() const { return flanked_lanes_; }
  std::span<const Opening> get_openings() const { return openings_; }
  /// The door segments in sight.
  std::span<const Door> get_doors() const { return doors_; }
  /// Contains the lanes whose step can cross one of them.
  LaneSet get_door_lanes() const { return door_lanes_; }
  /// The other surfaces whose pedestrians may be seen or touched.
  std::span<const uint32_t> get_other_surfaces() const { return std::span(surfaces_).subspan(1); }

 private:
  /// A barrier with what the blocks need to know of it.
  struct CachedBarrier {
    BoxedBarrier barrier;
    Passability passability = Passability::kWall;
    const DoorSegment* door = nullptr;
    /// The surface across it; the block's own for a wall or a door.
    uint32_t next_surface = 0;
  };

  /// The elements of `joined_occluders_` that belong to `surface`.
  struct JoinedRange {
    uint32_t surface = 0;
    size_t first = 0;
    size_t count = 0;
  };

  void add_surface(uint32_t surface);

  Box2 sight_box_;
  /// Filled without branches, so they are longer than their counts.
  std::vector<Obstacle> obstacles_;
  std::vector<BoxedBarrier> occluders_;
  size_t obstacle_count_ = 0;
  size_t occluder_count_ = 0;
  LaneSet occluded_lanes_ = 0;
  LaneSet flanked_lanes_ = 0;
  std::vector<BoxedBarrier> joined_occluders_;
  std::vector<JoinedRange> joined_ranges_;
  std::vector<Opening> openings_;
  std::vector<Door> doors_;
  LaneSet door_lanes_ = 0;
  std::vector<uint32_t> surfaces_;

  uint32_t surface_ = 0;
  /// The results of query_barriers and of select_barriers.
  std::vector<CachedBarrier> cached_barriers_;
  std::vector<UnitSegment> cached_segments_;
  BoxList selected_boxes_;
  std::vector<int32_t> nearby_indices_;
  std::vector<SegmentLanes> nearby_lanes_;
};

}  // namespace throng
