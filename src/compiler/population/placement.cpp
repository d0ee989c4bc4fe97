#include "compiler/population/placement.h"

#include <array>
#include <numeric>

#include "base/parallel.h"
#include "base/units.h"
#include "compiler/checks/mistake_checks.h"
#include "compiler/population/cohort_tables.h"
#include "compiler/population/origins.h"
#include "compiler/population/row_packing.h"
#include "routing/route_graph.h"
#include "world/sections.h"

namespace throng {
namespace {

/// Up to this share of an area may be cut off from the exits, as hollow columns and courtyards are.
constexpr double kMaxUnreachableShare = 0.25;
/// A source has enough spawn points when each has this long from one birth to the next.
constexpr double kBirthIntervalTicks = 40;
/// A slow source still gets a point for each such area, up to a limit, so that its births are spread out.
constexpr double kSpawnPointAreaM2 = 2;
constexpr double kMaxSpreadPointCount = 256;
/// The limit is lower, down to the minimum, where all sources together would exceed the total.
constexpr double kMinSpreadPointCount = 16;
constexpr double kTotalSpreadPointCount = 65536;
/// The search for overlaps ends after this many, because each can take time linear in the number of bodies.
constexpr uint32_t kMaxOverlapCount = 1000;
constexpr uint32_t kMaxBlockItemCount = 64;
constexpr uint32_t kMaxBlockEntityCount = 1024;

/// Sets the number of spawn points that the rate of `source` needs, and the number that spreads its births.
void set_spawn_point_counts(const CohortSpec& source, size_t source_count, PackingRequest& request) {
  const double limit =
      std::clamp(kTotalSpreadPointCount / source_count, kMinSpreadPointCount, kMaxSpreadPointCount);
  const double for_rate = source.count * kBirthIntervalTicks / (source.end - source.start + 1);
  const double for_spread = std::min(measure_area(source.area) / kSpawnPointAreaM2, limit);
  const auto round_count = [&](double count) {
    return static_cast<uint32_t>(std::ceil(std::min<double>(source.count, count)));
  };
  request.min_count = round_count(for_rate);
  request.count = round_count(std::max(for_rate, for_spread));
}

/// The origins that `cohort` needs, so that none delays its births at the rate of the middle half.
uint32_t count_required_origins(const Population& population, const Cohort& cohort) {
  const int32_t middle_ticks = population.sample_table(cohort.departure_ticks, uint64_t{3} << 62) -
                               population.sample_table(cohort.departure_ticks, uint64_t{1} << 62);
  const double share = std::max(kBirthIntervalTicks / (2.0 * middle_ticks + 1), 1.0 / kMaxOriginPersonCount);
  return static_cast<uint32_t>(std::ceil(cohort.count * std::min(share, 1.0)));
}

/// Calls `visit(run, index in the run, position)` for each position of `runs`, as seed 0 gives it.
template <typename Visitor>
void visit_positions(std::span<const PlacementRun> runs, uint32_t level, const Visitor& visit) {
  std::array<Point2, kMaxRunAgentCount> positions;
  for (const PlacementRun& run : runs) {
    expand_run(run, 0, level, positions);
    for (uint32_t index = 0; index < run.count; ++index) visit(run, index, positions[index]);
  }
}

/// A multiplier near `count` times the golden ratio that permutes the residues modulo `count`.
uint64_t find_scattering_multiplier(uint32_t count) {
  auto multiplier = static_cast<uint32_t>(count * 0.618);
  while (std::gcd(multiplier, count) != 1) ++multiplier;
  return multiplier;
}

/// Places the cohorts of one level.
class LevelPlacer {
 public:
  LevelPlacer(const Scenario& scenario, const Mesh& mesh, const Population& population,
              const Reachability& reachability, const Carriageways& carriageways, CompileErrors& errors,
              uint32_t level)
      : scenario_(scenario),
        mesh_(mesh),
        population_(population),
        reachability_(reachability),
        carriageways_(carriageways),
        errors_(errors),
        level_(level) {}

