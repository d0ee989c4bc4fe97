#include "partition/curve_cutter.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <tuple>
#include <utility>

#include "base/types.h"
#include "partition/placement_problem.h"

namespace throng {
namespace {

/// The cost-weighted mean of positions on the curve.
struct MeanPosition {
  double cost = 0;
  double moment = 0;

  void add_position(double position, double weight) {
    cost += weight;
    moment += weight * position;
  }
  double get_value(double fallback) const { return cost > 0 ? moment / cost : fallback; }
};

/// By zone, and then by the position of their regions. Nodes without regions are spread evenly, and zones
/// without regions come last. `prefix` has the cost before each region.
std::vector<uint32_t> order_nodes(const CurveProblem& problem, std::span<const double> prefix) {
  const size_t node_count = problem.speeds.size();
  std::vector<std::vector<double>> positions(node_count);
  std::vector<MeanPosition> zone_positions(node_count);
  for (size_t index = 0; index < problem.costs.size(); ++index) {
    const uint32_t owner = problem.owners[index];
    if (owner == kNoIndex) continue;
    positions[owner].push_back(prefix[index]);
    zone_positions[problem.zones[owner]].add_position(prefix[index], problem.costs[index]);
  }
  const auto new_count = static_cast<double>(std::ranges::count(positions, 0U, &std::vector<double>::size));
  double new_rank = 0.5;
  std::vector<std::tuple<double, uint32_t, double, uint32_t>> keys;
  for (uint32_t node = 0; node < node_count; ++node) {
    const uint32_t zone = problem.zones[node];
    // The median, because regions that are neighbours in space can be far apart on the curve.
    const double position = positions[node].empty() ? new_rank++ / new_count * prefix.back()
                                                    : positions[node][positions[node].size() / 2];
    keys.emplace_back(zone_positions[zone].get_value(prefix.back()), zone, position, node);
  }
  std::ranges::sort(keys);
  std::vector<uint32_t> nodes;
  nodes.reserve(node_count);
  for (const auto& key : keys) nodes.push_back(std::get<3>(key));
  return nodes;
}

}  // namespace

std::vector<uint32_t> cut_curve(const CurveProblem& problem) {
  std::vector<double> prefix(problem.costs.size() + 1);
  std::partial_sum(problem.costs.begin(), problem.costs.end(), prefix.begin() + 1);
  double remaining_speed = sum_values(problem.speeds);
  const std::vector<uint32_t> nodes = order_nodes(problem, prefix);
  std::vector<uint32_t> owners;
  for (const uint32_t node : nodes) {
    // Each range has its share of what the earlier ones have left.
    const double speed = problem.speeds[node];
    const double end_cost =
        std::lerp(prefix[owners.size()], prefix.back(), speed / std::max(remaining_speed, speed));
    remaining_speed -= speed;
    while (owners.size() < problem.costs.size() &&
           prefix[owners.size()] + problem.costs[owners.size()] / 2 < end_cost)
      owners.push_back(node);
  }
  owners.resize(problem.costs.size(), nodes.back());
  return owners;
}

}  // namespace throng
