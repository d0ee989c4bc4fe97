#include "report/study_output.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "query/csv.h"
#include "report/chart.h"
#include "report/hot_spots.h"
#include "report/html.h"
#include "report/measures.h"
#include "report/study_verdict.h"

namespace throng {
namespace {

using Json = nlohmann::ordered_json;

/// The baseline and the most harmful variants get curves, and lines in a terminal.
constexpr size_t kMaxShownCaseCount = 8;
constexpr size_t kMaxTextRankCount = 20;
constexpr size_t kMaxGroupRowCount = 20;
constexpr std::array<Measure, 5> kChangeColumns = {{{kNotEvacuatedCount.key, "Not evacuated"},
                                                    {kMeanEvacuationTime.key, "Mean (s)"},
                                                    {kEvacuationTime50.key, "50% (s)"},
                                                    {kEvacuationTime95.key, "95% (s)"},
                                                    {kEvacuationTime.key, "100% (s)"}}};

/// The baseline, and then the variants in the order of their rank.
std::vector<const Json*> rank_cases(const Json& study) {
  std::vector<const Json*> cases(study["variants"].size() + 1, &study["baseline"]);
  for (const Json& variant : study["variants"]) cases[variant["rank"].get<size_t>()] = &variant;
  return cases;
}

std::span<const Json* const> select_shown_cases(const std::vector<const Json*>& cases) {
  return std::span(cases).first(std::min(cases.size(), kMaxShownCaseCount));
}

std::string describe_seeds(const Json& study) {
  return study["seed_count"] == 1 ? "one seed" : study["seed_count"].dump() + " paired seeds";
}

std::vector<std::string> make_row(const std::string& label, const Json& statistics, bool is_signed) {
  if (statistics.is_null()) return {label, "-", "not reached by all in some runs", "-"};
  const Json& interval = statistics["confidence_interval"];
  return {label, format_value(statistics["mean"], is_signed),
          interval.is_null()
              ? "-"
              : format_value(interval[0], is_signed) + " to " + format_value(interval[1], is_signed),
          format_value(statistics["percentile_95"], is_signed)};
}

Table tabulate_cases(std::span<const Json* const> cases, const Measure& measure) {
  Table table{{measure.label, "mean", "95% interval of the mean", "95th percentile"}};
  for (const Json* result : cases) {
    table.rows.push_back(make_row(describe_case(*result), (*result)["statistics"][measure.key], false));
    if (result->contains("difference"))
      table.rows.push_back(make_row("  paired difference", (*result)["difference"][measure.key], true));
  }
  return table;
}

Table make_change_table(const char* heading) {
  Table table{{heading}};
  for (const Measure& measure : kChangeColumns) table.headings.emplace_back(measure.label);
  return table;
}

std::vector<std::string>& add_change_row(Table& table, const std::string& label, const Json& difference) {
  std::vector<std::string>& row = table.rows.emplace_back(1, label);
  for (const Measure& measure : kChangeColumns) {
    const Json& change = difference[measure.key];
    row.push_back(change.is_null()
                      ? format_value(change)
                      : format_value(change["mean"], true) + (change["is_beyond_chance"] ? "*" : ""));
  }
  return row;
}

/// A terminal has no room for `has_causes`.
Table tabulate_ranking(std::span<const Json* const> variants, bool has_causes) {
  Table table = make_change_table("Variant");
  table.headings.emplace_back("Runs");
  if (has_causes) table.headings.insert(table.headings.end(), {"Groups that suffer", "Most added crowding"});
  for (const Json* entry : variants) {
    const Json& variant = *entry;
    std::vector<std::string>& row = add_change_row(
        table, fmt::format("{}. {}", variant["rank"].dump(), describe_case(variant)), variant["difference"]);
    const std::string late_events = describe_late_events(variant);
    row.push_back(describe_end_reasons(variant) + (late_events.empty() ? "" : "; " + late_events));
    const Json& locations = variant["worsened_locations"];
    if (has_causes)
      row.insert(row.end(),
                 {describe_harmed_groups(variant), locations.empty() ? "" : describe_location(locations[0])});
  }
  return table;
}

std::string explain_ranking(const Json& study) {
  return std::string(
             "Mean changes from the baseline, ranked by the added agents who are trapped or not evacuated, "
             "and then by the mean time to leave.") +
         (study["seed_count"] == 1 ? "" : " * marks a significant change, at 5% for the whole study.");
}

std::string render_variant(const Json& study, const Json& variant) {
  Table groups = make_change_table("Group");
  for (const std::string& id : rank_groups(variant)) {
    if (groups.rows.size() < kMaxGroupRowCount) add_change_row(groups, id, variant["groups"][id]);
  }
  Table locations{{"More crowded at", "Added person-seconds above 2.15/m²"}};
  for (const Json& location : variant["worsened_locations"])
    locations.rows.push_back(
        {describe_location(location), format_value(location["added_person_seconds"], true)});
  Table passages{{"Busier exit or door", "Added agents"}};
  for (const Json& passage : variant["busier_passages"])
    passages.rows.push_back({passage["id"], format_value(passage["added_count"], true)});
  return fmt::format("<h3>{}. {}</h3>", variant["rank"].dump(), escape_html(describe_case(variant))) +
         render_paragraph(describe_verdict(study, variant),
                          variant["incomplete_count"] > 0 || !variant["late_events"].empty()) +
         render_table(groups) + render_table(locations) + render_table(passages);
}

std::string render_distribution(std::span<const Json* const> cases, const Measure& measure,
                                std::string_view caption) {
  std::vector<Curve> curves;
  for (const Json* result : cases) {
    const Json& runs = (*result)["runs"];
    std::vector<double> times;
    for (const Json& run : runs) {
      if (run[measure.key].is_number()) times.push_back(run[measure.key]);
    }
    std::ranges::sort(times);
    Curve& curve = curves.emplace_back(Curve{describe_case(*result) + (times.empty() ? " (never)" : "")});
    const double step = 100 / static_cast<double>(runs.size());
    for (size_t index = 0; index < times.size(); ++index)
      curve.points.insert(curve.points.end(),
                          {{times[index], step * index}, {times[index], step * (index + 1)}});
  }
  return render_chart(caption, curves);
}

}  // namespace

std::string format_study_text(const Json& study) {
  const std::vector<const Json*> cases = rank_cases(study);
  std::string text = fmt::format("{}, {}\n", study["name"].get<std::string>(), describe_seeds(study));
  for (const Measure& measure : kStudyMeasures)
    text += format_text_table(tabulate_cases(select_shown_cases(cases), measure));
  Table ranking = tabulate_ranking(std::span(cases).subspan(1), false);
  ranking.rows.resize(std::min(ranking.rows.size(), kMaxTextRankCount));
  text += fmt::format("\n{}{}\n", explain_ranking(study), format_text_table(ranking));
  for (const Json* result : select_shown_cases(cases)) text += describe_verdict(study, *result) + "\n";
  return cases.size() > kMaxShownCaseCount
             ? text + fmt::format("study.html has all {} variants.\n", cases.size() - 1)
             : text;
}

std::string format_study_csv(const Json& study) {
  std::string text = "case";
  for (const auto& item : study["baseline"]["runs"][0].items()) text += "," + item.key();
  const auto add_rows = [&](const Json& result) {
    for (const Json& run : result["runs"]) {
      text += "\n" + escape_csv_field(describe_case(result));
      for (const Json& value : run) text += "," + format_csv_value(value);
    }
  };
  add_rows(study["baseline"]);
  std::ranges::for_each(study["variants"], add_rows);
  return text + "\n";
}

std::string render_study_page(const Json& study) {
  const std::vector<const Json*> cases = rank_cases(study);
  const std::span variants = std::span(cases).subspan(1);
  const Json& baseline = study["baseline"];
  std::string body =
      render_paragraph(fmt::format("With {}. {}", describe_seeds(study), describe_verdict(study, baseline)),
                       baseline["incomplete_count"] > 0);
  body += render_section(
      "Ranking", fmt::format(R"(<p class="note">{}</p><div class="ranking">{}</div>)", explain_ranking(study),
                             render_table(tabulate_ranking(variants, true))));
  body += render_section("Times",
                         render_figures(render_distribution(select_shown_cases(cases), kEvacuationTime95,
                                                            "Runs in which 95% have left by each time (%)") +
                                        render_distribution(select_shown_cases(cases), kEvacuationTime,
                                                            "Runs in which all have left by each time (%)")));
  std::string details;
  for (const Json* variant : variants) details += render_variant(study, *variant);
  std::string tables;
  for (const Measure& measure : kStudyMeasures) tables += render_table(tabulate_cases(cases, measure));
  return render_page("Study: " + study["name"].get<std::string>(),
                     body + render_section("Variants", details) + render_section("Statistics", tables));
}

}  // namespace throng
