#include "scenario/geometry_formats.h"

#include <algorithm>
#include <limits>

#include "scenario/geometry_text.h"
#include "scenario/text.h"
#include "scenario/value_parsers.h"

namespace throng {
namespace {

constexpr std::string_view kWhitespace = " \t\r\n\x1E";
constexpr int kMaxCollectionDepth = 32;
constexpr size_t kNoSizeLimit = std::numeric_limits<size_t>::max();

/// A recursive-descent parser. GEOS's reader refuses unclosed rings and does not locate its errors.
class WktParser {
 public:
  explicit WktParser(std::string_view text) : text_(text) { read_token(); }

  RawGeometry parse_all() {
    do {
      parse_geometry(0);
      if (!accept_token(",")) accept_token(";");
    } while (!token_.empty());
    return std::move(result_);
  }

 private:
  /// Quotes count as white space: database and CSV exports put them around each geometry.
  static bool is_space(char character) {
    return character == ' ' || character == '\t' || character == '\r' || character == '\n' ||
           character == '"';
  }
  static bool is_punctuation(char character) {
    return character == '(' || character == ')' || character == ',' || character == ';';
  }

  void read_token() {
    size_t start = token_.data() == nullptr ? 0 : token_.data() + token_.size() - text_.data();
    while (start < text_.size() && is_space(text_[start])) ++start;
    size_t end = start;
    while (end < text_.size() && !is_space(text_[end]) && !is_punctuation(text_[end])) ++end;
    token_ = text_.substr(start, std::max<size_t>(end - start, 1));
  }

  [[noreturn]] void throw_expected(std::string_view expected) const {
    const std::string_view before = text_.substr(0, token_.data() - text_.data());
    const std::string_view rest = text_.substr(before.size());
    throw LineError(1 + std::ranges::count(before, '\n'),
                    "invalid WKT at character {}: expected {}, found {}", before.size() - before.rfind('\n'),
                    expected, token_.empty() ? "the end of the text" : quote_text(rest));
  }

  /// `word` is in lower case.
  bool accept_token(std::string_view word) {
    if (token_.size() != word.size() || (token_ != word && convert_to_lower_case(token_) != word))
      return false;
    read_token();
    return true;
  }

  /// Parses EMPTY or "(ITEM, ITEM, ...)".
  template <typename ItemParser>
  void parse_items(const ItemParser& parse_item) {
    if (accept_token("empty")) return;
    if (!accept_token("(")) throw_expected("'('");
    do {
      parse_item();
    } while (accept_token(","));
    if (!accept_token(")")) throw_expected("',' or ')'");
  }

  /// All points of a list have the dimension of the first, which reveals a missing comma.
  ScenarioPoint parse_point(int& dimension) {
    double values[4] = {};
    int count = 0;
    while (count < (dimension == 0 ? 4 : dimension)) {
      const std::optional<double> value = try_parse_number(token_);
      if (!value && !(count >= 2 && accept_token("nan"))) break;
      if (value) read_token();
      values[count++] = value.value_or(0);
    }
    if (count < std::max(dimension, 2)) {
      throw_expected(
          fmt::format("a finite number (a point is {} numbers such as 1234.5, separated by spaces)",
                      std::max(dimension, 2)));
    }
    dimension = count;
    return {values[0], values[1]};
  }

  /// A point may have parentheses of its own, as in MULTIPOINT.
  void parse_points(PointList& points) {
    int dimension = 0;
    parse_items([&] {
      const auto parse_item = [&] { points.push_back(parse_point(dimension)); };
      if (token_ == "(" || token_ == "EMPTY") return parse_items(parse_item);
      parse_item();
    });
  }

  void parse_polygon() {
    std::vector<PointList>& rings = result_.polygons.emplace_back();
    parse_items([&] { parse_points(rings.emplace_back()); });
  }

  /// Reads the type's name, without its SRID and its Z or M.
  std::string peek_type() {
    if (convert_to_lower_case(token_).starts_with("srid=")) {
      if (std::exchange(srid_, token_) != token_) merge_crs(result_.crs, parse_crs(token_, 1), 1);
      read_token();
      if (!accept_token(";")) throw_expected("';'");
    }
    std::string type = convert_to_lower_case(token_);
    return type.substr(0, type.find_last_not_of("zm") + 1);
  }

  void parse_geometry(int depth) {
    if (depth > kMaxCollectionDepth) throw_expected("fewer nested collections");
    const std::string type = peek_type();
    const auto accept_type = [&](std::initializer_list<std::string_view> names) {
      if (std::ranges::find(names, type) == names.end()) return false;
      read_token();
      if (!accept_token("z") && !accept_token("m")) accept_token("zm");
      return true;
    };
    if (accept_type({"point", "multipoint"})) {
      parse_points(result_.points);
    } else if (accept_type({"linestring", "linearring"})) {
      parse_points(result_.lines.emplace_back());
    } else if (accept_type({"multilinestring", "multicurve"})) {
      parse_items([&] { parse_points(result_.lines.emplace_back()); });
    } else if (accept_type({"polygon", "triangle", "curvepolygon"})) {
      parse_polygon();
    } else if (accept_type({"multipolygon", "multisurface", "polyhedralsurface", "tin"})) {
      parse_items([&] { token_ == "(" || token_ == "EMPTY" ? parse_polygon() : parse_geometry(depth + 1); });
    } else if (accept_type({"geometrycollection"})) {
      parse_items([&] { parse_geometry(depth + 1); });
    } else {
      throw_expected("POLYGON, LINESTRING, POINT, their MULTI forms or GEOMETRYCOLLECTION");
    }
  }

