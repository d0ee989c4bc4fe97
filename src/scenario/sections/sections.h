#pragma once

#include <array>

#include "scenario/sections/section_parser.h"

// Each function reads one top-level key of `root` into `parser.scenario`, and has a file of its own.

namespace throng {

void read_levels(SectionParser& parser, MappingReader& root);
void read_connectors(SectionParser& parser, MappingReader& root);
void read_crossings(SectionParser& parser, MappingReader& root);
void read_doors(SectionParser& parser, MappingReader& root);
void read_exits(SectionParser& parser, MappingReader& root);
void read_zones(SectionParser& parser, MappingReader& root);
void read_profiles(SectionParser& parser, MappingReader& root);
void read_groups(SectionParser& parser, MappingReader& root);
void read_sources(SectionParser& parser, MappingReader& root);
void read_roads(SectionParser& parser, MappingReader& root);
void read_junctions(SectionParser& parser, MappingReader& root);
void read_turn_restrictions(SectionParser& parser, MappingReader& root);
void read_vehicles(SectionParser& parser, MappingReader& root);
void read_events(SectionParser& parser, MappingReader& root);

/// In an order in which each section references only earlier ones.
inline constexpr std::array kSectionReaders = {
    read_levels,    read_connectors,        read_crossings, read_doors,   read_exits,
    read_zones,     read_profiles,          read_groups,    read_sources, read_roads,
    read_junctions, read_turn_restrictions, read_vehicles,  read_events,
};

}  // namespace throng