  void place_cohorts(std::span<const uint32_t> cohorts, ThreadPool& pool) {
    std::vector<PackingRequest> groups;
    std::vector<PackingRequest> sources;
    std::vector<PackingRequest> residents;
    for (const uint32_t index : cohorts) {
      const CohortSpec& spec = get_cohort_spec(scenario_, index);
      const PackingRequest request{index, &population_.cohorts[index], &spec.area,
                                   compute_area_box(spec.area), spec.count};
      if (spec.departure) {
        residents.emplace_back(request).count = count_required_origins(population_, *request.cohort);
      } else if (request.cohort->kind == Cohort::Kind::kSource) {
        set_spawn_point_counts(spec, scenario_.sources.size(), sources.emplace_back(request));
      } else if (spec.positions.empty()) {
        groups.push_back(request);
      } else {
        add_given_positions(index);
      }
    }
    const FixedBodies bodies = index_bodies(runs, {}, {}, pool);
    check_overlaps(bodies);
    append_results(runs, groups, pool, [&](auto requests, ThreadPool& task_pool) {
      return place_groups(bodies, requests, task_pool);
    });
    place_origins(residents, sources, pool);
    append_results(spawn_points, sources, pool,
                   [&](auto requests, ThreadPool& task_pool) { return place_sources(requests, task_pool); });
    assign_origin_phases(spawn_points, population_, pool);
    sort_items(runs, [](const PlacementRun& run) { return get_box_center({run.start, run.end}); }, pool);
    sort_items(
        spawn_points, [](const SpawnPoint& point) { return Point2{point.position.x, point.position.y}; },
        pool);
  }

  std::vector<PlacementRun> runs;
  std::vector<SpawnPoint> spawn_points;

 private:
  using Requests = std::span<const PackingRequest>;

  /// Appends the results of `place` for each independent set of `requests`.
  template <typename T, typename Function>
  static void append_results(std::vector<T>& output, Requests requests, ThreadPool& pool,
                             const Function& place) {
    const std::vector<std::vector<PackingRequest>> sets = separate_requests(requests, pool);
    std::vector<double> costs(sets.size());
    for (size_t set = 0; set < sets.size(); ++set) {
      for (const PackingRequest& request : sets[set]) costs[set] += request.count;
    }
    std::vector<std::vector<T>> results(sets.size());
    run_nested_tasks(pool, costs, [&](size_t set, ThreadPool& task_pool) {
      results[set] = place(Requests(sets[set]), task_pool);
    });
    for (const std::vector<T>& result : results) output.insert(output.end(), result.begin(), result.end());
  }

  /// The bodies with `centers` and `radii_mm`, followed by those of `fixed_runs`.
  FixedBodies index_bodies(std::span<const PlacementRun> fixed_runs, std::vector<Point2> centers,
                           std::vector<int32_t> radii_mm, ThreadPool& pool) const {
    for (const PlacementRun& run : fixed_runs) {
      centers.push_back(run.start);
      radii_mm.push_back(static_cast<int32_t>(population_.cohorts[run.cohort].max_radius_mm));
    }
    return {std::move(centers), std::move(radii_mm), pool};
  }

  /// Why an agent cannot start at `point`, or nullptr.
  const char* find_position_fault(uint32_t cohort, const Point2& point) const {
    const uint32_t cell = mesh_.find_cell(level_, point);
    if (cell == kNoIndex) return "is inside an obstacle or outside the walkable area";
    if (!reachability_.reaches_exit(cell, cohort))
      return "has no route to any of the group's exits that is wide enough for the body";
    bool is_on_wall = false;
    mesh_.visit_cells(level_, {point, point}, [&](uint32_t near_cell) {
      for (const Edge& edge : mesh_.get_edges(near_cell)) {
        is_on_wall |= edge.is_wall() && find_nearest_point(edge.start, edge.end, point) == point;
      }
    });
    return is_on_wall ? "is on a wall" : nullptr;
  }

  void add_given_positions(uint32_t cohort_index) {
    const CohortSpec& spec = get_cohort_spec(scenario_, cohort_index);
    const Cohort& cohort = population_.cohorts[cohort_index];
    FaultSummary faults;
    for (uint32_t index = 0; index < spec.positions.size(); ++index) {
      const Point2& point = spec.positions[index];
      if (const char* fault = find_position_fault(cohort_index, point);
          fault != nullptr && faults.count_fault()) {
        errors_.add_error(spec.name, "position {} at {} on level '{}' {}", index + 1,
                          describe_point(scenario_, point), scenario_.levels[level_].name.id, fault);
      }
      runs.push_back({point, point, cohort.first_id + index, static_cast<uint16_t>(cohort_index)});
    }
    faults.report_omitted(errors_, spec.name);
  }

