#include "partition/load_report.h"

#include <algorithm>
#include <numeric>

namespace throng {
namespace {

void append_proposed_cells(const OctreeCell& cell, const SplitRule& rule, std::span<Point3> positions,
                           std::vector<CellCount>& cells) {
  if (positions.empty()) return;
  if (!rule.should_split(cell, positions.size())) {
    cells.push_back({cell.key, static_cast<uint32_t>(positions.size())});
    return;
  }
  for (const OctreeCell& child : cell.list_children()) {
    const size_t outside_count = std::ranges::partition(positions, [&](const Point3& point) {
                                   return child.box.contains(point);
                                 }).size();
    append_proposed_cells(child, rule, positions.first(positions.size() - outside_count), cells);
    positions = positions.last(outside_count);
  }
}

uint32_t read_count(ByteReader& reader) {
  return static_cast<uint32_t>(reader.read_varint());
}

}  // namespace

std::vector<CellCount> propose_split(const OctreeCell& cell, const SplitRule& rule,
                                     std::span<Point3> positions) {
  std::vector<CellCount> cells;
  if (rule.should_split(cell, positions.size())) append_proposed_cells(cell, rule, positions, cells);
  return cells;
}

LoadBalance measure_balance(std::span<const LoadReport> reports, std::span<const double> speeds) {
  LoadBalance balance;
  std::vector<double> step_times;
  double total_cost = 0;
  for (const LoadReport& report : reports) {
    step_times.push_back(static_cast<double>(report.completed_cost) / speeds[step_times.size()]);
    total_cost += static_cast<double>(report.completed_cost);
    balance.ghost_heavy_node_count += report.is_ghost_heavy() ? 1 : 0;
    balance.mean_peer_count += report.peer_count / static_cast<double>(reports.size());
    balance.max_peer_count = std::max(balance.max_peer_count, report.peer_count);
  }
  if (total_cost == 0) return balance;
  std::ranges::sort(step_times);
  const double balanced_time = total_cost / std::accumulate(speeds.begin(), speeds.end(), 0.0);
  balance.p95_load = step_times[step_times.size() * 95 / 100] / balanced_time;
  balance.max_load = step_times.back() / balanced_time;
  return balance;
}

Bytes encode_load_report(const LoadReport& report) {
  Bytes output;
  append_varint(output, report.node);
  append_varint(output, report.tick);
  append_varint(output, report.completed_cost);
  append_varint(output, report.busy_time_us);
  append_varint(output, report.entity_count);
  append_varint(output, report.interval_ticks);
  append_varint(output, report.border_cost);
  append_varint(output, report.round_ticks);
  append_varint(output, report.received_ghost_count);
  append_varint(output, report.halo_pedestrian_count);
  append_varint(output, report.halo_traffic_count);
  append_varint(output, report.peer_count);
  append_varint(output, report.shared_cpu_time_us);
  append_varint(output, report.regions.size());
  for (const RegionLoad& region : report.regions) {
    append_value(output, region.key);
    append_varint(output, region.weight);
    append_varint(output, region.ghost_count);
    append_varint(output, region.cost);
    append_varint(output, region.entity_count);
    append_value(output, region.side_fractions);
    append_varint(output, region.proposed_cells.size());
    for (const CellCount& cell : region.proposed_cells) {
      append_value(output, cell.key);
      append_varint(output, cell.weight);
    }
  }
  return output;
}

LoadReport decode_load_report(ByteSpan bytes) {
  ByteReader reader(bytes);
  LoadReport report = {NodeId(read_count(reader)), read_count(reader), reader.read_varint(),
                       reader.read_varint()};
  report.entity_count = reader.read_varint();
  report.interval_ticks = read_count(reader);
  report.border_cost = reader.read_varint();
  report.round_ticks = read_count(reader);
  report.received_ghost_count = reader.read_varint();
  report.halo_pedestrian_count = reader.read_varint();
  report.halo_traffic_count = reader.read_varint();
  report.peer_count = read_count(reader);
  report.shared_cpu_time_us = reader.read_varint();
  for (uint64_t region_count = reader.read_varint(); region_count > 0; --region_count) {
    RegionLoad region = {reader.read_value<CellKey>(), read_count(reader), read_count(reader),
                         reader.read_varint()};
    region.entity_count = read_count(reader);
    region.side_fractions = reader.read_value<SideFractions>();
    for (uint64_t cell_count = reader.read_varint(); cell_count > 0; --cell_count) {
      region.proposed_cells.push_back({reader.read_value<CellKey>(), read_count(reader)});
    }
    report.regions.push_back(std::move(region));
  }
  return report;
}

}  // namespace throng
