#include "scenario/geometry_text.h"

#include <iconv.h>

#include <algorithm>
#include <optional>
#include <regex>
#include <span>
#include <utility>
#include <vector>

#include "scenario/text.h"

namespace throng {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kUtf8ByteOrderMark = "\xEF\xBB\xBF";
constexpr char kRecordSeparator = '\x1E';
constexpr std::string_view kJsonWhitespace = " \t\r\n\x1E";

struct FileSignature {
  std::string_view prefix;
  std::string_view format;
};

constexpr FileSignature kUnsupportedFormats[] = {{"\0\0\x27\x0A"sv, "a shapefile"},
                                                 {"SQLite format", "a GeoPackage"},
                                                 {"PK\x03\x04", "a ZIP archive"},
                                                 {"\x1F\x8B", "compressed with gzip"},
                                                 {"fgb\x03", "FlatGeobuf"},
                                                 {"PAR1", "GeoParquet"},
                                                 {"AC10", "a DWG drawing"},
                                                 {"  0\nSECTION", "a DXF drawing"},
                                                 {"  0\r\nSECTION", "a DXF drawing"},
                                                 {"ISO-10303", "an IFC model"},
                                                 {"<", "XML, such as KML, GML or SVG"},
                                                 {"0103000", "hexadecimal WKB"},
                                                 {"0106000", "hexadecimal WKB"}};

std::string convert_utf16_to_utf8(std::string_view contents) {
  std::string text(contents.size() / 2 * 3, '\0');
  char* input = const_cast<char*>(contents.data());
  char* output = text.data();
  size_t input_size = contents.size();
  size_t output_size = text.size();
  iconv_t converter = iconv_open("UTF-8", "UTF-16");
  iconv(converter, &input, &input_size, &output, &output_size);
  iconv_close(converter);
  if (input_size != 0) throw LineError(1, "cannot decode the file as UTF-16; save it as UTF-8");
  text.resize(output - text.data());
  return text;
}

/// `suffix` is a pattern for what follows the name of a geometry type; its "{0}" stands for such a name.
std::regex make_wkt_pattern(const std::string& suffix) {
  constexpr std::string_view kType =
      "((multi)?(point|linestring|polygon)|multi(curve|surface)|linearring|geometrycollection|circularstring|"
      R"(compoundcurve|curvepolygon|polyhedralsurface|triangle|tin)\s*z?m?\s*)";
  return std::regex(fmt::format(fmt::runtime(R"([\s"]*(srid=|{0})" + suffix + ")"), kType),
                    std::regex::icase);
}

bool matches_prefix(std::string_view field, const std::regex& pattern) {
  const std::string_view start = field.substr(0, 100);
  return std::regex_search(start.begin(), start.end(), pattern, std::regex_constants::match_continuous);
}

/// Also true for text such as "Point (north)".
bool starts_with_wkt(std::string_view field) {
  static const std::regex kPattern = make_wkt_pattern(R"((\(|empty))");
  return matches_prefix(field, kPattern);
}

/// Whether `field` starts with WKT that has parts or coordinates.
bool starts_with_geometry(std::string_view field) {
  static const std::regex kPattern =
      make_wkt_pattern(R"(\(\s*(\(|{0}(\(|empty)|empty\s*,|[-+.\d][-+.\de]*\s+[-+]?\.?\d))");
  return matches_prefix(field, kPattern);
}

bool starts_with_wkb(std::string_view field) {
  static const std::regex kPattern(R"([\s"]*(\\x|0x)?0[01][\da-f]{40})", std::regex::icase);
  return matches_prefix(field, kPattern);
}

/// Unlike starts_with_wkb, false for a hash: the type must be Polygon, MultiPolygon or GeometryCollection,
/// with the dimensions of ISO WKB or the flags of EWKB, in either byte order.
bool starts_with_wkb_area(std::string_view field) {
  static const std::regex kPattern(R"([\s"]*(\\x|0x)?(01(0[367]00|e[bef]03|d[367]07|b[bef]0b)00[02468ace]0|)"
                                   R"(00[02468ace]000(000[367]|03e[bef]|07d[367]|0bb[bef]))[\da-f]{40})",
                                   std::regex::icase);
  return matches_prefix(field, kPattern);
}

/// Whether `field` starts with a quote, and has another before its end that is not doubled, or no closing
/// one.
bool has_stray_quote(std::string_view field) {
  if (!field.starts_with('"')) return false;
  size_t offset = field.find('"', 1);
  while (offset != std::string_view::npos && field.substr(offset, 2) == "\"\"")
    offset = field.find('"', offset + 2);
  return offset != field.find_last_not_of(" \r");
}

