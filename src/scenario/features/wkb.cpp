#include <algorithm>
#include <array>
#include <cmath>

#include "scenario/features/feature_formats.h"

namespace throng {
namespace {

/// A recursive-descent parser. GEOS's reader has no bound on the depth, and refuses the curve types in which
/// many programs store straight polygons.
class WkbParser {
 public:
  WkbParser(ByteSpan bytes, RawGeometry& result) : reader_(bytes), result_(result) {}

  void parse_geometry(int depth) {
    if (depth > kMaxGeometryDepth) throw InputError("invalid WKB: too many nested collections");
    switch (const uint32_t type = parse_header()) {
      case kPoint: {
        // An empty point has coordinates that are not numbers.
        const ScenarioPoint point = parse_point();
        if (!std::isnan(point.x)) result_.points.push_back(point);
        return;
      }
      case kLineString:
      case kCompoundCurve:
        return parse_curve(type, result_.lines.emplace_back());
      case kPolygon:
      case kTriangle:
      case kCurvePolygon: {
        std::vector<PointList>& rings = result_.polygons.emplace_back();
        return parse_items(
            [&] { parse_curve(type == kCurvePolygon ? parse_header() : kLineString, rings.emplace_back()); });
      }
      default:
        if (std::ranges::count(kCollectionTypes, type) == 0) throw_unsupported_type(type);
        parse_items([&] { parse_geometry(depth + 1); });
    }
  }

 private:
  static constexpr uint32_t kPoint = 1;
  static constexpr uint32_t kLineString = 2;
  static constexpr uint32_t kPolygon = 3;
  static constexpr uint32_t kCircularString = 8;
  static constexpr uint32_t kCompoundCurve = 9;
  static constexpr uint32_t kCurvePolygon = 10;
  static constexpr uint32_t kTriangle = 17;
  /// The five Multi types, GeometryCollection, PolyhedralSurface and TIN.
  static constexpr std::array<uint32_t, 8> kCollectionTypes = {4, 5, 6, 11, 12, 7, 15, 16};

  [[noreturn]] static void throw_unsupported_type(uint32_t type) {
    if (type == kCircularString)
      throw InputError("the geometry has arcs; convert them with 'ogr2ogr -nlt CONVERT_TO_LINEAR'");
    throw InputError("invalid WKB: unexpected geometry type {}", type);
  }

  template <typename Value>
  Value parse_value() {
    auto bytes = reader_.read_value<std::array<uint8_t, sizeof(Value)>>();
    if (is_big_endian_) std::ranges::reverse(bytes);
    return std::bit_cast<Value>(bytes);
  }

  /// Returns the type without its dimensions: 1000 stands for Z, 2000 for M and 3000 for both.
  uint32_t parse_header() {
    is_big_endian_ = reader_.read_value<uint8_t>() == 0;
    const auto code = parse_value<uint32_t>();
    if (code >= 4000) throw_unsupported_type(code);
    extra_value_count_ = (code / 1000 + 1) / 2;
    return code % 1000;
  }

  template <typename ItemParser>
  void parse_items(const ItemParser& parse_item) {
    for (auto item_count = parse_value<uint32_t>(); item_count > 0; --item_count) parse_item();
  }

  ScenarioPoint parse_point() {
    const ScenarioPoint point = {parse_value<double>(), parse_value<double>()};
    reader_.read_bytes(extra_value_count_ * sizeof(double));
    return point;
  }

  void parse_line(uint32_t type, PointList& points) {
    if (type != kLineString) throw_unsupported_type(type);
    parse_items([&] { points.push_back(parse_point()); });
  }

  void parse_curve(uint32_t type, PointList& points) {
    if (type != kCompoundCurve) return parse_line(type, points);
    parse_items([&] { parse_line(parse_header(), points); });
  }

  ByteReader reader_;
  RawGeometry& result_;
  bool is_big_endian_ = false;
  size_t extra_value_count_ = 0;
};

}  // namespace

void append_wkb(RawGeometry& geometry, ByteSpan bytes) {
  try {
    WkbParser(bytes, geometry).parse_geometry(0);
  } catch (const CorruptDataError& error) {
    throw InputError("invalid WKB: {}", error.what());
  }
}

}  // namespace throng
