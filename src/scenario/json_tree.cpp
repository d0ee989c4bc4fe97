#include "scenario/json_tree.h"

#include <nlohmann/json.hpp>
#include <sstream>

namespace throng {
namespace {

/// Builds nodes from the events of the JSON parser.
class JsonTreeBuilder final : public nlohmann::json_sax<nlohmann::json> {
 public:
  JsonTreeBuilder(std::string_view text, std::deque<YamlNode>& nodes)
      : text_(text), stream_(std::string(text)), nodes_(nodes) {}

  const YamlNode* build_root() {
    return nlohmann::json::sax_parse(stream_, this) ? document_.children.at(0) : nullptr;
  }

  bool null() override { return add_node(Kind::kNull, "null"); }
  bool boolean(bool value) override { return add_node(Kind::kScalar, fmt::to_string(value)); }
  bool number_integer(int64_t value) override { return add_node(Kind::kScalar, fmt::to_string(value)); }
  bool number_unsigned(uint64_t value) override { return add_node(Kind::kScalar, fmt::to_string(value)); }
  bool number_float(double /*value*/, const std::string& text) override {
    return add_node(Kind::kScalar, text);
  }
  bool string(std::string& text) override { return add_node(Kind::kScalar, text, true); }
  bool key(std::string& text) override { return add_node(Kind::kScalar, text); }
  bool binary(binary_t& /*value*/) override { return false; }
  bool start_object(size_t /*size*/) override { return open_node(Kind::kMapping); }
  bool start_array(size_t /*size*/) override { return open_node(Kind::kSequence); }
  bool end_object() override { return close_node(); }
  bool end_array() override { return close_node(); }
  bool parse_error(size_t /*offset*/, const std::string& /*token*/,
                   const nlohmann::json::exception& /*error*/) override {
    return false;
  }

 private:
  using Kind = YamlNode::Kind;

  bool add_node(Kind kind, std::string_view text, bool is_string = false) {
    // The parser has read the token, which lies in one line, and at most one further character.
    const auto offset = static_cast<size_t>(stream_.rdbuf()->pubseekoff(0, std::ios::cur, std::ios::in)) - 1;
    line_ += std::count(text_.begin() + counted_size_, text_.begin() + offset, '\n');
    counted_size_ = offset;
    parents_.back()->children.push_back(
        &nodes_.emplace_back(YamlNode{kind, is_string, line_, std::string(text)}));
    return true;
  }

  bool open_node(Kind kind) {
    add_node(kind, "");
    check_nesting_depth(parents_.size() - 1, line_);
    parents_.push_back(&nodes_.back());
    return true;
  }

  bool close_node() {
    parents_.pop_back();
    return true;
  }

  std::string_view text_;
  std::istringstream stream_;
  std::deque<YamlNode>& nodes_;
  /// The parent of the root.
  YamlNode document_;
  std::vector<YamlNode*> parents_ = {&document_};
  /// The line of text_[counted_size_].
  uint32_t line_ = 1;
  size_t counted_size_ = 0;
};

}  // namespace

const YamlNode* build_json_tree(std::string_view text, std::deque<YamlNode>& nodes) {
  // The parser would take a null character for the end of the text.
  return text.find('\0') == std::string_view::npos ? JsonTreeBuilder(text, nodes).build_root() : nullptr;
}

}  // namespace throng
