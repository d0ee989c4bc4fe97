#include <spdlog/spdlog.h>
#include <unistd.h>

#include <future>

#include "base/terminal_text.h"
#include "cli/command.h"
#include "cli/read_options.h"
#include "report/run_pages.h"
#include "report/run_tables.h"
#include "runtime/open_run.h"

namespace throng {
namespace {

struct ReportArguments {
  std::string run;
  std::string other_run;
  /// "html", "json", "csv" or "text"; empty unless a flag gave it.
  std::string format;
  /// Empty for standard output.
  std::filesystem::path output_path;
};

/// Without a flag, the output file's extension decides, and a terminal gets text.
std::string choose_format(const ReportArguments& arguments) {
  if (!arguments.format.empty()) return arguments.format;
  if (arguments.output_path.empty()) {
    if (::isatty(STDOUT_FILENO) == 0) return "html";
    spdlog::info("this is a summary; --output FILE.html writes the page with charts and maps");
    return "text";
  }
  const std::string extension = CLI::detail::to_lower(arguments.output_path.extension());
  if (extension == ".txt") return "text";
  return extension == ".json" || extension == ".csv" ? extension.substr(1) : "html";
}

void write_result(const ReportArguments& arguments, const std::string& text) {
  if (!arguments.output_path.empty()) {
    get_system_file_system().replace_file(arguments.output_path, view_as_bytes(text));
  } else {
    fmt::print("{}", text);
  }
}

std::pair<std::unique_ptr<RunReader>, EvacuationReport> read_run(const std::string& run) {
  const bool is_live = read_run_activity(run).is_live;
  std::unique_ptr<RunReader> reader = open_run(run);
  check_stopped_run(run, *reader);
  EvacuationReport report = build_evacuation_report(*reader);
  report.is_live = is_live;
  return {std::move(reader), std::move(report)};
}

std::string format_report(const ReportArguments& arguments) {
  const std::string format = choose_format(arguments);
  auto [reader, evacuation] = read_run(arguments.run);
  const RunAnalysis analysis = analyze_run(*reader, std::move(evacuation));
  if (format == "json") return analysis.document.dump(2) + "\n";
  if (format == "csv") return convert_to_csv(analysis.document, false);
  return format == "html" ? render_report_page(analysis)
                          : escape_control_characters(format_report_text(analysis));
}

std::string format_run_comparison(const ReportArguments& arguments) {
  const std::string format = choose_format(arguments);
  auto future_b = std::async(std::launch::async, read_run, arguments.other_run);
  auto [reader_a, report_a] = read_run(arguments.run);
  auto [reader_b, report_b] = future_b.get();
  const RunComparison comparison =
      compare_runs({reader_a.get(), reader_b.get()}, {std::move(report_a), std::move(report_b)});
  if (format == "json") return comparison.document.dump(2) + "\n";
  if (format == "csv") return convert_to_csv(comparison.document, true);
  return format == "html" ? render_comparison_page(comparison)
                          : escape_control_characters(format_comparison_text(comparison));
}

void add_output_options(CLI::App& command, ReportArguments& arguments) {
  CLI::Option_group& formats =
      *command.add_option_group("Format", "By default an HTML page, or text in a terminal");
  formats.require_option(0, 1);
  for (const char* format : {"html", "json", "csv", "text"}) {
    formats.add_flag_callback(std::string("--") + format,
                              [&arguments, format] { arguments.format = format; });
  }
  add_output_file_option(command, arguments.output_path,
                         "Write this file (.html, .json, .csv or .txt) instead of standard output");
}

void add_report_commands(CLI::App& app) {
  const auto arguments = std::make_shared<ReportArguments>();
  CLI::App& report = *app.add_subcommand("report", "Describe the evacuation of a run");
  add_run_argument(report, arguments->run);
  add_output_options(report, *arguments);
  report.callback([arguments] { write_result(*arguments, format_report(*arguments)); });

  CLI::App& compare = *app.add_subcommand("compare", "Show what changed between two runs");
  add_run_argument(compare, arguments->run, "RUN_A");
  add_run_argument(compare, arguments->other_run, "RUN_B");
  add_output_options(compare, *arguments);
  compare.callback([arguments] { write_result(*arguments, format_run_comparison(*arguments)); });
}

const CommandRegistration kRegistration(30, add_report_commands);

}  // namespace
}  // namespace throng
