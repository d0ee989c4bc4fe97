#pragma once

#include <array>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string_view>
#include <tuple>
#include <vector>

#include "storage/history.h"
#include "world/catalog.h"

// The results of a run in persons, from its history alone (docs/households.md#results).

namespace throng {

inline constexpr std::array<uint32_t, 4> kClearancePercents = {50, 90, 95, 100};

/// By element of kClearancePercents; absent if that share is not cleared at the last tick.
using ClearanceTicks = std::array<std::optional<Tick>, kClearancePercents.size()>;

/// All cohorts, or some cohorts of households.
struct CohortSelection {
  std::vector<uint32_t> cohorts;
  bool is_all = false;
};

/// The cohorts of households in the evacuation zone `zone` with the mode `mode`. kNoIndex and "" match any,
/// and both together select all cohorts.
CohortSelection select_cohorts(const Catalog& catalog, uint32_t zone = kNoIndex, std::string_view mode = {});

/// The distinct modes of the households, in file order.
std::vector<std::string_view> list_modes(const Catalog& catalog);

/// The last four add up to the first.
struct PersonCounts {
  uint64_t person_count = 0;
  /// They have not appeared yet.
  uint64_t at_home_count = 0;
  uint64_t present_count = 0;
  uint64_t exited_count = 0;
  uint64_t caught_count = 0;
};

class PersonReport {
 public:
  explicit PersonReport(const Catalog& catalog);

  /// Adds the next tick.
  void add_summary(const TickSummary& summary);

  /// At the last tick.
  PersonCounts sum_counts(const CohortSelection& selection) const;

  /// The persons that are in the evacuation area or caught: at tick 0, and after each change.
  std::vector<std::pair<Tick, uint64_t>> list_uncleared_counts(const CohortSelection& selection) const;

  /// The ticks from which that count stays at or below the rest of each percentage of its initial value.
  ClearanceTicks find_clearance_ticks(const CohortSelection& selection) const;

  /// The persons that have left by `exit`.
  uint64_t get_exit_count(uint32_t exit) const { return exit_counts_[exit]; }

  /// For compute_cached_result.
  auto get_fields() { return std::tie(cohorts_, exit_counts_, other_birth_count_); }

 private:
  struct ClearedChange {
    Tick tick = 0;
    int32_t difference = 0;
  };

  /// In persons.
  struct CohortCounts {
    int64_t total = 0;
    /// Only for households.
    int64_t born = 0;
    int64_t exited = 0;
    int64_t caught = 0;
    int64_t caught_unborn = 0;
    /// Exited, or outside the evacuation area.
    int64_t cleared = 0;
    std::vector<ClearedChange> changes;

    void set_cleared(Tick tick, int64_t count);
    auto get_fields() { return std::tie(total, born, exited, caught, caught_unborn, cleared, changes); }
  };

  /// `tally` has the persons outside the evacuation area at `tick`.
  void add_area_sample(Tick tick, const StepTally& tally);

  bool has_evacuation_area_ = false;
  std::vector<CohortCounts> cohorts_;
  std::vector<uint64_t> exit_counts_;
  /// Of the cohorts that are no households. Their agents are one person each.
  uint64_t other_birth_count_ = 0;
};

/// The counts and clearance times of all persons, and those of each evacuation zone and mode.
nlohmann::ordered_json convert_persons_to_json(const PersonReport& report, const Catalog& catalog);

}  // namespace throng
