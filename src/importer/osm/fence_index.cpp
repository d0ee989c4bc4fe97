#include "importer/osm/fence_index.h"

#include "importer/planar.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

constexpr double kContactDistanceM = 0.1;

double measure_distance(const Point2& point, const Point2& start, const Point2& end) {
  return compute_distance(point, find_nearest_point(start, end, point)) / kMillimetresPerMetre;
}

}  // namespace

FenceIndex::FenceIndex(std::span<const OsmFence> fences, ThreadPool& pool) {
  std::vector<Box2> boxes;
  for (const OsmFence& fence : fences) {
    for (size_t i = 1; i < fence.points.size(); ++i) {
      segments_.push_back({fence.points[i - 1], fence.points[i], fence.floor});
      boxes.push_back(make_segment_box(fence.points[i - 1], fence.points[i]));
    }
  }
  index_.emplace(boxes, pool);
}

FenceIndex::Contacts FenceIndex::find_contacts(std::span<const Point2> line, Floor floor,
                                               double reach_m) const {
  Contacts contacts = {{}, reach_m};
  const std::vector<double> distances_m = measure_line(line);
  for (size_t i = 1; i < line.size(); ++i) {
    const Point2& start = line[i - 1];
    const Point2& end = line[i];
    const Box2 box =
        make_segment_box(start, end).get_grown(static_cast<int32_t>(reach_m * kMillimetresPerMetre));
    index_->visit_boxes(box, [&](uint32_t index) {
      const FenceSegment& fence = segments_[index];
      if (fence.floor != floor) return;
      for (const size_t vertex : {i - 1, i}) {
        const double distance_m = measure_distance(line[vertex], fence.start, fence.end);
        if (distance_m < kContactDistanceM) contacts.crossings_m.push_back(distances_m[vertex]);
        contacts.clearance_m = std::min(contacts.clearance_m, distance_m);
      }
      contacts.clearance_m = std::min({contacts.clearance_m, measure_distance(fence.start, start, end),
                                       measure_distance(fence.end, start, end)});
      if (!separates_points(fence.start, fence.end, start, end)) return;
      const auto start_side = static_cast<double>(compute_orientation(fence.start, fence.end, start));
      const auto end_side = static_cast<double>(compute_orientation(fence.start, fence.end, end));
      const double fraction = start_side / (start_side - end_side);
      if (measure_distance(interpolate_point(start, end, fraction), fence.start, fence.end) >=
          kContactDistanceM)
        return;
      contacts.crossings_m.push_back(distances_m[i - 1] + fraction * (distances_m[i] - distances_m[i - 1]));
      contacts.clearance_m = 0;
    });
  }
  return contacts;
}

}  // namespace throng
