#include "scenario/scenario_document.h"

#include <algorithm>
#include <map>
#include <set>
#include <unordered_map>

#include "scenario/geometry_reader.h"
#include "scenario/geometry_text.h"
#include "scenario/input_file.h"
#include "scenario/scenario_limits.h"
#include "scenario/sections/section_parser.h"
#include "scenario/text.h"

namespace throng {
namespace {

/// Null if `key` is absent or has no value.
const YamlNode* find_given_value(const YamlNode& mapping, std::string_view key) {
  const YamlNode* value = mapping.find_value(key);
  return value != nullptr && value->kind != YamlNode::Kind::kNull ? value : nullptr;
}

void check_root_kind(const YamlNode& root, std::string_view subject) {
  if (root.kind != YamlNode::Kind::kMapping) {
    throw LineError(root.line, "{}: expected a mapping of keys to values, found {}", subject,
                    root.describe_value());
  }
}

bool is_object_list(const YamlNode& node) {
  return node.kind == YamlNode::Kind::kSequence && !node.children.empty() &&
         find_given_value(*node.children[0], "id") != nullptr;
}

/// Makes the value of each key `file` of `nodes` relative to the parent of `directory`.
void prefix_file_names(std::deque<YamlNode>& nodes, const std::filesystem::path& directory) {
  std::set<const YamlNode*> names;
  for (const YamlNode& node : nodes) names.insert(find_given_value(node, "file"));
  for (YamlNode& node : nodes) {
    if (node.kind == YamlNode::Kind::kScalar && names.contains(&node)) node.text = directory / node.text;
  }
}

}  // namespace

const YamlNode& ScenarioDocument::load_root(const std::string& text, const std::filesystem::path& path) {
  directory_ = path.parent_path();
  const YamlNode& root = parse_file(text, {});
  if (root.kind == YamlNode::Kind::kNull) throw LineError(1, "the scenario is empty");
  return *merge_base(root, {}, 0);
}

const YamlNode& ScenarioDocument::apply_patch(const YamlNode& root, const YamlNode& variant) {
  const YamlNode* result = remove_objects(root, find_given_value(variant, "remove"));
  if (const YamlNode* patch = find_given_value(variant, "patch")) {
    if (const YamlNode* name = find_given_value(*patch, "file");
        name != nullptr && patch->children.size() == 2)
      patch = &include_file(*name, {}, 1);
    check_root_kind(*patch, "patch");
    // Runs are paired by their seed.
    for (const char* key : {"base", "remove", "seed", "variants"}) {
      if (const YamlNode* value = patch->find_value(key))
        throw LineError(value->line, "a patch cannot have the key '{}'", key);
    }
    result = &merge_mappings(*result, *patch);
  }
  YamlNode& patched = copy_without_keys(*result, {"variants"});
  patched.children.push_back(
      &merged_nodes_.emplace_back(YamlNode{.kind = YamlNode::Kind::kScalar, .text = "variants"}));
  patched.children.push_back(&merged_nodes_.emplace_back(YamlNode{
      .kind = YamlNode::Kind::kSequence, .children = {&copy_without_keys(variant, {"patch", "remove"})}}));
  return patched;
}

const YamlNode& ScenarioDocument::parse_file(const std::string& text,
                                             const std::filesystem::path& relative_directory) {
  const uint32_t line_offset = line_count_;
  // YAML also ends a line at a carriage return, and at three characters beyond ASCII.
  line_count_ += 2 + std::ranges::count_if(text, [](unsigned char byte) {
                   return byte == '\n' || byte == '\r' || byte >= 0xC2;
                 });
  file_hashes_.push_back(hash_bytes(view_as_bytes(text)));
  try {
    check_vertex_limit(count_text_vertices(text), 1);
    documents_.emplace_back(text);
  } catch (const LineError& error) {
    throw LineError(line_offset + error.get_line(), "{}", error.what());
  }
  std::deque<YamlNode>& nodes = documents_.back().get_nodes();
  for (YamlNode& node : nodes) node.line += line_offset;
  if (!relative_directory.empty()) prefix_file_names(nodes, relative_directory);
  return documents_.back().get_root();
}

const YamlNode& ScenarioDocument::include_file(const YamlNode& name,
                                               const std::filesystem::path& relative_directory,
                                               size_t depth) {
  const std::filesystem::path relative_path = relative_directory / parse_text(name);
  if (depth > kMaxScenarioBaseDepth) {
    throw LineError(name.line, "base: the files form a cycle, or a chain of more than {}",
                    kMaxScenarioBaseDepth);
  }
  std::string text;
  try {
    text = read_input_file(directory_ / relative_path);
  } catch (const InputError& error) {
    throw LineError(name.line, "{}", error.what());
  }
  included_files_.files.push_back({directory_ / relative_path, line_count_});
  const YamlNode& root = parse_file(text, relative_path.parent_path());
  check_root_kind(root, "an included file");
  return *merge_base(root, relative_path.parent_path(), depth);
}

const YamlNode* ScenarioDocument::merge_base(const YamlNode& root,
                                             const std::filesystem::path& relative_directory, size_t depth) {
  const YamlNode* name = find_given_value(root, "base");
  if (name == nullptr) return &root;
  if (name->kind != YamlNode::Kind::kScalar)
    throw LineError(name->line, "base: expected the path of a scenario, found {}", name->describe_value());
  const YamlNode& base = include_file(*name, relative_directory, depth + 1);
  return &merge_mappings(*remove_objects(base, find_given_value(root, "remove")),
                         copy_without_keys(root, {"base", "remove"}));
}

const YamlNode& ScenarioDocument::merge_mappings(const YamlNode& base, const YamlNode& patch) {
  // Duplicate and unknown keys of either stay, so that the parser reports them.
  YamlNode& merged = merged_nodes_.emplace_back(patch);
  std::unordered_map<std::string_view, size_t> value_indices;
  for (size_t index = 0; index < patch.children.size(); index += 2)
    value_indices.emplace(patch.children[index]->text, index + 1);
  for (size_t index = 0; index < base.children.size(); index += 2) {
    if (const auto entry = value_indices.find(base.children[index]->text); entry != value_indices.end()) {
      merged.children[entry->second] =
          merge_values(*base.children[index + 1], *patch.children[entry->second]);
    } else {
      merged.children.insert(merged.children.end(), {base.children[index], base.children[index + 1]});
    }
  }
  return merged;
}

const YamlNode* ScenarioDocument::merge_values(const YamlNode& base, const YamlNode& patch) {
  if (!is_object_list(base) || !is_object_list(patch)) return &patch;
  YamlNode& merged = merged_nodes_.emplace_back(base);
  std::unordered_map<std::string_view, size_t> indices;
  for (size_t index = 0; index < base.children.size(); ++index) {
    if (const YamlNode* id = find_given_value(*base.children[index], "id")) indices.emplace(id->text, index);
  }
  for (const YamlNode* object : patch.children) {
    const YamlNode* id = find_given_value(*object, "id");
    // A second entry with the same ID is appended, and so is reported as a duplicate.
    if (const auto entry = id == nullptr ? decltype(indices)::node_type() : indices.extract(id->text)) {
      merged.children[entry.mapped()] = &merge_mappings(*base.children[entry.mapped()], *object);
    } else {
      merged.children.push_back(object);
    }
  }
  return &merged;
}

const YamlNode* ScenarioDocument::remove_objects(const YamlNode& root, const YamlNode* ids) {
  if (ids == nullptr) return &root;
  std::map<std::string_view, const YamlNode*> listed_ids;
  visit_items(*ids, kMaxScenarioSectionSize, [&](const YamlNode& id) { listed_ids[parse_text(id)] = &id; });
  std::map<std::string_view, const YamlNode*> missing_ids = listed_ids;
  std::vector<std::string_view> known_ids;
  const auto is_removed = [&](const YamlNode* entry) {
    if (const YamlNode* id = find_given_value(*entry, "id")) {
      known_ids.push_back(id->text);
      missing_ids.erase(id->text);
      return listed_ids.contains(id->text);
    }
    return std::ranges::any_of(kEventKeys, [&](std::string_view key) {
      const YamlNode* target = find_given_value(*entry, key);
      return target != nullptr && listed_ids.contains(target->text);
    });
  };
  YamlNode& result = merged_nodes_.emplace_back(root);
  for (const YamlNode*& section : result.children) {
    if (section->kind != YamlNode::Kind::kSequence) continue;
    YamlNode& remaining = merged_nodes_.emplace_back(*section);
    std::erase_if(remaining.children, is_removed);
    section = &remaining;
  }
  if (missing_ids.empty()) return &result;
  const YamlNode& id = *missing_ids.begin()->second;
  throw LineError(id.line, "remove: no object has the ID {}{}", id.describe_value(),
                  suggest_spelling(id.text, known_ids));
}

YamlNode& ScenarioDocument::copy_without_keys(const YamlNode& mapping,
                                              std::initializer_list<std::string_view> keys) {
  YamlNode& copy =
      merged_nodes_.emplace_back(YamlNode{.kind = YamlNode::Kind::kMapping, .line = mapping.line});
  for (size_t index = 0; index < mapping.children.size(); index += 2) {
    if (std::ranges::find(keys, mapping.children[index]->text) == keys.end())
      copy.children.insert(copy.children.end(), {mapping.children[index], mapping.children[index + 1]});
  }
  return copy;
}

}  // namespace throng
