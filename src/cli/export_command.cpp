#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/stop_signals.h"
#include "cli/command.h"
#include "cli/number_options.h"
#include "cli/read_options.h"
#include "exporter/agent_selection.h"
#include "exporter/trajectory_writer.h"
#include "runtime/open_run.h"

namespace throng {
namespace {

namespace fs = std::filesystem;

/// Upper estimates for one position; a CSV row also has its group's ID.
const std::map<std::string, uint64_t> kPositionSizes = {{"jupedsim", 72}, {"csv", 80}, {"geojson", 40}};
/// The same for the rest of a GeoJSON feature, besides its group's ID.
constexpr uint64_t kFeatureSize = 160;
constexpr std::chrono::seconds kProgressInterval{5};

struct ExportArguments {
  std::string run;
  std::string format;
  fs::path output_path;
  std::optional<ScenarioBox> box;
  std::optional<std::string> level_id;
  Tick first_tick = 0;
  std::optional<Tick> last_tick;
  Tick interval_ticks = 1;
};

/// Keeps an export within half of the free disk space, because runs halt on a full disk.
class PositionBudget {
 public:
  PositionBudget(const Catalog& catalog, const ExportArguments& arguments)
      : position_size_(kPositionSizes.at(arguments.format)) {
    size_t max_id_size = 0;
    for (const Catalog::Cohort& cohort : catalog.cohorts)
      max_id_size = std::max(max_id_size, cohort.id.size());
    if (arguments.format == "csv") position_size_ += max_id_size;
    uint64_t available_bytes = get_system_file_system().get_available_bytes(arguments.output_path);
    if (arguments.format == "geojson") {
      feature_size_ = kFeatureSize + max_id_size;
      // Its writer holds the trajectories in memory until they end.
      available_bytes =
          std::min<uint64_t>(available_bytes, ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
    }
    max_size_ = available_bytes / 2;
  }

  /// `new_count` of the positions begin a trajectory. Throws InputError once the positions exceed the budget.
  void add_positions(Tick tick, uint64_t count, uint64_t new_count) {
    count_ += count;
    size_ += count * position_size_ + new_count * feature_size_;
    if (size_ <= max_size_) return;
    throw InputError(
        "by tick {} the export has {} positions, which may take over half of the free space; select fewer "
        "with "
        "--box, --level, --from, --to or --every",
        tick, count_);
  }

 private:
  uint64_t position_size_;
  uint64_t feature_size_ = 0;
  uint64_t max_size_ = 0;
  uint64_t size_ = 0;
  uint64_t count_ = 0;
};

/// Refuses an export of all agents before it starts.
void check_position_count(RunReader& reader, const ExportArguments& arguments, Tick last_tick) {
  PositionBudget budget(reader.get_catalog(), arguments);
  uint64_t previous_count = 0;
  visit_summaries(reader, last_tick + 1, [&](const TickSummary& summary) {
    if (summary.tick >= arguments.first_tick &&
        (summary.tick - arguments.first_tick) % arguments.interval_ticks == 0) {
      const uint64_t count = summary.state.agent_count;
      budget.add_positions(summary.tick, count, count - std::min(count, previous_count));
      previous_count = count;
    }
  });
}

void write_trajectories(const Catalog& catalog, const AgentSelection& selection,
                        const ExportArguments& arguments, Tick last_tick, const fs::path& path) {
  const std::unique_ptr<TrajectoryWriter> writer =
      arguments.format == "csv" ? make_csv_writer(path, catalog)
      : arguments.format == "geojson"
          ? make_geojson_writer(path, catalog)
          : make_jupedsim_writer(path, catalog, selection.get_level(), arguments.interval_ticks);
  PositionBudget budget(catalog, arguments);
  auto progress_time = std::chrono::steady_clock::now();
  std::vector<EntityId> previous_ids;
  for (uint64_t tick = arguments.first_tick; tick <= last_tick; tick += arguments.interval_ticks) {
    const std::vector<Entity> agents = selection.read_agents(tick);
    budget.add_positions(tick, agents.size(), std::ranges::count_if(agents, [&](const Entity& agent) {
                           return !std::ranges::binary_search(previous_ids, agent.id);
                         }));
    previous_ids.resize(agents.size());
    std::ranges::transform(agents, previous_ids.begin(), &Entity::id);
    writer->write_tick(tick, agents);
    if (const auto now = std::chrono::steady_clock::now(); now - progress_time >= kProgressInterval) {
      spdlog::info("exported tick {} of {}", tick, last_tick);
      progress_time = now;
    }
  }
  writer->finish_file();
}

void run_export_command(const ExportArguments& arguments) {
  const auto reader = open_run(arguments.run);
  if (!arguments.last_tick) check_stopped_run(arguments.run, *reader);
  const Catalog& catalog = reader->get_catalog();
  const AgentSelection selection(*reader, arguments.box, arguments.level_id);
  if (arguments.first_tick > arguments.last_tick.value_or(kNoTick)) {
    throw InputError("--from {} is after --to {}", arguments.first_tick, *arguments.last_tick);
  }
  if (arguments.format == "jupedsim" && arguments.first_tick % arguments.interval_ticks != 0) {
    throw InputError(
        "--from {} is no multiple of --every {}, but the jupedsim format has only times that are",
        arguments.first_tick, arguments.interval_ticks);
  }
  // These throw for a tick that the run does not have.
  reader->get_layout(arguments.first_tick);
  const Tick last_tick = arguments.last_tick.value_or(reader->get_progress().committed_tick_count - 1);
  reader->get_layout(last_tick);
  if (!arguments.box && !arguments.level_id) check_position_count(*reader, arguments, last_tick);
  if (arguments.format == "jupedsim" && !arguments.level_id && catalog.levels.size() > 1) {
    spdlog::warn("the jupedsim format has no elevation, so the levels are superimposed; --level exports one");
  }
  FileSystem& file_system = get_system_file_system();
  const TemporaryFile file(arguments.output_path);
  file_system.create_file(file.get_path());
  write_trajectories(catalog, selection, arguments, last_tick, file.get_path());
  file_system.sync_file(file.get_path());
  file.replace_target();
  file_system.sync_file(arguments.output_path);
}

void add_export_command(CLI::App& app) {
  const auto arguments = std::make_shared<ExportArguments>();
  CLI::App& command = *app.add_subcommand("export", "Write a run's trajectories for other tools");
  add_run_argument(command, arguments->run);
  command.add_option("--format", arguments->format, "The file format")
      ->required()
      ->transform(CLI::IsMember(kPositionSizes, CLI::ignore_case));
  add_output_file_option(command, arguments->output_path, "The file to write")->required();
  add_box_option(command, arguments->box);
  command.add_option("--level", arguments->level_id, "Only agents on this level");
  add_integer_option(command, "--from", arguments->first_tick, "The first tick (default: 0)");
  add_integer_option(command, "--to", arguments->last_tick, "The last tick (default: the last committed)");
  add_integer_option(command, "--every", arguments->interval_ticks, "The interval in ticks (default: 1)")
      ->check(CLI::Range(Tick{1}, kNoTick));
  command.callback([arguments] { run_export_command(*arguments); });
}

const CommandRegistration kRegistration(45, add_export_command);

}  // namespace
}  // namespace throng
