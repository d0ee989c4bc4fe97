#include "report/study_verdict.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "report/paired_study.h"
#include "report/table.h"

namespace throng {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaxNamedGroupCount = 3;

struct TestedMeasure {
  const char* key;
  const char* name;
  const char* unit;
};

constexpr std::array<TestedMeasure, 5> kTestedMeasures = {
    {{kNotEvacuatedCount.key, "agents not evacuated", ""},
     {kEvacuationTime50.key, "50% time", " s"},
     {kEvacuationTime95.key, "95% time", " s"},
     {kEvacuationTime.key, "100% time", " s"},
     {kMeanEvacuationTime.key, "mean time", " s"}}};

/// The mean changes of those measures of `difference` whose verdict is `is_beyond_chance`.
std::string describe_changes(const Json& difference, bool is_beyond_chance) {
  std::vector<std::string> changes;
  for (const auto& [key, name, unit] : kTestedMeasures) {
    const Json& change = difference[key];
    if (change.is_null() || change["is_beyond_chance"] != is_beyond_chance) continue;
    if (change["mean"] != 0 || *unit != '\0')
      changes.push_back(fmt::format("{} {}{}", name, format_value(change["mean"], true), unit));
  }
  return fmt::to_string(fmt::join(changes, ", "));
}

std::string join_first_groups(std::vector<std::string> groups) {
  if (groups.size() > kMaxNamedGroupCount) {
    groups[kMaxNamedGroupCount] = fmt::format("and {} more", groups.size() - kMaxNamedGroupCount);
    groups.resize(kMaxNamedGroupCount + 1);
  }
  return fmt::to_string(fmt::join(groups, "; "));
}

double compute_mean_trapped_count(const Json& study_case) {
  double sum = 0;
  for (const Json& run : study_case["runs"]) sum += run["trapped_count"].get<double>();
  return std::round(100 * sum / static_cast<double>(study_case["runs"].size())) / 100;
}

std::string describe_outcomes(const Json& study, const Json& study_case) {
  if (study_case["incomplete_count"] == 0)
    return fmt::format("all {} agents are evacuated in every run.", format_value(study["agent_count"]));
  const double trapped_count = compute_mean_trapped_count(study_case);
  return fmt::format(
      "{} of {} runs end with agents remaining ({}); on average {} of {} agents are not evacuated.{}",
      study_case["incomplete_count"].dump(), study["seed_count"].dump(), describe_end_reasons(study_case),
      study_case["statistics"][kNotEvacuatedCount.key]["mean"].get<double>(),
      format_value(study["agent_count"]),
      trapped_count > 0 ? fmt::format(" Of those, {} are trapped.", trapped_count) : "");
}

/// Whether `variant` has more trapped agents than `baseline` with each seed.
bool has_more_trapped_agents(const Json& variant, const Json& baseline) {
  return std::ranges::equal(variant["runs"], baseline["runs"], [](const Json& run, const Json& baseline_run) {
    return run["trapped_count"] > baseline_run["trapped_count"];
  });
}

/// Whether `variant` ends as `trapped` with each seed, and has more agents not evacuated than `baseline`.
/// They include the unborn agents of a blocked source or flow, which are not counted as trapped.
bool has_more_stranded_agents(const Json& variant, const Json& baseline) {
  return std::ranges::equal(variant["runs"], baseline["runs"], [](const Json& run, const Json& baseline_run) {
    return run["end_reason"] == "trapped" &&
           run[kNotEvacuatedCount.key] > baseline_run[kNotEvacuatedCount.key];
  });
}

/// `unclear` lists the changes that are within chance.
std::string describe_effects(const Json& variant, const std::string& unclear, bool has_several_seeds,
                             bool has_same_trapped_count) {
  if (!has_several_seeds)
    return fmt::format("One seed cannot separate a change from chance{}{}.", unclear.empty() ? "" : ": ",
                       unclear);
  std::vector<std::string> groups;
  for (const std::string& id : rank_groups(variant)) {
    if (const std::string changes = describe_changes(variant["groups"][id], true); !changes.empty())
      groups.push_back(fmt::format("{} ({})", id, changes));
  }
  const std::string clear = describe_changes(variant["difference"], true);
  if (clear.empty() && groups.empty())
    return fmt::format("Every {}change, of each group too, is within chance{}{}.",
                       has_same_trapped_count ? "" : "other ", unclear.empty() ? "" : ": ", unclear);
  std::vector<std::string> sentences;
  if (!clear.empty()) sentences.push_back(fmt::format("Changes beyond chance: {}.", clear));
  if (!groups.empty())
    sentences.push_back(fmt::format("Groups that change beyond chance: {}.", join_first_groups(groups)));
  if (!unclear.empty()) sentences.push_back(fmt::format("No clear change: {}.", unclear));
  return fmt::to_string(fmt::join(sentences, " "));
}

/// Whether every run of `variant` ends before all of its events, and so equals the baseline's.
bool is_untested(const Json& variant) {
  const auto count = std::ranges::count_if(variant["late_events"], [&](const Json& event) {
    return event["run_count"] == variant["runs"].size();
  });
  return std::cmp_equal(count, variant["closures"].size() + variant["openings"].size());
}

}  // namespace

