#include "model/doors/permit_pools.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/error.h"

namespace throng {
namespace {

/// Permits are issued at points along a segment, at most this far apart.
constexpr double kPermitSpacingMm = 1000;
/// Each waiting pedestrian but the first draws this many of a pool's permits per second to the queues. The
/// rest stays spread along the border, for those who arrive elsewhere.
constexpr double kFlowPerWaitingAgent = 0.5;
/// In persons per millimetre and second. Permits beyond the capacity of a doorway would lapse.
constexpr double kMaxFlowPerMm = 0.0019;

/// `pool` with its flow moved towards its points in proportion to their `waiting_counts`.
PermitPool redistribute_flow(PermitPool pool, std::span<const double> waiting_counts) {
  const double total_count = std::accumulate(waiting_counts.begin(), waiting_counts.end(), 0.0);
  if (total_count <= 1 || pool.get_flow() <= 0) return pool;
  const double moved_flow = std::min(pool.get_flow(), kFlowPerWaitingAgent * (total_count - 1));
  std::vector<double> cumulative_gains;
  double total_gain = 0;
  double previous_flow = 0;
  for (size_t index = 0; index < pool.points.size(); ++index) {
    const PermitPool::Point& point = pool.points[index];
    const double flow = point.cumulative_flow - std::exchange(previous_flow, point.cumulative_flow);
    total_gain +=
        std::min(moved_flow * waiting_counts[index] / total_count, std::max(point.max_flow - flow, 0.0));
    cumulative_gains.push_back(total_gain);
  }
  const double kept_share = std::max(1 - total_gain / pool.get_flow(), 0.0);
  // The last point keeps the exact flow of the pool, which determines the ticks of its permits.
  for (size_t index = 0; index + 1 < pool.points.size(); ++index) {
    double& flow = pool.points[index].cumulative_flow;
    flow = std::min(flow * kept_share + cumulative_gains[index], pool.get_flow());
  }
  return pool;
}

}  // namespace

uint64_t count_permit_points(const DoorSegment& segment) {
  const auto& [start, end] = segment.permit_line;
  return static_cast<uint64_t>(compute_distance(start, end) / kPermitSpacingMm) + 1;
}

Point2 compute_permit_point(const DoorSegment& segment, uint64_t index) {
  return interpolate_point(
      segment.permit_line[0], segment.permit_line[1],
      (static_cast<double>(index) + 0.5) / static_cast<double>(count_permit_points(segment)));
}

double compute_permit_fraction(uint64_t permit) {
  constexpr uint32_t kGoldenFraction = 0x9E3779B9;
  return static_cast<uint32_t>(permit * kGoldenFraction) / (UINT32_MAX + 1.0);
}

const PermitPool::Point& PermitPool::select_point(uint64_t permit) const {
  const double flow = compute_permit_fraction(permit) * get_flow();
  return *std::ranges::upper_bound(points.begin(), points.end() - 1, flow, {}, &Point::cumulative_flow);
}

PermitPools::PermitPools(const Doors& doors) {
  for (uint32_t index = 0; index < doors.segments.size(); ++index) {
    const DoorSegment& segment = doors.segments[index];
    if (segment.pool == kNoIndex) continue;
    pools_.resize(std::max<size_t>(pools_.size(), segment.pool + 1));
    std::vector<PermitPool::Point>& points = pools_[segment.pool].points;
    const uint64_t point_count = count_permit_points(segment);
    for (uint64_t point = 0; point < point_count; ++point) {
      const double previous_flow = points.empty() ? 0 : points.back().cumulative_flow;
      points.push_back({index, compute_permit_point(segment, point),
                        previous_flow + segment.max_flow / static_cast<double>(point_count),
                        kMaxFlowPerMm * compute_distance(segment.permit_line[0], segment.permit_line[1]) /
                            static_cast<double>(point_count)});
    }
  }
}

const PermitPool& PermitPools::get_pool(const Table& table, uint32_t index) const {
  const auto found = table.find(index);
  return found != table.end() ? found->second : pools_[index];
}

// The section is a list of keys, each with its count.

Bytes PermitPools::encode_table(std::span<const KeyedSums::Entry> sums) {
  Bytes bytes;
  for (const auto& [key, sum] : sums) {
    append_varint(bytes, key);
    append_varint(bytes, sum);
  }
  return bytes;
}

PermitPools::Table PermitPools::load_table(ByteSpan bytes) const {
  std::map<uint32_t, std::vector<double>> waiting_counts;
  for (ByteReader reader(bytes); !reader.get_remaining().empty();) {
    const uint64_t key = reader.read_varint();
    const uint64_t pool = key >> kPointBitCount;
    const uint64_t point = key - (pool << kPointBitCount);
    if (pool >= pools_.size() || point >= pools_[pool].points.size())
      throw CorruptDataError("key {:#x} of the congestion table is no point of a flow limit", key);
    std::vector<double>& counts = waiting_counts[pool];
    counts.resize(pools_[pool].points.size());
    counts[point] = static_cast<double>(reader.read_varint());
  }
  Table table;
  for (const auto& [pool, counts] : waiting_counts)
    table.emplace(pool, redistribute_flow(pools_[pool], counts));
  return table;
}

}  // namespace throng
