#pragma once

#include <functional>
#include <vector>

#include "base/thread_pool.h"
#include "compiler/households/household_plan.h"
#include "spatial/area_index.h"

// Finds the sites of census rows: the points at which their households appear (docs/households.md#origins).

namespace throng {

/// Where the sites of one row may be.
struct SiteArea {
  Box2 box;
  /// The row's polygons; if null, the disc that fills `box`.
  const AreaIndex* polygons = nullptr;
  /// Confines it, unless null.
  const AreaIndex* zone = nullptr;

  bool contains(const Point2& point) const;
};

/// The indices or positions of the sites of `row` in `area`, which may be none. It must be thread-safe.
template <typename Site>
using SiteFinder = std::function<std::vector<Site>(const PlannedRow& row, const SiteArea& area)>;

/// Searches the rows of one entry of `households`.
class SiteSearch {
 public:
  SiteSearch(const Scenario& scenario, const HouseholdPlan& plan, const HouseholdsSpec& households);

  /// A range of HouseholdPlan::get_rows.
  uint32_t get_first_row() const { return first_row_; }
  std::span<const PlannedRow> get_rows() const { return rows_; }

  /// By row: what `find` returns for its own area, or else for the smallest of some discs around it. Adds a
  /// warning about the latter rows, and an error about those without any site, which `noun` describes.
  /// Throws InputError as soon as the origins of `modes` and `earlier_origin_count` exceed their limit.
  template <typename Site>
  std::vector<std::vector<Site>> find_sites(const SiteFinder<Site>& find, std::string_view noun,
                                            std::span<const uint32_t> modes, size_t earlier_origin_count,
                                            CompileErrors& errors, ThreadPool& pool) const {
    std::vector<std::vector<Site>> sites(rows_.size());
    search_rows(
        [&](size_t row, const SiteArea& area) {
          sites[row] = find(rows_[row], area);
          return !sites[row].empty();
        },
        [&](size_t row) { return count_origins(rows_[row], modes, sites[row].size()); }, earlier_origin_count,
        noun, errors, pool);
    return sites;
  }

 private:
  /// Returns whether the row with that index has a site in the area.
  using AreaTest = std::function<bool(size_t, const SiteArea&)>;
  /// Returns the origins of the row with that index, after its search.
  using OriginCounter = std::function<uint32_t(size_t)>;

  /// The distance by which the area in which `test` succeeds exceeds that of `row`; -1 if there is none.
  int32_t search_row(size_t row, const AreaTest& test) const;
  void search_rows(const AreaTest& test, const OriginCounter& count_row_origins, size_t earlier_origin_count,
                   std::string_view noun, CompileErrors& errors, ThreadPool& pool) const;

  const Scenario& scenario_;
  const HouseholdsSpec& households_;
  uint32_t first_row_ = 0;
  std::span<const PlannedRow> rows_;
  std::vector<AreaIndex> zones_;
};

/// The box of the polygons or the disc of `row`.
Box2 compute_row_box(const CensusSpec& census, const CensusRow& row);

}  // namespace throng
