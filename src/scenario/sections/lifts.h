#pragma once

#include "scenario/sections/section_parser.h"

namespace throng {

/// Reads the keys that only a lift has, and adds it and its landing zone to the scenario. `connector` has its
/// other keys, which are all valid if `has_valid_ends`.
void read_lift(SectionParser& parser, MappingReader& reader, const ConnectorSpec& connector,
               bool has_valid_ends);

}  // namespace throng
