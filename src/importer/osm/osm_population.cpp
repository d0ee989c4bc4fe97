#include "importer/osm/osm_population.h"

#include "base/error.h"
#include "importer/osm/osm_bounds.h"
#include "importer/osm/tiled_area.h"
#include "importer/planar.h"
#include "scenario/text.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

/// In persons per square metre.
constexpr double kStadiumDensity = 0.75;
constexpr double kPlatformDensity = 0.25;
constexpr double kMaxGroupDensity = 2;
/// About half of what the compiler packs into open space.
constexpr double kMaxPackingDensity = 6;
/// At most one pedestrian in this many is a spectator, and as many are passengers.
constexpr uint32_t kVenueDivisor = 4;
constexpr Distribution kResidentDeparture = {Distribution::Kind::kUniform, 30, 0, 0, 60};
constexpr Distribution kVenueDelay = {Distribution::Kind::kUniform, 10, 0, 0, 20};
/// Less walkable area than this holds no group, in square metres.
constexpr double kMinGroupSize = 10;
/// The margins by which a population area grows, until its ways have room for its people.
constexpr double kSearchMarginsMm[] = {0, 25'000, 50'000, 100'000, 200'000};
constexpr auto kMaxMarginMm = static_cast<int32_t>(std::ranges::max(kSearchMarginsMm));
/// A population area needs this much room for the centres of bodies, in square metres. A strip along a wall
/// has none.
constexpr double kMinClearSize = 2.5;
/// An extract was not cut at its bounds if this share of its cut points lies deeper inside them than
/// kInnerCutDepthShare of their diagonal.
constexpr double kMinInnerCutShare = 0.25;
constexpr double kInnerCutDepthShare = 0.05;

/// The walkable part of `area` on `floor`, in square metres.
double measure_walkable(const PopulationSite& site, const Area& area, Floor floor) {
  const auto entry = site.floors.find(floor);
  if (entry == site.floors.end() || area.empty()) return 0;
  // Clipping is linear in the size of the floor, and leaves little for the overlay.
  const Box2 box = compute_area_box(area).get_grown(kMillimetresPerMetre);
  return measure_area(intersect_areas(clip_area(entry->second, box), area));
}

Area subtract_excluded_areas(const PopulationSite& site, const Area& area, Floor floor) {
  return site.excluded_areas.contains(floor) ? subtract_areas(area, site.excluded_areas.at(floor)) : area;
}

/// Groups that share a number of pedestrians in proportion to their capacities.
class GroupSet {
 public:
  /// Each group is a copy of `timing`, with an ID, an area and a count.
  GroupSet(const PopulationSite& site, CohortSpec timing) : site_(site), timing_(std::move(timing)) {}

  /// Returns false, and adds nothing, when too little of `area` is walkable.
  bool add_group(const std::string& name, const Area& area, Floor floor, double density,
                 std::optional<double> seat_count = std::nullopt) {
    CohortSpec spec = timing_;
    spec.name.id = name;
    spec.area = subtract_excluded_areas(site_, area, floor);
    const double size = measure_walkable(site_, spec.area, floor);
    if (size < kMinGroupSize) return false;
    capacity_ +=
        capacities_.emplace_back(std::min(seat_count.value_or(size * density), size * kMaxGroupDensity));
    cohorts_.push_back({std::move(spec), floor});
    return true;
  }

  double get_capacity() const { return capacity_; }

  /// Appends the groups with `count` pedestrians in all.
  void fill_groups(uint32_t count, std::vector<OsmCohort>& output) {
    if (count == 0) return;
    for (size_t index = 0; const uint32_t share : apportion_count(count, capacities_)) {
      OsmCohort& cohort = cohorts_[index++];
      cohort.spec.count = share;
      if (share > 0) output.push_back(cohort);
    }
  }

 private:
  const PopulationSite& site_;
  CohortSpec timing_;
  std::vector<OsmCohort> cohorts_;
  std::vector<double> capacities_;
  double capacity_ = 0;
};

