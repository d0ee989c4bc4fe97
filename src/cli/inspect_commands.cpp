#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/read_options.h"
#include "exporter/agent_selection.h"
#include "exporter/agent_table.h"
#include "query/csv.h"
#include "query/run_statistics.h"
#include "runtime/http/api_json.h"
#include "runtime/open_run.h"
#include "shard/region_population.h"

// The commands that print a run's stored data: digest, read, regions and stats.

namespace throng {
namespace {

struct InspectArguments {
  std::string run;
  Tick tick = 0;
  std::optional<ScenarioBox> box;
};

void print_digests(RunReader& reader, const InspectArguments& arguments) {
  check_stopped_run(arguments.run, reader);
  std::string text = "tick,agent_count,birth_count,removal_count,digest\n";
  uint64_t birth_count = 0;
  uint64_t removal_count = 0;
  visit_summaries(reader, reader.get_progress().committed_tick_count, [&](const TickSummary& summary) {
    birth_count += summary.tally.birth_count;
    removal_count += summary.tally.removal_count;
    text += fmt::format("{},{},{},{},{}\n", summary.tick, summary.state.agent_count, birth_count,
                        removal_count, format_hash(summary.state.digest));
  });
  fmt::print("{}", text);
}

void print_agents(RunReader& reader, const InspectArguments& arguments) {
  const std::vector<Entity> agents = AgentSelection(reader, arguments.box).read_agents(arguments.tick);
  fmt::print("{}\n", AgentTableWriter::kHeader);
  AgentTableWriter(reader.get_catalog_header()).write_rows(stdout, agents);
}

/// Null if this program cannot use the run's world: a stored run stays readable without it.
std::unique_ptr<const Model> load_model(const std::string& run, const RunDefinition& definition) {
  try {
    check_model_version(definition);
    return std::make_unique<const Model>(open_run_world(run, definition), definition);
  } catch (const UnavailableError&) {
    throw;
  } catch (const std::runtime_error& error) {
    spdlog::warn("ghost_count only counts the agents within 3 m, because the world cannot be loaded: {}",
                 error.what());
    return nullptr;
  }
}

/// The entities of the tick before `tick`. If it is thinned and cannot be recomputed, those of `tick`
/// approximate them.
std::vector<Entity> read_previous_entities(RunReader& reader, Tick tick) {
  try {
    return reader.read_entities(tick - 1, kEverywhere);
  } catch (const InputError& error) {
    spdlog::debug("{}", error.what());
    return reader.read_entities(tick, kEverywhere);
  }
}

void print_regions(RunReader& reader, const InspectArguments& arguments) {
  Layout layout = reader.get_layout(arguments.tick);
  const bool has_exchange = std::ranges::adjacent_find(layout.regions, std::not_equal_to(),
                                                       &RegionPlacement::owner) != layout.regions.end();
  const auto model = has_exchange ? load_model(arguments.run, reader.get_definition()) : nullptr;
  const std::vector<Entity> previous_entities =
      model && arguments.tick > 0 ? read_previous_entities(reader, arguments.tick) : std::vector<Entity>();
  std::vector<Entity> entities = reader.read_entities(arguments.tick, kEverywhere);
  const auto populations =
      count_region_populations(layout, arguments.tick, std::move(entities), previous_entities, model.get());
  fmt::print("epoch,key,depth,node,host,replica_host,agent_count,ghost_count\n");
  for (size_t index = 0; index < layout.regions.size(); ++index) {
    const RegionPlacement& region = layout.regions[index];
    fmt::print("{},{},{},{},{},{},{},{}\n", layout.epoch, region.key, region.depth, region.owner,
               escape_csv_field(layout.hosts[region.owner]), escape_csv_field(layout.hosts[region.replica]),
               populations[index].agent_count, populations[index].ghost_count);
  }
}

void print_statistics(RunReader& reader, const InspectArguments& arguments) {
  check_stopped_run(arguments.run, reader);
  fmt::print("{}\n", collect_run_statistics(reader).dump());
}

void add_inspect_commands(CLI::App& app) {
  const auto arguments = std::make_shared<InspectArguments>();
  const auto add_command = [&](const char* name, const char* description, auto print) -> CLI::App& {
    CLI::App& command = *app.add_subcommand(name, description);
    add_run_argument(command, arguments->run);
    return *command.callback([arguments, print] { print(*open_run(arguments->run), *arguments); });
  };
  add_command("digest", "Print the counts and the digest of each committed tick as CSV", print_digests);
  CLI::App& read_command = add_command("read", "Print the agents of one tick as CSV", print_agents);
  add_tick_option(read_command, arguments->tick);
  add_box_option(read_command, arguments->box);
  add_tick_option(add_command("regions", "Print the regions of one tick as CSV", print_regions),
                  arguments->tick);
  add_command("stats", "Print a run's commit times and resource use as JSON", print_statistics);
}

const CommandRegistration kRegistration(40, add_inspect_commands);

}  // namespace
}  // namespace throng
