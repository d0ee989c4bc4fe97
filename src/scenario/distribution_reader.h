#pragma once

#include "scenario/mapping_reader.h"
#include "scenario/scenario.h"
#include "scenario/scenario_limits.h"

namespace throng {

/// Parses the VALUE `node` of the key that `parent` is reading; the result's bounds lie in `range`.
/// Throws LineError or records its faults in `parent`.
Distribution read_distribution(MappingReader& parent, const YamlNode& node, const ValueRange& range);

}  // namespace throng
