#include "compiler/roads/network_transfers.h"

#include <algorithm>
#include <limits>
#include <map>

#include "compiler/roads/road_paths.h"
#include "world/driving_parameters.h"

namespace throng {
namespace {

/// A vehicle drives on if a lane of the new network is this near its own.
constexpr double kMaxDrivingShiftMm = 100;

bool are_paths_equal(LanePath first, LanePath second) {
  return std::ranges::equal(view_array_bytes(first), view_array_bytes(second));
}

double measure_spatial_distance_mm(const Point3& from, const Point3& to) {
  return compute_distance_mm(from, to) + std::abs(to.z - from.z);
}

std::vector<LanePath> list_lane_paths(const RoadNetwork& roads, const RoadSlice& lanes) {
  std::vector<LanePath> paths;
  for (const Lane& lane : lanes.select_from(roads.lanes)) paths.push_back(roads.get_path(lane));
  return paths;
}

class TransferBuilder {
 public:
  TransferBuilder(const RoadNetwork& roads, const RoadSlice& lanes)
      : roads_(roads), lanes_(lanes), index_(list_lane_paths(roads, lanes)) {
    for (const uint32_t lane : lanes.list_indices())
      lanes_by_start_.emplace(roads.get_path(roads.lanes[lane])[0].start, lane);
  }

  /// The lane of the new network with the path of `lane`, or kNoIndex.
  uint32_t find_same_lane(const Lane& lane) const {
    const LanePath path = roads_.get_path(lane);
    for (auto [entry, end] = lanes_by_start_.equal_range(path[0].start); entry != end; ++entry) {
      if (are_paths_equal(roads_.get_path(roads_.lanes[entry->second]), path)) return entry->second;
    }
    return kNoIndex;
  }

  /// The turn of the new network with the path and the lanes of `turn`, or kNoIndex.
  uint32_t find_same_turn(const Turn& turn) const {
    const uint32_t from_lane = find_same_lane(roads_.lanes[turn.from_lane]);
    if (from_lane == kNoIndex) return kNoIndex;
    const uint32_t to_lane = find_same_lane(roads_.lanes[turn.to_lane]);
    for (const uint32_t other : roads_.lanes[from_lane].turns.list_indices()) {
      if (roads_.turns[other].to_lane == to_lane &&
          are_paths_equal(roads_.get_path(roads_.turns[other]), roads_.get_path(turn)))
        return other;
    }
    return kNoIndex;
  }

  /// Appends the sites of `lane`, and returns the greatest distance of one from its position on `lane`.
  double append_sites(const Lane& lane, std::vector<TransferSite>& sites) const {
    const LanePath path = roads_.get_path(lane);
    double max_distance_mm = 0;
    for (int32_t offset_mm = 0; offset_mm <= lane.length_mm; offset_mm += kTransferSiteSpacingMm) {
      const int32_t center_mm = offset_mm + kVehicleHalfLengthMm;
      const Point3 center = path[find_segment(path, center_mm)].compute_point(center_mm);
      const auto [item, projection] = find_nearest_lane(center);
      const double distance_mm = measure_spatial_distance_mm(center, projection.point);
      TransferSite& site =
          sites.emplace_back(TransferSite{lanes_.first + item.path, projection.offset_mm - center_mm});
      site.is_drivable = do_lanes_coincide(lane, offset_mm, site) ? 1 : 0;
      max_distance_mm = std::max(max_distance_mm, distance_mm);
    }
    return max_distance_mm;
  }

