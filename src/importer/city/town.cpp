#include "importer/city/town.h"

#include <fmt/format.h>

#include <set>

#include "importer/city/parcels.h"
#include "importer/city/venues.h"

// A transfer is a rectangle of grid cells: it reaches to the middle of its streets and holds one group.
// All lengths are in metres.

namespace throng {
namespace {

constexpr uint32_t kGround = CityBuilder::kGroundLevel;
/// In persons per square metre.
constexpr double kMinDensity = 1.5;
constexpr double kMaxDensity = 2.5;
/// The share of the transfers that are bound for the nearest hub; the rest take the nearest exit of any kind.
constexpr double kHubShare = 0.66;
constexpr double kSeniorShare = 0.1;
/// The side of a hub, as a share of its square's.
constexpr double kHubScale = 0.45;

class TownBuilder : private ParcelPlanner {
 public:
  TownBuilder(CityBuilder& builder, const StreetGrid& grid, double shelter_count)
      : ParcelPlanner(grid),
        builder_(builder),
        grid_(grid),
        size_(grid.get_size()),
        shelter_probability_(shelter_count / (3.2 * size_.column * size_.row)) {}

  void build_all() {
    builder_.add_floor(kGround, grid_.get_positions(StreetGrid::get_outline({0, 0}, size_)));
    builder_.get_scenario().exits.resize(CityBuilder::kHubCount);
    build_venues();
    build_hubs();
    for (int row = 0; row < size_.row; ++row) {
      for (int column = 0; column < size_.column; ++column) {
        if (is_free({column, row})) build_ordinary_transfer({column, row});
      }
    }
  }

 private:
  /// Each whole district has a site in its middle; of every five sites, one is a stadium and two are
  /// stations.
  void build_venues() {
    constexpr int kStep = StreetGrid::kDistrictSize;
    std::vector<GridIndex> sites;
    for (int row = 0; row + kStep <= size_.row; row += kStep) {
      for (int column = 0; column + kStep <= size_.column; column += kStep)
        sites.push_back({column + 1, row + 1});
    }
    RandomStream random = builder_.make_random({kSiteKey});
    int stadium_count = 0;
    int station_count = 0;
    for (size_t i = 0; i < sites.size(); ++i) {
      std::swap(sites[i], sites[i + random.draw_index(sites.size() - i)]);
      if (i % 5 == 2 || i % 5 == 4) continue;
      const int side = i % 5 == 0 || grid_.get_scale() < 0.75 ? 2 : 1;
      const VectorRing ring = get_ring(sites[i], {side, side});
      const Pose pose = {compute_center(ring), make_direction(random.draw_uniform())};
      if (i % 5 == 0) {
        build_stadium(builder_, fmt::format("stadium-{}", ++stadium_count), pose,
                      compute_clearance(pose.origin, ring), CityBuilder::get_hub_exits());
      } else {
        build_station(builder_, fmt::format("station-{}", ++station_count), pose);
      }
      finish_transfer(sites[i], {side, side}, 0);
    }
  }

  /// A hub is a large exit in the middle of a square, one in each quarter of the town.
  void build_hubs() {
    RandomStream random = builder_.make_random({kSiteKey, 1});
    for (uint32_t hub = 0; hub < CityBuilder::kHubCount; ++hub) {
      GridIndex cell;
      do {
        cell.column =
            static_cast<int>(size_.column * (random.draw_uniform(0.1, 0.4) + (hub % 2 == 0 ? 0 : 0.5)));
        cell.row = static_cast<int>(size_.row * (random.draw_uniform(0.1, 0.4) + (hub < 2 ? 0 : 0.5)));
      } while (!is_free(cell));
      VectorRing ring = get_ring(cell, {1, 1});
      const Vector2 center = compute_center(ring);
      for (Vector2& corner : ring) corner = interpolate_points(center, corner, kHubScale);
      builder_.get_scenario().exits[hub] = builder_.make_area(fmt::format("hub-{}", hub + 1), kGround, ring);
      finish_transfer(cell, {1, 1}, 0);
    }
  }

  void build_ordinary_transfer(GridIndex cell) {
    RandomStream random = builder_.make_random({kEntityTransferKey, 0, cell.column, cell.row});
    const Parcel parcel = plan_parcel(cell, random);
    double built_area = 0;
    for (const VectorRing& corners : parcel.blocks) built_area += build_block(corners, random);
    finish_transfer(cell, parcel.size, built_area);
  }

