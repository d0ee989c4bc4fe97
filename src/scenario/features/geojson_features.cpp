#include <set>

#include "scenario/features/feature_formats.h"
#include "scenario/geometry_reader.h"
#include "scenario/geometry_text.h"
#include "scenario/text.h"

namespace throng {
namespace {

/// Counts the type names, so that a file past the limit is refused before it is parsed.
size_t count_text_features(std::string_view text) {
  constexpr std::string_view kTypeName = "\"Feature\"";
  size_t feature_count = 0;
  for (size_t offset = text.find(kTypeName); offset != std::string_view::npos;
       offset = text.find(kTypeName, offset + 1)) {
    const std::string_view before = text.substr(0, text.find_last_not_of(" \t\r\n:", offset - 1) + 1);
    feature_count += before.ends_with("\"type\"") ? 1 : 0;
  }
  return feature_count;
}

void collect_feature_nodes(const YamlNode& node, std::vector<const YamlNode*>& features, uint32_t& crs) {
  const YamlNode* list = node.kind == YamlNode::Kind::kSequence ? &node : node.find_value("features");
  if (list == nullptr) return features.push_back(&node);
  merge_geojson_crs(crs, node);
  for (const YamlNode* item : list->children) collect_feature_nodes(*item, features, crs);
}

/// Calls `visit(name, value)` for each property of `feature`.
template <typename Visitor>
void visit_properties(const YamlNode& feature, const Visitor& visit) {
  const YamlNode* properties = feature.find_value("properties");
  if (properties == nullptr || properties->kind != YamlNode::Kind::kMapping) return;
  for (size_t index = 0; index < properties->children.size(); index += 2)
    visit(properties->children[index]->text, *properties->children[index + 1]);
}

/// The property `name`; if `feature` has none, one whose name differs in letter case.
std::string read_property(const YamlNode& feature, const std::string& name) {
  const YamlNode* match = nullptr;
  visit_properties(feature, [&](const std::string& key, const YamlNode& value) {
    if (key == name || (match == nullptr && key.size() == name.size() &&
                        convert_to_lower_case(key) == convert_to_lower_case(name)))
      match = &value;
  });
  if (match == nullptr || match->kind == YamlNode::Kind::kNull) return "";
  if (match->kind == YamlNode::Kind::kScalar) return match->text;
  throw LineError(match->line, "the property {} is {}; expected a number or a string", quote_text(name),
                  match->describe_value());
}

}  // namespace

FeatureFile read_geojson_features(std::string_view contents, const FeatureRequest& request) {
  std::string text = decode_geometry_text(contents);
  if (!starts_with_json(text)) {
    throw LineError(1, "expected GeoJSON, a GeoPackage (.gpkg) or a shapefile (.shp), found {}",
                    text.empty() ? "an empty file" : quote_text(text));
  }
  check_feature_count(count_text_features(text), request);
  check_vertex_limit(count_text_vertices(text), 1);
  const std::unique_ptr<YamlDocument> document = parse_json_sequence(std::move(text));
  FeatureFile file;
  std::vector<const YamlNode*> nodes;
  collect_feature_nodes(document->get_root(), nodes, file.crs);
  check_feature_count(nodes.size(), request);
  std::set<std::string> name_set;
  for (const YamlNode* node : nodes) {
    Feature& feature = file.features.emplace_back(Feature{.geometry = parse_geojson(*node)});
    feature.number = file.features.size();
    merge_crs(file.crs, feature.geometry.crs, node->line);
    visit_properties(*node, [&](const std::string& name, const YamlNode&) { name_set.insert(name); });
    for (const std::string& name : request.attributes) feature.values.push_back(read_property(*node, name));
  }
  if (nodes.empty()) return file;
  const std::vector<std::string> names(name_set.begin(), name_set.end());
  for (const std::string& name : request.attributes) find_name_index(names, name, "attribute");
  return file;
}

}  // namespace throng
