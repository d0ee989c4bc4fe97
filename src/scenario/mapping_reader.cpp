#include "scenario/mapping_reader.h"

#include <algorithm>
#include <unordered_map>

#include "scenario/text.h"

namespace throng {
namespace {

constexpr size_t kMaxErrorCount = 100;

}  // namespace

void ErrorList::add_error(uint32_t line, std::string message) {
  errors_.emplace_back(line, std::move(message));
  if (errors_.size() == kMaxErrorCount) throw_if_any();
}

void ErrorList::throw_if_any() {
  if (errors_.empty()) return;
  std::ranges::stable_sort(errors_, {}, &std::pair<uint32_t, std::string>::first);
  std::vector<std::string> lines;
  for (const auto& [line, message] : errors_) {
    lines.push_back(fmt::format("{}:{}: {}", path_.string(), line, message));
  }
  if (errors_.size() == kMaxErrorCount)
    lines.push_back(fmt::format("stopped after {} errors", kMaxErrorCount));
  throw InputError("{}", fmt::join(lines, "\n"));
}

bool MappingReader::read_mapping(ErrorList& errors, const YamlNode& node, std::string prefix,
                                 const Body& body) {
  const size_t error_count = errors.get_error_count();
  MappingReader reader(errors, node, std::move(prefix));
  if (node.kind == YamlNode::Kind::kMapping) {
    body(reader);
    reader.check_keys();
  } else {
    reader.add_error(fmt::format("expected a mapping of keys to values, found {}", node.describe_value()));
  }
  return errors.get_error_count() == error_count;
}

bool MappingReader::read_nested(const YamlNode& node, const Body& body) {
  return read_mapping(errors_, node, get_value_prefix(), body);
}

bool MappingReader::read_optional(std::string_view key, const ValueParser& parse) {
  valid_keys_.push_back(key);
  if (!has_value(key)) return false;
  const size_t error_count = errors_.get_error_count();
  try {
    parse(*node_.find_value(key));
  } catch (const LineError& error) {
    errors_.add_error(error.get_line(), get_value_prefix() + error.what());
  }
  return errors_.get_error_count() == error_count;
}

bool MappingReader::read_required(std::string_view key, const ValueParser& parse) {
  if (!has_value(key)) add_error(fmt::format("the required key '{}' is missing or has no value", key));
  return read_optional(key, parse);
}

bool MappingReader::has_value(std::string_view key) const {
  const YamlNode* value = node_.find_value(key);
  return value != nullptr && value->kind != YamlNode::Kind::kNull;
}

void MappingReader::add_error(std::string_view message) {
  errors_.add_error(node_.line, prefix_ + std::string(message));
}

std::string MappingReader::get_value_prefix() const {
  return fmt::format("{}{}: ", prefix_, valid_keys_.back());
}

void MappingReader::check_keys() {
  std::unordered_map<std::string_view, uint32_t> key_lines;
  for (size_t i = 0; i < node_.children.size(); i += 2) {
    const YamlNode& key = *node_.children[i];
    const auto [first, is_new] = key_lines.emplace(key.text, key.line);
    if (std::ranges::find(valid_keys_, key.text) == valid_keys_.end()) {
      std::string hint = suggest_spelling(key.text, valid_keys_);
      if (hint.empty()) hint = fmt::format("; valid keys: {}", fmt::join(valid_keys_, ", "));
      errors_.add_error(key.line, fmt::format("{}unknown key {}{}", prefix_, key.describe_value(), hint));
    } else if (!is_new) {
      errors_.add_error(
          key.line, fmt::format("{}duplicate key '{}', first on line {}", prefix_, key.text, first->second));
    }
  }
}

}  // namespace throng
