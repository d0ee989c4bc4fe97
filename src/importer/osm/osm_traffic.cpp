#include "importer/osm/osm_traffic.h"

#include <map>

#include "importer/planar.h"

namespace throng {
namespace {

constexpr uint32_t kVehiclesPerFlow = 10;
constexpr uint32_t kMaxFlowCount = 1000;
constexpr Tick kDepartureEnd = 300 * kTicksPerSecond;
/// Routes start and end in the middle of a segment at least this long, clear of junctions.
constexpr double kMinSegmentLengthM = 20;
constexpr double kMinTripLengthM = 50;

struct RoadSegment {
  uint32_t from = 0;
  uint32_t to = 0;
  Vector2 middle;
};

/// The directed graph of the roads' vertices.
class RoadGraph {
 public:
  explicit RoadGraph(const Scenario& scenario) {
    std::map<std::pair<Point2, uint32_t>, int> degrees;
    const auto visit_segments = [&](const auto& visit) {
      for (const RoadSpec& road : scenario.roads) {
        for (const auto& line : road.lines) {
          for (size_t i = 1; i < line.size(); ++i) visit(road, line[i - 1], line[i]);
        }
      }
    };
    visit_segments([&](const RoadSpec& road, const Point2& from, const Point2& to) {
      ++degrees[{from, road.level}];
      ++degrees[{to, road.level}];
    });
    std::map<std::pair<Point2, uint32_t>, uint32_t> vertices;
    const auto get_vertex = [&](const Point2& point, uint32_t level) {
      // Roads on the two levels join where one of them ends.
      const bool is_joined = degrees[{point, 0}] == 1 || degrees[{point, 1}] == 1;
      const auto [entry, is_new] = vertices.emplace(std::pair(point, is_joined ? 0 : level), vertices.size());
      if (is_new) predecessors_.emplace_back();
      return entry->second;
    };
    visit_segments([&](const RoadSpec& road, const Point2& from, const Point2& to) {
      const RoadSegment segment = {get_vertex(from, road.level), get_vertex(to, road.level),
                                   interpolate_points(convert_to_vector(from), convert_to_vector(to), 0.5)};
      predecessors_[segment.to].push_back(segment.from);
      if (!road.is_oneway) predecessors_[segment.from].push_back(segment.to);
      if (2 * (segment.middle - convert_to_vector(from)).get_length() >= kMinSegmentLengthM) {
        long_segments_.push_back(segment);
      }
    });
  }

  const std::vector<RoadSegment>& get_long_segments() const { return long_segments_; }

  /// For each vertex, whether a route leads from it to `target`.
  std::vector<bool> find_vertices_with_route(uint32_t target) const {
    std::vector<bool> has_route(predecessors_.size());
    std::vector<uint32_t> pending = {target};
    while (!pending.empty()) {
      const uint32_t vertex = pending.back();
      pending.pop_back();
      if (has_route[vertex]) continue;
      has_route[vertex] = true;
      pending.insert(pending.end(), predecessors_[vertex].begin(), predecessors_[vertex].end());
    }
    return has_route;
  }

 private:
  std::vector<std::vector<uint32_t>> predecessors_;
  std::vector<RoadSegment> long_segments_;
};

}  // namespace

std::vector<VehicleFlowSpec> plan_vehicle_flows(const Scenario& scenario,
                                                std::span<const Point2> destinations,
                                                uint32_t vehicle_count) {
  const RoadGraph graph(scenario);
  const std::vector<RoadSegment>& segments = graph.get_long_segments();
  if (segments.empty() || vehicle_count == 0) return {};

  // For each segment, the nearest destination that it has a route to.
  std::vector<std::pair<double, Vector2>> targets(segments.size(), {INFINITY, {}});
  for (const Point2& destination : destinations) {
    const RoadSegment& end = *std::ranges::min_element(segments, {}, [&](const RoadSegment& segment) {
      return (segment.middle - convert_to_vector(destination)).get_length();
    });
    const std::vector<bool> has_route = graph.find_vertices_with_route(end.from);
    for (size_t i = 0; i < segments.size(); ++i) {
      const double distance = (segments[i].middle - end.middle).get_length();
      if (has_route[segments[i].to] && distance >= kMinTripLengthM && distance < targets[i].first) {
        targets[i] = {distance, end.middle};
      }
    }
  }
  std::vector<size_t> origins;
  for (size_t i = 0; i < segments.size(); ++i) {
    if (std::isfinite(targets[i].first)) origins.push_back(i);
  }
  if (origins.empty()) return {};

  const size_t flow_count = std::clamp<size_t>(vehicle_count / kVehiclesPerFlow, 1,
                                               std::min<size_t>(kMaxFlowCount, origins.size()));
  std::vector<VehicleFlowSpec> flows;
  for (const uint32_t count : apportion_count(vehicle_count, std::vector<double>(flow_count, 1))) {
    const size_t origin = origins[(2 * flows.size() + 1) * origins.size() / (2 * flow_count)];
    VehicleFlowSpec& flow = flows.emplace_back();
    flow.count = count;
    flow.from = round_to_millimetres(segments[origin].middle);
    flow.to = round_to_millimetres(targets[origin].second);
    flow.end = kDepartureEnd;
  }
  return flows;
}

}  // namespace throng
