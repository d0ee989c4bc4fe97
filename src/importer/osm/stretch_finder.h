#pragma once

#include <array>

#include "importer/osm/walk_network.h"
#include "importer/planar.h"
#include "spatial/box_index.h"

namespace throng {

/// The walkable strip in front of each end of a connector, which nothing else may cut.
inline constexpr double kLandingDepthM = 0.3;
/// The wall beside a connector.
inline constexpr double kSideWallM = 0.05;
/// The compiler cuts a level where a connector is at most this far above or below it.
inline constexpr Floor kMinHeadroomMm = 2000;

/// A straight part of an edge, between two distances from the edge's first point.
struct Stretch {
  uint32_t segment = 0;
  double start_m = 0;
  double end_m = 0;

  double get_length() const { return end_m - start_m; }
};

/// Which other ways a stretch must stay clear of.
enum class Clearance : uint8_t {
  kAll,
  /// All but the parallel ones that keep a passage beside the stretch, or change floors as it does.
  kCrossing,
  kNone
};

/// Finds the straight parts of edges on which a connector or a barrier obstructs nothing else.
class StretchFinder {
 public:
  /// The finder reads the current floors and widths of `network`; widths must not grow.
  StretchFinder(const OsmMap& map, const WalkNetwork& network, ThreadPool& pool);

  /// The stretches of `edge` between `start_m` and `end_m`, in order, that have room for landings at both
  /// ends and are clear of the obstacles, the stadiums and the ways on `floors`.
  std::vector<Stretch> find_stretches(uint32_t edge, double start_m, double end_m,
                                      std::array<Floor, 2> floors, Clearance clearance) const;

  /// The longest start or end of `stretch` on which a connector has headroom at the ways on the floors
  /// between `floors`. It is all of `stretch` if no such part has `min_length_m`.
  Stretch avoid_intermediate_ways(const Stretch& stretch, std::array<Floor, 2> floors,
                                  double min_length_m) const;

  /// The distance from an end of an edge to the first way on `floor` that crosses it, or else its length.
  double find_first_crossing(const WalkEdgeEnd& end, Floor floor) const;

  /// The lateral distance from `edge` to each flight of steps that runs beside it, with that flight's edge.
  std::vector<std::pair<uint32_t, double>> list_parallel_flights(uint32_t edge) const;

  /// Its x axis follows the segment of `stretch`, and x is the distance along the edge.
  const Pose& get_pose(const Stretch& stretch) const { return segments_[stretch.segment].pose; }

  /// Keeps later stretches on `floor`, and their landings, out of `stretch`.
  void add_obstacle(const Stretch& stretch, Floor floor);

 private:
  struct EdgeSegment {
    uint32_t edge = 0;
    Pose pose;
    double start_m = 0;
    double end_m = 0;
    Box2 box;
    /// The segment lies in an area on its floor, so pedestrians can walk round whatever cuts it.
    bool is_in_area = false;
    std::vector<std::pair<Floor, Stretch>> obstacles;
  };

  static std::vector<EdgeSegment> list_segments(const OsmMap& map, const WalkNetwork& network);
  static std::vector<Box2> list_boxes(std::span<const EdgeSegment> segments);
  std::span<const EdgeSegment> get_segments(uint32_t edge) const;
  bool is_on_floor(const EdgeSegment& segment, Floor floor) const;
  bool is_obstructed(const EdgeSegment& segment, const EdgeSegment& other, std::array<Floor, 2> floors,
                     Clearance clearance) const;
  /// The range of distances along `segment` that `other` overlaps between its `start_m` and `end_m`.
  std::optional<std::pair<double, double>> find_overlap(const EdgeSegment& segment, const EdgeSegment& other,
                                                        double start_m, double end_m) const;
  std::vector<std::pair<double, double>> list_blocked_ranges(const EdgeSegment& segment,
                                                             std::array<Floor, 2> floors,
                                                             Clearance clearance) const;

  const OsmMap& map_;
  const WalkNetwork& network_;
  /// Sorted by edge.
  std::vector<EdgeSegment> segments_;
  BoxIndex index_;
};

}  // namespace throng
