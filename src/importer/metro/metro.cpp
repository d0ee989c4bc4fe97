#include "importer/metro/metro.h"

#include <algorithm>

#include "base/error.h"
#include "importer/city/venues.h"
#include "importer/metro/metro_plan.h"
#include "importer/metro/metro_traffic.h"

// All lengths are in metres.

namespace throng {
namespace {

constexpr uint32_t kStreetLevel = CityBuilder::kGroundLevel;
constexpr uint32_t kAgentsPerCar = 10;
/// The share of the agents that is in stadiums and stations, as far as they hold it.
constexpr double kVenueShare = 0.06;
constexpr double kSeniorSourceShare = 0.1;
/// Half of the residents have left home after 20 minutes, and the last after an hour.
constexpr Distribution kHomeDeparture = {Distribution::Kind::kLognormal, 1200, 0.6, 0, 3600};
/// The time after which enough people have left home and arrived for the exits to work at capacity.
constexpr double kLeadSeconds = 600;

/// The gates of a park admit its people in this time, plus up to kParkExtraSeconds at kLargestParkCount.
constexpr double kParkBaseSeconds = 5400;
constexpr double kParkExtraSeconds = 7200;
constexpr double kLargestParkCount = 330'000;
constexpr double kShelterSeconds = 4200;
/// In persons per metre and second, as in regulations.
constexpr double kMaxGateFlow = 1.33;
constexpr double kMinAdmissionWidth = 1.2;

/// The shares of the long facades with an alley, and with an alley or a forecourt.
constexpr double kAlleyShare = 0.1;
constexpr double kRecessShare = 0.25;

/// A square enclosure with a gate in every `side_step`-th side.
struct RefugeDesign {
  const char* name;
  double half_side;
  int side_step;
};
constexpr RefugeDesign kParkDesign = {"park", 30, 1};
constexpr RefugeDesign kShelterDesign = {"shelter", 15, 2};

/// A park or a shelter: an enclosure in the middle of an open site, with gates that admit a fixed flow.
struct Refuge {
  Vector2 center;
  /// The pedestrians for whom it is the nearest of its kind.
  double pedestrian_count = 0;
};

class MetroBuilder {
 public:
  explicit MetroBuilder(const MetroOptions& options)
      : options_(options),
        builder_(options.seed),
        grid_(MetroPlan::make_grid(options)),
        plan_(options, grid_),
        parks_(list_refuges(plan_.get_park_cells(), MetroPlan::kSiteSize)),
        shelters_(list_refuges(plan_.get_shelter_cells(), {1, 1})) {}

  Metro build_all() {
    const VectorRing outline = plan_.get_ring({0, 0}, grid_.get_size());
    builder_.add_floor(kStreetLevel, outline);
    const uint32_t car_count = options_.agent_count / kAgentsPerCar;
    const uint32_t venue_count = build_venues();
    add_residents(options_.agent_count - car_count - venue_count);

    Metro metro = {.area_km2 = measure_ring(outline) / 1e6};
    const double park_count = static_cast<double>(assigned_count_) / static_cast<double>(parks_.size());
    const double park_seconds =
        kParkBaseSeconds + kParkExtraSeconds * std::sqrt(park_count / kLargestParkCount);
    metro.capacities.push_back(
        build_refuges({"parks", 0, assigned_count_}, parks_, kParkDesign, park_seconds));
    metro.capacities.push_back(
        build_refuges({"shelters", 0, options_.agent_count - car_count - assigned_count_}, shelters_,
                      kShelterDesign, kShelterSeconds));
    build_blocks();
    metro.capacities.push_back(build_metro_traffic(builder_, plan_, car_count));

    metro.scenario = std::move(builder_.get_scenario());
    metro.scenario.name = fmt::format("metro-{}", options_.agent_count);
    metro.scenario.duration = 12 * 3600 * kTicksPerSecond;
    return metro;
  }

 private:
  std::vector<Refuge> list_refuges(const std::vector<GridIndex>& cells, GridIndex size) const {
    std::vector<Refuge> refuges;
    for (const GridIndex& cell : cells) refuges.push_back({compute_center(plan_.get_ring(cell, size))});
    return refuges;
  }

  static void add_to_nearest(std::vector<Refuge>& refuges, const Vector2& point, double count) {
    std::ranges::min_element(refuges, {}, [&](const Refuge& refuge) {
      return (refuge.center - point).dot(refuge.center - point);
    })->pedestrian_count += count;
  }

