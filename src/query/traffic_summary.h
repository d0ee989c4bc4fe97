#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "entity/road_sample.h"
#include "world/catalog.h"

// Flow, speed, queue and delay of the roads, from their samples (docs/measurements.md#roads).

namespace throng {

/// The sums of the RoadSample values of one direction of a road.
struct RoadTotals {
  uint32_t directed_road = 0;
  /// The greatest RoadSample::queued_count and RoadSample::waiting_count.
  uint32_t peak_queued_count = 0;
  uint32_t peak_waiting_count = 0;
  /// The first tick at which the sum of both was greatest, and that sum.
  Tick peak_tick = 0;
  uint64_t peak_count = 0;
  uint64_t vehicle_sum = 0;
  uint64_t speed_sum = 0;
  uint64_t queued_sum = 0;
  uint64_t slowdown_sum = 0;
  uint64_t waiting_sum = 0;

  void add_sample(Tick tick, const RoadSample& sample);
  /// In units of RoadSample::slowdown_sum.
  uint64_t get_delay_sum() const { return slowdown_sum + kSlowdownScale * waiting_sum; }
};

/// The vehicles of all roads at one tick.
struct TrafficCounts {
  Tick tick = 0;
  uint32_t vehicle_count = 0;
  uint32_t queued_count = 0;
  uint32_t waiting_count = 0;
};

/// Consecutive samples of all roads, reduced over time.
struct TrafficSummary {
  /// The time that each sample stands for.
  Tick interval_ticks = 0;
  /// Those with a vehicle in some sample; ascending.
  std::vector<RoadTotals> roads;
  /// By sample.
  std::vector<TrafficCounts> counts;

  /// For compute_cached_result.
  auto get_fields() { return std::tie(interval_ticks, roads, counts); }
};

class TrafficAccumulator {
 public:
  explicit TrafficAccumulator(Tick interval_ticks) : interval_ticks_(interval_ticks) {}

  /// `samples` are the merged ones of `tick`, which ascends from call to call.
  void add_samples(Tick tick, std::span<const RoadSample> samples);
  /// Of the samples since the last call.
  TrafficSummary take_summary();

 private:
  Tick interval_ticks_;
  /// By directed road.
  std::vector<RoadTotals> roads_;
  std::vector<TrafficCounts> counts_;
};

/// The results of one direction of a road, in the units that users read.
struct RoadResult {
  const Catalog::Shape* shape = nullptr;
  bool is_backward = false;
  double length_m = 0;
  /// The distance driven on it, over its length.
  double passage_count = 0;
  /// The same per hour.
  double flow = 0;
  /// In m/s; absent if vehicles only waited.
  std::optional<double> speed;
  /// Means over time.
  double vehicle_count = 0;
  double queued_count = 0;
  double waiting_count = 0;
  /// The time lost against the speed limit, and by waiting to enter.
  double delay_hours = 0;

  std::string_view get_direction_name() const { return is_backward ? "backward" : "forward"; }
  /// Where its vehicles leave it.
  Point3 get_end_point() const;
};

/// Names and measures the roads of a catalog, which must outlive it.
class RoadCatalog {
 public:
  explicit RoadCatalog(const Catalog& catalog) : shapes_(list_shapes(catalog, Catalog::Shape::Kind::kRoad)) {}

  bool is_empty() const { return shapes_.empty(); }

  /// `totals` is one of `summary.roads`. Throws CorruptDataError if the catalog lacks its road.
  RoadResult compute_result(const TrafficSummary& summary, const RoadTotals& totals) const;

 private:
  std::vector<const Catalog::Shape*> shapes_;
};

inline constexpr size_t kListedBottleneckCount = 20;

/// The `max_count` roads with the most delay, in descending order. It omits those without a queue.
std::vector<RoadTotals> rank_bottlenecks(const TrafficSummary& summary, size_t max_count);

/// The entry of `bottlenecks` for `totals`, without its position.
nlohmann::ordered_json convert_bottleneck(const RoadResult& result, const RoadTotals& totals);

/// The keys of `report --json` for all roads together; none if no vehicle was sampled.
nlohmann::ordered_json convert_traffic_totals(const TrafficSummary& summary);

}  // namespace throng
