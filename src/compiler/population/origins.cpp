#include "compiler/population/origins.h"

#include <algorithm>
#include <cmath>

#include "base/hash.h"
#include "compiler/disjoint_sets.h"

namespace throng {
namespace {

constexpr double kMaxOriginSpacingMm = 50'000;
/// Between a newborn's body and the wall, and between the bodies at adjacent origins.
constexpr int32_t kOriginGapMm = 100;
/// An area's walls are measured by at least this many samples, unless they are too short.
constexpr size_t kMinWallSampleCount = 8;

/// The distances along `edge` between which it may be inside `box`.
std::pair<double, double> clip_wall(const Edge& edge, const Box2& box) {
  double first = 0;
  double last = 1;
  for (const auto axis : {&Point2::x, &Point2::y}) {
    const double span = edge.end.*axis - edge.start.*axis;
    if (span == 0) continue;
    const auto [low, high] =
        std::minmax({(box.min.*axis - edge.start.*axis) / span, (box.max.*axis - edge.start.*axis) / span});
    first = std::max(first, low);
    last = std::min(last, high);
  }
  const double length_mm = compute_distance(edge.start, edge.end);
  return {first * length_mm, std::max(first, last) * length_mm};
}

/// The point `offset_mm` to the left of the one `along_mm` from the start of `edge`.
Point2 locate_beside_wall(const Edge& edge, double along_mm, double offset_mm) {
  const double length_mm = compute_distance(edge.start, edge.end);
  const double x = (edge.end.x - edge.start.x) / length_mm;
  const double y = (edge.end.y - edge.start.y) / length_mm;
  return round_to_point(edge.start.x + x * along_mm - y * offset_mm,
                        edge.start.y + y * along_mm + x * offset_mm);
}

}  // namespace

OriginFinder::OriginFinder(const Scenario& scenario, const Mesh& mesh, const Reachability& reachability,
                           const Carriageways& carriageways, uint32_t level)
    : mesh_(mesh),
      reachability_(reachability),
      level_(level),
      exit_count_(scenario.exits.size()),
      carriageways_(carriageways) {}

bool OriginFinder::has_room(const Point2& point, int32_t radius_mm) const {
  const int32_t clearance_mm = radius_mm + kRoundingMarginMm;
  bool is_free = true;
  mesh_.visit_cells(level_, Box2{point, point}.get_grown(clearance_mm), [&](uint32_t cell) {
    for (const Edge& edge : mesh_.get_edges(cell)) {
      if (edge.is_wall() || mesh_.cells[edge.neighbor_cell].surface != level_)
        is_free &= compute_distance(point, find_nearest_point(edge.start, edge.end, point)) >= clearance_mm;
    }
  });
  return is_free;
}

std::vector<OriginFinder::Candidate> OriginFinder::sample_walls(const PackingRequest& request,
                                                                double pitch_mm) const {
  const auto radius_mm = static_cast<int32_t>(request.get_radius_mm());
  const Box2 box = request.box.get_grown(radius_mm + kOriginGapMm);
  std::vector<Point2> points;
  // The first distance differs between sources, so that those with one area get different points.
  double remaining_mm = pitch_mm * static_cast<double>(mix_bits(request.cohort_index + 1) >> 32) * 0x1p-32;
  mesh_.visit_cells(level_, box, [&](uint32_t cell) {
    for (const Edge& edge : mesh_.get_edges(cell)) {
      if (!edge.is_wall()) continue;
      const auto [first_mm, last_mm] = clip_wall(edge, box);
      for (; remaining_mm < last_mm - first_mm; remaining_mm += pitch_mm)
        points.push_back(locate_beside_wall(edge, first_mm + remaining_mm, radius_mm + kOriginGapMm));
      remaining_mm -= last_mm - first_mm;
    }
  });
  std::vector<Candidate> candidates;
  for (size_t index = 0; const bool is_inside : locate_points(*request.area, points)) {
    const Point2& point = points[index++];
    const uint32_t cell = is_inside ? mesh_.find_cell(level_, point) : kNoIndex;
    if (cell != kNoIndex && !mesh_.is_in_exit(cell, exit_count_) && has_room(point, radius_mm))
      candidates.push_back({point, cell});
  }
  return candidates;
}

void OriginFinder::remove_carriageway_points(std::vector<Point2>& points) const {
  const auto is_on_carriageway = [&](const Point2& point) {
    return carriageways_.find_carriageway(level_, point) != nullptr;
  };
  std::vector<Point2> free_points;
  std::ranges::copy_if(points, std::back_inserter(free_points),
                       [&](const Point2& point) { return !is_on_carriageway(point); });
  if (free_points.size() == points.size()) return;
  ThreadPool pool(1);
  const BoxIndex index(make_point_boxes(free_points), pool);
  std::erase_if(points, [&](const Point2& point) {
    if (!is_on_carriageway(point)) return false;
    bool has_alternative = false;
    index.visit_boxes(Box2{point, point}.get_grown(static_cast<int32_t>(kMaxOriginSpacingMm)),
                      [&](uint32_t) { has_alternative = true; });
    return has_alternative;
  });
}

Packing OriginFinder::find_origins(const PackingRequest& request) const {
  const auto radius_mm = static_cast<int32_t>(request.get_radius_mm());
  const double min_pitch_mm = 2 * radius_mm + kOriginGapMm;
  for (double pitch_mm = kMaxOriginSpacingMm / 4;; pitch_mm = std::max(pitch_mm / 3, min_pitch_mm)) {
    Packing::Outcome outcome;
    std::vector<Point2> points;
    const std::vector<Candidate> candidates = sample_walls(request, pitch_mm);
    for (const auto& [point, cell] : candidates) {
      if (reachability_.reaches_exit(cell, request.cohort_index)) {
        points.push_back(point);
      } else {
        outcome.unreachable_share += 1.0 / static_cast<double>(candidates.size());
        outcome.unreachable_point = point;
      }
    }
    remove_carriageway_points(points);
    if (points.size() < std::max<size_t>(request.count, kMinWallSampleCount) && pitch_mm > min_pitch_mm)
      continue;
    const auto spread_count = static_cast<size_t>(std::ceil(points.size() * pitch_mm / kMaxOriginSpacingMm));
    outcome.count = std::min<size_t>(
        {std::max<size_t>(request.count, spread_count), points.size(), request.cohort->count});
    Packing packing = {{outcome}};
    for (uint32_t index = 0; index < outcome.count; ++index) {
      // A random point of each share of the samples, since the two sides of a street may alternate.
      const size_t first = index * points.size() / outcome.count;
      const size_t size = (index + 1) * points.size() / outcome.count - first;
      const Point2& point = points[first + mix_bits(request.cohort->first_id + index + 1) % size];
      packing.runs.push_back({point, point, index, static_cast<uint16_t>(request.cohort_index)});
    }
    return packing;
  }
}

void assign_origin_phases(std::span<SpawnPoint> points, const Population& population, ThreadPool& pool) {
  if (std::ranges::none_of(points, &SpawnPoint::is_origin)) return;
  std::vector<Box2> boxes;
  for (const SpawnPoint& point : points) {
    const Point2 center = {point.position.x, point.position.y};
    const auto radius_mm = static_cast<int32_t>(population.cohorts[point.cohort].max_radius_mm);
    boxes.push_back(Box2{center, center}.get_grown(radius_mm));
  }
  const BoxIndex index(boxes, pool);
  // A greedy colouring of the graph of overlapping bodies. Each component with an origin gets its own period.
  DisjointSets components(points.size());
  std::vector<uint32_t> phases(points.size());
  std::vector<uint32_t> last_users;
  for (uint32_t point = 0; point < points.size(); ++point) {
    index.visit_boxes(boxes[point], [&](uint32_t other) {
      const int32_t contact_mm =
          (boxes[point].max.x - boxes[point].min.x + boxes[other].max.x - boxes[other].min.x) / 2;
      if (other >= point ||
          compute_distance(get_box_center(boxes[point]), get_box_center(boxes[other])) >= contact_mm)
        return;
      components.unite_sets(point, other);
      last_users[phases[other]] = point;
    });
    phases[point] =
        std::ranges::find_if(last_users, [&](uint32_t user) { return user != point; }) - last_users.begin();
    if (phases[point] == last_users.size()) last_users.push_back(kNoIndex);
  }
  std::vector<uint32_t> periods(points.size());
  std::vector<bool> has_origin(points.size());
  for (uint32_t point = 0; point < points.size(); ++point) {
    const uint32_t root = components.find_root(point);
    periods[root] = std::max(periods[root], phases[point] + 1);
    if (points[point].is_origin()) has_origin[root] = true;
  }
  for (uint32_t point = 0; point < points.size(); ++point) {
    const uint32_t root = components.find_root(point);
    if (!has_origin[root]) continue;
    points[point].period = periods[root];
    points[point].phase = phases[point];
  }
}

}  // namespace throng