  /// Returns the number of spectators and passengers.
  uint32_t build_venues() {
    RandomStream random = builder_.make_random({kShapeKey, 2});
    // Each venue's position and its share of the capacity.
    std::vector<std::pair<Vector2, double>> venues;
    const auto build_sites = [&](const std::vector<GridIndex>& cells, GridIndex size,
                                 const auto& build_venue) {
      for (size_t index = 0; index < cells.size(); ++index) {
        const VectorRing ring = plan_.get_ring(cells[index], size);
        const Pose pose = {compute_center(ring), make_direction(random.draw_uniform())};
        const double previous_capacity = builder_.get_pending_capacity();
        build_venue(index + 1, pose, compute_clearance(pose.origin, ring));
        venues.emplace_back(pose.origin, builder_.get_pending_capacity() - previous_capacity);
      }
    };
    build_sites(plan_.get_stadium_cells(), MetroPlan::kSiteSize,
                [&](size_t number, const Pose& pose, double clearance) {
                  build_stadium(builder_, fmt::format("stadium-{}", number), pose, clearance, {});
                });
    build_sites(plan_.get_station_cells(), {1, 1}, [&](size_t number, const Pose& pose, double) {
      build_station(builder_, fmt::format("station-{}", number), pose);
    });
    const double capacity = builder_.get_pending_capacity();
    const auto count = static_cast<uint32_t>(std::min(capacity, kVenueShare * options_.agent_count));
    builder_.assign_population(count);
    for (const auto& [position, venue_capacity] : venues)
      add_to_nearest(shelters_, position, count * venue_capacity / capacity);
    return count;
  }

  /// Adds one source for the residents of each district who take any exit, and one for those who are assigned
  /// to the parks.
  void add_residents(uint32_t resident_count) {
    constexpr int kSide = StreetGrid::kDistrictSize;
    std::vector<double> weights;
    for (const District& district : plan_.get_districts())
      weights.push_back(district.density * measure_ring(plan_.get_ring(district.first_cell, {kSide, kSide})));
    std::vector<uint32_t> park_exits;
    while (park_exits.size() < parks_.size()) park_exits.push_back(park_exits.size());
    RandomStream random = builder_.make_random({kShapeKey, 3});
    for (size_t index = 0; const uint32_t count : apportion_count(resident_count, weights)) {
      const District& district = plan_.get_districts()[index++];
      const auto add_source = [&](std::string_view kind, uint32_t source_count,
                                  std::vector<Refuge>& refuges) -> CohortSpec& {
        CohortSpec& source = builder_.get_scenario().sources.emplace_back();
        source.name.id = fmt::format("{}-{}", kind, index);
        source.area = {{builder_.convert_points(plan_.get_ring(district.first_cell, {kSide, kSide}))}};
        source.count = source_count;
        source.departure = kHomeDeparture;
        if (random.draw_uniform() < kSeniorSourceShare) source.profile = CityBuilder::kSeniorProfile;
        // The inner nodes of odd index are the centres of the district's quarters.
        for (const GridIndex node : {GridIndex{1, 1}, {1, 3}, {3, 1}, {3, 3}})
          add_to_nearest(refuges, grid_.get_position(district.first_cell + node), source_count / 4.0);
        return source;
      };
      const auto assigned_count =
          static_cast<uint32_t>(district.is_central ? count * MetroPlan::kAssignedShare : 0);
      add_source("residents", count - assigned_count, shelters_);
      if (assigned_count > 0) add_source("assigned", assigned_count, parks_).exits = park_exits;
      assigned_count_ += assigned_count;
    }
  }