  /// A building whose long facades may have a recess or the entrance of a shelter. Returns its size.
  double build_block(const VectorRing& corners, RandomStream& random) {
    constexpr double kRecessDepth = 2.5;
    const double depth = compute_clearance(compute_center(corners), corners);
    const auto choose_recess = [&](const Pose& facade, double length) -> std::optional<Recess> {
      const bool is_shelter = random.draw_uniform() < shelter_probability_;
      if (length <= 18 || depth <= 6 || (!is_shelter && random.draw_uniform() >= 0.6)) return std::nullopt;
      const double middle = length * random.draw_uniform(0.4, 0.6);
      const double half_width =
          is_shelter ? random.draw_uniform(0.9, 1.6) : length * random.draw_uniform(0.05, 0.15);
      if (is_shelter) add_shelter({facade.transform_point(middle, kRecessDepth), facade.axis}, half_width);
      return Recess{middle, half_width, kRecessDepth};
    };
    return builder_.add_obstacle(kGround, make_building_outline(corners, random, choose_recess));
  }

  void add_shelter(const Pose& pose, double half_width) {
    auto& exits = builder_.get_scenario().exits;
    exits.push_back(builder_.make_area(fmt::format("shelter-{}", exits.size() - CityBuilder::kHubCount + 1),
                                       kGround, make_doorway_exit(pose, half_width)));
  }

  /// The distance from `node` to the kerb of an avenue that leaves it along `step`; the gap is a crossing.
  double get_crossing_reach(GridIndex node, GridIndex step) const {
    const double width = std::max(grid_.get_street_width(node, node + GridIndex{step.row, step.column}),
                                  grid_.get_street_width(node, node + GridIndex{-step.row, -step.column}));
    return width / 2 + 1.5;
  }

  /// The carriageway of an avenue, or the kiosks of another street. Returns the size of these obstacles.
  double build_street(GridIndex from, GridIndex to, bool is_first_visit) {
    const Vector2 start = grid_.get_position(from);
    const Vector2 span = grid_.get_position(to) - start;
    const double length = span.get_length();
    const Pose street = {start, span.get_unit()};
    const GridIndex step = {to.column - from.column, to.row - from.row};
    std::vector<VectorRing> obstacles;
    if (grid_.is_avenue(from, to)) {
      const double half_width = grid_.get_carriageway_width() / 2;
      obstacles.push_back(street.make_rectangle(get_crossing_reach(from, step), -half_width,
                                                length - get_crossing_reach(to, step), half_width));
      if (step.row == 0 && grid_.is_avenue(from, from + GridIndex{0, 1})) {
        obstacles.push_back(
            street.make_rectangle(-0.8 * half_width, -0.8 * half_width, 0.8 * half_width, 0.8 * half_width));
      }
    } else if (!grid_.is_boundary(from, to) && grid_.get_street_width(from, to) > 8) {
      RandomStream random = builder_.make_random({kStreetKey, 2 + step.row, from.column, from.row});
      for (double x = 20; x < length - 24; x += random.draw_uniform(10, 30)) {
        const double y = random.draw_uniform(-2, 0.8);
        obstacles.push_back(street.make_rectangle(x, y, x + random.draw_uniform(0.8, 4), y + 1.2));
      }
    }
    double size = 0;
    for (const VectorRing& obstacle : obstacles) {
      size += is_first_visit ? builder_.add_obstacle(kGround, obstacle) : measure_ring(obstacle);
    }
    return size;
  }

  /// Marks the transfer's cells as taken, and adds its streets and its group.
  void finish_transfer(GridIndex first, GridIndex size, double built_area) {
    take_cells(first, size);
    const std::vector<GridIndex> nodes = StreetGrid::get_outline(first, size);
    for (size_t i = 0; i < nodes.size(); ++i) {
      const auto [from, to] = std::minmax(nodes[i], nodes[(i + 1) % nodes.size()]);
      built_area += build_street(from, to, built_streets_.emplace(from, to).second) / 2;
    }
    RandomStream random = builder_.make_random({kEntityTransferKey, 1, first.column, first.row});
    const VectorRing ring = grid_.get_positions(nodes);
    const double capacity = (measure_ring(ring) - built_area) * random.draw_uniform(kMinDensity, kMaxDensity);
    CohortSpec& group =
        builder_.add_group(fmt::format("street-{}-{}", first.column, first.row), kGround, ring, capacity);
    if (random.draw_uniform() < kSeniorShare) group.profile = CityBuilder::kSeniorProfile;
    if (random.draw_uniform() < kHubShare) group.exits = CityBuilder::get_hub_exits();
  }

  CityBuilder& builder_;
  const StreetGrid& grid_;
  GridIndex size_;
  /// For each long facade.
  double shelter_probability_;
  std::set<std::pair<GridIndex, GridIndex>> built_streets_;
};

}  // namespace

void build_town(CityBuilder& builder, const StreetGrid& grid, double shelter_count) {
  TownBuilder(builder, grid, shelter_count).build_all();
}

}  // namespace throng
