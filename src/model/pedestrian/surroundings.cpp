#include "model/pedestrian/surroundings.h"

#include <algorithm>
#include <cmath>

#include "model/model.h"
#include "model/pedestrian/simd/block.h"

namespace throng {
namespace {

/// False only if no point of `box` is on the left of the line of `barrier` and within kInteractionRangeMm of
/// it.
bool may_face(const Barrier& barrier, const Box2& box) {
  const int64_t edge_x = barrier.end.x - barrier.start.x;
  const int64_t edge_y = barrier.end.y - barrier.start.y;
  const int64_t corner = compute_orientation(barrier.start, barrier.end, box.min);
  const int64_t x_change = -edge_y * (box.max.x - box.min.x);
  const int64_t y_change = edge_x * (box.max.y - box.min.y);
  return corner + std::max<int64_t>(x_change, 0) + std::max<int64_t>(y_change, 0) >= 0 &&
         corner + std::min<int64_t>(x_change, 0) + std::min<int64_t>(y_change, 0) <=
             (std::abs(edge_x) + std::abs(edge_y)) * kInteractionRangeMm;
}

UnitSegment make_segment(const Barrier& barrier) {
  const auto x = static_cast<float>(barrier.end.x - barrier.start.x);
  const auto y = static_cast<float>(barrier.end.y - barrier.start.y);
  const float length_mm = std::sqrt(x * x + y * y);
  return {barrier.start, x / length_mm, y / length_mm, length_mm};
}

}  // namespace

void Surroundings::query_barriers(const Terrain& terrain, uint32_t surface, const Box2& box) {
  surface_ = surface;
  cached_barriers_.clear();
  cached_segments_.clear();
  const Mesh& mesh = terrain.get_mesh();
  terrain.get_barriers().visit_barriers(
      surface_, box.get_grown(kInteractionRangeMm), [&](const Barrier& barrier) {
        CachedBarrier cached = {BoxedBarrier(barrier), terrain.classify_barrier(surface_, barrier), nullptr,
                                surface_};
        if (barrier.portal_edge != kNoIndex) {
          cached.next_surface = mesh.cells[mesh.edges[barrier.portal_edge].neighbor_cell].surface;
        } else if (barrier.door_segment != kNoIndex) {
          cached.door = &terrain.get_doors().segments[barrier.door_segment];
          // One side is enough to count.
          if (cached.passability == Passability::kOpen && barrier.start != cached.door->start) return;
        }
        cached_barriers_.push_back(cached);
        cached_segments_.push_back(make_segment(barrier));
      });
  if (const size_t capacity = cached_barriers_.size() + kMaxLaneCount; nearby_indices_.size() < capacity) {
    BoxList& boxes = selected_boxes_;
    const auto resize_arrays = [&](auto&... arrays) { (arrays.resize(2 * capacity), ...); };
    resize_arrays(boxes.min_x, boxes.min_y, boxes.max_x, boxes.max_y, boxes.segment_indices, nearby_indices_,
                  nearby_lanes_, obstacles_, occluders_);
  }
}

void Surroundings::select_barriers(const Box2& box) {
  const Box2 sight_box = box.get_grown(kInteractionRangeMm);
  BoxList& boxes = selected_boxes_;
  size_t count = 0;
  int32_t index = 0;
  for (const CachedBarrier& cached : cached_barriers_) {
    const Box2 barrier_box = cached.barrier.box;
    boxes.min_x[count] = barrier_box.min.x;
    boxes.min_y[count] = barrier_box.min.y;
    boxes.max_x[count] = barrier_box.max.x;
    boxes.max_y[count] = barrier_box.max.y;
    boxes.segment_indices[count] = index++;
    count += count_intersection(barrier_box, sight_box);
  }
  boxes.count = count;
}

void Surroundings::add_surface(uint32_t surface) {
  if (std::ranges::find(surfaces_, surface) == surfaces_.end()) surfaces_.push_back(surface);
}

void Surroundings::load_barriers(const Terrain& terrain, const Block& block, int32_t obstacle_range_mm,
                                 int32_t contact_range_mm) {
  sight_box_ = block.box.get_grown(kInteractionRangeMm);
  const size_t nearby_count =
      find_nearby_segments(block, selected_boxes_, cached_segments_.data(), obstacle_range_mm,
                           nearby_indices_.data(), nearby_lanes_.data());
  joined_occluders_.clear();
  joined_ranges_.clear();
  openings_.clear();
  doors_.clear();
  door_lanes_ = 0;
  surfaces_.resize(1);
  surfaces_[0] = surface_;

  const Box2 contact_box = block.box.get_grown(contact_range_mm + Terrain::kDetourMm);
  LaneSet behind_lanes = 0;
  LaneSet near_lanes = 0;
  LaneSet flanked_lanes = 0;
  size_t obstacle_count = 0;
  for (size_t item = 0; item < nearby_count; ++item) {
    const CachedBarrier& cached = cached_barriers_[nearby_indices_[item]];
    const SegmentLanes& lanes = nearby_lanes_[item];
    if (cached.door != nullptr && cached.barrier.start == cached.door->start) {
      if ((lanes.left_lanes | lanes.right_lanes) != 0) doors_.push_back({cached.door, cached.passability});
      door_lanes_ |= lanes.close_lanes;
      if (cached.passability == Passability::kOpen) continue;
    }
    behind_lanes |= lanes.right_lanes;
    const LaneSet in_range_lanes = lanes.left_lanes | lanes.right_lanes;
    flanked_lanes |= in_range_lanes & (cached.barrier.portal_edge != kNoIndex ? ~LaneSet{0} : near_lanes);
    near_lanes |= in_range_lanes;
    if (cached.barrier.portal_edge != kNoIndex && in_range_lanes != 0) {
      if (cached.barrier.box.intersects(contact_box)) add_surface(cached.next_surface);
      if (cached.next_surface != surface_ && lanes.left_lanes != 0) {
        openings_.emplace_back(Opening{cached.barrier, cached.next_surface}).barrier.lanes = lanes.left_lanes;
      }
    }
    Obstacle& obstacle = obstacles_[obstacle_count];
    obstacle.barrier = cached.barrier;
    obstacle.barrier.lanes = lanes.close_lanes;
    obstacle.limit = cached.passability == Passability::kLimited ? cached.door : nullptr;
    obstacle.radius_share = cached.passability == Passability::kBlocked ? 0.0F : 1.0F;
    obstacle_count += static_cast<size_t>(lanes.close_lanes != 0) &
                      static_cast<size_t>(cached.passability != Passability::kOpen);
  }
  obstacle_count_ = obstacle_count;
  flanked_lanes_ = flanked_lanes;
  if (surfaces_.size() > 1) terrain.add_connected_surfaces(contact_box, 1, surfaces_);
  for (const Opening& opening : openings_) add_surface(opening.surface);

  // A line that leaves the surface reaches a pedestrian on it only through the back of another barrier. So no
  // wall hides anyone from a lane that is behind no barrier in range, as along a street.
  const LaneSet shadowed_lanes = surfaces_.size() > 1 ? ~LaneSet{0} : behind_lanes;
  size_t occluder_count = 0;
  LaneSet occluded_lanes = 0;
  for (size_t item = 0; item < nearby_count && shadowed_lanes != 0; ++item) {
    const CachedBarrier& cached = cached_barriers_[nearby_indices_[item]];
    const LaneSet lanes =
        nearby_lanes_[item].left_lanes & (cached.passability == Passability::kWall ? shadowed_lanes : 0);
    occluders_[occluder_count] = cached.barrier;
    occluders_[occluder_count].lanes = lanes;
    occluder_count += lanes != 0 ? 1 : 0;
    occluded_lanes |= lanes;
  }
  occluder_count_ = occluder_count;
  occluded_lanes_ = occluded_lanes;
}

std::span<const BoxedBarrier> Surroundings::find_joined_occluders(const Terrain& terrain, uint32_t surface) {
  // All parts of a block ask for the same surfaces.
  for (const JoinedRange& range : joined_ranges_) {
    if (range.surface == surface) return std::span(joined_occluders_).subspan(range.first, range.count);
  }
  const size_t first = joined_occluders_.size();
  const Box2 box = sight_box_.get_grown(-kInteractionRangeMm);
  terrain.get_barriers().visit_barriers(surface, sight_box_, [&](const Barrier& barrier) {
    if (may_face(barrier, box) && terrain.classify_barrier(surface, barrier) == Passability::kWall) {
      joined_occluders_.emplace_back(barrier);
    }
  });
  joined_ranges_.push_back({surface, first, joined_occluders_.size() - first});
  return std::span(joined_occluders_).subspan(first);
}

}  // namespace throng