std::string describe_late_events(const Json& variant) {
  std::vector<std::string> parts;
  for (const Json& event : variant["late_events"]) {
    const size_t run_count = event["run_count"];
    parts.push_back(
        fmt::format("the {} {} {}", event["kind"].get<std::string>(), event["event"].get<std::string>(),
                    run_count == variant["runs"].size()
                        ? "never happened"
                        : fmt::format("did not happen in {} of {} runs", run_count, variant["runs"].size())));
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

std::string describe_case(const Json& study_case) {
  std::vector<std::string> parts;
  for (const auto& [verb, key] : {std::pair("closed", "closures"), {"opened", "openings"}}) {
    if (const auto events = study_case[key].get<std::vector<std::string>>(); !events.empty())
      parts.push_back(fmt::format("{} {}", verb, fmt::join(events, " and ")));
  }
  return parts.empty() ? "baseline" : fmt::to_string(fmt::join(parts, " and "));
}

std::string describe_end_reasons(const Json& study_case) {
  std::vector<std::string> parts;
  for (const auto& [reason, count] : study_case["end_reasons"].items())
    parts.push_back(fmt::format("{} {} {}{}", count.dump(), count == 1 ? "run" : "runs",
                                reason == "ticks" || reason == "duration" ? "cut off by " : "", reason));
  return fmt::to_string(fmt::join(parts, ", "));
}

std::string describe_verdict(const Json& study, const Json& study_case) {
  std::string text = describe_case(study_case) + ": " + describe_outcomes(study, study_case);
  if (!study_case.contains("difference")) return text;
  if (const std::string late_events = describe_late_events(study_case); !late_events.empty()) {
    text += fmt::format(" Because runs end earlier, {}.", late_events);
    if (is_untested(study_case)) return text + " The study does not test this variant.";
  }
  const bool has_several_seeds = study["seed_count"] > 1;
  Json difference = study_case["difference"];
  bool has_same_trapped_count =
      compute_mean_trapped_count(study_case) == compute_mean_trapped_count(study["baseline"]);
  // With few seeds the t-test cannot confirm even a closure that traps the same agents with each.
  if (has_several_seeds && has_more_trapped_agents(study_case, study["baseline"])) {
    text += " With every seed, more agents are trapped than in the baseline.";
    difference[kNotEvacuatedCount.key] = nullptr;
  } else if (has_several_seeds && has_more_stranded_agents(study_case, study["baseline"])) {
    text += " With every seed, fewer agents are evacuated than in the baseline.";
    difference[kNotEvacuatedCount.key] = nullptr;
    has_same_trapped_count = false;
  }
  return text + " " +
         describe_effects(study_case, describe_changes(difference, false), has_several_seeds,
                          has_same_trapped_count);
}

std::vector<std::string> rank_groups(const Json& variant) {
  std::multimap<std::pair<double, double>, std::string, std::greater<>> ranking;
  for (const auto& [id, difference] : variant["groups"].items())
    ranking.emplace(measure_harm(difference), id);
  std::vector<std::string> ids;
  for (const auto& [harm, id] : ranking) ids.push_back(id);
  return ids;
}

std::string describe_harmed_groups(const Json& variant) {
  std::vector<std::string> groups;
  for (const std::string& id : rank_groups(variant)) {
    const auto [count, seconds] = measure_harm(variant["groups"][id]);
    const auto describe_chance = [&](const Measure& measure) {
      return variant["groups"][id][measure.key]["is_beyond_chance"] == true ? "" : ", may be chance";
    };
    if (count > 0)
      groups.push_back(
          fmt::format("{} ({} more not evacuated{})", id, count, describe_chance(kNotEvacuatedCount)));
    if (count == 0 && seconds >= 1)
      groups.push_back(fmt::format("{} (+{:.0f} s{})", id, seconds, describe_chance(kMeanEvacuationTime)));
  }
  return join_first_groups(groups);
}

}  // namespace throng
