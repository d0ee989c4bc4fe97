#include "importer/metro/metro_plan.h"

#include <algorithm>
#include <numbers>

namespace throng {
namespace {

constexpr int kDistrictCells = StreetGrid::kDistrictSize;
/// Gives cells of 136.5 m.
constexpr double kBlockScale = 1.3;
/// In districts.
constexpr GridIndex kMinTownSize = {2, 2};

// In agents per square kilometre.
constexpr double kMeanDensity = 16'000;
constexpr double kCenterDensity = 19'000;
constexpr double kCornerDensity = 12'000;
constexpr double kDensityNoise = 1'000;

constexpr uint32_t kAgentsPerShelter = 42'000;
constexpr uint32_t kMinShelterCount = 4;
constexpr uint32_t kAgentsPerStation = 150'000;
constexpr uint32_t kAgentsPerStadium = 1'000'000;
/// The share of the residents that is assigned to the parks; a small town assigns up to
/// kSmallTownAssignedCount.
constexpr double kMinParkShare = 0.13;
constexpr double kMaxParkShare = 0.4;
constexpr double kSmallTownAssignedCount = 200'000;

// From facade to facade, in metres.
constexpr double kAvenueSidewalkWidth = 4.5;
constexpr double kCollectorWidth = 12;
/// Relative to the streets of the benchmark city, which hold a standing crowd.
constexpr double kLocalWidthFactor = 0.65;

enum PlanRandomKey : uint8_t { kDensityKey, kParkKey, kStadiumKey, kShelterKey, kStationKey, kCollectorKey };

}  // namespace

StreetGrid MetroPlan::make_grid(const MetroOptions& options) {
  const double side_km = kDistrictCells * StreetGrid(options.seed, {}, kBlockScale).get_pitch() / 1000;
  const double district_count = options.agent_count / (kMeanDensity * side_km * side_km);
  const int row_count = std::max(kMinTownSize.row, static_cast<int>(std::sqrt(district_count)));
  const int column_count =
      std::max(kMinTownSize.column, static_cast<int>(std::lround(district_count / row_count)));
  return {options.seed, {column_count * kDistrictCells, row_count * kDistrictCells}, kBlockScale};
}

MetroPlan::MetroPlan(const MetroOptions& options, const StreetGrid& grid)
    : ParcelPlanner(grid),
      seed_(options.seed),
      street_grid_(grid),
      center_(grid.get_position({grid.get_size().column / 2, grid.get_size().row / 2})) {
  const uint32_t agent_count = options.agent_count;
  add_districts();
  const double park_share = std::clamp(kSmallTownAssignedCount / agent_count, kMinParkShare, kMaxParkShare);
  const double radius = mark_central_districts(park_share / kAssignedShare);
  // A sunflower spiral gives each park an equal part of the centre.
  const int park_count = std::max(2, static_cast<int>(std::lround(std::sqrt(agent_count) / 550)));
  const double first_turn = RandomStream(seed_, {kSiteKey, kParkKey}).draw_uniform();
  for (int park = 0; park < park_count; ++park) {
    const Vector2 direction = make_direction(first_turn + park * (2 - std::numbers::phi));
    park_cells_.push_back(
        take_site(center_ + direction * (0.9 * radius * std::sqrt((park + 0.5) / park_count))));
  }
  RandomStream random(seed_, {kSiteKey, kStadiumKey});
  while (stadium_cells_.size() < std::max(1U, agent_count / kAgentsPerStadium))
    stadium_cells_.push_back(take_site(districts_[random.draw_index(districts_.size())].center));
  shelter_cells_ = take_scattered_cells(kMinShelterCount + agent_count / kAgentsPerShelter,
                                        {seed_, {kSiteKey, kShelterKey}});
  station_cells_ =
      take_scattered_cells(std::max(1U, agent_count / kAgentsPerStation), {seed_, {kSiteKey, kStationKey}});
  add_collectors();
}

void MetroPlan::add_districts() {
  const double corner_distance = (street_grid_.get_position({0, 0}) - center_).get_length();
  RandomStream random(seed_, {kSiteKey, kDensityKey});
  for (int row = 0; row < street_grid_.get_size().row; row += kDistrictCells) {
    for (int column = 0; column < street_grid_.get_size().column; column += kDistrictCells) {
      const Vector2 center =
          street_grid_.get_position({column + kDistrictCells / 2, row + kDistrictCells / 2});
      const double fraction = (center - center_).get_length() / corner_distance;
      const double density = kCenterDensity + (kCornerDensity - kCenterDensity) * fraction;
      districts_.push_back({{column, row}, center, density + kDensityNoise * random.draw_uniform(-1, 1)});
    }
  }
}

double MetroPlan::mark_central_districts(double share) {
  std::vector<std::pair<double, size_t>> distances;
  double remaining_density = 0;
  for (const District& district : districts_) {
    distances.emplace_back((district.center - center_).get_length(), distances.size());
    remaining_density += share * district.density;
  }
  std::ranges::sort(distances);
  for (const auto& [distance, index] : distances) {
    districts_[index].is_central = true;
    remaining_density -= districts_[index].density;
    if (remaining_density <= 0) return distance;
  }
  return distances.back().first;
}

GridIndex MetroPlan::take_site(const Vector2& point) {
  District& district = *std::ranges::min_element(districts_, {}, [&](const District& candidate) {
    return std::pair(candidate.has_site, (candidate.center - point).get_length());
  });
  district.has_site = true;
  const GridIndex first = district.first_cell + GridIndex{1, 1};
  take_cells(first, kSiteSize);
  return first;
}

std::vector<GridIndex> MetroPlan::take_scattered_cells(uint32_t count, RandomStream random) {
  // An additive recurrence with the powers of the plastic number has a low discrepancy.
  constexpr Vector2 kIncrement = {0.7548776662466927, 0.5698402909980532};
  const double max_shift = 0.25 / std::sqrt(count);
  Vector2 point;
  point.x = random.draw_uniform();
  point.y = random.draw_uniform();
  const auto draw_index = [&](double coordinate, int size) {
    const double shifted = coordinate - std::floor(coordinate) + random.draw_uniform(-max_shift, max_shift);
    return std::clamp(static_cast<int>(shifted * size), 0, size - 1);
  };
  std::vector<GridIndex> cells;
  for (; cells.size() < count; point = point + kIncrement) {
    GridIndex cell;
    cell.column = draw_index(point.x, street_grid_.get_size().column);
    cell.row = draw_index(point.y, street_grid_.get_size().row);
    if (!is_free(cell)) continue;
    take_cells(cell, {1, 1});
    cells.push_back(cell);
  }
  return cells;
}

void MetroPlan::add_collectors() {
  RandomStream random(seed_, {kSiteKey, kCollectorKey});
  for (District& district : districts_) {
    const GridIndex step = random.draw_index(2) == 0 ? GridIndex{1, 0} : GridIndex{0, 1};
    const GridIndex across = {step.row, step.column};
    std::vector<GridIndex>& nodes = district.collector_nodes;
    nodes = {district.first_cell + across + across};
    while (nodes.size() <= kDistrictCells) nodes.push_back(nodes.back() + step);
    const auto is_on_avenue = [&](GridIndex node) { return street_grid_.is_avenue(node, node + across); };
    const bool is_reversed = random.draw_index(2) == 0;
    if (is_reversed ? is_on_avenue(nodes.back()) : !is_on_avenue(nodes.front())) std::ranges::reverse(nodes);
    if (!is_on_avenue(nodes.back())) nodes.pop_back();
    if (district.has_site) nodes.resize(2);
    for (size_t i = 1; i < nodes.size(); ++i) collector_streets_.insert(std::minmax(nodes[i - 1], nodes[i]));
  }
}

bool MetroPlan::has_road(GridIndex from, GridIndex to) const {
  return street_grid_.is_avenue(from, to) || collector_streets_.contains(std::minmax(from, to));
}

double MetroPlan::get_street_width(GridIndex from, GridIndex to) const {
  if (street_grid_.is_avenue(from, to)) return kAvenueCarriagewayWidth + 2 * kAvenueSidewalkWidth;
  return has_road(from, to) ? kCollectorWidth : kLocalWidthFactor * street_grid_.get_street_width(from, to);
}

}  // namespace throng
