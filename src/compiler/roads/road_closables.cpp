#include "compiler/roads/road_closables.h"

#include <algorithm>
#include <optional>

#include "compiler/roads/road_paths.h"

namespace throng {
namespace {

/// The offset along the path of `segment` at which `door` crosses it.
std::optional<int32_t> find_door_offset_mm(const LaneSegment& segment, const DoorSpec& door) {
  constexpr float kToleranceMm = 10;
  const Point3 first = {door.line[0].x, door.line[0].y};
  const Point3 second = {door.line[1].x, door.line[1].y};
  const float first_mm = segment.compute_lateral_mm(first);
  const float second_mm = segment.compute_lateral_mm(second);
  if (std::min(first_mm, second_mm) > kToleranceMm || std::max(first_mm, second_mm) < -kToleranceMm ||
      std::abs(first_mm - second_mm) <= 2 * kToleranceMm)
    return std::nullopt;
  const float share = first_mm / (first_mm - second_mm);
  const float along_mm =
      (1 - share) * segment.compute_along_mm(first) + share * segment.compute_along_mm(second);
  if (along_mm < -kToleranceMm || along_mm > static_cast<float>(segment.length_mm) + kToleranceMm)
    return std::nullopt;
  return segment.offset_mm + std::clamp(round_to_integer(along_mm), 0, segment.length_mm);
}

}  // namespace

RoadClosables::RoadClosables(const Scenario& scenario, const ClosableLayout& layout, const WayGraph& graph)
    : layout_(layout), graph_(graph), barriers_(2 * graph.ways.size()) {
  for (uint32_t arc = 0; arc < barriers_.size(); ++arc) {
    const std::vector<WayPart> parts = graph.list_parts(arc);
    for (size_t index = 1; index < parts.size(); ++index) {
      const WayPart& part = parts[index];
      if (part.road != parts[index - 1].road)
        barriers_[arc].push_back({part.begin_mm, part.begin_mm, layout.get_road_closable(part.road)});
    }
  }
  if (!scenario.doors.empty()) add_doors(scenario);
  for (std::vector<ArcBarrier>& barriers : barriers_) std::ranges::sort(barriers);
}

void RoadClosables::add_doors(const Scenario& scenario) {
  constexpr int32_t kStopDistanceMm = 500;
  const SegmentIndex index(graph_.list_centers());
  for (uint32_t door = 0; door < scenario.doors.size(); ++door) {
    const DoorSpec& spec = scenario.doors[door];
    Box2 box;
    for (const Point2& point : spec.line) box.add_point(point);
    index.visit_items(box.get_grown(kStopDistanceMm), 0, [&](const SegmentIndex::Item& item) {
      if (std::abs(item.segment->start.z - scenario.levels[spec.level].elevation_mm) >= kVehicleHeightMm)
        return;
      const std::optional<int32_t> way_offset_mm = find_door_offset_mm(*item.segment, spec);
      if (!way_offset_mm) return;
      for (const uint32_t arc : {2 * item.path, 2 * item.path + 1}) {
        const int32_t offset_mm = graph_.convert_offset_mm(arc, *way_offset_mm);
        barriers_[arc].push_back(
            {std::max(offset_mm - kStopDistanceMm, 0), offset_mm, layout_.get_door_closable(door)});
      }
    });
  }
}

uint32_t RoadClosables::find_road_closable(uint32_t arc, int32_t offset_mm) const {
  const std::vector<WayPart>& parts = graph_.get_way(arc).parts;
  const auto next =
      std::ranges::upper_bound(parts, graph_.convert_offset_mm(arc, offset_mm), {}, &WayPart::begin_mm);
  return layout_.get_road_closable(next[-1].road);
}

void RoadClosables::append_closables(std::span<const ArcSpan> spans, std::vector<uint32_t>& closables) const {
  for (size_t index = 0; index < spans.size(); ++index) {
    const ArcSpan& span = spans[index];
    if (index > 0) {
      const uint32_t road = find_road_closable(span.arc, 0);
      if (road != find_road_closable(spans[index - 1].arc ^ 1, 0)) closables.push_back(road);
    }
    for (const ArcBarrier& barrier : barriers_[span.arc]) {
      const bool is_ahead = index > 0 || barrier.offset_mm > span.begin_mm;
      if (is_ahead && barrier.offset_mm <= span.end_mm) closables.push_back(barrier.closable);
    }
  }
}

}  // namespace throng