/// Calls `visit(column, field)` for each field. A delimiter in quotes or parentheses belongs to its field.
/// One that the header does not use ends the field, but starts no column.
template <typename Visitor>
void visit_fields(std::string_view text, const Visitor& visit) {
  constexpr std::string_view kDelimiters = ",;\t|";
  std::string column_delimiters(kDelimiters);
  // The header, with any title rows, ends before the first row that has coordinates.
  size_t header_size = text.find('\n');
  while (header_size != std::string_view::npos) {
    const size_t row_end = text.find('\n', header_size + 1);
    if (count_text_vertices(text.substr(header_size, row_end - header_size)) > 0) break;
    header_size = row_end;
  }
  std::erase_if(column_delimiters, [&](char delimiter) { return text.find(delimiter) >= header_size; });
  if (column_delimiters.empty()) column_delimiters = kDelimiters;
  size_t column = 0;
  for (size_t start = 0; start < text.size();) {
    const bool has_quotes = text[start] == '"';
    const bool is_wkt = !has_quotes && starts_with_geometry(text.substr(start));
    bool is_in_quotes = false;
    int depth = 0;
    size_t end = start;
    for (; end < text.size(); ++end) {
      const char character = text[end];
      if (has_quotes && character == '"') is_in_quotes = !is_in_quotes;
      if (is_in_quotes) continue;
      // WKT starts at its first parenthesis, which follows the semicolon of an SRID.
      if (is_wkt && character == '(') depth = std::max(depth, 0) + 1;
      if (is_wkt && character == '=') depth = -1;
      if (is_wkt && character == ')') --depth;
      if (character == '\n' || (depth == 0 && kDelimiters.find(character) != std::string_view::npos)) break;
    }
    visit(column, text.substr(start, end - start));
    if (end < text.size() && column_delimiters.find(text[end]) != std::string::npos) ++column;
    if (end < text.size() && text[end] == '\n') column = 0;
    start = end + 1;
  }
}

/// The size of the comment at the start of `text`, or 0. JSON has none, but hand-edited files do.
size_t measure_comment(std::string_view text) {
  if (text.starts_with("//") || text.starts_with('#')) return std::min(text.find('\n'), text.size());
  const size_t end = text.starts_with("/*") ? text.find("*/", 2) : std::string_view::npos;
  return end == std::string_view::npos ? 0 : end + 2;
}

/// The size of the string at the start of `text`, with its quotes.
size_t measure_string(std::string_view text) {
  size_t size = 1;
  while (size < text.size() && text[size] != text[0]) size += text[size] == '\\' ? 2 : 1;
  return size + 1;
}

/// If `text` is JSON, overwrites its comments with spaces. Lines keep their numbers.
void erase_json_comments(std::string& text) {
  std::vector<std::span<char>> comments;
  // The last character that is neither a space nor part of a comment.
  char previous = 0;
  for (size_t offset = 0; offset < text.size();) {
    const std::string_view rest = std::string_view(text).substr(offset);
    if (const size_t size = measure_comment(rest); size > 0) {
      comments.push_back(std::span(text).subspan(offset, size));
      offset += size;
    } else if (kJsonWhitespace.find(rest[0]) != std::string_view::npos) {
      ++offset;
    } else if (previous == 0 && !starts_with_json(rest)) {
      return;
    } else {
      const bool starts_value = "{[,:"sv.find(std::exchange(previous, rest[0])) != std::string_view::npos;
      offset += rest[0] == '"' || (rest[0] == '\'' && starts_value) ? measure_string(rest) : 1;
    }
  }
  for (const std::span<char> comment : comments)
    std::ranges::replace_if(comment, [](char character) { return character != '\n'; }, ' ');
}

/// A sequence of JSON values (GeoJSONL, RFC 8142) as one array, on the same lines. One value is unchanged.
std::string join_json_sequence(std::string text) {
  std::ranges::replace(text, kRecordSeparator, ' ');
  std::string result = "[";
  size_t copied_size = 0;
  int depth = 0;
  bool is_in_string = false;
  bool has_value = false;
  for (size_t i = 0; i < text.size(); ++i) {
    const char character = text[i];
    if (character == '"') is_in_string = !is_in_string;
    if (is_in_string) {
      if (character == '\\') ++i;
    } else if (character == '}' || character == ']') {
      --depth;
    } else if ((character == '{' || character == '[') && depth++ == 0 && std::exchange(has_value, true)) {
      result.append(text, copied_size, i - copied_size) += ',';
      copied_size = i;
    }
  }
  return copied_size == 0 ? text : result.append(text, copied_size) + "]";
}

}  // namespace

