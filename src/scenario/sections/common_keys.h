#pragma once

#include <optional>

#include "scenario/sections/section_parser.h"

// Readers of the keys that several sections have.

namespace throng {

void read_flow_limit(MappingReader& reader, std::optional<double>& limit);

/// `level` and `area`.
void read_area(SectionParser& parser, MappingReader& reader, AreaSpec& spec);

void read_count(MappingReader& reader, uint32_t& count);

/// `start` and `end`.
void read_period(MappingReader& reader, Tick& start, Tick& end);

/// The keys that groups and sources share: `profile`, `via` and `exits`. Counts the cohort.
void read_behavior(SectionParser& parser, MappingReader& reader, CohortSpec& cohort);

/// `exits`, sorted and distinct.
void read_exit_set(SectionParser& parser, MappingReader& reader, std::vector<uint32_t>& exits);

/// The optional list `key` of road IDs, in file order.
void read_road_list(SectionParser& parser, MappingReader& reader, std::string_view key,
                    std::vector<uint32_t>& roads, size_t max_size = kMaxScenarioSectionSize);

/// `area` and `count`.
void read_population(SectionParser& parser, MappingReader& reader, CohortSpec& cohort);

}  // namespace throng
