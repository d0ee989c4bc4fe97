#include "scenario/yaml_document.h"

#include <yaml.h>

#include <algorithm>
#include <charconv>
#include <unordered_map>
#include <unordered_set>

#include "base/bytes.h"
#include "scenario/json_tree.h"
#include "scenario/text.h"

namespace throng {
namespace {

/// Bound on the nodes and scalar bytes that aliases stand for.
constexpr size_t kMaxAliasedSize = 200'000'000;

/// The code unit of the \u escape at `offset`, or 0.
uint32_t read_escape(std::string_view text, size_t offset) {
  uint32_t unit = 0;
  if (offset + 6 <= text.size() && text.substr(offset, 2) == "\\u") {
    std::from_chars(text.data() + offset + 2, text.data() + offset + 6, unit, 16);
  }
  return unit;
}

/// Replaces each escape of a lone surrogate, which JSON's grammar allows and its parser refuses, by U+FFFD.
std::string replace_lone_surrogates(std::string text) {
  for (size_t offset = text.find('\\'); offset != std::string::npos; offset = text.find('\\', offset + 2)) {
    const uint32_t index = read_escape(text, offset) - 0xD800;
    if (index < 0x400 && read_escape(text, offset + 6) - 0xDC00 < 0x400) {
      offset += 6;
    } else if (index < 0x800) {
      text.replace(offset + 2, 4, "FFFD");
    }
  }
  return text;
}

/// Rewrites JSON's surrogate pairs, which libyaml refuses, as \U escapes.
std::string join_surrogate_pairs(std::string_view text) {
  std::string result;
  size_t copied_size = 0;
  for (size_t offset = text.find('\\'); offset != std::string_view::npos;
       offset = text.find('\\', offset + 2)) {
    const uint32_t high = read_escape(text, offset) - 0xD800;
    const uint32_t low = read_escape(text, offset + 6) - 0xDC00;
    if (high >= 0x400 || low >= 0x400) continue;
    result += text.substr(copied_size, offset - copied_size);
    result += fmt::format("\\U{:08X}", 0x10000 + (high << 10) + low);
    copied_size = offset + 12;
  }
  return result += text.substr(copied_size);
}

/// Replaces each `<<` entry of `mapping` by those entries of its value that `mapping` lacks.
void resolve_merge_keys(YamlNode& mapping) {
  if (mapping.find_value("<<") == nullptr) return;
  std::vector<const YamlNode*> sources;
  std::unordered_set<std::string_view> keys;
  const std::vector<const YamlNode*> entries = std::exchange(mapping.children, {});
  for (size_t i = 0; i < entries.size(); i += 2) {
    const YamlNode* value = entries[i + 1];
    if (entries[i]->text != "<<") {
      keys.insert(entries[i]->text);
      mapping.children.insert(mapping.children.end(), {entries[i], value});
    } else if (value->kind == YamlNode::Kind::kSequence) {
      sources.insert(sources.end(), value->children.begin(), value->children.end());
    } else {
      sources.push_back(value);
    }
  }
  for (const YamlNode* source : sources) {
    if (source->kind != YamlNode::Kind::kMapping) {
      throw LineError(source->line, "'<<' expects a mapping, found {}", source->describe_value());
    }
    for (size_t i = 0; i < source->children.size(); i += 2) {
      if (!keys.insert(source->children[i]->text).second) continue;
      mapping.children.insert(mapping.children.end(), {source->children[i], source->children[i + 1]});
    }
  }
}

/// `index` counts from 0.
std::string_view get_text_line(std::string_view text, size_t index) {
  for (; index > 0 && !text.empty(); --index)
    text.remove_prefix(std::min(text.find('\n'), text.size() - 1) + 1);
  return text.substr(0, text.find_first_of("\r\n"));
}

/// Names a cause of a syntax error that is hard to see. libyaml may notice it only in the next line.
std::string_view find_syntax_hint(std::string_view text, size_t line_index) {
  for (const size_t index : {line_index, std::max<size_t>(line_index, 1) - 1}) {
    const std::string_view line = get_text_line(text, index);
    const size_t indent = std::min(line.find_first_not_of(" \t"), line.size());
    if (line.find("\u00A0") != std::string_view::npos) return "; replace the no-break space by a space";
    if (line.substr(indent).starts_with("//")) return "; comments start with #";
    if (line.find('\t') < indent) return "; indent with spaces, not tabs";
  }
  return "";
}

/// Builds nodes from libyaml's events.
class TreeBuilder {
 public:
  TreeBuilder(std::string_view text, std::string_view format, std::deque<YamlNode>& nodes)
      : text_(text), format_(format), nodes_(nodes) {
    if (yaml_parser_initialize(&parser_) == 0) throw std::bad_alloc();
    yaml_parser_set_input_string(&parser_, view_as_bytes(text).data(), text.size());
  }
  TreeBuilder(const TreeBuilder&) = delete;
  ~TreeBuilder() {
    yaml_event_delete(&event_);
    yaml_parser_delete(&parser_);
  }

  const YamlNode* build_root() {
    const YamlNode* root = &nodes_.emplace_back();
    while (read_event() != YAML_STREAM_END_EVENT) {
      if (event_.type != YAML_DOCUMENT_START_EVENT) continue;
      read_event();
      const YamlNode* node = build_node(0);
      if (node->kind == YamlNode::Kind::kNull) continue;
      if (root->kind != YamlNode::Kind::kNull)
        throw LineError(node->line, "a second YAML document starts here");
      root = node;
    }
    return root;
  }

