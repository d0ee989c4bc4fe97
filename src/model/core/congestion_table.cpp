#include "model/core/congestion_table.h"

#include <algorithm>
#include <optional>

// The bytes of a table are those of each section, after their size. Empty bytes have empty sections.

namespace throng {
namespace {

BySubsystem<ByteSpan> split_sections(ByteSpan bytes) {
  BySubsystem<ByteSpan> sections{};
  ByteReader reader(bytes);
  if (bytes.empty()) return sections;
  for (ByteSpan& section : sections) section = reader.read_bytes(reader.read_varint());
  return sections;
}

Bytes join_sections(const BySubsystem<Bytes>& sections) {
  Bytes bytes;
  if (std::ranges::all_of(sections, &Bytes::empty)) return bytes;
  for (const Bytes& section : sections) {
    append_varint(bytes, section.size());
    append_bytes(bytes, section);
  }
  return bytes;
}

/// The sums of each section, sorted, with the section removed from their keys.
BySubsystem<std::vector<KeyedSums::Entry>> split_sums(KeyedSums& sums) {
  BySubsystem<std::vector<KeyedSums::Entry>> sections;
  for (const auto& [key, sum] : sums.combine_terms()) {
    const uint64_t section = key >> kSectionKeyBitCount;
    if (section >= sections.size()) throw CorruptDataError("congestion key {:#x} has no section", key);
    sections[section].push_back({key - (section << kSectionKeyBitCount), sum});
  }
  return sections;
}

std::shared_ptr<const Router> make_table_router(const RunRules& rules,
                                                const BySubsystem<ByteSpan>& sections) {
  std::optional<RunDefinition> definition;
  for (size_t id = 0; id < kSubsystemCount; ++id) {
    for (const Event& event : rules.subsystems[id]->list_section_events(sections[id])) {
      if (!definition) definition = rules.definition;
      definition->override_events(event);
    }
  }
  return definition ? std::make_shared<const Router>(*rules.router, *definition) : rules.router;
}

}  // namespace

Bytes encode_table_sections(const RunRules& rules, uint32_t index, KeyedSums sums, ByteSpan previous_bytes) {
  const auto section_sums = split_sums(sums);
  const auto previous_sections = split_sections(previous_bytes);
  const auto previous_router = make_table_router(rules, previous_sections);
  BySubsystem<Bytes> sections;
  for (size_t id = 0; id < kSubsystemCount; ++id) {
    sections[id] = rules.subsystems[id]->encode_section(
        {index, section_sums[id], previous_sections[id], *previous_router});
  }
  return join_sections(sections);
}

CongestionTable load_table_sections(const RunRules& rules, Tick first_tick, ByteSpan bytes,
                                    const CongestionTable* recent_table, ThreadPool& pool) {
  const auto sections = split_sections(bytes);
  CongestionTable table = {first_tick, make_table_router(rules, sections)};
  for (size_t id = 0; id < kSubsystemCount; ++id)
    table.sections[id] = rules.subsystems[id]->load_section({table, sections[id], recent_table, pool});
  return table;
}

}  // namespace throng
