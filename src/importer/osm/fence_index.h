#pragma once

#include "importer/osm/osm_map.h"
#include "spatial/box_index.h"

namespace throng {

/// Finds where ways meet fences.
class FenceIndex {
 public:
  struct Contacts {
    /// The distances along the line at which it crosses or touches a fence.
    std::vector<double> crossings_m;
    /// The distance to the nearest fence, or the reach if that is less.
    double clearance_m = 0;
  };

  FenceIndex(std::span<const OsmFence> fences, ThreadPool& pool);

  Contacts find_contacts(std::span<const Point2> line, Floor floor, double reach_m) const;

 private:
  struct FenceSegment {
    Point2 start;
    Point2 end;
    Floor floor = 0;
  };

  std::vector<FenceSegment> segments_;
  std::optional<BoxIndex> index_;
};

}  // namespace throng