 private:
  /// Whether that holds under each body whose rear has `site`, which is that of `first_mm` on `lane`.
  bool do_lanes_coincide(const Lane& lane, int32_t first_mm, const TransferSite& site) const {
    constexpr int32_t kSampleSpacingMm = 500;
    const auto locate_offset = [&](const Lane& any_lane, int32_t offset_mm) {
      const LanePath path = roads_.get_path(any_lane);
      return path[find_segment(path, offset_mm)].compute_point(offset_mm);
    };
    const int32_t last_mm =
        std::min(first_mm + kTransferSiteSpacingMm + 2 * kVehicleHalfLengthMm, lane.length_mm);
    for (int32_t offset_mm = first_mm; offset_mm <= last_mm; offset_mm += kSampleSpacingMm) {
      if (measure_spatial_distance_mm(locate_offset(lane, offset_mm),
                                      locate_offset(roads_.lanes[site.lane], offset_mm + site.shift_mm)) >
          kMaxDrivingShiftMm)
        return false;
    }
    return true;
  }

  std::pair<SegmentIndex::Item, Projection> find_nearest_lane(const Point3& point) const {
    std::pair<SegmentIndex::Item, Projection> nearest;
    double min_distance_mm = std::numeric_limits<double>::infinity();
    const Point2 plan_point = {point.x, point.y};
    for (int32_t radius_mm = kLaneWidthMm;; radius_mm *= 2) {
      index_.visit_items(Box2{plan_point, plan_point}.get_grown(radius_mm), 0,
                         [&](const SegmentIndex::Item& item) {
                           const Projection projection = project_onto_path({item.segment, 1}, point);
                           const double distance_mm = measure_spatial_distance_mm(point, projection.point);
                           if (distance_mm >= min_distance_mm) return;
                           min_distance_mm = distance_mm;
                           nearest = {item, projection};
                         });
      if (min_distance_mm <= radius_mm) return nearest;
    }
  }

  const RoadNetwork& roads_;
  RoadSlice lanes_;
  SegmentIndex index_;
  std::multimap<Point3, uint32_t> lanes_by_start_;
};

}  // namespace

int32_t add_network_transfers(uint32_t index, RoadArrays& arrays, ThreadPool& pool) {
  const RoadNetwork roads = arrays.get_view();
  NetworkExtent& network = arrays.networks[index];
  const NetworkExtent& parent = arrays.networks[network.parent];
  const TransferBuilder builder(roads, network.lanes);

  std::vector<LaneTransfer> lanes(parent.lanes.count);
  std::vector<std::vector<TransferSite>> sites(lanes.size());
  std::vector<double> distances_mm(lanes.size());
  pool.run_loop(lanes.size(), [&](size_t row, size_t) {
    const Lane& lane = roads.lanes[parent.lanes.first + row];
    lanes[row].same_lane = builder.find_same_lane(lane);
    if (lanes[row].same_lane == kNoIndex) distances_mm[row] = builder.append_sites(lane, sites[row]);
  });
  for (size_t row = 0; row < lanes.size(); ++row)
    lanes[row].first_site = append_slice(arrays.transfer_sites, sites[row]).first;
  network.first_lane_transfer = append_slice(arrays.lane_transfers, lanes).first;

  network.first_turn_transfer = arrays.turn_transfers.size();
  double max_turn_mm = 0;
  for (const Turn& turn : parent.turns.select_from(roads.turns)) {
    if (arrays.turn_transfers.emplace_back(builder.find_same_turn(turn)) != kNoIndex) continue;
    double length_mm = 0;
    for (const LaneSegment& segment : roads.get_path(turn))
      length_mm += segment.length_mm * (1 + std::max(segment.stretch, 0.0F));
    max_turn_mm = std::max(max_turn_mm, length_mm);
  }
  // A vehicle leaves one parking position, moves to the nearer end of its turn, from there to a site and into
  // that site's street, and parks beside the kerb lane.
  constexpr int32_t kParkingDistanceMm = int32_t{kMaxStreetLaneCount} * kLaneWidthMm + kParkingShiftMm;
  return static_cast<int32_t>(max_turn_mm * 2 / 3 + std::ranges::max(distances_mm)) + 3 * kVehicleSpacingMm +
         2 * kParkingDistanceMm;
}

}  // namespace throng
