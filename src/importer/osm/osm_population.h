#pragma once

#include "importer/osm/osm_stadiums.h"
#include "importer/osm/osm_surfaces.h"
#include "importer/osm/population_file.h"

namespace throng {

/// A group, or a source if it has a `departure`. Its level is not set, and its ID is not unique.
struct OsmCohort {
  CohortSpec spec;
  Floor floor = 0;
};

/// The limit for an even population, in persons per square metre of walkable area.
inline constexpr double kMaxDensity = 3;

/// Where pedestrians can start.
struct PopulationSite {
  const OsmMap& map;
  const FloorAreas& floors;
  /// Of each floor: the exits with a margin, and what has no route to one.
  FloorAreas excluded_areas;
  std::span<const WalledStadium> stadiums;
  /// Where ways leave the extract.
  std::vector<Point2> cut_points;
};

/// Spreads `count` pedestrians over the stadiums, the railway platforms and all walkable area. Throws
/// InputError when they do not fit.
std::vector<OsmCohort> spread_population(const PopulationSite& site, uint32_t count, ImportSummary& summary);

/// Puts the head count of each of `areas` on the ways in it. Throws InputError when none has any.
std::vector<OsmCohort> place_population(const PopulationSite& site, std::span<const PopulationArea> areas,
                                        ImportSummary& summary);

}  // namespace throng