  /// `bodies` are the current runs.
  void check_overlaps(const FixedBodies& bodies) {
    uint32_t overlap_count = 0;
    for (uint32_t body = 0; body < runs.size();) {
      const CohortSpec& spec = get_cohort_spec(scenario_, runs[body].cohort);
      FaultSummary faults;
      for (const Point2& center : spec.positions) {
        const int32_t radius_mm = bodies.radii_mm[body];
        uint32_t first_overlap = body;
        bodies.index.visit_boxes(
            Box2{center, center}.get_grown(radius_mm + bodies.max_radius_mm), [&](uint32_t other) {
              // Rounding to millimetres can make touching bodies overlap slightly.
              if (other < first_overlap && compute_distance(center, bodies.centers[other]) + 1.5 <
                                               radius_mm + bodies.radii_mm[other]) {
                first_overlap = other;
              }
            });
        if (first_overlap == body++) continue;
        if (++overlap_count > kMaxOverlapCount) {
          return errors_.add_error(spec.name, "more than {} bodies on level '{}' overlap others",
                                   kMaxOverlapCount, scenario_.levels[level_].name.id);
        }
        if (faults.count_fault()) {
          errors_.add_error(spec.name,
                            "the body at {} overlaps the one of '{}' at {}; their centres must be {} m apart",
                            describe_point(scenario_, center),
                            get_cohort_spec(scenario_, runs[first_overlap].cohort).name.id,
                            describe_point(scenario_, bodies.centers[first_overlap]),
                            convert_mm_to_metres(radius_mm + bodies.radii_mm[first_overlap]));
        }
      }
      faults.report_omitted(errors_, spec.name);
    }
  }

  void report_outcomes(Requests requests, const Packing& packing) const {
    for (size_t index = 0; index < requests.size(); ++index) {
      const Packing::Outcome& outcome = packing.outcomes[index];
      const CohortSpec& spec = get_cohort_spec(scenario_, requests[index].cohort_index);
      const std::string& level_id = scenario_.levels[level_].name.id;
      const double radius = convert_mm_to_metres(requests[index].get_radius_mm());
      if (outcome.unreachable_share > kMaxUnreachableShare) {
        errors_.add_error(spec.name,
                          "{:.0f}% of the area is unreachable: there is no route from {} on level '{}' to "
                          "any of its exits with a width of at least {} m",
                          100 * outcome.unreachable_share,
                          describe_point(scenario_, outcome.unreachable_point), level_id,
                          convert_mm_to_metres(compute_min_gap_mm(requests[index].get_radius_mm())));
      } else if (outcome.is_short && !outcome.has_free_space) {
        errors_.add_error(spec.name,
                          "the area at {} is outside the walkable area of level '{}', or has no room for a "
                          "body of radius {} m",
                          describe_point(scenario_, find_interior_point(spec.area)), level_id, radius);
      } else if (outcome.is_short) {
        errors_.add_error(
            spec.name,
            "{} agents of radius {} m do not fit: the walkable part of the area at {} has room for {}{}",
            spec.count, radius, describe_point(scenario_, find_interior_point(spec.area)), outcome.count,
            requests.size() > 1 ? " beside the other groups" : "");
      } else if (outcome.unreachable_share > 0) {
        errors_.add_warning(
            spec.name, "nobody is placed in the {:.2g}% of the area that has no route to an exit, such as {}",
            100 * outcome.unreachable_share, describe_point(scenario_, outcome.unreachable_point));
      }
    }
  }

  std::vector<PlacementRun> place_groups(const FixedBodies& bodies, Requests requests,
                                         ThreadPool& pool) const {
    Packing packing =
        pack_requests({mesh_, reachability_, level_, bodies, carriageways_}, requests, false, pool);
    const auto [smallest, largest] = std::ranges::minmax(requests, {}, &PackingRequest::get_radius_mm);
    if (!packing.is_complete() && smallest.get_radius_mm() < largest.get_radius_mm()) {
      return place_largest_first(bodies, requests, largest.get_radius_mm(), pool);
    }
    report_outcomes(requests, packing);
    for (PlacementRun& run : packing.runs) run.first_id += population_.cohorts[run.cohort].first_id;
    return std::move(packing.runs);
  }

