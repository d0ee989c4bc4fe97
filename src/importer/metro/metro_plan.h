#pragma once

#include <vector>

#include "importer/city/parcels.h"
#include "importer/metro/metro.h"

namespace throng {

/// The square of StreetGrid::kDistrictSize cells between four avenues.
struct District {
  GridIndex first_cell;
  Vector2 center;
  /// Residents per square kilometre, before they are scaled to the requested total.
  double density = 0;
  /// Some of its residents are assigned to the parks.
  bool is_central = false;
  /// A park or a stadium covers its four inner cells.
  bool has_site = false;
  /// The nodes of the local road on which its cars start, from an avenue on.
  std::vector<GridIndex> collector_nodes;
};

/// Where the districts, venues and exits of the metropolis are.
class MetroPlan : public ParcelPlanner {
 public:
  static constexpr GridIndex kSiteSize = {2, 2};
  /// The share of a central district's pedestrians that is assigned to the parks.
  static constexpr double kAssignedShare = 0.6;
  static constexpr double kAvenueCarriagewayWidth = 14;

  static StreetGrid make_grid(const MetroOptions& options);

  /// Takes the cells of all sites. `grid` must outlive the plan.
  MetroPlan(const MetroOptions& options, const StreetGrid& grid);

  const StreetGrid& get_grid() const { return street_grid_; }
  /// Row by row.
  const std::vector<District>& get_districts() const { return districts_; }

  /// The first cells of sites of kSiteSize.
  const std::vector<GridIndex>& get_park_cells() const { return park_cells_; }
  const std::vector<GridIndex>& get_stadium_cells() const { return stadium_cells_; }

  /// Sites of one cell.
  const std::vector<GridIndex>& get_shelter_cells() const { return shelter_cells_; }
  const std::vector<GridIndex>& get_station_cells() const { return station_cells_; }

 private:
  double get_street_width(GridIndex from, GridIndex to) const override;
  bool has_road(GridIndex from, GridIndex to) const override;

  void add_districts();
  /// Marks the districts nearest to the centre that hold `share` of the residents, and returns their radius.
  double mark_central_districts(double share);
  /// Takes the site of the district without one that is nearest to `point`.
  GridIndex take_site(const Vector2& point);
  /// Takes `count` free cells, which cover the town evenly but without a visible pattern.
  std::vector<GridIndex> take_scattered_cells(uint32_t count, RandomStream random);
  void add_collectors();

  uint64_t seed_;
  const StreetGrid& street_grid_;
  Vector2 center_;
  std::vector<District> districts_;
  std::vector<GridIndex> park_cells_;
  std::vector<GridIndex> stadium_cells_;
  std::vector<GridIndex> shelter_cells_;
  std::vector<GridIndex> station_cells_;
  std::set<std::pair<GridIndex, GridIndex>> collector_streets_;
};

}  // namespace throng
