#pragma once

#include "scenario/yaml_document.h"

namespace throng {

/// Appends the nodes of `text` to `nodes`. Returns the root, or null if `text` is not JSON. Throws LineError
/// if it is nested too deeply.
const YamlNode* build_json_tree(std::string_view text, std::deque<YamlNode>& nodes);

}  // namespace throng
