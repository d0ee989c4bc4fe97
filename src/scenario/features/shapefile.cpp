#include <shapefil.h>

#include <algorithm>
#include <memory>
#include <numeric>

#include "scenario/features/feature_formats.h"
#include "scenario/input_file.h"
#include "scenario/text.h"

namespace throng {
namespace {

/// The last message of shapelib, whose error hook has no context parameter.
thread_local std::string shapelib_message;

SAHooks make_shapelib_hooks() {
  SAHooks hooks;
  SASetupDefaultHooks(&hooks);
  hooks.Error = [](const char* message) { shapelib_message = message; };
  shapelib_message = "it is truncated or damaged";
  return hooks;
}

struct ShapeRing {
  PointList points;
  /// Positive if the ring is clockwise, as a shell is.
  double signed_area = 0;
  ScenarioPoint min;
  ScenarioPoint max;
};

ShapeRing measure_shape_ring(PointList points) {
  ShapeRing ring = {.min = points[0], .max = points[0]};
  for (ScenarioPoint previous = points.back(); const ScenarioPoint& point : points) {
    ring.signed_area += (point.x - previous.x) * (point.y + previous.y - 2 * points[0].y) / 2;
    ring.min = {std::min(ring.min.x, point.x), std::min(ring.min.y, point.y)};
    ring.max = {std::max(ring.max.x, point.x), std::max(ring.max.y, point.y)};
    previous = point;
  }
  ring.points = std::move(points);
  return ring;
}

bool encloses_bounds(const ShapeRing& outer, const ShapeRing& inner) {
  return outer.min.x <= inner.min.x && outer.min.y <= inner.min.y && outer.max.x >= inner.max.x &&
         outer.max.y >= inner.max.y;
}

/// Tests the middle of an edge, because a hole may touch its shell at a vertex.
bool encloses_ring(const ShapeRing& outer, const ShapeRing& inner) {
  const ScenarioPoint& first = inner.points[0];
  const auto second = std::ranges::find_if(inner.points, [&](const auto& point) { return point != first; });
  if (second == inner.points.end()) return true;
  const ScenarioPoint probe = {std::midpoint(first.x, second->x), std::midpoint(first.y, second->y)};
  bool is_inside = false;
  for (ScenarioPoint from = outer.points.back(); const ScenarioPoint& to : outer.points) {
    if ((from.y > probe.y) != (to.y > probe.y) &&
        probe.x < from.x + (to.x - from.x) * (probe.y - from.y) / (to.y - from.y))
      is_inside = !is_inside;
    from = to;
  }
  return is_inside;
}

/// A shape lists its rings in any order. A counter-clockwise ring is a hole of the smallest shell around it,
/// or else a shell that was written in the wrong direction.
std::vector<std::vector<PointList>> assemble_polygons(std::vector<PointList> parts) {
  std::vector<ShapeRing> rings;
  for (PointList& points : parts) rings.push_back(measure_shape_ring(std::move(points)));
  std::ranges::stable_sort(rings, std::greater(),
                           [](const auto& ring) { return std::abs(ring.signed_area); });
  std::vector<const ShapeRing*> shells;
  std::vector<std::vector<PointList>> polygons;
  for (const ShapeRing& ring : rings) {
    // `shells` descend in size.
    size_t shell_count = ring.signed_area < 0 ? shells.size() : 0;
    while (shell_count > 0 && !(encloses_bounds(*shells[shell_count - 1], ring) &&
                                encloses_ring(*shells[shell_count - 1], ring)))
      --shell_count;
    if (shell_count == 0) shells.push_back(&ring);
    (shell_count == 0 ? polygons.emplace_back() : polygons[shell_count - 1]).push_back(ring.points);
  }
  return polygons;
}

RawGeometry convert_shape(const SHPObject& shape, size_t& vertex_count) {
  if (shape.nSHPType == SHPT_MULTIPATCH)
    throw InputError("it is a multipatch; convert it with 'ogr2ogr -nlt MULTIPOLYGON'");
  const auto get_points = [&](int begin, int end) {
    PointList points;
    for (int index = begin; index < end; ++index) points.push_back({shape.padfX[index], shape.padfY[index]});
    return points;
  };
  RawGeometry geometry;
  if (shape.nParts == 0) geometry.points = get_points(0, shape.nVertices);
  for (int part = 0; part < shape.nParts; ++part) {
    PointList points = get_points(shape.panPartStart[part],
                                  part + 1 < shape.nParts ? shape.panPartStart[part + 1] : shape.nVertices);
    if (!points.empty()) geometry.lines.push_back(std::move(points));
  }
  count_feature_vertices(geometry, vertex_count);
  // The types with Z and M values add 10 and 20.
  if (shape.nSHPType % 10 == SHPT_POLYGON)
    geometry.polygons = assemble_polygons(std::exchange(geometry.lines, {}));
  return geometry;
}

/// The file beside `path` with `extension` in lower or upper case; empty if there is none.
std::filesystem::path find_companion_file(std::filesystem::path path, std::string extension) {
  if (std::filesystem::exists(path.replace_extension(extension))) return path;
  std::ranges::transform(extension, extension.begin(), [](char letter) { return letter - 'a' + 'A'; });
  return std::filesystem::exists(path.replace_extension(extension)) ? path : "";
}

using AttributeTable = std::unique_ptr<DBFInfo, decltype(&DBFClose)>;

/// The indices of the fields that `request` names.
std::vector<int> select_fields(const AttributeTable& table, const FeatureRequest& request) {
  std::vector<std::string> names;
  for (int field = 0; table && field < DBFGetFieldCount(table.get()); ++field) {
    char name[XBASE_FLDNAME_LEN_READ + 1] = {};
    DBFGetFieldInfo(table.get(), field, name, nullptr, nullptr);
    names.push_back(replace_invalid_utf8(name));
  }
  std::vector<int> fields;
  for (const std::string& name : request.attributes)
    fields.push_back(static_cast<int>(find_name_index(names, name, "attribute")));
  return fields;
}

}  // namespace

FeatureFile read_shapefile(const std::filesystem::path& path, const FeatureRequest& request) {
  const bool has_table = !find_companion_file(path, "dbf").empty();
  if (find_companion_file(path, "shx").empty()) throw InputError("the .shx file beside it is missing");
  if (!has_table && !request.attributes.empty()) throw InputError("the .dbf file beside it is missing");
  FeatureFile file;
  if (const std::filesystem::path projection = find_companion_file(path, "prj"); !projection.empty())
    file.crs = parse_crs_definition(read_input_file(projection));

  SAHooks hooks = make_shapelib_hooks();
  const std::unique_ptr<SHPInfo, decltype(&SHPClose)> shapes(SHPOpenLL(path.c_str(), "rb", &hooks), SHPClose);
  if (!shapes) throw InputError("cannot read it as a shapefile: {}", shapelib_message);
  int shape_count = 0;
  SHPGetInfo(shapes.get(), &shape_count, nullptr, nullptr, nullptr);
  check_feature_count(shape_count, request);
  const AttributeTable table(has_table ? DBFOpenLL(path.c_str(), "rb", &hooks) : nullptr, DBFClose);
  if (has_table && !table) throw InputError("cannot read the .dbf file beside it: {}", shapelib_message);
  if (table && DBFGetRecordCount(table.get()) != shape_count) {
    throw InputError("it has {} shapes, but the .dbf file beside it has {} rows", shape_count,
                     DBFGetRecordCount(table.get()));
  }
  const std::vector<int> fields = select_fields(table, request);

  size_t vertex_count = 0;
  for (int index = 0; index < shape_count; ++index) {
    if (table && DBFReadTuple(table.get(), index) == nullptr)
      throw InputError("cannot read row {} of the .dbf file beside it: {}", index + 1, shapelib_message);
    if (table && DBFIsRecordDeleted(table.get(), index) != 0) continue;
    Feature& feature = file.features.emplace_back(Feature{.number = static_cast<uint32_t>(index) + 1});
    for (const int field : fields) {
      const bool is_null = DBFIsAttributeNULL(table.get(), index, field) != 0;
      feature.values.emplace_back(is_null ? "" : DBFReadStringAttribute(table.get(), index, field));
    }
    const std::unique_ptr<SHPObject, decltype(&SHPDestroyObject)> shape(SHPReadObject(shapes.get(), index),
                                                                        SHPDestroyObject);
    try {
      if (!shape) throw InputError("{}", shapelib_message);
      feature.geometry = convert_shape(*shape, vertex_count);
    } catch (const InputError& error) {
      throw InputError("feature {}: {}", feature.number, error.what());
    }
  }
  return file;
}

}  // namespace throng