struct CohortRoom {
  OsmCohort cohort;
  /// The part of its area in which the centre of a body can be, in square metres.
  double size = 0;
};

/// Finds the ways on which the people of population areas start.
class RoomFinder {
 public:
  explicit RoomFinder(const PopulationSite& site) : site_(site) {}

  /// The cohort for the `count` people of `population` in `area`; its own count is not set. Without a
  /// `level`, it is on the ground if a way there is near, and otherwise on the floor with the most room.
  std::optional<CohortRoom> find_room(const PopulationArea& population, const Area& area, double count,
                                      ImportSummary& summary) {
    Floor floor = population.floor.value_or(0);
    if (site_.map.moved_floors.contains(floor)) floor = site_.map.moved_floors.at(floor);
    for (const bool is_other_floor : {false, true}) {
      if (is_other_floor && population.floor) break;
      const double required_size = std::max(kMinClearSize, count / kMaxDensity);
      CohortRoom best;
      double own_size = 0;
      for (const double margin_mm : kSearchMarginsMm) {
        const Area grown = margin_mm == 0 ? area : buffer_area(area, margin_mm);
        for (const auto& [candidate, walkable] : site_.floors) {
          if ((candidate != floor) != is_other_floor) continue;
          if (CohortRoom room = measure_room(grown, candidate); room.size > best.size) best = std::move(room);
        }
        if (margin_mm == 0) own_size = best.size;
        if (best.size >= required_size) break;
      }
      if (best.size < kMinClearSize) continue;
      const std::string name = quote_text(population.name);
      if (own_size < kMinClearSize) {
        summary.add_note("assumed: the people of an area without a way start on the nearest ways", name);
      } else if (own_size < best.size) {
        summary.add_note(
            "assumed: the people of an area with too little way for them also start on the ways around it",
            name);
      }
      if (best.size < required_size) {
        summary.add_note(
            fmt::format(
                "assumed: the people of an area with too little way within {} m take longer to come out",
                kMaxMarginMm / 1000),
            name);
      }
      if (is_other_floor) {
        summary.add_note(
            "assumed: the people of an area without a way on the ground nearby start on another floor",
            fmt::format("{} on {}", name, get_floor_name(best.cohort.floor)));
      }
      best.cohort.spec.name.id = "residents " + population.name;
      return best;
    }
    return std::nullopt;
  }

 private:
  struct FloorIndex {
    /// Where the centre of any body can be.
    TiledArea clear;
    TiledArea excluded;
  };

  CohortRoom measure_room(const Area& area, Floor floor) {
    if (!indices_.contains(floor)) {
      const Area& walkable = site_.floors.at(floor);
      indices_.emplace(
          floor, FloorIndex{TiledArea(walkable, make_default_profile().radius.max * kMillimetresPerMetre),
                            TiledArea(site_.excluded_areas.contains(floor) ? site_.excluded_areas.at(floor)
                                                                           : Area())});
    }
    const FloorIndex& index = indices_.at(floor);
    const Box2 box = compute_area_box(area);
    CohortRoom room = {{{.area = subtract_areas(area, index.excluded.list_polygons(box))}, floor}};
    room.size = measure_area(intersect_areas(index.clear.list_polygons(box), room.cohort.spec.area));
    return room;
  }

  const PopulationSite& site_;
  std::map<Floor, FloorIndex> indices_;
};

/// Why the people of `population` start nowhere; `area` is its part within the extract.
std::string explain_omission(const PopulationSite& site, const PopulationArea& population, const Area& area) {
  const Box2 box = area.empty() ? Box2() : compute_area_box(area).get_grown(kMaxMarginMm);
  if (std::ranges::none_of(site.floors,
                           [&](const auto& entry) { return compute_area_box(entry.second).intersects(box); }))
    return "outside the extract (coordinates are longitude, then latitude)";
  if (!population.floor)
    return fmt::format("over {} m from any way with a route to an exit", kMaxMarginMm / 1000);
  return fmt::format(
      "over {} m from any way on the floor in their property 'level' (rename it if it means no floor)",
      kMaxMarginMm / 1000);
}