  /// Builds an exit for each of `refuges`, the largest first. Together they admit the agents of `capacity` in
  /// `admission_seconds`. Returns the completed `capacity`.
  ExitCapacity build_refuges(ExitCapacity capacity, std::vector<Refuge> refuges, const RefugeDesign& design,
                             double admission_seconds) {
    constexpr double kGateDepth = 3;
    RandomStream random = builder_.make_random({kShapeKey, 4, design.side_step});
    const double min_count = capacity.agent_count / (4.0 * static_cast<double>(refuges.size()));
    double count_sum = 0;
    // Planners know the catchments only roughly, so some exits have longer queues than others.
    for (Refuge& refuge : refuges)
      count_sum += refuge.pedestrian_count =
          std::max(refuge.pedestrian_count, min_count) * random.draw_uniform(0.92, 1.08);
    std::ranges::stable_sort(refuges, std::greater(), &Refuge::pedestrian_count);
    for (const Refuge& refuge : refuges) {
      const double flow = capacity.agent_count / admission_seconds * refuge.pedestrian_count / count_sum;
      const int gate_count = 4 / design.side_step;
      const double width = std::max(kMinAdmissionWidth, flow / gate_count / kMaxGateFlow);
      AreaSpec exit = {{fmt::format("{}-{}", design.name, ++capacity.exit_count)}, kStreetLevel};
      exit.flow_limit = std::max(0.01, std::round(1000 * flow / gate_count / width) / 1000);
      capacity.agents_per_second += *exit.flow_limit * width * gate_count;
      int side = 0;
      const auto choose_gate = [&](const Pose& facade, double length) -> std::optional<Recess> {
        if (side++ % design.side_step != 0) return std::nullopt;
        const Pose back_wall = {facade.transform_point(length / 2, kGateDepth), facade.axis};
        exit.area.push_back({builder_.convert_points(make_doorway_exit(back_wall, width / 2))});
        return Recess{length / 2, width / 2, kGateDepth};
      };
      const Pose pose = {refuge.center, make_direction(random.draw_uniform())};
      const VectorRing corners =
          pose.make_rectangle(-design.half_side, -design.half_side, design.half_side, design.half_side);
      builder_.add_obstacle(kStreetLevel, make_building_outline(corners, random, choose_gate));
      builder_.get_scenario().exits.push_back(std::move(exit));
    }
    return capacity;
  }

  void build_blocks() {
    for (int row = 0; row < grid_.get_size().row; ++row) {
      for (int column = 0; column < grid_.get_size().column; ++column) {
        if (!plan_.is_free({column, row})) continue;
        RandomStream random = builder_.make_random({kEntityTransferKey, column, row});
        const Parcel parcel = plan_.plan_parcel({column, row}, random);
        plan_.take_cells({column, row}, parcel.size);
        for (const VectorRing& corners : parcel.blocks) build_block(corners, random);
      }
    }
  }

  /// A block whose long facades may have a forecourt, or an alley with a dead end.
  void build_block(const VectorRing& corners, RandomStream& random) {
    const double depth = compute_clearance(compute_center(corners), corners);
    const auto choose_recess = [&](const Pose&, double length) -> std::optional<Recess> {
      const double choice = random.draw_uniform();
      if (length < 60 || depth < 15 || choice > kRecessShare) return std::nullopt;
      const double middle = length * random.draw_uniform(0.42, 0.58);
      if (choice > kAlleyShare) return Recess{middle, length * random.draw_uniform(0.05, 0.12), 4};
      return Recess{middle, random.draw_uniform(1.2, 2.5), 0.5 * std::min(depth, length / 2)};
    };
    builder_.add_obstacle(kStreetLevel, make_building_outline(corners, random, choose_recess));
  }

  MetroOptions options_;
  CityBuilder builder_;
  StreetGrid grid_;
  MetroPlan plan_;
  /// The parks are the first exits, and the shelters the next.
  std::vector<Refuge> parks_;
  std::vector<Refuge> shelters_;
  /// The residents who are assigned to the parks.
  uint32_t assigned_count_ = 0;
};

}  // namespace

double ExitCapacity::compute_clearance_seconds() const {
  return kLeadSeconds + agent_count / agents_per_second;
}

double Metro::compute_clearance_seconds() const {
  double seconds = 0;
  for (const ExitCapacity& capacity : capacities)
    seconds = std::max(seconds, capacity.compute_clearance_seconds());
  return seconds;
}

Metro generate_metro(const MetroOptions& options) {
  if (options.agent_count < kMinMetroAgentCount || options.agent_count > kMaxMetroAgentCount) {
    throw InputError("--agents {} is outside the range {} to {}", options.agent_count, kMinMetroAgentCount,
                     kMaxMetroAgentCount);
  }
  return MetroBuilder(options).build_all();
}

std::string format_capacity_calculation(const Metro& metro) {
  std::string text = fmt::format("area: {:.1f} km2\n", metro.area_km2);
  for (const ExitCapacity& capacity : metro.capacities) {
    text += fmt::format("{} {}: {} s + {} agents at {:.1f} per second = {:.0f} s\n", capacity.exit_count,
                        capacity.name, kLeadSeconds, capacity.agent_count, capacity.agents_per_second,
                        capacity.compute_clearance_seconds());
  }
  return text + fmt::format("calculated clearance time: {:.0f} s\n", metro.compute_clearance_seconds());
}

}  // namespace throng
