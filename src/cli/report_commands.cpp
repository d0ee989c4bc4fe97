#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/read_options.h"
#include "query/comparison.h"
#include "query/evacuation_report.h"
#include "runtime/open_run.h"

namespace throng {
namespace {

struct ReportArguments {
  std::string run;
  std::string other_run;
  bool is_json = false;
};

void print_report(const ReportArguments& arguments) {
  const auto reader = open_run(arguments.run);
  fmt::print("{}\n", convert_report_to_json(build_evacuation_report(*reader), *reader).dump(2));
}

void print_comparison(const ReportArguments& arguments) {
  const auto comparison = compare_runs(*open_run(arguments.run), *open_run(arguments.other_run));
  fmt::print("{}", arguments.is_json ? comparison.dump(2) + "\n" : format_comparison(comparison));
}

void add_report_commands(CLI::App& app) {
  const auto arguments = std::make_shared<ReportArguments>();
  CLI::App& report = *app.add_subcommand("report", "Summarize the evacuation of a run");
  add_run_argument(report, arguments->run);
  report.add_flag("--json", arguments->is_json, "Print JSON");
  report.callback([arguments] { print_report(*arguments); });

  CLI::App& compare = *app.add_subcommand("compare", "Show what changed between two runs");
  add_run_argument(compare, arguments->run, "RUN_A");
  add_run_argument(compare, arguments->other_run, "RUN_B");
  compare.add_flag("--json", arguments->is_json, "Print JSON");
  compare.callback([arguments] { print_comparison(*arguments); });
}

const CommandRegistration kRegistration(30, add_report_commands);

}  // namespace
}  // namespace throng
