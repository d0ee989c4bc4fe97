#include <fmt/os.h>

#include "cli/command.h"
#include "cli/number_options.h"
#include "cli/output_file.h"
#include "cli/read_options.h"
#include "query/series/series_text.h"
#include "runtime/open_run.h"

namespace throng {
namespace {

struct SeriesArguments {
  std::string run;
  std::string table_name;
  PeriodRequest periods;
  bool is_csv = false;
  bool is_json = false;
  /// Empty for standard output.
  std::filesystem::path output_path;
};

void run_series_command(const SeriesArguments& arguments) {
  const SeriesTable table = find_series_table(CLI::detail::to_lower(arguments.table_name));
  const bool is_json =
      arguments.is_json ||
      (!arguments.is_csv && CLI::detail::to_lower(arguments.output_path.extension()) == ".json");
  const std::unique_ptr<RunReader> reader = open_run(arguments.run);
  const auto print_series = [&](std::FILE* file, uint64_t max_size) {
    uint64_t size = 0;
    write_series(*reader, table, arguments.periods, is_json ? SeriesFormat::kJson : SeriesFormat::kCsv,
                 [&](std::string_view text) {
                   size += text.size();
                   if (size > max_size) {
                     throw InputError(
                         "the series takes over half of the free space; select less with --interval, --from "
                         "or --to");
                   }
                   fmt::print(file, "{}", text);
                 });
  };
  if (arguments.output_path.empty()) return print_series(stdout, UINT64_MAX);
  write_output_file(arguments.output_path, [&](const std::filesystem::path& path) {
    fmt::buffered_file file(path.string(), "w");
    print_series(file.get(), get_max_output_size(path));
    file.close();
  });
}

void add_series_command(CLI::App& app) {
  const auto arguments = std::make_shared<SeriesArguments>();
  CLI::App& command = *app.add_subcommand("series", "Write a run's results by period, as CSV or JSON");
  add_run_argument(command, arguments->run);
  std::vector<std::string_view> names;
  for (const SeriesTable& table : list_series_tables()) names.push_back(table.name);
  command.add_option("NAME", arguments->table_name, fmt::format("One of {}", fmt::join(names, ", ")))
      ->required();
  add_period_options(command, arguments->periods);
  command.add_flag("--json", arguments->is_json, "Write JSON")
      ->excludes(command.add_flag("--csv", arguments->is_csv, "Write CSV (the default)"));
  add_output_file_option(command, arguments->output_path,
                         "Write this file (.csv or .json) instead of standard output");
  command.callback([arguments] { run_series_command(*arguments); });
}

const CommandRegistration kRegistration(44, add_series_command);

}  // namespace
}  // namespace throng
