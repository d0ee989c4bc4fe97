#include <spdlog/spdlog.h>
#include <unistd.h>

#include "cli/command.h"
#include "cli/read_options.h"
#include "cli/run_options.h"
#include "exporter/agent_selection.h"
#include "exporter/trajectory_writer.h"
#include "runtime/open_run.h"

namespace throng {
namespace {

namespace fs = std::filesystem;

/// No format needs less for one position.
constexpr uint64_t kMinBytesPerPosition = 20;
constexpr std::chrono::seconds kProgressInterval{5};

struct ExportArguments {
  std::string run;
  std::string format;
  std::string output_path;
  std::optional<ScenarioBox> box;
  std::optional<std::string> level_id;
  Tick first_tick = 0;
  std::optional<Tick> last_tick;
  Tick interval_ticks = 1;
};

void check_disk_space(RunReader& reader, const ExportArguments& arguments, Tick last_tick) {
  uint64_t position_count = 0;
  visit_summaries(reader, last_tick + 1, [&](const TickSummary& summary) {
    if (summary.tick >= arguments.first_tick &&
        (summary.tick - arguments.first_tick) % arguments.interval_ticks == 0) {
      position_count += summary.state.agent_count;
    }
  });
  const uint64_t available_bytes = get_system_file_system().get_available_bytes(arguments.output_path);
  if (position_count * kMinBytesPerPosition > available_bytes) {
    throw InputError(
        "{} positions need over {} MB, but {} MB are free; select fewer with --box, --level, --from, --to or "
        "--every",
        position_count, position_count * kMinBytesPerPosition / 1'000'000, available_bytes / 1'000'000);
  }
}

void write_trajectories(const Catalog& catalog, const AgentSelection& selection,
                        const ExportArguments& arguments, Tick last_tick, const fs::path& path) {
  const std::unique_ptr<TrajectoryWriter> writer =
      arguments.format == "csv" ? make_csv_writer(path, catalog)
      : arguments.format == "geojson"
          ? make_geojson_writer(path, catalog)
          : make_jupedsim_writer(path, catalog, selection.get_level(), arguments.interval_ticks);
  auto progress_time = std::chrono::steady_clock::now();
  for (uint64_t tick = arguments.first_tick; tick <= last_tick; tick += arguments.interval_ticks) {
    writer->write_tick(tick, selection.read_agents(tick));
    if (const auto now = std::chrono::steady_clock::now(); now - progress_time >= kProgressInterval) {
      spdlog::info("exported tick {} of {}", tick, last_tick);
      progress_time = now;
    }
  }
  writer->finish_file();
}

void run_export_command(const ExportArguments& arguments) {
  const auto reader = open_run(arguments.run);
  const Catalog& catalog = reader->get_catalog();
  const AgentSelection selection(*reader, arguments.box, arguments.level_id);
  if (arguments.first_tick > arguments.last_tick.value_or(kNoTick)) {
    throw InputError("--from {} is after --to {}", arguments.first_tick, *arguments.last_tick);
  }
  // These throw for a tick that the run does not have.
  reader->get_layout(arguments.first_tick);
  const Tick last_tick = arguments.last_tick.value_or(reader->get_progress().committed_tick_count - 1);
  reader->get_layout(last_tick);
  if (!arguments.box && !arguments.level_id) check_disk_space(*reader, arguments, last_tick);
  if (arguments.format == "jupedsim" && !arguments.level_id && catalog.levels.size() > 1) {
    spdlog::warn("the jupedsim format has no elevation, so the levels are superimposed; --level exports one");
  }
  check_output_file(arguments.output_path);
  const fs::path temporary_path = fmt::format("{}.{}.tmp", arguments.output_path, ::getpid());
  try {
    write_trajectories(catalog, selection, arguments, last_tick, temporary_path);
    fs::rename(temporary_path, arguments.output_path);
  } catch (...) {
    fs::remove(temporary_path);
    throw;
  }
}

void add_export_command(CLI::App& app) {
  const auto arguments = std::make_shared<ExportArguments>();
  CLI::App& command = *app.add_subcommand("export", "Write a run's trajectories for other tools");
  add_run_argument(command, arguments->run);
  command.add_option("--format", arguments->format, "The file format")
      ->required()
      ->transform(CLI::IsMember({"jupedsim", "csv", "geojson"}, CLI::ignore_case));
  command.add_option("--output", arguments->output_path, "The file to write")->required();
  add_box_option(command, arguments->box);
  command.add_option("--level", arguments->level_id, "Only agents on this level");
  command.add_option("--from", arguments->first_tick, "The first tick (default: 0)")->transform(kWholeNumber);
  command.add_option("--to", arguments->last_tick, "The last tick (default: the last committed)")
      ->transform(kWholeNumber);
  command.add_option("--every", arguments->interval_ticks, "The interval in ticks (default: 1)")
      ->transform(kWholeNumber)
      ->check(CLI::Range(Tick{1}, kNoTick));
  command.callback([arguments] { run_export_command(*arguments); });
}

const CommandRegistration kRegistration(45, add_export_command);

}  // namespace
}  // namespace throng
