#include "scenario/crs.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdlib>
#include <regex>
#include <set>

#include "scenario/metric_crs_codes.h"
#include "scenario/projection_fingerprints.h"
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

[[noreturn]] void throw_unsupported_crs(std::string_view name, uint32_t line) {
  throw LineError(
      line,
      "the coordinate system {} is not supported: it is in feet or another unit, distorts lengths "
      "by more than 1%, or is unknown; {}",
      quote_text(name), kConversionHint);
}

/// The EPSG code of a UTM zone with ESRI's `name`, in lower case, or kUndeclaredCrs.
uint32_t find_utm_code(const std::string& name) {
  struct ZoneSeries {
    std::string_view datum;
    char hemisphere;
    int first_zone;
    int last_zone;
    uint32_t base_code;
  };
  static constexpr ZoneSeries kSeries[] = {
      {"wgs_1984", 'n', 1, 60, 32600},     {"wgs_1984", 's', 1, 60, 32700},
      {"etrs_1989", 'n', 28, 37, 25800},   {"nad_1983", 'n', 1, 23, 26900},
      {"sirgas_2000", 'n', 11, 22, 31954}, {"sirgas_2000", 's', 17, 25, 31960}};
  for (const ZoneSeries& series : kSeries) {
    for (int zone = series.first_zone; zone <= series.last_zone; ++zone) {
      if (name == fmt::format("{}_utm_zone_{}{}", series.datum, zone, series.hemisphere))
        return series.base_code + zone;
    }
  }
  return kUndeclaredCrs;
}

/// A hash from 1 to 65,535 of the datum's name and the parameters' values in `definition`, which is WKT 1 in
/// lower case. Programs differ in the names and order of parameters, and omit those of 0 or 1.
uint32_t compute_projection_fingerprint(const std::string& definition) {
  static const std::regex kDatumNamePattern(R"re(datum ?\[ ?"(?:d_)?([^"]*)")re");
  static const std::regex kParameterPattern(R"re(parameter ?\[ ?"[^"]*" ?,([^\]]*)\])re");
  std::smatch datum;
  std::string key = std::regex_search(definition, datum, kDatumNamePattern) ? datum.str(1) : "";
  std::erase_if(key, [](unsigned char letter) { return std::isalnum(letter) == 0; });
  std::set<std::string> values;
  for (std::sregex_iterator match(definition.begin(), definition.end(), kParameterPattern), end; match != end;
       ++match)
    values.insert(fmt::format("{:.8g}", std::strtod(match->str(1).c_str(), nullptr)));
  for (const std::string& value : values) {
    if (value != "0" && value != "-0" && value != "1") key += " " + value;
  }
  // FNV-1a, which the program that prints kProjectionFingerprints can compute without a library.
  uint32_t hash = 2'166'136'261;
  for (const unsigned char byte : key) hash = (hash ^ byte) * 16'777'619;
  return hash % UINT16_MAX + 1;
}

/// Whether `codeless_crs` has the fingerprint of the EPSG `code`.
bool has_fingerprint_of(uint32_t codeless_crs, uint32_t code) {
  return is_codeless_crs(codeless_crs) && code <= UINT16_MAX &&
         std::ranges::binary_search(kProjectionFingerprints, code << 16 | (codeless_crs - kCodelessCrs));
}

}  // namespace

uint32_t parse_crs_definition(std::string_view definition) {
  constexpr size_t kMaxDefinitionSize = 2048;
  static const std::regex kNamePattern(R"re((projcs|geogcs) ?\[ ?"([^"]*)")re");
  static const std::regex kAuthorityPattern(R"re(authority ?\["epsg", ?"?(\d+)"?\]\s*\]\s*$)re");
  static const std::regex kDatumPattern(
      R"(datum ?\["(d_)?(wgs_?(19)?84|etrs_?(19)?89|european_terrestrial|north_american_(datum_)?1983|)"
      R"(nad_?(19)?83|gda_?(1994|2020)|geocentric_datum_of_australia|nzgd_?2000|rgf_?1993|sirgas_?2000|)"
      R"(china_2000|jgd_?20))");
  static const std::regex kMetrePattern(R"re(unit ?\["met(er|re)", ?1(\.0*)?[\],])re");
  static const std::regex kLocalProjectionPattern(
      R"(projection ?\["(transverse_mercator|gauss_kruger|lambert_conformal_conic|hotine_oblique|)"
      R"(rectified_skew|(double|oblique)_stereographic|krovak|cassini|new_zealand_map_grid))");
  const std::string text = convert_to_lower_case(definition.substr(0, kMaxDefinitionSize));
  std::smatch name;
  // An empty file, or the engineering system of a drawing.
  if (text.find('[') == std::string::npos || text.starts_with("local_cs")) return kUndeclaredCrs;
  if (!std::regex_search(text, name, kNamePattern)) throw_unsupported_crs(definition, 1);
  const bool is_outermost = text.find('[') > static_cast<size_t>(name.position());
  if (std::smatch code; is_outermost && std::regex_search(text, code, kAuthorityPattern))
    return parse_crs("EPSG:" + code.str(1), 1);
  if (name[1] == "geogcs" && std::regex_search(text, kDatumPattern)) return kGeographicCrs;
  if (name[2] == "wgs_1984_web_mercator_auxiliary_sphere") return kWebMercatorCrs;
  if (name[2] == "wgs_1984_world_mercator") return kWorldMercatorCrs;
  const std::string projected_part = text.substr(0, text.find("vert"));
  if (std::regex_search(projected_part, kLocalProjectionPattern) &&
      std::regex_search(projected_part, kMetrePattern)) {
    const uint32_t code = find_utm_code(name[2]);
    return code != kUndeclaredCrs ? code : kCodelessCrs + compute_projection_fingerprint(projected_part);
  }
  throw_unsupported_crs(definition.substr(name.position(2), name.length(2)), 1);
}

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
  throw_unsupported_crs(name, line);
}

void merge_crs(uint32_t& crs, uint32_t other_crs, uint32_t line) {
  if (crs == kUndeclaredCrs || has_fingerprint_of(crs, other_crs)) crs = other_crs;
  if (other_crs == kUndeclaredCrs || other_crs == crs || has_fingerprint_of(other_crs, crs)) return;
  if (!is_codeless_crs(crs) && !is_codeless_crs(other_crs)) {
    throw LineError(line,
                    "the geometry is in EPSG:{0}, but the rest is in EPSG:{1}; convert it with "
                    "'ogr2ogr -t_srs EPSG:{1}'",
                    other_crs, crs);
  }
  const uint32_t code = std::min(crs, other_crs);
  throw LineError(line,
                  "the geometry is in {}, whose datum or parameters differ from those of the rest, in {}; "
                  "convert the files to GeoPackages with 'ogr2ogr -f GPKG -t_srs EPSG:{}'",
                  describe_crs(other_crs), describe_crs(crs),
                  is_codeless_crs(code) ? "CODE" : std::to_string(code));
}

std::string describe_crs(uint32_t crs) {
  return is_codeless_crs(crs) ? "a projection without an EPSG code" : fmt::format("EPSG:{}", crs);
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
