#include "report/paired_study.h"

#include <algorithm>
#include <boost/math/distributions/students_t.hpp>
#include <cmath>
#include <mutex>
#include <nlohmann/json.hpp>
#include <numeric>

#include <span>
#include "query/evacuation_report.h"
#include "reference/reference_simulation.h"
#include "report/measures.h"

namespace throng {
namespace {

using Json = nlohmann::ordered_json;

/// Separate runs use cores best, but each holds all its agents in memory.
constexpr uint64_t kMaxConcurrentAgentCount = 8'000'000;

Json run_case(const StudyPlan& plan, const Catalog& catalog, const RunDefinition& definition,
              size_t thread_count) {
  const Model model(plan.world, definition);
  ThreadPool pool(thread_count);
  ReferenceSimulation simulation(model, pool);
  EvacuationReport report(catalog);
  report.add_summary(simulation.get_summary());
  while (!simulation.is_finished()) {
    simulation.advance_tick();
    report.add_summary(simulation.get_summary());
  }
  const Json document = convert_report_to_json(report, catalog, definition);
  Json result = {{"seed", definition.seed}};
  for (const auto& [measure, label] : kStudyMeasures) result[measure] = document[measure];
  result["ticks"] = report.last_tick;
  return result;
}

/// The statistics of each measure of `runs`, minus that of the run with the same seed in `baseline_runs`, if
/// given. A measure that some run lacks has none: omitting the slowest runs would bias them.
Json summarize_runs(std::span<const Json> runs, std::span<const Json> baseline_runs = {}) {
  const auto round_value = [](double value) { return std::round(value * 100) / 100; };
  Json summary;
  for (const auto& [measure, label] : kStudyMeasures) {
    std::vector<double> sample;
    for (size_t index = 0; index < runs.size(); ++index) {
      const Json baseline = baseline_runs.empty() ? Json(0) : baseline_runs[index][measure];
      if (runs[index][measure].is_number() && baseline.is_number())
        sample.push_back(runs[index][measure].get<double>() - baseline.get<double>());
    }
    summary[measure] = nullptr;
    if (sample.size() < runs.size()) continue;
    const SampleStatistics statistics = compute_statistics(std::move(sample));
    summary[measure] = {{"mean", round_value(statistics.mean)},
                        {"standard_deviation", round_value(statistics.standard_deviation)},
                        {"percentile_95", round_value(statistics.percentile_95)},
                        {"confidence_interval",
                         {round_value(statistics.mean - statistics.confidence_half_width),
                          round_value(statistics.mean + statistics.confidence_half_width)}}};
  }
  return summary;
}

}  // namespace

SampleStatistics compute_statistics(std::vector<double> sample) {
  THRONG_CHECK(sample.size() >= 2);
  std::ranges::sort(sample);
  const auto size = static_cast<double>(sample.size());
  const double mean = std::accumulate(sample.begin(), sample.end(), 0.0) / size;
  double square_sum = 0;
  for (const double value : sample) square_sum += (value - mean) * (value - mean);
  const double deviation = std::sqrt(square_sum / (size - 1));
  const double quantile = boost::math::quantile(boost::math::students_t(size - 1), 0.975);
  return {mean, deviation, sample[(sample.size() * 95 + 99) / 100 - 1],
          quantile * deviation / std::sqrt(size)};
}

Json run_study(const StudyPlan& plan, const std::function<void(size_t)>& report_progress) {
  const Catalog catalog = parse_catalog(plan.world->get_catalog_bytes());
  std::vector<Json> runs(plan.cases.size() * plan.seed_count);
  const uint64_t agent_count = std::max<uint64_t>(catalog.count_agents(), 1);
  ThreadPool pool(std::clamp<size_t>(kMaxConcurrentAgentCount / agent_count, 1,
                                     std::min(plan.thread_count, runs.size())));
  std::mutex mutex;
  size_t finished_count = 0;
  pool.run_loop(runs.size(), [&](size_t item, size_t) {
    // Variants tend to take longest, so they start first.
    const size_t index = runs.size() - 1 - item;
    RunDefinition definition = plan.cases[index / plan.seed_count];
    definition.seed += index % plan.seed_count;
    runs[index] = run_case(plan, catalog, definition, plan.thread_count / pool.get_thread_count());
    const std::lock_guard lock(mutex);
    report_progress(++finished_count);
  });
  Json study = {{"name", catalog.name}, {"seed_count", plan.seed_count}};
  for (size_t index = 0; index < plan.cases.size(); ++index) {
    const std::span<const Json> case_runs = std::span(runs).subspan(index * plan.seed_count, plan.seed_count);
    Json result = {
        {"closures", plan.cases[index].added_closures},
        {"incomplete_count",
         std::ranges::count_if(case_runs, [](const Json& run) { return run["evacuation_time"].is_null(); })},
        {"statistics", summarize_runs(case_runs)}};
    if (index > 0) result["difference"] = summarize_runs(case_runs, std::span(runs).first(plan.seed_count));
    result["runs"] = Json::array_t(case_runs.begin(), case_runs.end());
    (index == 0 ? study["baseline"] : study["variants"].emplace_back()) = std::move(result);
  }
  return study;
}

}  // namespace throng
