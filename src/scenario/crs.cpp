#include "scenario/crs.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <regex>

#include "scenario/metric_crs_codes.h"
#include "scenario/scenario_limits.h"
#include "scenario/text.h"
#include "scenario/yaml_document.h"

namespace throng {
namespace {

constexpr uint32_t kWebMercatorCrs = 3857;
constexpr uint32_t kWorldMercatorCrs = 3395;
constexpr std::array<uint32_t, 4> kWebMercatorCodes = {3857, 3785, 900913, 102100};
constexpr std::array<uint32_t, 15> kGeographicCodes = {4326, 4979, 4258, 4269, 6318, 4617, 4283, 7844,
                                                       4167, 4171, 4674, 4490, 4612, 6668, 4937};
constexpr const char* kConversionHint =
    "convert it to a local projection in metres, or with 'ogr2ogr -t_srs EPSG:4326' and add 'crs: EPSG:4326'";

bool is_metric_code(uint32_t code) {
  const CrsCodeRange* range = std::ranges::lower_bound(kMetricCrsCodes, code, {}, &CrsCodeRange::last);
  return range != std::end(kMetricCrsCodes) && range->first <= code;
}

}  // namespace

uint32_t parse_crs(std::string_view name, uint32_t line) {
  // A version may precede the code. In a compound name, the first code is the horizontal system.
  static const std::regex kCodePattern(
      R"((?:^|srid=|(?:epsg|esri)(?:[:/][\d.]*)?[:/] ?)(-?\d{1,6})(?![\d.]))");
  const std::string text = convert_to_lower_case(name.substr(0, kMaxScenarioIdSize));
  if (text.ends_with("crs84") || text.ends_with("crs84h") || text == "crs:84") return kGeographicCrs;
  if (std::smatch match; std::regex_search(text, match, kCodePattern)) {
    // PostGIS writes 0 or -1 for an unknown system.
    const auto code = static_cast<uint32_t>(std::max(0, std::stoi(match[1])));
    if (std::ranges::count(kGeographicCodes, code) > 0) return kGeographicCrs;
    if (std::ranges::count(kWebMercatorCodes, code) > 0) return kWebMercatorCrs;
    if (code == kUndeclaredCrs || code == kWorldMercatorCrs || is_metric_code(code)) return code;
  }
  throw LineError(
      line,
      "the coordinate system {} is not supported: it is in feet or another unit, distorts lengths "
      "by more than 1%, or is unknown; {}",
      quote_text(name), kConversionHint);
}

void merge_crs(uint32_t& crs, uint32_t other_crs, uint32_t line) {
  if (crs == kUndeclaredCrs) crs = other_crs;
  if (other_crs == kUndeclaredCrs || other_crs == crs) return;
  throw LineError(line,
                  "the geometry is in EPSG:{0}, but the rest is in EPSG:{1}; convert it with "
                  "'ogr2ogr -t_srs EPSG:{1}'",
                  other_crs, crs);
}

void check_crs_scale(uint32_t crs, const ScenarioPoint& point, uint32_t line) {
  constexpr double kEarthRadiusM = 6'378'137;
  constexpr double kMaxScale = 1.01;
  const double scale = std::cosh(point.y / kEarthRadiusM);
  if ((crs != kWebMercatorCrs && crs != kWorldMercatorCrs) || scale <= kMaxScale) return;
  throw LineError(line,
                  "the geometry is in {} Mercator ({}), which enlarges its lengths by a factor of {:.2f}; {}",
                  crs == kWebMercatorCrs ? "Web" : "World", crs, scale, kConversionHint);
}

}  // namespace throng
