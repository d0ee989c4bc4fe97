#include "importer/city/city_builder.h"

#include <numeric>

namespace throng {
namespace {

/// Nine in ten have started after 10 s.
constexpr Distribution kStartDelay = {Distribution::Kind::kLognormal, 4, 0.7, 0, 60};

}  // namespace

CityBuilder::CityBuilder(uint64_t seed) {
  scenario_.seed = seed;
  pose_.axis = make_direction(make_random({kShapeKey, 0}).draw_uniform(0.04, 0.21));
  // The profiles are spelled out, so that the benchmark does not depend on the format's defaults.
  const auto add_profile = [&](const char* id, const Distribution& speed, double radius) {
    scenario_.profiles.push_back({{id}, speed, {Distribution::Kind::kConstant, radius, 0, radius, radius}});
  };
  add_profile("adult", {Distribution::Kind::kNormal, 1.34, 0.26, 0.56, 2.12}, 0.15);
  add_profile("senior", {Distribution::Kind::kNormal, 1.04, 0.27, 0.56, 1.6}, 0.16);
  add_level("ground", 0);
}

Point2 CityBuilder::convert_point(const Vector2& point) const {
  return round_to_millimetres(pose_.transform_point(point.x, point.y));
}

std::vector<Point2> CityBuilder::convert_points(const VectorRing& points) const {
  std::vector<Point2> result;
  for (const Vector2& point : points) result.push_back(convert_point(point));
  return result;
}

uint32_t CityBuilder::add_level(std::string id, double elevation_m) {
  scenario_.levels.push_back(
      {{std::move(id)}, static_cast<int32_t>(std::lround(elevation_m * kMillimetresPerMetre))});
  return scenario_.levels.size() - 1;
}

void CityBuilder::add_floor(uint32_t level, const VectorRing& ring) {
  scenario_.levels[level].walkable.push_back({convert_points(ring)});
}

double CityBuilder::add_obstacle(uint32_t level, const VectorRing& ring) {
  std::ranges::reverse(scenario_.levels[level].walkable.back().holes.emplace_back(convert_points(ring)));
  return measure_ring(ring);
}

void CityBuilder::add_connector(std::string id, ConnectorSpec::Kind kind, uint32_t from_level,
                                const VectorSegment& from_edge, uint32_t to_level,
                                const VectorSegment& to_edge) {
  scenario_.connectors.push_back({{std::move(id)},
                                  kind,
                                  {from_level, {convert_point(from_edge[0]), convert_point(from_edge[1])}},
                                  {to_level, {convert_point(to_edge[0]), convert_point(to_edge[1])}}});
}

void CityBuilder::add_door(std::string id, uint32_t level, const VectorSegment& line) {
  scenario_.doors.push_back({{std::move(id)}, level, {convert_point(line[0]), convert_point(line[1])}});
}

AreaSpec CityBuilder::make_area(std::string id, uint32_t level, const VectorRing& ring) const {
  return {{std::move(id)}, level, {{convert_points(ring)}}};
}

CohortSpec CityBuilder::make_cohort(std::string id, uint32_t level, const VectorRing& ring) const {
  return {{std::move(id)}, level, {{convert_points(ring)}}};
}

CohortSpec& CityBuilder::add_group(std::string id, uint32_t level, const VectorRing& ring, double capacity) {
  pending_group_capacities_.push_back(capacity);
  CohortSpec& group = scenario_.groups.emplace_back(make_cohort(std::move(id), level, ring));
  group.start_delay = kStartDelay;
  return group;
}

CohortSpec& CityBuilder::add_source(std::string id, uint32_t level, const VectorRing& ring, double capacity,
                                    int start_s, int end_s) {
  pending_source_capacities_.push_back(capacity);
  CohortSpec& source = scenario_.sources.emplace_back(make_cohort(std::move(id), level, ring));
  source.start = start_s * kTicksPerSecond;
  source.end = end_s * kTicksPerSecond;
  return source;
}

double CityBuilder::get_pending_capacity() const {
  return std::accumulate(pending_group_capacities_.begin(), pending_group_capacities_.end(), 0.0) +
         std::accumulate(pending_source_capacities_.begin(), pending_source_capacities_.end(), 0.0);
}

void CityBuilder::assign_population(uint32_t count) {
  std::vector<double> capacities = pending_group_capacities_;
  capacities.insert(capacities.end(), pending_source_capacities_.begin(), pending_source_capacities_.end());
  const std::vector<uint32_t> counts = apportion_count(count, capacities);
  auto next_count = counts.begin();
  const auto assign_counts = [&](std::vector<CohortSpec>& cohorts, std::vector<double>& pending_capacities) {
    for (CohortSpec& cohort : std::span(cohorts).last(pending_capacities.size()))
      cohort.count = *next_count++;
    std::erase_if(cohorts, [](const CohortSpec& cohort) { return cohort.count == 0; });
    pending_capacities.clear();
  };
  assign_counts(scenario_.groups, pending_group_capacities_);
  assign_counts(scenario_.sources, pending_source_capacities_);
}

}  // namespace throng
