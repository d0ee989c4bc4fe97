#pragma once

#include <array>
#include <string>
#include <vector>

#include "importer/planar.h"
#include "scenario/scenario.h"

namespace throng {

using VectorSegment = std::array<Vector2, 2>;

/// The first part of the key of each RandomStream of the city.
enum CityRandomKey : uint8_t {
  kShapeKey,
  kLineKey,
  kNodeKey,
  kStreetKey,
  kSiteKey,
  kEntityTransferKey,
  kVehicleKey
};

/// Collects the objects of the city, whose plan it rotates as a whole so that no street follows an axis.
class CityBuilder {
 public:
  static constexpr uint32_t kGroundLevel = 0;
  static constexpr uint32_t kSeniorProfile = 1;
  /// The hubs are the first exits of the benchmark city.
  static constexpr uint32_t kHubCount = 4;

  explicit CityBuilder(uint64_t seed);

  Scenario& get_scenario() { return scenario_; }
  RandomStream make_random(std::initializer_list<int64_t> key) const { return {scenario_.seed, key}; }
  static std::vector<uint32_t> get_hub_exits() { return {0, 1, 2, 3}; }

  Point2 convert_point(const Vector2& point) const;
  std::vector<Point2> convert_points(const VectorRing& points) const;

  uint32_t add_level(std::string id, double elevation_m);
  /// Adds a separate piece of floor to `level`. Every ring passed to this class is counter-clockwise.
  void add_floor(uint32_t level, const VectorRing& ring);
  /// Adds a hole to the last piece of floor of `level`, and returns its size.
  double add_obstacle(uint32_t level, const VectorRing& ring);
  void add_connector(std::string id, ConnectorSpec::Kind kind, uint32_t from_level,
                     const VectorSegment& from_edge, uint32_t to_level, const VectorSegment& to_edge);
  void add_door(std::string id, uint32_t level, const VectorSegment& line);
  AreaSpec make_area(std::string id, uint32_t level, const VectorRing& ring) const;

  /// Adds a group for `capacity` pedestrians; assign_population sets its count.
  CohortSpec& add_group(std::string id, uint32_t level, const VectorRing& ring, double capacity);
  /// As add_group, for pedestrians born from `start_s` to `end_s`.
  CohortSpec& add_source(std::string id, uint32_t level, const VectorRing& ring, double capacity, int start_s,
                         int end_s);

  /// The capacity that has been added since the last assign_population.
  double get_pending_capacity() const;

  /// Spreads `count` over the groups and sources added since the last call, in proportion to their
  /// capacities.
  void assign_population(uint32_t count);

 private:
  CohortSpec make_cohort(std::string id, uint32_t level, const VectorRing& ring) const;

  Scenario scenario_;
  Pose pose_;
  std::vector<double> pending_group_capacities_;
  std::vector<double> pending_source_capacities_;
};

}  // namespace throng
