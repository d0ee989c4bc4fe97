#include "report/study_output.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "query/csv.h"
#include "report/chart.h"
#include "report/html.h"
#include "report/measures.h"

namespace throng {
namespace {

using Json = nlohmann::ordered_json;

std::vector<std::pair<std::string, const Json*>> list_cases(const Json& study) {
  std::vector<std::pair<std::string, const Json*>> cases = {{"baseline", &study["baseline"]}};
  for (const Json& variant : study["variants"]) {
    cases.emplace_back(
        fmt::format("closed {}", fmt::join(variant["closures"].get<std::vector<std::string>>(), " and ")),
        &variant);
  }
  return cases;
}

std::vector<std::string> make_row(const std::string& label, const Json& statistics, bool is_signed) {
  if (statistics.is_null()) return {label, "-", "not reached in some runs", "-"};
  const Json& interval = statistics["confidence_interval"];
  return {label, format_value(statistics["mean"], is_signed),
          format_value(interval[0], is_signed) + " to " + format_value(interval[1], is_signed),
          format_value(statistics["percentile_95"], is_signed)};
}

Table tabulate_cases(const Json& study, const char* measure, const char* title) {
  Table table{{title, "mean", "95% interval of the mean", "95th percentile"}};
  for (const auto& [label, result] : list_cases(study)) {
    table.rows.push_back(make_row(label, (*result)["statistics"][measure], false));
    if (result->contains("difference"))
      table.rows.push_back(make_row("  paired difference", (*result)["difference"][measure], true));
  }
  return table;
}

std::vector<std::string> list_conclusions(const Json& study) {
  std::vector<std::string> sentences;
  for (const auto& [label, result] : list_cases(study)) {
    if (const Json& count = (*result)["incomplete_count"]; count > 0) {
      sentences.push_back(fmt::format("{}: {} of {} runs end with agents remaining.", label, count.dump(),
                                      study["seed_count"].dump()));
    } else if (result->contains("difference") && !(*result)["difference"]["evacuation_time"].is_null()) {
      const Json& difference = (*result)["difference"]["evacuation_time"];
      const bool is_significant =
          difference["confidence_interval"][0] > 0 || difference["confidence_interval"][1] < 0;
      sentences.push_back(
          fmt::format("{}: the evacuation time changes by {} s on average, which is {} chance.", label,
                      format_value(difference["mean"], true), is_significant ? "beyond" : "within"));
    }
  }
  return sentences;
}

}  // namespace

std::string format_study_text(const Json& study) {
  std::string text =
      fmt::format("{}, {} paired seeds\n", study["name"].get<std::string>(), study["seed_count"].dump());
  for (const auto& [measure, title] : kStudyMeasures)
    text += format_text_table(tabulate_cases(study, measure, title));
  return text + fmt::format("\n{}\n", fmt::join(list_conclusions(study), "\n"));
}

std::string format_study_csv(const Json& study) {
  std::string text = "case";
  for (const auto& item : study["baseline"]["runs"][0].items()) text += "," + item.key();
  for (const auto& [label, result] : list_cases(study)) {
    for (const Json& run : (*result)["runs"]) {
      text += "\n" + escape_csv_field(label);
      for (const Json& value : run) text += "," + format_csv_value(value);
    }
  }
  return text + "\n";
}

std::string render_study_page(const Json& study) {
  std::string body = fmt::format("<p>{} paired seeds.</p>", study["seed_count"].dump());
  for (const std::string& sentence : list_conclusions(study)) body += "<p>" + escape_html(sentence) + "</p>";
  std::vector<Curve> curves;
  for (const auto& [label, result] : list_cases(study)) {
    std::vector<double> times;
    for (const Json& run : (*result)["runs"]) {
      if (run["evacuation_time"].is_number()) times.push_back(run["evacuation_time"]);
    }
    std::ranges::sort(times);
    Curve& curve = curves.emplace_back(Curve{label});
    const double step = 100 / study["seed_count"].get<double>();
    for (size_t index = 0; index < times.size(); ++index) {
      curve.points.insert(curve.points.end(),
                          {{times[index], step * index}, {times[index], step * (index + 1)}});
    }
  }
  body += render_chart("Runs that have ended by each time (%)", curves);
  for (const auto& [measure, title] : kStudyMeasures)
    body += render_table(tabulate_cases(study, measure, title));
  return render_page("Study: " + study["name"].get<std::string>(), body);
}

}  // namespace throng