/// Whether the map covers all of its bounds, unlike one that was cut along a polygon.
bool is_cut_at_bounds(const PopulationSite& site) {
  if (site.map.bounds.empty()) return false;
  const auto [min, max] = compute_area_box(site.map.bounds);
  const double max_depth_m = kInnerCutDepthShare * compute_distance(min, max) / kMillimetresPerMetre;
  const auto inner_count = std::ranges::count_if(site.cut_points, [&](const Point2& point) {
    return measure_depth(site.map.bounds, point) > max_depth_m;
  });
  return inner_count == 0 || inner_count < kMinInnerCutShare * site.cut_points.size();
}

struct CoveredArea {
  Area area;
  /// The share of the feature's size that `area` has.
  double share = 1;
  /// What has reduced it, for the summary.
  const char* limit_name = "the file's bounds";
  /// Whether `area` reaches beyond the convex hull that delimits the extract.
  bool exceeds_hull = false;
};

/// Finds the part of a population area that the extract covers.
class ExtractClipper {
 public:
  ExtractClipper(const PopulationSite& site, ImportSummary& summary) : bounds_(site.map.bounds) {
    if (is_cut_at_bounds(site)) return;
    Area shells;
    for (const auto& [floor, walkable] : site.floors) {
      for (const Polygon& polygon : walkable) shells.push_back({polygon.shell});
    }
    hull_ = compute_convex_hull(shells);
    surroundings_ = buffer_area(hull_, kMaxMarginMm);
    summary.add_note("assumed: for head counts, the extract covers the convex hull of its ways",
                     fmt::format("{:.0f} m2", measure_area(hull_)));
  }

  CoveredArea clip_population(const PopulationArea& population) const {
    CoveredArea result = {population.area};
    if (population.area.empty()) return result;
    if (!bounds_.empty()) result.area = intersect_areas(result.area, bounds_);
    // The buildings along the outermost ways lie beyond the hull, so an area near it stays whole.
    if (!hull_.empty() && !subtract_areas(result.area, hull_).empty()) {
      if (subtract_areas(population.area, surroundings_).empty()) {
        result.exceeds_hull = true;
      } else {
        result.area = intersect_areas(result.area, hull_);
        result.limit_name = "the convex hull of the ways";
      }
    }
    result.share = population.area_share * measure_area(result.area) / measure_area(population.area);
    return result;
  }

 private:
  const Area& bounds_;
  /// Of the walkable area; empty if the extract was cut at `bounds_`.
  Area hull_;
  Area surroundings_;
};

}  // namespace

