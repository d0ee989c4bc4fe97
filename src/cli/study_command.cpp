#include <spdlog/spdlog.h>

#include <future>

#include "base/number_text.h"
#include "base/stop_signals.h"
#include "base/terminal_text.h"
#include "cli/cluster_study.h"
#include "cli/command.h"
#include "cli/number_options.h"
#include "cli/progress.h"
#include "cli/run_options.h"
#include "report/local_study.h"
#include "report/study_output.h"
#include "runtime/process.h"
#include "storage/run_directory.h"

namespace throng {
namespace {

using Kind = Catalog::Shape::Kind;

constexpr uint32_t kMaxSeedCount = 100'000;
/// Marks an opening in a --variant.
constexpr std::string_view kOpeningPrefix = "open:";
constexpr std::chrono::milliseconds kProgressPollInterval{100};

struct StudyArguments {
  ScenarioOptions scenario;
  /// Each is one more variant: its events, separated by commas.
  std::vector<std::string> variants;
  /// Each is "KIND[@SECONDS]".
  std::vector<std::string> closed_kinds;
  uint32_t seed_count = 1;
  std::string output_directory;
  std::string cluster_url;
  size_t thread_count = get_core_count();
};

/// An ID that itself starts with the prefix is closed.
EventOptions parse_variant(const Catalog& catalog, const std::string& text) {
  EventOptions events;
  for (const std::string& item : CLI::detail::split(text, ',')) {
    const auto is_named = [&](const Catalog::Shape& shape) {
      return item == shape.id || item.starts_with(shape.id + "@");
    };
    if (item.starts_with(kOpeningPrefix) && std::ranges::none_of(catalog.shapes, is_named)) {
      events.openings.push_back(item.substr(kOpeningPrefix.size()));
    } else {
      events.closures.push_back(item);
    }
  }
  return events;
}

/// Returns the kind, and the suffix "@SECONDS".
std::pair<Kind, std::string> parse_closed_kind(const std::string& text) {
  const std::map<std::string, Kind> kinds = {
      {"exit", Kind::kExit}, {"door", Kind::kDoor}, {"connector", Kind::kConnector}, {"road", Kind::kRoad}};
  const size_t separator = text.find('@');
  const std::string suffix = separator == std::string::npos ? "@0" : text.substr(separator);
  const auto kind = kinds.find(text.substr(0, separator));
  if (kind == kinds.end() || !convert_to_number<double>(suffix.substr(1)))
    throw InputError("--close-each {}: expected exit, door, connector or road, and optionally @SECONDS",
                     text);
  return {kind->second, suffix};
}

std::vector<EventOptions> list_variants(const StudyArguments& arguments, const Catalog& catalog) {
  std::vector<EventOptions> variants;
  if (const EventOptions& events = arguments.scenario.events;
      !events.closures.empty() || !events.openings.empty())
    variants.push_back(events);
  for (const std::string& variant : arguments.variants) variants.push_back(parse_variant(catalog, variant));
  for (const std::string& text : arguments.closed_kinds) {
    const auto [kind, suffix] = parse_closed_kind(text);
    const size_t previous_count = variants.size();
    for (const Catalog::Shape& shape : catalog.shapes) {
      if (shape.kind == kind) variants.push_back({{shape.id + suffix}});
    }
    if (variants.size() == previous_count) throw InputError("--close-each {}: the scenario has none", text);
  }
  if (variants.empty())
    throw InputError("a study needs a variant: pass --close, --open, --variant or --close-each");
  return variants;
}

StudyPlan make_plan(const StudyArguments& arguments) {
  ScenarioOptions baseline_options = arguments.scenario;
  baseline_options.events = {};
  ThreadPool pool(arguments.thread_count);
  spdlog::info("compiling {}", baseline_options.scenario_path);
  const PreparedRun baseline = prepare_run(baseline_options, pool);
  StudyPlan plan{baseline.world, {baseline.definition}, arguments.seed_count};
  const Catalog catalog = parse_catalog(plan.world->get_catalog_bytes());
  for (const EventOptions& events : list_variants(arguments, catalog))
    add_events(plan.cases.emplace_back(baseline.definition), catalog, events);
  return plan;
}

void compute_study(PairedStudy& study, const StudyArguments& arguments) {
  std::future<void> completion = std::async(std::launch::async, [&] {
    if (arguments.cluster_url.empty()) return run_study_locally(study, arguments.thread_count);
    run_study_on_cluster(study, arguments.cluster_url);
  });
  StatusLine line;
  const auto show_progress = [&](bool is_last) {
    line.print_text(fmt::format("finished {} of {} runs, {} ticks computed", study.get_finished_run_count(),
                                study.get_run_count(), fmt::group_digits(study.get_computed_tick_count())),
                    is_last);
  };
  show_progress(false);
  while (completion.wait_for(kProgressPollInterval) != std::future_status::ready) {
    if (line.is_due()) show_progress(false);
  }
  show_progress(true);
  completion.get();
}

/// Throws InputError unless `directory` is absent or empty, apart from `own_marker` and the markers of killed
/// studies, which it removes.
void check_study_directory(const std::filesystem::path& directory,
                           const std::filesystem::path& own_marker = {}) {
  if (!std::filesystem::is_directory(directory)) return check_output_directory(directory);
  for (const std::filesystem::directory_entry& entry : std::filesystem::directory_iterator(directory)) {
    const std::filesystem::path& path = entry.path();
    if (path == own_marker) continue;
    if (!is_temporary_file(path)) check_output_directory(directory);
    if (is_file_locked(path))
      throw InputError("output directory {} is in use by another study", directory.string());
    if (!own_marker.empty()) std::filesystem::remove(path);
  }
}

void run_study_command(const StudyArguments& arguments) {
  const std::filesystem::path directory = arguments.output_directory;
  check_study_directory(directory);
  const StudyPlan plan = make_plan(arguments);
  PairedStudy study(plan);
  // Each study locks its marker before it looks for others, so no two proceed.
  const TemporaryFile marker(directory / "study.json");
  const FileDescriptor lock = acquire_lock_file(marker.get_path(), {});
  check_study_directory(directory, marker.get_path());
  compute_study(study, arguments);
  const nlohmann::ordered_json document = study.convert_to_json();
  for (size_t index = 1; index < plan.cases.size(); ++index) {
    Tick end_tick = 0;
    for (const auto& run : document["variants"][index - 1]["runs"])
      end_tick = std::max(end_tick, run["ticks"].get<Tick>());
    warn_of_late_events(plan.cases[index], end_tick);
  }
  const DeferredSignals signals;
  for (const auto& [name, text] : {std::pair("study.json", document.dump(2) + "\n"),
                                   {"study.csv", format_study_csv(document)},
                                   {"study.html", render_study_page(document)}}) {
    get_system_file_system().replace_file(directory / name, view_as_bytes(text));
  }
  fmt::print("{}", escape_control_characters(format_study_text(document)));
}

void add_study_command(CLI::App& app) {
  const auto arguments = std::make_shared<StudyArguments>();
  CLI::App& command =
      *app.add_subcommand("study", "Compare and rank variants of a baseline over paired seeds");
  add_scenario_options(command, arguments->scenario)->required();
  command.add_option("--variant", arguments->variants, "A further variant (repeatable)")
      ->type_name("[open:]ID[@SECONDS],...")
      ->allow_extra_args(false);
  command
      .add_option("--close-each", arguments->closed_kinds,
                  "A variant for each exit, door, connector or road (repeatable)")
      ->type_name("KIND[@SECONDS]")
      ->allow_extra_args(false);
  add_integer_option(command, "--seeds", arguments->seed_count,
                     "The number of seeds, counting up from the run's seed")
      ->capture_default_str()
      ->check(CLI::Range(1U, kMaxSeedCount));
  command
      .add_option("--output", arguments->output_directory,
                  "The directory for study.html, study.json and study.csv")
      ->required();
  command.add_option("--cluster", arguments->cluster_url,
                     "Compute on this live cluster: http(s)://HOST:PORT[,HOST:PORT...]");
  add_thread_option(command, arguments->thread_count);
  command.callback([arguments] { run_study_command(*arguments); });
}

const CommandRegistration kRegistration(35, add_study_command);

}  // namespace
}  // namespace throng
