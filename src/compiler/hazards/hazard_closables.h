#pragma once

#include <array>
#include <map>
#include <vector>

#include "scenario/scenario_limits.h"
#include "world/hazards.h"

namespace throng {

/// The least delay of each blocking hazard over some cells.
struct BlockingDelays : std::array<Tick, kMaxHazardCount> {
  BlockingDelays() { fill(kNoTick); }

  void add_delay(size_t hazard, Tick delay) { (*this)[hazard] = std::min((*this)[hazard], delay); }

  void add_delays(const BlockingDelays& other) {
    for (size_t hazard = 0; hazard < size(); ++hazard) add_delay(hazard, other[hazard]);
  }
};

/// Numbers the distinct BlockingDelays as HazardClosables.
class HazardClosableTable {
 public:
  HazardClosableTable(const Hazards& hazards, uint32_t first_closable)
      : hazard_count_(hazards.records.size()), section_({first_closable}) {}

  /// kNoIndex if no hazard arrives.
  uint32_t add_closable(const BlockingDelays& delays) {
    if (delays == BlockingDelays()) return kNoIndex;
    const auto [entry, is_new] = closables_.emplace(delays, section_[0] + closables_.size());
    if (is_new) section_.insert(section_.end(), delays.begin(), delays.begin() + hazard_count_);
    return entry->second;
  }

  void write_section(std::string_view name, WorldFileWriter& writer) const {
    writer.add_section(name, section_);
  }

 private:
  ptrdiff_t hazard_count_;
  std::vector<uint32_t> section_;
  std::map<BlockingDelays, uint32_t> closables_;
};

}  // namespace throng