std::vector<OsmCohort> spread_population(const PopulationSite& site, uint32_t count, ImportSummary& summary) {
  GroupSet spectators(site, {.start_delay = kVenueDelay});
  for (const WalledStadium& stadium : site.stadiums) {
    if (!spectators.add_group("spectators " + stadium.area->name, stadium.inside, 0, kStadiumDensity,
                              stadium.capacity))
      summary.add_note("left out: stadiums that are connected to no exit", quote_text(stadium.area->name));
  }
  GroupSet passengers(site, {.start_delay = kVenueDelay});
  const auto add_platform = [&](const std::string& name, const Area& area, Floor floor) {
    if (!passengers.add_group("passengers platform " + name, area, floor, kPlatformDensity))
      summary.add_note("left out: platforms that are connected to no exit", quote_text(name));
  };
  for (const OsmArea& area : site.map.areas) {
    if (area.kind == OsmArea::Kind::kRailwayPlatform) add_platform(area.name, area.outline, area.floors.min);
  }
  for (const OsmWay& way : site.map.ways) {
    if (!way.properties.is_railway_platform) continue;
    add_platform(way.properties.name,
                 buffer_line(way.points, way.properties.width_m / 2 * kMillimetresPerMetre, false),
                 way.properties.floors.min);
  }
  GroupSet residents(site, {.departure = kResidentDeparture});
  for (const auto& [floor, walkable] : site.floors) {
    // The floors between storeys are the landings of stairs.
    if (floor % kStoreyHeightMm != 0 && site.floors.size() > 1) continue;
    Area area = make_box_area(compute_area_box(walkable));
    for (const WalledStadium& stadium : site.stadiums) {
      if (floor == 0 && stadium.capacity) area = subtract_areas(area, stadium.inside);
    }
    residents.add_group(floor == 0 ? "residents" : "residents " + get_floor_name(floor), area, floor, 1);
  }
  if (residents.get_capacity() + spectators.get_capacity() == 0)
    throw InputError(
        "the extract has less than {} m2 of walkable area with a route to an exit, outside the exits",
        kMinGroupSize);

  std::vector<OsmCohort> cohorts;
  const uint32_t passenger_count =
      std::min(static_cast<uint32_t>(passengers.get_capacity()), count / kVenueDivisor);
  // Those who do not fit on the ways are spectators too.
  const double excess_count = count - passenger_count - std::floor(residents.get_capacity() * kMaxDensity);
  const uint32_t venue_count = count / kVenueDivisor;
  const auto spectator_count =
      static_cast<uint32_t>(std::min(spectators.get_capacity(), std::max<double>(venue_count, excess_count)));
  const uint32_t resident_count = count - spectator_count - passenger_count;
  if (resident_count > residents.get_capacity() * kMaxPackingDensity) {
    throw InputError(
        "--agents gives {} pedestrians outside stadiums and platforms, but the extract has room for {:.0f}",
        resident_count, std::floor(residents.get_capacity() * kMaxPackingDensity));
  }
  spectators.fill_groups(spectator_count, cohorts);
  passengers.fill_groups(passenger_count, cohorts);
  residents.fill_groups(resident_count, cohorts);
  return cohorts;
}

std::vector<OsmCohort> place_population(const PopulationSite& site, std::span<const PopulationArea> areas,
                                        ImportSummary& summary) {
  RoomFinder finder(site);
  const ExtractClipper clipper(site, summary);
  std::vector<OsmCohort> cohorts;
  // Rounding the running total keeps the sum of fractional counts, as population grids have them.
  double total = 0;
  std::map<std::string, size_t> omission_counts;
  for (const PopulationArea& population : areas) {
    if (population.count == 0) continue;
    const auto [area, share, limit_name, exceeds_hull] = clipper.clip_population(population);
    const double count = population.count * share;
    auto room = area.empty() ? std::nullopt : finder.find_room(population, area, count, summary);
    if (!room) {
      const std::string cause = explain_omission(site, population, area);
      summary.add_note("left out: population areas " + cause,
                       fmt::format("{} with {} people", quote_text(population.name), population.count));
      ++omission_counts[cause];
      continue;
    }
    if (population.count - count >= 0.5) {
      summary.add_note(
          fmt::format("changed: head counts to the share of their area that is inside {}", limit_name),
          fmt::format("{} from {} to {:.0f}", quote_text(population.name), population.count, count));
    }
    if (exceeds_hull) {
      summary.add_note(fmt::format("assumed: the extract covers the areas that reach at most {} m beyond the "
                                   "convex hull of the ways",
                                   kMaxMarginMm / 1000),
                       quote_text(population.name));
    }
    room->cohort.spec.count = std::llround(total + count) - std::llround(total);
    total += count;
    room->cohort.spec.departure = kResidentDeparture;
    if (room->cohort.spec.count > 0) cohorts.push_back(std::move(room->cohort));
  }
  if (cohorts.empty()) {
    std::string causes;
    for (const auto& [cause, count] : omission_counts)
      causes += fmt::format("; {} of {} areas are {}", count, areas.size(), cause);
    throw InputError("--population has nobody in the extract{}",
                     causes.empty() ? ": its head counts there add up to 0" : causes);
  }
  return cohorts;
}

}  // namespace throng
