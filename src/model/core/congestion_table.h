#pragma once

#include <memory>

#include "base/types.h"
#include "model/core/run_rules.h"

namespace throng {

/// All that a step knows of the world beyond its neighbours. It is a function of the run's definition and of
/// the table's bytes; what it computes on demand is a thread-safe cache.
struct CongestionTable {
  /// What Subsystem::load_section of `Type` returned.
  template <typename Type>
  const typename Type::Table& get_section() const {
    return *static_cast<const typename Type::Table*>(sections.get(Type::kId).get());
  }

  /// It is in force from this tick up to the next table's.
  Tick first_tick = 0;
  /// Under the run's events and those of Subsystem::list_section_events.
  std::shared_ptr<const Router> router;
  BySubsystem<std::shared_ptr<const void>> sections;
};

/// Model::encode_congestion_table.
Bytes encode_table_sections(const RunRules& rules, uint32_t index, KeyedSums sums, ByteSpan previous_bytes);

/// Model::load_congestion_table.
CongestionTable load_table_sections(const RunRules& rules, Tick first_tick, ByteSpan bytes,
                                    const CongestionTable* recent_table, ThreadPool& pool);

}  // namespace throng