  /// Shared rows are spaced for the largest radius. This gives the bodies of `radius_mm` positions that do
  /// not vary with the seed, and packs the others around them on closer rows.
  std::vector<PlacementRun> place_largest_first(const FixedBodies& bodies, Requests requests,
                                                uint32_t radius_mm, ThreadPool& pool) const {
    std::vector<PackingRequest> large;
    std::vector<PackingRequest> small;
    for (const PackingRequest& request : requests)
      (request.get_radius_mm() == radius_mm ? large : small).push_back(request);
    std::vector<PlacementRun> result;
    visit_positions(place_groups(bodies, large, pool), level_,
                    [&](const PlacementRun& run, uint32_t index, const Point2& point) {
                      result.push_back({point, point, run.first_id + index, run.cohort});
                    });
    const FixedBodies all_bodies = index_bodies(result, bodies.centers, bodies.radii_mm, pool);
    append_results(result, small, pool,
                   [&](auto set, ThreadPool& task_pool) { return place_groups(all_bodies, set, task_pool); });
    return result;
  }

  /// Those of `requests` whose area has no wall are added to `sources`, whose points are spread over their
  /// area.
  void place_origins(Requests requests, std::vector<PackingRequest>& sources, ThreadPool& pool) {
    if (requests.empty()) return;
    const OriginFinder finder(scenario_, mesh_, reachability_, carriageways_, level_);
    std::vector<Packing> packings(requests.size());
    pool.run_loop(requests.size(),
                  [&](size_t index, size_t) { packings[index] = finder.find_origins(requests[index]); });
    for (size_t index = 0; index < requests.size(); ++index) {
      if (packings[index].runs.empty()) {
        sources.push_back(requests[index]);
        continue;
      }
      report_outcomes(requests.subspan(index, 1), packings[index]);
      add_spawn_points(requests.subspan(index, 1), packings[index], {}, spawn_points);
    }
    std::ranges::sort(sources, {}, &PackingRequest::cohort_index);
  }

  /// When the sources cannot each have a point of their own, they take turns in `period` independent sets.
  std::vector<SpawnPoint> place_sources(Requests requests, ThreadPool& pool) const {
    const FixedBodies no_bodies({}, {}, pool);
    const auto lacks_free_positions = [](const Packing::Outcome& outcome) {
      return outcome.is_short && outcome.has_free_space;
    };
    for (uint32_t period = 1;; period = std::min<uint32_t>(2 * period, requests.size())) {
      std::vector<std::vector<PackingRequest>> sets(period);
      for (size_t index = 0; index < requests.size(); ++index)
        sets[index % period].push_back(requests[index]);
      std::vector<Packing> packings;
      for (const std::vector<PackingRequest>& set : sets) {
        Packing packing =
            pack_requests({mesh_, reachability_, level_, no_bodies, carriageways_}, set, true, pool);
        if (period < requests.size() && std::ranges::any_of(packing.outcomes, lacks_free_positions)) break;
        packings.push_back(std::move(packing));
      }
      if (packings.size() < period) continue;
      std::vector<SpawnPoint> points;
      for (uint32_t phase = 0; phase < period; ++phase) {
        report_outcomes(sets[phase], packings[phase]);
        add_spawn_points(sets[phase], packings[phase], {.period = period, .phase = phase}, points);
      }
      return points;
    }
  }

  /// `point` has the period and the phase.
  void add_spawn_points(Requests requests, const Packing& packing, SpawnPoint point,
                        std::vector<SpawnPoint>& points) const {
    visit_positions(
        packing.runs, level_, [&](const PlacementRun& run, uint32_t index, const Point2& position) {
          const auto request =
              std::ranges::lower_bound(requests, run.cohort, {}, &PackingRequest::cohort_index);
          point.position = {position.x, position.y, mesh_.surfaces[level_].from_elevation_mm};
          point.cell = mesh_.find_cell(level_, position);
          point.cohort = run.cohort;
          point.index_stride = packing.outcomes[request - requests.begin()].count;
          // Consecutive births are far apart.
          point.first_index =
              (run.first_id + index) * find_scattering_multiplier(point.index_stride) % point.index_stride;
          point.birth_count = (request->cohort->count - point.first_index - 1) / point.index_stride + 1;
          const CohortSpec& spec = get_cohort_spec(scenario_, run.cohort);
          point.row = spec.departure ? run.cohort - scenario_.groups.size() : kNoIndex;
          if (point.is_origin() && point.first_index == 0 && point.birth_count > kMaxOriginPersonCount) {
            errors_.add_error(spec.name,
                              "its area has room for {} origins, which hold at most {} people each",
                              point.index_stride, kMaxOriginPersonCount);
          }
          points.push_back(point);
        });
  }

