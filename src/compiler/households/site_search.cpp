#include "compiler/households/site_search.h"

#include <atomic>

#include "base/hash.h"
#include "base/units.h"
#include "scenario/scenario_limits.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

/// The margin of the first disc around a row without sites. It doubles up to the maximum.
constexpr int32_t kMinSiteMarginMm = 25'000;
constexpr int32_t kMaxSiteMarginMm = 1'600'000;
/// The rows that lack a site within that margin are counted up to this many.
constexpr uint32_t kMaxFailedRowCount = 1000;
/// A random sample of the rows is searched first, and estimates the origins. Since no row counts for more
/// than kMaxSampledOriginCount, a census within the limit exceeds the maximum with a probability below 1e-14.
constexpr size_t kSampleRowInterval = 32;
constexpr uint32_t kMaxSampledOriginCount = 100;
constexpr size_t kMaxEstimatedOriginCount = kMaxHouseholdOriginCount + kMaxHouseholdOriginCount / 4;

}  // namespace

bool SiteArea::contains(const Point2& point) const {
  const int64_t radius_mm = (box.max.x - box.min.x) / 2;
  return (polygons != nullptr
              ? polygons->contains(point)
              : compute_squared_distance(get_box_center(box), point) <= radius_mm * radius_mm) &&
         (zone == nullptr || zone->contains(point));
}

Box2 compute_row_box(const CensusSpec& census, const CensusRow& row) {
  return row.area.empty() ? Box2{row.center, row.center}.get_grown(census.radius_mm)
                          : compute_area_box(row.area);
}

SiteSearch::SiteSearch(const Scenario& scenario, const HouseholdPlan& plan, const HouseholdsSpec& households)
    : scenario_(scenario),
      households_(households),
      rows_(std::ranges::equal_range(plan.get_rows(), &households, {}, &PlannedRow::households)) {
  first_row_ = static_cast<uint32_t>(rows_.data() - plan.get_rows().data());
  for (const EvacuationZoneSpec& zone : scenario.evacuation_zones) zones_.emplace_back(zone.area);
}

int32_t SiteSearch::search_row(size_t row, const AreaTest& test) const {
  const CensusRow& census = *rows_[row].census;
  const AreaIndex polygons(census.area);
  const AreaIndex* zone = census.zone == kNoIndex ? nullptr : &zones_[census.zone];
  const Box2 box = compute_row_box(households_.census, census);
  if (test(row, {box, census.area.empty() ? nullptr : &polygons, zone})) return 0;
  const int32_t radius_mm = std::max(box.max.x - box.min.x, box.max.y - box.min.y) / 2;
  for (const bool is_confined : {true, false}) {
    for (int32_t margin_mm = kMinSiteMarginMm; margin_mm <= kMaxSiteMarginMm; margin_mm *= 2) {
      const Box2 disc = Box2{census.center, census.center}.get_grown(radius_mm + margin_mm);
      if (test(row, {disc, nullptr, is_confined ? zone : nullptr})) return margin_mm;
    }
    if (zone == nullptr) break;
  }
  return -1;
}

void SiteSearch::search_rows(const AreaTest& test, const OriginCounter& count_row_origins,
                             size_t earlier_origin_count, std::string_view noun, CompileErrors& errors,
                             ThreadPool& pool) const {
  std::vector<int32_t> margins_mm(rows_.size());
  std::atomic<uint32_t> failed_count = 0;
  std::atomic<size_t> origin_count = earlier_origin_count;
  std::atomic<size_t> estimated_origin_count = earlier_origin_count;
  for (const bool is_sample : {true, false}) {
    pool.run_loop(rows_.size(), [&](size_t row, size_t) {
      if ((mix_bits(row) % kSampleRowInterval == 0) != is_sample || failed_count >= kMaxFailedRowCount ||
          origin_count > kMaxHouseholdOriginCount)
        return;
      margins_mm[row] = search_row(row, test);
      if (margins_mm[row] < 0) ++failed_count;
      const uint32_t count = count_row_origins(row);
      origin_count += count;
      if (is_sample) estimated_origin_count += kSampleRowInterval * std::min(count, kMaxSampledOriginCount);
    });
    if (origin_count > kMaxHouseholdOriginCount || estimated_origin_count > kMaxEstimatedOriginCount) {
      errors.add_error(households_.name,
                       "the origins exceed the limit of {}; use fewer or smaller rows, or fewer modes",
                       kMaxHouseholdOriginCount);
      errors.throw_if_any();
    }
  }
  const auto describe_row = [&](auto margin) {
    const CensusRow& row = *rows_[margin - margins_mm.begin()].census;
    return fmt::format("{} at {}", households_.census.describe_row(row.number),
                       describe_point(scenario_, row.center));
  };
  if (failed_count > 0) {
    return errors.add_error(households_.name, "rows that have no {} within {} m: {}{}, such as {}; {}", noun,
                            convert_mm_to_metres(kMaxSiteMarginMm),
                            failed_count >= kMaxFailedRowCount ? "at least " : "",
                            std::min<uint32_t>(failed_count, kMaxFailedRowCount),
                            describe_row(std::ranges::min_element(margins_mm)),
                            zones_.empty() ? "'evacuation_zones' leaves out the rows beyond the map"
                                           : "the map must cover the evacuation zones");
  }
  uint64_t person_count = 0;
  for (size_t row = 0; row < rows_.size(); ++row)
    person_count += margins_mm[row] > kMinSiteMarginMm ? rows_[row].persons.person_count : 0;
  if (person_count == 0) return;
  const auto furthest = std::ranges::max_element(margins_mm);
  errors.add_warning(
      households_.name,
      "rows with {} persons have no {} in their area, and use those within {} m of it, such as {}",
      person_count, noun, convert_mm_to_metres(*furthest), describe_row(furthest));
}

}  // namespace throng
