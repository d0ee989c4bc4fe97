#include "importer/osm/tag_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/number_text.h"
#include "importer/osm/head_counts.h"
#include "importer/osm/osm_values.h"
#include "scenario/text.h"

namespace throng {
namespace {

constexpr const char* kUnreadableNote = "ignored: values that are not understood";
constexpr double kMaxWidthM = 200;
constexpr double kMaxLevel = 200;

constexpr std::string_view kAllowingValues[] = {"yes",         "designated", "permissive",
                                                "destination", "customers",  "official",
                                                "discouraged", "public",     "dismount"};
constexpr std::string_view kDenyingValues[] = {"no",           "private",   "permit",       "military",
                                               "delivery",     "psv",       "bus",          "forestry",
                                               "agricultural", "emergency", "use_sidepath", "residents"};

std::optional<double> parse_tag_count(std::string_view text) {
  const std::optional<double> number = convert_to_number<double>(text);
  return number >= 0 && number < 1e9 ? number : std::nullopt;
}

std::optional<double> parse_large_tag_count(std::string_view text) {
  return parse_tag_count(normalize_number(std::string(text)));
}

}  // namespace

std::string_view TagReader::get_value(const std::string& key) const {
  return object_.tags().get_value_by_key(key.c_str(), "");
}

std::string TagReader::find_key(TagKeys keys) const {
  const auto* key =
      std::ranges::find_if(keys, [&](const std::string& name) { return !get_value(name).empty(); });
  return key == keys.end() ? "" : *key;
}

bool TagReader::has_value(const std::string& key, std::initializer_list<std::string_view> values) const {
  return std::ranges::find(values, get_value(key)) != values.end();
}

void TagReader::add_note(const std::string& message, const std::string& key) const {
  const std::string tag = key.empty() ? "" : " " + quote_text(fmt::format("{}={}", key, get_value(key)));
  summary_.add_note(message,
                    fmt::format("{} {}{}", osmium::item_type_to_name(object_.type()), object_.id(), tag));
}

std::optional<double> TagReader::read_minimum(const std::string& key, char separator,
                                              std::optional<double> (*parse)(std::string_view)) const {
  if (get_value(key).empty()) return std::nullopt;
  const std::vector<std::string_view> parts = split_tag_value(get_value(key), separator);
  // An absent value compares less than any other.
  const std::optional<double> minimum = parse(std::ranges::min(parts, {}, parse));
  if (!minimum) add_note(kUnreadableNote, key);
  if (minimum && parts.size() > 1) add_note("assumed: the least of several values", key);
  return minimum;
}

std::optional<double> TagReader::read_width(TagKeys keys) const {
  for (const std::string& key : keys) {
    const std::optional<double> width = read_minimum(key, ';', parse_osm_width);
    if (!width) continue;
    if (get_value(key).find('-') != std::string_view::npos)
      add_note("assumed: the least of several values", key);
    if (*width < kMinPassageWidthM)
      add_note(fmt::format("changed: widths under {0} m to {0} m", kMinPassageWidthM), key);
    if (*width <= kMaxWidthM) return std::max(*width, kMinPassageWidthM);
    add_note(fmt::format("ignored: widths over {} m", kMaxWidthM), key);
  }
  return std::nullopt;
}

std::optional<double> TagReader::read_speed(const std::string& key) const {
  if (get_value(key).find(':') != std::string_view::npos)
    add_note("assumed: a common value for a country's implicit speed limit", key);
  return read_minimum(key, ';', parse_osm_speed);
}

std::optional<uint32_t> TagReader::read_count(const std::string& key) const {
  return round_count(key, read_minimum(key, ';', parse_tag_count));
}

std::optional<uint32_t> TagReader::read_large_count(const std::string& key) const {
  const std::optional<double> count = read_minimum(key, ';', parse_large_tag_count);
  const auto is_grouped = [](std::string_view text) {
    const std::optional<double> number = parse_large_tag_count(text);
    return number >= 1000 && number != parse_tag_count(text);
  };
  if (count && std::ranges::any_of(split_tag_value(get_value(key), ';'), is_grouped))
    add_note("assumed: a point, comma or space before three digits separates thousands", key);
  return round_count(key, count);
}

std::optional<uint32_t> TagReader::round_count(const std::string& key, std::optional<double> count) const {
  if (!count) return std::nullopt;
  if (*count != std::floor(*count)) add_note("changed: fractional counts, rounded down", key);
  return static_cast<uint32_t>(*count);
}

std::optional<bool> TagReader::read_access(TagKeys keys) const {
  for (const std::string& key : keys) {
    if (is_set(key + ":conditional")) add_note("ignored: conditional restrictions", key + ":conditional");
    if (get_value(key).empty()) continue;
    const std::vector<std::string_view> parts = split_tag_value(get_value(key), ';');
    if (std::ranges::find_first_of(parts, kAllowingValues) != parts.end()) return true;
    if (std::ranges::find_first_of(parts, kDenyingValues) != parts.end()) return false;
    add_note(kUnreadableNote, key);
  }
  return std::nullopt;
}

FloorRange TagReader::read_floors() const {
  for (const std::string key : {"level", "layer"}) {
    if (get_value(key).empty()) continue;
    const auto levels = parse_osm_levels(get_value(key));
    if (levels && levels->first >= -kMaxLevel && levels->second <= kMaxLevel) {
      return {convert_level_to_floor(levels->first), convert_level_to_floor(levels->second),
              key == "level" ? FloorRange::Source::kLevel : FloorRange::Source::kLayer};
    }
    add_note(kUnreadableNote, key);
  }
  const bool is_tunnel = !has_value("tunnel", {"", "no", "building_passage"});
  if (!is_tunnel && !is_set("bridge")) return {};
  add_note("assumed: layer 1 for a bridge and -1 for a tunnel without 'layer'");
  const Floor floor = is_tunnel ? -kStoreyHeightMm : kStoreyHeightMm;
  return {floor, floor, FloorRange::Source::kLayer};
}

}  // namespace throng
