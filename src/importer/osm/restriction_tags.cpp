#include "importer/osm/restriction_tags.h"

#include <algorithm>

#include "importer/osm/osm_values.h"

namespace throng {

std::vector<OsmRestriction> parse_restriction(const osmium::Relation& relation, const TagReader& tags) {
  // More `from` and `to` members than any junction has.
  constexpr size_t kMaxPairCount = 64;
  if (!tags.has_value("type", {"restriction", "restriction:motorcar", "restriction:motor_vehicle"}))
    return {};
  const std::string conditional_key =
      tags.find_key({"restriction:conditional", "restriction:motorcar:conditional", "hour_on", "day_on"});
  if (!conditional_key.empty()) tags.add_note("ignored: conditional restrictions", conditional_key);
  const std::string key = tags.find_key(
      {"restriction:motorcar", "restriction:motor_vehicle", "restriction:vehicle", "restriction"});
  const auto is_car = [](std::string_view mode) { return mode == "motorcar" || mode == "motor_vehicle"; };
  const std::string_view value = tags.get_value(key);
  // The older tags of a time make the restriction itself conditional. Nobody turns on red.
  if (value.empty() || conditional_key.ends_with("_on") || value.ends_with("_on_red") ||
      std::ranges::any_of(split_tag_value(tags.get_value("except"), ';'), is_car))
    return {};
  if (!value.starts_with("no_") && !value.starts_with("only_")) {
    tags.add_note("ignored: values that are not understood", key);
    return {};
  }

  OsmRestriction restriction = {.id = relation.id(), .is_only = value.starts_with("only_")};
  std::vector<int64_t> from_ways;
  std::vector<int64_t> to_ways;
  for (const osmium::RelationMember& member : relation.members()) {
    const std::string_view role = member.role();
    if (member.type() == osmium::item_type::node && role == "via") restriction.via_node = member.ref();
    if (member.type() != osmium::item_type::way) continue;
    if (role == "from") from_ways.push_back(member.ref());
    if (role == "via") restriction.via_ways.push_back(member.ref());
    if (role == "to") to_ways.push_back(member.ref());
  }
  const size_t pair_count = from_ways.size() * to_ways.size();
  if (pair_count == 0 || pair_count > kMaxPairCount || (restriction.is_only && to_ways.size() > 1)) {
    tags.add_note("left out: turn restrictions with too few or too many members");
    return {};
  }
  std::vector<OsmRestriction> restrictions;
  for (const int64_t from_way : from_ways) {
    for (const int64_t to_way : to_ways) {
      restriction.from_way = from_way;
      restriction.to_way = to_way;
      restrictions.push_back(restriction);
    }
  }
  return restrictions;
}

}  // namespace throng