std::string decode_geometry_text(std::string_view contents) {
  if (contents.starts_with(kUtf8ByteOrderMark)) contents.remove_prefix(kUtf8ByteOrderMark.size());
  const bool is_utf16 = contents.starts_with("\xFF\xFE") || contents.starts_with("\xFE\xFF");
  std::string text = is_utf16 ? convert_utf16_to_utf8(contents) : std::string(contents);
  // Excel for Mac ends the lines of a CSV file with CR alone.
  if (text.find('\n') == std::string::npos) std::ranges::replace(text, '\r', '\n');
  for (const auto& [prefix, format] : kUnsupportedFormats) {
    if (text.starts_with(prefix))
      throw LineError(1, "the file is {}; convert it to WKT or GeoJSON, for example with ogr2ogr", format);
  }
  if (text.find('\0') != std::string::npos) {
    throw LineError(1,
                    "the file is binary, UTF-32, or UTF-16 without a byte order mark; save it as WKT or "
                    "GeoJSON in UTF-8");
  }
  erase_json_comments(text);
  return text;
}

bool starts_with_json(std::string_view text) {
  const size_t start = text.find_first_not_of(kJsonWhitespace);
  return start != std::string_view::npos && (text[start] == '{' || text[start] == '[');
}

std::unique_ptr<YamlDocument> parse_json_sequence(std::string text) {
  return std::make_unique<YamlDocument>(join_json_sequence(std::move(text)), "JSON");
}

std::string extract_wkt_column(std::string text) {
  // A table has a header or another field beside its WKT, and no coordinates in any other column.
  const std::string_view first_line = std::string_view(text).substr(0, text.find('\n'));
  const bool has_delimiter = first_line.find_first_of(",;\t", first_line.find_first_not_of(" \t")) <
                             first_line.find_last_not_of(" \t\r") + 1;
  if ((has_delimiter ? starts_with_geometry : starts_with_wkt)(first_line) ||
      count_text_vertices(first_line.substr(0, first_line.find(')'))) > 0)
    return text;
  const auto find_line = [&](std::string_view field) {
    return static_cast<uint32_t>(1 + std::count(text.c_str(), field.begin(), '\n'));
  };
  std::string result = text;
  std::ranges::replace_if(result, [](char character) { return character != '\n'; }, ' ');
  const auto keep_field = [&](std::string_view field) {
    result.replace(field.data() - text.data(), field.size(), field);
  };
  std::optional<size_t> wkt_column;
  // The columns and fields that are text, or in the column of WKT an empty or misspelt geometry.
  std::vector<std::pair<size_t, std::string_view>> ambiguous_fields;
  size_t row_wkt_count = 0;
  visit_fields(text, [&](size_t column, std::string_view field) {
    if (field.data() != text.data() && field.data()[-1] == '\n') row_wkt_count = 0;
    if (starts_with_geometry(field)) {
      if (++row_wkt_count > 1)
        throw LineError(find_line(field), "the CSV table has several columns of WKT; keep only one");
      if (!wkt_column) wkt_column = column;
      return keep_field(field);
    }
    const bool has_vertices = count_text_vertices(field) > 0;
    if (has_stray_quote(field) && (has_vertices || field.find("((") != std::string_view::npos)) {
      throw LineError(
          find_line(field),
          R"(the CSV cell {} has an unmatched quote; write a quote within a cell as "", not as \")",
          quote_text(field));
    }
    if (has_vertices || starts_with_wkt(field) || starts_with_wkb(field))
      ambiguous_fields.emplace_back(column, field);
  });
  for (const auto& [column, field] : ambiguous_fields) {
    if (!wkt_column && starts_with_wkt(field)) wkt_column = column;
    // An unquoted delimiter can shift a polygon to another column.
    const bool has_ring = field.find("((") != std::string_view::npos && count_text_vertices(field) > 0;
    if (column == wkt_column || has_ring || starts_with_wkb_area(field)) keep_field(field);
  }
  if (wkt_column) return result;
  if (std::ranges::count(text, '\n') > 1 && has_delimiter) {
    throw LineError(1, "the CSV table has no column of WKT; in QGIS, export it with GEOMETRY=AS_WKT");
  }
  return text;
}

size_t count_text_vertices(std::string_view text) {
  const auto is_number = [](char character) {
    return (character >= '0' && character <= '9') || character == '-';
  };
  const auto is_space = [](char character) {
    return character == ' ' || (character >= '\t' && character <= '\r');
  };
  size_t vertex_count = 0;
  for (const char *position = text.begin(), *end = text.end(); position != end;) {
    const char opener = *position++;
    if (opener != '[' && opener != '(' && opener != ',') continue;
    position = std::find_if_not(position, end, is_space);
    if (position == end || !is_number(*position)) continue;
    // "[X" starts a position; "(X Y" and ", X Y" start a point of WKT.
    while (position != end && (is_number(*position) || *position == '.')) ++position;
    position = std::find_if_not(position, end, is_space);
    if (opener == '[' || (position != end && is_number(*position))) ++vertex_count;
  }
  return vertex_count;
}

}  // namespace throng