  /// Limits the errors about the positions of one group.
  class FaultSummary {
   public:
    /// Returns whether the fault is to be reported.
    bool count_fault() { return ++count_ <= kMaxReportedCount; }

    void report_omitted(CompileErrors& errors, const ObjectName& name) const {
      if (count_ > kMaxReportedCount)
        errors.add_error(name, "there are {} more such positions", count_ - kMaxReportedCount);
    }

   private:
    static constexpr uint32_t kMaxReportedCount = 10;
    uint32_t count_ = 0;
  };

  const Scenario& scenario_;
  const Mesh& mesh_;
  const Population& population_;
  const Reachability& reachability_;
  const Carriageways& carriageways_;
  CompileErrors& errors_;
  uint32_t level_;
};

/// Adds `item` to the last block, or to a new one if that is full or on another level.
void add_block_item(const PlacementBlock& item, std::vector<PlacementBlock>& blocks) {
  if (blocks.empty() || blocks.back().item_count == kMaxBlockItemCount ||
      blocks.back().entity_count >= kMaxBlockEntityCount ||
      blocks.back().has_spawn_points != item.has_spawn_points || blocks.back().box.min.z != item.box.min.z) {
    blocks.push_back(item);
    return;
  }
  blocks.back().box = blocks.back().box.get_union(item.box);
  blocks.back().entity_count += item.entity_count;
  ++blocks.back().item_count;
}

}  // namespace

void add_placement_sections(const Scenario& scenario, const Mesh& mesh, const Population& population,
                            WorldFileWriter& writer, CompileErrors& errors, ThreadPool& pool) {
  // After a fault in the mesh, missing routes are a consequence and not worth reporting.
  const Reachability reachability(mesh, population, errors.has_errors(), pool);
  std::vector<std::vector<uint32_t>> level_cohorts(scenario.levels.size());
  std::vector<double> costs(scenario.levels.size());
  for (uint32_t index = 0; index < scenario.groups.size() + scenario.sources.size(); ++index) {
    const Cohort& cohort = population.cohorts[index];
    if (cohort.count > 0) level_cohorts[cohort.level].push_back(index);
    costs[cohort.level] += cohort.count;
  }
  const Carriageways carriageways(writer.get_view());
  std::vector<LevelPlacer> placers;
  for (uint32_t level = 0; level < scenario.levels.size(); ++level) {
    placers.emplace_back(scenario, mesh, population, reachability, carriageways, errors, level);
  }
  run_nested_tasks(pool, costs, [&](size_t level, ThreadPool& level_pool) {
    placers[level].place_cohorts(level_cohorts[level], level_pool);
  });

  std::vector<PlacementRun> runs;
  std::vector<SpawnPoint> spawn_points;
  std::vector<PlacementBlock> blocks;
  std::vector<StartPoint> starts;
  for (uint32_t level = 0; level < scenario.levels.size(); ++level) {
    const int32_t z = scenario.levels[level].elevation_mm;
    for (const PlacementRun& run : placers[level].runs) {
      add_block_item({run.get_box(z), run.count, static_cast<uint32_t>(runs.size()), 1, 0}, blocks);
      runs.push_back(run);
      starts.push_back({run.cohort, mesh.find_cell(level, run.start), run.start});
    }
    for (const SpawnPoint& point : placers[level].spawn_points) {
      add_block_item({make_point_box(point.position), 1, static_cast<uint32_t>(spawn_points.size()), 1, 1},
                     blocks);
      spawn_points.push_back(point);
      starts.push_back({point.cohort, point.cell, {point.position.x, point.position.y}});
    }
  }
  if (!errors.has_errors()) check_targets(scenario, reachability, starts, errors);
  // Each source is one row.
  std::vector<OriginRow> rows;
  for (const Cohort& cohort : population.cohorts.subspan(scenario.groups.size(), scenario.sources.size()))
    rows.push_back({cohort.first_id, cohort.count});
  writer.add_section(kOriginRowsSection, rows);
  writer.add_section(kPlacementRunsSection, std::move(runs));
  writer.add_section(kSpawnPointsSection, std::move(spawn_points));
  writer.add_section(kPlacementBlocksSection, blocks);
}

}  // namespace throng
