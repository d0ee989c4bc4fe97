#include "query/run_outcome.h"

#include <array>
#include <nlohmann/json.hpp>

#include "base/units.h"

namespace throng {
namespace {

/// Of the builds that did not record a run's duration.
constexpr Tick kDefaultDurationTicks = 86'400 * kTicksPerSecond;

struct EndWording {
  const char* name;
  const char* explanation;
};

/// Indexed by EndReason.
constexpr std::array<EndWording, 6> kEndWordings = {{{"evacuated", "everybody had left at"},
                                                     {"trapped", "the rest had no way out at"},
                                                     {"stalled", "it was ended for lack of progress at"},
                                                     {"duration", "cut off by the scenario's duration at"},
                                                     {"ticks", "cut off by its tick limit at"},
                                                     {"unknown", "it ended at"}}};

EndWording get_wording(const EvacuationReport& report, const RunDefinition& definition) {
  if (const std::optional<EndReason> reason = find_end_reason(report, definition))
    return kEndWordings[static_cast<size_t>(*reason)];
  return report.is_live ? EndWording{"live", "computed so far up to"}
                        : EndWording{"stopped", "cut off before its end at"};
}

}  // namespace

std::optional<EndReason> find_end_reason(const EvacuationReport& report, const RunDefinition& definition) {
  if (!report.is_finished) return std::nullopt;
  if (report.count_not_evacuated() == 0) return EndReason::kEvacuated;
  const bool is_event_due = !definition.events.empty() && definition.events.back().tick >= report.last_tick;
  if (report.active_count == 0 && !is_event_due) return EndReason::kTrapped;
  if (report.last_tick < definition.last_tick) {
    // Trapped agents may block a source, whose other agents then never appear.
    return report.trapped_count == report.remaining_count ? EndReason::kTrapped : EndReason::kStalled;
  }
  if (definition.is_inferred()) return EndReason::kUnknown;
  const Tick duration_ticks =
      definition.duration_ticks != 0 ? definition.duration_ticks : kDefaultDurationTicks;
  return report.last_tick == duration_ticks ? EndReason::kDuration : EndReason::kTicks;
}

bool is_cut_off(const EvacuationReport& report, const RunDefinition& definition) {
  const std::optional<EndReason> reason = find_end_reason(report, definition);
  return !reason || reason == EndReason::kDuration || reason == EndReason::kTicks ||
         reason == EndReason::kUnknown;
}

nlohmann::ordered_json convert_outcome_to_json(const EvacuationReport& report,
                                               const RunDefinition& definition) {
  const char* name = get_wording(report, definition).name;
  return {{"ticks", report.last_tick},
          {"finished", report.is_finished},
          {"state", report.is_finished ? "finished" : name},
          {"end_reason", report.is_finished ? nlohmann::ordered_json(name) : nullptr},
          {"agent_count", report.scheduled_count},
          {"birth_count", report.birth_count},
          {"unborn_count", report.scheduled_count - report.birth_count},
          {"removal_count", report.removals.get_count()},
          {"remaining_count", report.remaining_count},
          {"trapped_count", report.trapped_count},
          {"not_evacuated_count", report.count_not_evacuated()}};
}

std::string describe_outcome(const EvacuationReport& report, const RunDefinition& definition) {
  const auto [name, explanation] = get_wording(report, definition);
  const std::string text =
      fmt::format("{}: {} {} s; ", name, explanation, convert_ticks_to_seconds(report.last_tick));
  const auto agent_count = fmt::group_digits(report.scheduled_count);
  if (report.count_not_evacuated() == 0)
    return text + fmt::format("{0} of {0} agents evacuated", agent_count);
  std::vector<std::string> parts;
  for (const auto& [count, label] : {std::pair(report.trapped_count, "trapped"),
                                     {report.remaining_count - report.trapped_count, "still inside"},
                                     {report.scheduled_count - report.birth_count, "yet to appear"}}) {
    if (count > 0) parts.push_back(fmt::format("{} {}", fmt::group_digits(count), label));
  }
  return text + fmt::format("{} of {} agents not evacuated ({})",
                            fmt::group_digits(report.count_not_evacuated()), agent_count,
                            fmt::join(parts, ", "));
}

}  // namespace throng
