#pragma once

#include "scenario/sections/section_parser.h"

namespace throng {

/// Reads the mapping `census` into `census`, and assigns its rows to the scenario's evacuation zones.
void read_census(SectionParser& parser, MappingReader& reader, CensusSpec& census);

}  // namespace throng