 private:
  struct Anchor {
    const YamlNode* node = nullptr;
    size_t expanded_size = 0;
  };

  static const char* view_as_string(const yaml_char_t* text) { return reinterpret_cast<const char*>(text); }

  yaml_event_type_t read_event() {
    yaml_event_delete(&event_);
    if (yaml_parser_parse(&parser_, &event_) != 0) return event_.type;
    if (parser_.error == YAML_MEMORY_ERROR) throw std::bad_alloc();
    if (parser_.error == YAML_READER_ERROR) {
      throw LineError(1 + std::ranges::count(text_.substr(0, parser_.problem_offset), '\n'),
                      "{}; save the file as UTF-8 text", parser_.problem);
    }
    const yaml_mark_t& mark = parser_.problem_mark;
    const std::string_view line = get_text_line(text_, mark.line);
    const std::string context =
        parser_.context == nullptr
            ? ""
            : fmt::format(" ({} from line {})", parser_.context, parser_.context_mark.line + 1);
    throw LineError(mark.line + 1, "invalid {} in column {} of {}: {}{}{}", format_, mark.column + 1,
                    quote_text(line), parser_.problem, context, find_syntax_hint(text_, mark.line));
  }

  const YamlNode* resolve_alias(uint32_t line) {
    const char* name = view_as_string(event_.data.alias.anchor);
    const auto anchor = anchors_.find(name);
    if (anchor == anchors_.end()) throw LineError(line, "alias {} has no anchor before it", quote_text(name));
    expanded_size_ += anchor->second.expanded_size;
    aliased_size_ += anchor->second.expanded_size;
    if (aliased_size_ > kMaxAliasedSize) {
      throw LineError(line, "aliases expand to more than the limit of {} bytes", kMaxAliasedSize);
    }
    return anchor->second.node;
  }

  void read_scalar(YamlNode& node) {
    node.text.assign(view_as_string(event_.data.scalar.value), event_.data.scalar.length);
    const bool is_null = node.text.empty() || node.text == "~" || node.text == "null";
    const bool is_plain = event_.data.scalar.style == YAML_PLAIN_SCALAR_STYLE;
    // JSON with a trailing comma or single quotes is parsed as YAML.
    node.is_json_string = !is_plain;
    node.kind = is_null && is_plain ? YamlNode::Kind::kNull : YamlNode::Kind::kScalar;
    expanded_size_ += node.text.size();
  }

  /// Consumes the node that starts at the current event.
  const YamlNode* build_node(int depth) {
    const auto line = static_cast<uint32_t>(event_.start_mark.line + 1);
    if (event_.type == YAML_ALIAS_EVENT) return resolve_alias(line);
    check_nesting_depth(depth, line);
    // Scalar, sequence and mapping events all start with their anchor.
    const yaml_char_t* anchor = event_.data.scalar.anchor;
    const std::string anchor_name = anchor == nullptr ? "" : view_as_string(anchor);
    const size_t start_size = expanded_size_++;
    YamlNode& node = nodes_.emplace_back();
    node.line = line;
    if (event_.type == YAML_SCALAR_EVENT) {
      read_scalar(node);
    } else {
      const bool is_mapping = event_.type == YAML_MAPPING_START_EVENT;
      node.kind = is_mapping ? YamlNode::Kind::kMapping : YamlNode::Kind::kSequence;
      node.children.reserve(2);
      while (read_event() != (is_mapping ? YAML_MAPPING_END_EVENT : YAML_SEQUENCE_END_EVENT)) {
        node.children.push_back(build_node(depth + 1));
      }
      resolve_merge_keys(node);
    }
    if (!anchor_name.empty()) anchors_[anchor_name] = {&node, expanded_size_ - start_size};
    return &node;
  }

  std::string_view text_;
  std::string_view format_;
  std::deque<YamlNode>& nodes_;
  yaml_parser_t parser_{};
  yaml_event_t event_{};
  std::unordered_map<std::string, Anchor> anchors_;
  size_t expanded_size_ = 0;
  size_t aliased_size_ = 0;
};

}  // namespace

void check_nesting_depth(size_t depth, uint32_t line) {
  constexpr size_t kMaxDepth = 40;
  if (depth > kMaxDepth) throw LineError(line, "nesting is deeper than the limit of {}", kMaxDepth);
}

const YamlNode* YamlNode::find_value(std::string_view key) const {
  for (size_t i = 0; kind == Kind::kMapping && i < children.size(); i += 2) {
    if (children[i]->text == key) return children[i + 1];
  }
  return nullptr;
}

std::string YamlNode::describe_value() const {
  if (kind == Kind::kScalar) return quote_text(text);
  if (kind == Kind::kSequence) return fmt::format("a list of length {}", children.size());
  return kind == Kind::kMapping ? "a mapping" : "no value";
}

YamlDocument::YamlDocument(std::string_view text, std::string_view format) {
  // libyaml refuses some valid JSON, such as a key of over 1,024 bytes or a string with U+007F.
  root_ = build_json_tree(replace_lone_surrogates(std::string(text)), nodes_);
  if (root_ != nullptr) return;
  nodes_.clear();
  const std::string converted = join_surrogate_pairs(text);
  root_ = TreeBuilder(converted, format, nodes_).build_root();
}

}  // namespace throng
