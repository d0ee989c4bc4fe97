#include "map_load.h"

#include <algorithm>
#include <map>

#include "partition/read_boxes.h"

namespace throng {
namespace {

constexpr uint64_t kCandidatesPerAgent = 200;

uint64_t compute_cost(uint64_t agent_count, uint64_t spawn_point_count) {
  return StepWork{agent_count, spawn_point_count, 0, kCandidatesPerAgent * agent_count, 0, spawn_point_count}
      .get_cost();
}

/// Calls `visit(region_index, position)` for each of `positions`.
template <typename Visitor>
void locate_positions(const RegionMap& map, std::span<const Point3> positions, const Visitor& visit) {
  std::vector<uint32_t> indices;
  for (const Point3& position : positions) {
    if (indices.empty() || !map.get_regions()[indices.front()].bounds.contains(position)) {
      indices.clear();
      map.find_intersecting_regions(make_point_box(position), indices);
    }
    visit(indices.at(0), position);
  }
}

/// The positions of one region.
struct RegionSample {
  std::vector<Point3> agents;
  std::vector<Point3> spawn_points;
};

/// Per round, the entities that a node receives and the steps of its halo.
struct BorderCounts {
  uint64_t received_count = 0;
  uint64_t agent_step_count = 0;
  uint64_t spawn_point_step_count = 0;
};

int32_t compute_distance(const Box3& box, const Point3& point) {
  return std::max({box.min.x - point.x, point.x - box.max.x, box.min.y - point.y, point.y - box.max.y,
                   box.min.z - point.z, point.z - box.max.z});
}

/// Adds the entities of `source` to the counts of the other nodes that read or step them.
void add_border_counts(const RegionMap& map, const Region& source, const RegionSample& sample,
                       const Reach& reach, std::span<BorderCounts> counts) {
  const Tick round_ticks = map.get_intervals().round_ticks;
  const ReadScope scope = {round_ticks - 1};
  const int32_t step_depth_mm = kInteractionRangeMm + reach.max_displacement_mm;
  std::vector<uint32_t> indices;
  map.find_intersecting_regions(
      source.bounds.get_grown(get_max_read_distance(RangeClass::kNarrow, reach, scope)), indices);
  std::map<NodeId, std::vector<ReadBoxes>> readers;
  for (const uint32_t index : indices) {
    const Region& reader = map.get_regions()[index];
    if (reader.owner != source.owner)
      readers[reader.owner].push_back(get_target_boxes(reader, reach, scope).classes.front());
  }
  for (const auto& [node, boxes] : readers) {
    for (const auto positions : {&RegionSample::agents, &RegionSample::spawn_points}) {
      for (const Point3& position : sample.*positions) {
        int32_t distance_mm = INT32_MAX;
        for (const auto& [own_box, near_box, vertical_box, lane_box] : boxes) {
          if (near_box.contains(position) || vertical_box.contains(position))
            distance_mm = std::min(distance_mm, compute_distance(own_box, position));
        }
        if (distance_mm == INT32_MAX) continue;
        ++counts[node].received_count;
        (positions == &RegionSample::agents ? counts[node].agent_step_count
                                            : counts[node].spawn_point_step_count) +=
            scope.halo_step_count - std::min<Tick>(distance_mm / step_depth_mm, scope.halo_step_count);
      }
    }
  }
}

RegionLoad describe_region(const RegionMap& map, const Region& region, const RegionSample& sample,
                           uint64_t weight) {
  const SplitRule& rule = map.get_split_rule();
  const uint64_t agent_count = weight * sample.agents.size();
  const uint64_t spawn_point_count = weight * sample.spawn_points.size();
  RegionLoad load = {region.key, rule.compute_weight(agent_count, spawn_point_count), 0,
                     compute_cost(agent_count, spawn_point_count)};
  load.entity_count = agent_count + spawn_point_count;
  load.side_fractions = measure_side_fractions(region.bounds, sample.agents);
  const OctreeCell cell = make_root_cell(map.get_world_bounds()).get_descendant(region.key);
  if (!rule.should_split(cell, load.weight)) return load;
  std::vector<Point3> positions = sample.agents;
  positions.insert(positions.end(), sample.spawn_points.begin(), sample.spawn_points.end());
  const double position_weight = load.weight / static_cast<double>(positions.size());
  load.proposed_cells = propose_split(
      cell, {static_cast<uint32_t>(rule.threshold / position_weight), rule.min_side_mm}, positions);
  for (CellCount& count : load.proposed_cells)
    count.weight = static_cast<uint32_t>(count.weight * position_weight);
  return load;
}

}  // namespace

std::vector<LoadReport> compute_map_load(const RegionMap& map, const PositionSample& sample,
                                         const Reach& reach, size_t node_count) {
  std::vector<RegionSample> region_samples(map.get_regions().size());
  locate_positions(map, sample.agents, [&](uint32_t index, const Point3& point) {
    region_samples[index].agents.push_back(point);
  });
  locate_positions(map, sample.spawn_points, [&](uint32_t index, const Point3& point) {
    region_samples[index].spawn_points.push_back(point);
  });
  std::vector<LoadReport> reports(node_count);
  std::vector<BorderCounts> border_counts(node_count);
  for (size_t index = 0; index < region_samples.size(); ++index) {
    const Region& region = map.get_regions()[index];
    const RegionSample& region_sample = region_samples[index];
    add_border_counts(map, region, region_sample, reach, border_counts);
    LoadReport& report = reports[region.owner];
    report.regions.push_back(describe_region(map, region, region_sample, sample.weight));
    report.entity_count += sample.weight * (region_sample.agents.size() + region_sample.spawn_points.size());
  }
  const Tick round_ticks = map.get_intervals().round_ticks;
  for (NodeId node{}; node < node_count; ++node) {
    LoadReport& report = reports[node];
    const BorderCounts& counts = border_counts[node];
    report.node = node;
    report.interval_ticks = map.get_intervals().report_ticks;
    report.round_ticks = round_ticks;
    report.received_ghost_count = sample.weight * counts.received_count / round_ticks;
    const uint64_t agent_count = sample.weight * counts.agent_step_count / round_ticks;
    const uint64_t spawn_point_count = sample.weight * counts.spawn_point_step_count / round_ticks;
    report.halo_pedestrian_count = agent_count + spawn_point_count;
    report.border_cost = compute_cost(agent_count, spawn_point_count) - compute_cost(0, 0) +
                         kReceivedEntityCost * report.received_ghost_count;
  }
  return reports;
}

std::vector<uint64_t> count_moved_entities(const RegionMap& before, const RegionMap& after,
                                           const PositionSample& sample, size_t node_count) {
  std::vector<uint64_t> counts(node_count);
  for (const std::vector<Point3>* const positions : {&sample.agents, &sample.spawn_points}) {
    std::vector<NodeId> owners;
    locate_positions(before, *positions, [&](uint32_t index, const Point3&) {
      owners.push_back(before.get_regions()[index].owner);
    });
    auto previous_owner = owners.begin();
    locate_positions(after, *positions, [&](uint32_t index, const Point3&) {
      const NodeId sender = *previous_owner++;
      const NodeId receiver = after.get_regions()[index].owner;
      if (sender == receiver) return;
      counts[sender] += sample.weight;
      counts[receiver] += sample.weight;
    });
  }
  return counts;
}

}  // namespace throng
