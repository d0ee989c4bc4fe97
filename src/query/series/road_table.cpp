#include "query/sample_reader.h"
#include "query/series/time_series.h"
#include "query/traffic_summary.h"

namespace throng {
namespace {

void visit_road_rows(RunReader& reader, std::span<const Period> periods, const SeriesRowVisitor& visit) {
  const RoadCatalog roads(reader.get_catalog());
  if (roads.is_empty()) return;
  visit_traffic_summaries(reader, periods, [&](const Period& period, const TrafficSummary& summary) {
    for (const RoadTotals& totals : summary.roads) {
      const RoadResult road = roads.compute_result(summary, totals);
      const SeriesValue values[] = {road.shape->id,
                                    road.get_direction_name(),
                                    make_real_value(road.flow),
                                    make_real_value(road.speed),
                                    make_real_value(road.vehicle_count),
                                    make_real_value(road.queued_count),
                                    make_count_value(totals.peak_queued_count),
                                    make_real_value(road.waiting_count),
                                    make_count_value(totals.peak_waiting_count),
                                    make_real_value(road.delay_hours)};
      visit({period, road.shape, road.is_backward, values});
    }
  });
}

}  // namespace

SeriesTable make_road_table() {
  using enum SeriesColumn::Type;
  return {.name = "roads",
          .columns = {{"road", kText},
                      {"direction", kText},
                      {"flow", kReal},
                      {"speed", kReal},
                      {"vehicle_count", kReal},
                      {"queue", kReal},
                      {"peak_queue", kInteger},
                      {"waiting", kReal},
                      {"peak_waiting", kInteger},
                      {"delay_hours", kReal}},
          .is_sampled = true,
          .visit_rows = visit_road_rows};
}

}  // namespace throng
