#include "query/traffic_summary.h"

#include <nlohmann/json.hpp>

#include "base/units.h"
#include "query/evacuation_report.h"
#include "query/rounding.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

constexpr double kSecondsPerHour = 3600;
constexpr double kCentimetresPerMetre = 100;

double convert_to_hours(const TrafficSummary& summary, double sample_count) {
  return sample_count * convert_ticks_to_seconds(summary.interval_ticks) / kSecondsPerHour;
}

double compute_delay_hours(const TrafficSummary& summary, uint64_t delay_sum) {
  return convert_to_hours(summary, static_cast<double>(delay_sum) / kSlowdownScale);
}

double measure_road_length_m(const Catalog::Shape& road) {
  double length_mm = 0;
  for (const std::vector<Point3>& line : road.rings) {
    for (size_t index = 1; index < line.size(); ++index)
      length_mm += compute_distance({line[index - 1].x, line[index - 1].y}, {line[index].x, line[index].y});
  }
  return length_mm / kMillimetresPerMetre;
}

}  // namespace

void RoadTotals::add_sample(Tick tick, const RoadSample& sample) {
  directed_road = sample.directed_road;
  peak_queued_count = std::max(peak_queued_count, sample.queued_count);
  peak_waiting_count = std::max(peak_waiting_count, sample.waiting_count);
  if (const uint64_t count = uint64_t{sample.queued_count} + sample.waiting_count; count > peak_count) {
    peak_count = count;
    peak_tick = tick;
  }
  vehicle_sum += sample.vehicle_count;
  speed_sum += sample.speed_sum;
  queued_sum += sample.queued_count;
  slowdown_sum += sample.slowdown_sum;
  waiting_sum += sample.waiting_count;
}

void TrafficAccumulator::add_samples(Tick tick, std::span<const RoadSample> samples) {
  TrafficCounts& counts = counts_.emplace_back(TrafficCounts{tick});
  if (!samples.empty() && samples.back().directed_road >= roads_.size()) {
    constexpr uint32_t kMaxDirectedRoadCount = 1 << 24;
    if (samples.back().directed_road >= kMaxDirectedRoadCount)
      throw CorruptDataError("tick {} has a sample of road {}", tick, samples.back().directed_road / 2);
    roads_.resize(samples.back().directed_road + 1);
  }
  for (const RoadSample& sample : samples) {
    roads_[sample.directed_road].add_sample(tick, sample);
    counts.vehicle_count += sample.vehicle_count;
    counts.queued_count += sample.queued_count;
    counts.waiting_count += sample.waiting_count;
  }
}

TrafficSummary TrafficAccumulator::take_summary() {
  TrafficSummary summary{interval_ticks_, {}, std::exchange(counts_, {})};
  std::ranges::copy_if(roads_, std::back_inserter(summary.roads),
                       [](const RoadTotals& road) { return road.vehicle_sum + road.waiting_sum > 0; });
  for (const RoadTotals& road : summary.roads) roads_[road.directed_road] = {};
  return summary;
}

Point3 RoadResult::get_end_point() const {
  return is_backward ? shape->rings.front().front() : shape->rings.back().back();
}

RoadResult RoadCatalog::compute_result(const TrafficSummary& summary, const RoadTotals& totals) const {
  const uint32_t road = totals.directed_road / 2;
  if (road >= shapes_.size()) throw CorruptDataError("a sample is of road {} of {}", road, shapes_.size());
  const auto compute_mean = [&](uint64_t sum) {
    return static_cast<double>(sum) / static_cast<double>(summary.counts.size());
  };
  const double speed_sum = compute_mean(totals.speed_sum) / kCentimetresPerMetre;
  const double length_m = measure_road_length_m(*shapes_[road]);
  const double flow = speed_sum / length_m * kSecondsPerHour;
  return {.shape = shapes_[road],
          .is_backward = totals.directed_road % 2 != 0,
          .length_m = length_m,
          .passage_count = flow * convert_to_hours(summary, static_cast<double>(summary.counts.size())),
          .flow = flow,
          .speed = compute_ratio(speed_sum, compute_mean(totals.vehicle_sum)),
          .vehicle_count = compute_mean(totals.vehicle_sum),
          .queued_count = compute_mean(totals.queued_sum),
          .waiting_count = compute_mean(totals.waiting_sum),
          .delay_hours = compute_delay_hours(summary, totals.get_delay_sum())};
}

std::vector<RoadTotals> rank_bottlenecks(const TrafficSummary& summary, size_t max_count) {
  std::vector<RoadTotals> roads;
  std::ranges::copy_if(summary.roads, std::back_inserter(roads),
                       [](const RoadTotals& road) { return road.peak_count > 0; });
  const size_t count = std::min(roads.size(), max_count);
  std::ranges::partial_sort(
      roads, roads.begin() + static_cast<ptrdiff_t>(count), {},
      [](const RoadTotals& road) { return std::pair(~road.get_delay_sum(), road.directed_road); });
  roads.resize(count);
  return roads;
}

nlohmann::ordered_json convert_bottleneck(const RoadResult& result, const RoadTotals& totals) {
  return {{"road", result.shape->id},
          {"direction", result.get_direction_name()},
          {"delay_hours", round_result(result.delay_hours)},
          {"peak_queue", totals.peak_queued_count},
          {"peak_waiting", totals.peak_waiting_count},
          {"peak_time", convert_to_seconds(totals.peak_tick)},
          {"speed", convert_rounded(result.speed)},
          {"flow", round_result(result.flow)}};
}

nlohmann::ordered_json convert_traffic_totals(const TrafficSummary& summary) {
  if (summary.roads.empty()) return nlohmann::ordered_json::object();
  uint64_t delay_sum = 0;
  double vehicle_sum = 0;
  double speed_sum = 0;
  for (const RoadTotals& road : summary.roads) {
    delay_sum += road.get_delay_sum();
    vehicle_sum += static_cast<double>(road.vehicle_sum);
    speed_sum += static_cast<double>(road.speed_sum);
  }
  const auto find_peak = [&](auto count) { return std::ranges::max(summary.counts, {}, count).*count; };
  return {{"vehicle_delay_hours", round_result(compute_delay_hours(summary, delay_sum))},
          {"vehicle_hours", round_result(convert_to_hours(summary, vehicle_sum))},
          {"vehicle_speed", convert_rounded(compute_ratio(speed_sum / kCentimetresPerMetre, vehicle_sum))},
          {"peak_queue", find_peak(&TrafficCounts::queued_count)},
          {"peak_waiting", find_peak(&TrafficCounts::waiting_count)}};
}

}  // namespace throng
