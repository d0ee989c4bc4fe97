#include "model/core/congestion_table.h"

#include <algorithm>
#include <array>

#include "model/core/rules.h"

// The bytes of a table are those of each section, after their size. Empty bytes have empty sections.

namespace throng {
namespace {

template <typename Value>
struct BySection : std::array<Value, kCongestionSectionCount> {
  Value& get_section(CongestionSection section) { return (*this)[static_cast<size_t>(section)]; }
};

BySection<ByteSpan> split_sections(ByteSpan bytes) {
  BySection<ByteSpan> sections{};
  ByteReader reader(bytes);
  if (bytes.empty()) return sections;
  for (ByteSpan& section : sections) section = reader.read_bytes(reader.read_varint());
  return sections;
}

Bytes join_sections(const BySection<Bytes>& sections) {
  Bytes bytes;
  if (std::ranges::all_of(sections, &Bytes::empty)) return bytes;
  for (const Bytes& section : sections) {
    append_varint(bytes, section.size());
    append_bytes(bytes, section);
  }
  return bytes;
}

/// The sums of each section, sorted, with the section removed from their keys.
BySection<std::vector<KeyedSums::Entry>> split_sums(KeyedSums& sums) {
  BySection<std::vector<KeyedSums::Entry>> sections;
  for (const auto& [key, sum] : sums.combine_terms()) {
    const uint64_t section = key >> kSectionKeyBitCount;
    if (section >= sections.size()) throw CorruptDataError("congestion key {:#x} has no section", key);
    sections[section].push_back({key - (section << kSectionKeyBitCount), sum});
  }
  return sections;
}

std::shared_ptr<const Router> make_router(const RunRules& rules, ByteSpan exit_section) {
  if (exit_section.empty()) return rules.router;
  RunDefinition definition = rules.definition;
  for (const Event& event : rules.exit_capacities.parse_table(exit_section))
    definition.override_events(event);
  return std::make_shared<const Router>(*rules.router, definition);
}

}  // namespace

Bytes Model::encode_congestion_table(uint32_t index, KeyedSums sums, ByteSpan previous_bytes) const {
  auto section_sums = split_sums(sums);
  auto previous_sections = split_sections(previous_bytes);
  BySection<Bytes> sections;
  const ByteSpan previous_exits = previous_sections.get_section(CongestionSection::kExits);
  sections.get_section(CongestionSection::kExits) = rules_->exit_capacities.encode_table(
      index, section_sums.get_section(CongestionSection::kExits), previous_exits);
  sections.get_section(CongestionSection::kPedestrians) =
      make_router(*rules_, previous_exits)
          ->encode_table(index, section_sums.get_section(CongestionSection::kPedestrians),
                         previous_sections.get_section(CongestionSection::kPedestrians));
  sections.get_section(CongestionSection::kVehicles) =
      rules_->vehicles.encode_congestion(index, section_sums.get_section(CongestionSection::kVehicles),
                                         previous_sections.get_section(CongestionSection::kVehicles));
  sections.get_section(CongestionSection::kPermits) =
      PermitPools::encode_table(section_sums.get_section(CongestionSection::kPermits));
  return join_sections(sections);
}

CongestionTablePointer Model::load_congestion_table(Tick first_tick, ByteSpan bytes,
                                                    const CongestionTable* recent_table,
                                                    ThreadPool& pool) const {
  auto sections = split_sections(bytes);
  auto table = std::make_shared<CongestionTable>();
  table->first_tick = first_tick;
  table->router = make_router(*rules_, sections.get_section(CongestionSection::kExits));
  table->queues =
      table->router->load_table(first_tick, sections.get_section(CongestionSection::kPedestrians), pool);
  table->permit_pools = rules_->permit_pools.load_table(sections.get_section(CongestionSection::kPermits));
  table->vehicle_routes =
      rules_->vehicles.load_routes(first_tick, sections.get_section(CongestionSection::kVehicles),
                                   recent_table != nullptr ? recent_table->vehicle_routes : nullptr, pool);
  return table;
}

}  // namespace throng
