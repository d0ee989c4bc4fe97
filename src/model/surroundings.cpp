#include "model/surroundings.h"

#include <algorithm>

#include "model/model.h"

namespace throng {
namespace {

/// Bounds the signed distances of the points of a box from the line of a barrier, positive on its left.
class SideRange {
 public:
  SideRange(const Barrier& barrier, const Box2& box) {
    const int64_t edge_x = barrier.end.x - barrier.start.x;
    const int64_t edge_y = barrier.end.y - barrier.start.y;
    const int64_t corner = compute_orientation(barrier.start, barrier.end, box.min);
    const int64_t x_change = -edge_y * (box.max.x - box.min.x);
    const int64_t y_change = edge_x * (box.max.y - box.min.y);
    min_ = corner + std::min<int64_t>(x_change, 0) + std::min<int64_t>(y_change, 0);
    max_ = corner + std::max<int64_t>(x_change, 0) + std::max<int64_t>(y_change, 0);
    length_bound_ = std::abs(edge_x) + std::abs(edge_y);
  }

  /// False only if no point has a distance from `min_mm` (not positive) to `max_mm` (not negative).
  bool may_reach(int32_t min_mm, int32_t max_mm) const {
    return max_ >= length_bound_ * min_mm && min_ <= length_bound_ * max_mm;
  }

 private:
  int64_t min_;
  int64_t max_;
  int64_t length_bound_;
};

Passage classify_barrier(const Terrain& terrain, uint32_t surface, const Barrier& barrier) {
  if (barrier.portal_edge == kNoIndex) return Passage::kWall;
  return terrain.classify_edge(surface, terrain.get_mesh().edges[barrier.portal_edge]);
}

}  // namespace

void Surroundings::query_barriers(const Terrain& terrain, uint32_t surface, const Box2& box) {
  surface_ = surface;
  cached_barriers_.clear();
  const Mesh& mesh = terrain.get_mesh();
  terrain.get_barriers().visit_barriers(
      surface_, box.get_grown(kInteractionRangeMm), [&](const Barrier& barrier) {
        CachedBarrier cached = {BoxedBarrier(barrier), classify_barrier(terrain, surface_, barrier), kNoIndex,
                                surface_};
        if (barrier.portal_edge != kNoIndex) {
          const Edge& edge = mesh.edges[barrier.portal_edge];
          if (cached.passage == Passage::kLimited) cached.limited_door = edge.door;
          cached.next_surface = mesh.cells[edge.neighbor_cell].surface;
        }
        if (cached.passage != Passage::kOpen || cached.next_surface != surface_)
          cached_barriers_.push_back(cached);
      });
  nearby_indices_.resize(cached_barriers_.size() + 1);
}

void Surroundings::select_barriers(const Box2& box) {
  const Box2 sight_box = box.get_grown(kInteractionRangeMm);
  selected_boxes_.resize(cached_barriers_.size());
  size_t count = 0;
  uint32_t index = 0;
  for (const CachedBarrier& cached : cached_barriers_) {
    selected_boxes_[count] = {cached.barrier.box, index++};
    count += count_intersection(cached.barrier.box, sight_box);
  }
  selected_boxes_.resize(count);
}

void Surroundings::add_surface(uint32_t surface) {
  if (std::ranges::find(surfaces_, surface) == surfaces_.end()) surfaces_.push_back(surface);
}

void Surroundings::load_barriers(const Terrain& terrain, const Box2& box, int32_t obstacle_range_mm,
                                 int32_t contact_range_mm) {
  const Box2 sight_box = sight_box_ = box.get_grown(kInteractionRangeMm);
  uint32_t* const nearby_indices = nearby_indices_.data();
  size_t nearby_count = 0;
  for (const CachedBox& cached : selected_boxes_) {
    nearby_indices[nearby_count] = cached.index;
    nearby_count += count_intersection(cached.box, sight_box);
  }
  obstacles_.clear();
  occluders_.clear();
  joined_occluders_.clear();
  joined_ranges_.clear();
  openings_.clear();
  limited_edges_.clear();
  surfaces_.resize(1);
  surfaces_[0] = surface_;

  const Box2 contact_box = box.get_grown(contact_range_mm + Terrain::kDetourMm);
  const Box2 obstacle_box = box.get_grown(obstacle_range_mm);
  for (const uint32_t index : std::span(nearby_indices, nearby_count)) {
    const CachedBarrier& cached = cached_barriers_[index];
    const SideRange side(cached.barrier, box);
    if (!side.may_reach(-kInteractionRangeMm, kInteractionRangeMm)) continue;
    const bool is_in_sight = side.may_reach(0, kInteractionRangeMm);
    if (cached.barrier.portal_edge != kNoIndex) {
      if (cached.limited_door != kNoIndex) limited_edges_.push_back(cached.barrier.portal_edge);
      if (cached.barrier.box.intersects(contact_box)) add_surface(cached.next_surface);
      if (cached.next_surface != surface_ && is_in_sight && cached.passage != Passage::kWall) {
        openings_.push_back({cached.barrier, cached.next_surface});
      }
    }
    if (cached.passage == Passage::kWall && is_in_sight) occluders_.push_back(cached.barrier);
    if (cached.passage != Passage::kOpen && side.may_reach(-obstacle_range_mm, obstacle_range_mm) &&
        cached.barrier.box.intersects(obstacle_box)) {
      obstacles_.push_back({cached.barrier, cached.limited_door});
    }
  }
  if (surfaces_.size() > 1) terrain.add_connected_surfaces(contact_box, 1, surfaces_);
  for (const Opening& opening : openings_) add_surface(opening.surface);
}

std::span<const BoxedBarrier> Surroundings::find_joined_occluders(const Terrain& terrain, uint32_t surface) {
  // All parts of a block ask for the same surfaces.
  for (const JoinedRange& range : joined_ranges_) {
    if (range.surface == surface) return std::span(joined_occluders_).subspan(range.first, range.count);
  }
  const size_t first = joined_occluders_.size();
  const Box2 box = sight_box_.get_grown(-kInteractionRangeMm);
  terrain.get_barriers().visit_barriers(surface, sight_box_, [&](const Barrier& barrier) {
    if (SideRange(barrier, box).may_reach(0, kInteractionRangeMm) &&
        classify_barrier(terrain, surface, barrier) == Passage::kWall) {
      joined_occluders_.emplace_back(barrier);
    }
  });
  joined_ranges_.push_back({surface, first, joined_occluders_.size() - first});
  return std::span(joined_occluders_).subspan(first);
}

}  // namespace throng