  std::string_view text_;
  std::string_view token_;
  /// "SRID=CODE" of the last geometry that has one.
  std::string_view srid_;
  RawGeometry result_;
};

const YamlNode& get_member(const YamlNode& object, std::string_view key) {
  const YamlNode* value = object.find_value(key);
  if (value == nullptr) {
    throw LineError(object.line, "invalid GeoJSON: expected an object with the member '{}', found {}", key,
                    object.kind == YamlNode::Kind::kMapping ? "one without it" : object.describe_value());
  }
  return *value;
}

ScenarioPoint parse_position(const YamlNode& node) {
  if (node.kind != YamlNode::Kind::kSequence || node.children.size() < 2 || node.children.size() > 4) {
    throw LineError(node.line, "invalid GeoJSON: expected a position [x, y], found {}",
                    node.describe_value());
  }
  return {parse_number(*node.children[0]), parse_number(*node.children[1])};
}

void append_positions(PointList& points, const YamlNode& node) {
  for (const YamlNode* position : parse_list(node, kNoSizeLimit)) points.push_back(parse_position(*position));
}

void append_position_lists(std::vector<PointList>& lists, const YamlNode& node) {
  for (const YamlNode* list : parse_list(node, kNoSizeLimit)) append_positions(lists.emplace_back(), *list);
}

/// Reads the member "crs" in its named, EPSG and linked forms, or JSON-FG's "coordRefSys".
void merge_geojson_crs(RawGeometry& result, const YamlNode& object) {
  for (const char* key : {"crs", "coordRefSys"}) {
    const YamlNode* name = object.find_value(key);
    if (name == nullptr || name->kind == YamlNode::Kind::kNull) continue;
    for (const char* member : {"properties", "name", "code", "href"}) {
      if (const YamlNode* value = name->find_value(member)) name = value;
    }
    merge_crs(result.crs, parse_crs(name->text, name->line), name->line);
  }
}

void append_geojson(RawGeometry& result, const YamlNode& node, int depth) {
  if (node.kind == YamlNode::Kind::kNull) return;
  if (depth > kMaxCollectionDepth) throw LineError(node.line, "invalid GeoJSON: too many nested collections");
  const auto append_all = [&](const YamlNode& list) {
    for (const YamlNode* item : parse_list(list, kNoSizeLimit)) append_geojson(result, *item, depth + 1);
  };
  if (node.kind == YamlNode::Kind::kSequence) return append_all(node);
  merge_geojson_crs(result, node);
  const YamlNode& type_node = get_member(node, "type");
  const std::string type = convert_to_lower_case(type_node.text);
  if (type == "featurecollection") return append_all(get_member(node, "features"));
  if (type == "geometrycollection") return append_all(get_member(node, "geometries"));
  if (type == "feature") return append_geojson(result, get_member(node, "geometry"), depth + 1);
  const auto get_coordinates = [&]() -> const YamlNode& { return get_member(node, "coordinates"); };
  if (type == "point" && get_coordinates().kind == YamlNode::Kind::kSequence &&
      get_coordinates().children.empty())
    return;
  if (type == "point") return result.points.push_back(parse_position(get_coordinates()));
  if (type == "multipoint") return append_positions(result.points, get_coordinates());
  if (type == "linestring") return append_positions(result.lines.emplace_back(), get_coordinates());
  if (type == "multilinestring") return append_position_lists(result.lines, get_coordinates());
  if (type == "polygon") return append_position_lists(result.polygons.emplace_back(), get_coordinates());
  if (type != "multipolygon") {
    throw LineError(type_node.line, "invalid GeoJSON: unknown type {}", type_node.describe_value());
  }
  for (const YamlNode* polygon : parse_list(get_coordinates(), kNoSizeLimit)) {
    append_position_lists(result.polygons.emplace_back(), *polygon);
  }
}

}  // namespace

RawGeometry parse_wkt(std::string_view text) {
  return WktParser(text).parse_all();
}

RawGeometry parse_geojson(const YamlNode& node) {
  RawGeometry result;
  append_geojson(result, node, 0);
  return result;
}

RawGeometry parse_geometry_text(std::string_view contents) {
  std::string text = decode_geometry_text(contents);
  if (text.find_first_not_of(kWhitespace) == std::string_view::npos)
    throw LineError(1, "the text is empty; expected WKT or GeoJSON");
  if (starts_with_json(text)) return parse_geojson(parse_json_sequence(std::move(text))->get_root());
  return parse_wkt(extract_wkt_column(std::move(text)));
}

}  // namespace throng
