#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cli/command.h"
#include "cli/number_options.h"
#include "cli/read_options.h"
#include "cli/served_run.h"
#include "exporter/agent_selection.h"
#include "query/closure_intervals.h"
#include "runtime/http/http_server.h"
#include "runtime/http/run_routes.h"
#include "viewer/assets.h"

namespace throng {
namespace {

struct ViewArguments {
  std::vector<std::string> runs;
  uint16_t port = 0;
  bool stops_at_end_of_input = false;
};

/// An element of agents.bin: the columns of `read` (docs/viewer.md).
struct AgentRecord {
  uint32_t id;
  uint16_t kind;
  uint16_t group;
  double x;
  double y;
  double z;
  double vx;
  double vy;
};

HttpResponse read_agent_records(RunReader& reader, const HttpRequest& request) {
  const std::optional<std::string> box = request.find_parameter("box");
  const AgentSelection selection(reader, box ? std::optional(parse_box(*box)) : std::nullopt,
                                 request.find_parameter("level"));
  const CoordinateConverter converter(reader.get_catalog().frame);
  std::vector<AgentRecord> records;
  for (const Entity& agent : selection.read_agents(get_path_tick(request))) {
    const auto [x, y] = converter.convert_to_scenario({agent.position.x, agent.position.y});
    records.push_back({agent.id, static_cast<uint16_t>(agent.get_kind()), agent.cohort, x, y,
                       convert_mm_to_metres(agent.position.z),
                       convert_mm_to_metres(agent.vx * kTicksPerSecond),
                       convert_mm_to_metres(agent.vy * kTicksPerSecond)});
  }
  return make_array_response(std::move(records));
}

/// An element of measured-density.bin (docs/viewer.md).
struct DensityRecord {
  DensityCell cell;
  float persons_per_m2;
};

HttpResponse read_density_records(ServedRun& run, const HttpRequest& request) {
  const DensitySummary summary = run.measure_density(get_path_tick(request));
  std::vector<DensityRecord> records;
  for (const CellHistory& history : summary.cells) {
    records.push_back({history.cell, static_cast<float>(history.get_peak_density())});
    records.back().cell.count = history.count_sum;
  }
  return make_array_response(std::move(records));
}

/// The origin and the rotation of `frame` in the world coordinates of `base_frame`; null if it lies outside
/// that world.
nlohmann::json locate_frame(const CoordinateFrame& frame, const CoordinateFrame& base_frame) {
  constexpr int32_t kAxisLengthMm = 1'000'000;
  if (frame.is_geographic != base_frame.is_geographic) return nullptr;
  const auto convert_point = [&](const Point2& point) {
    return CoordinateConverter(base_frame)
        .convert_to_world(CoordinateConverter(frame).convert_to_scenario(point));
  };
  const std::optional<Point2> origin = convert_point({0, 0});
  const std::optional<Point2> axis = convert_point({kAxisLengthMm, 0});
  if (!origin || !axis) return nullptr;
  return {
      {"x", origin->x}, {"y", origin->y}, {"rotation", std::atan2(axis->y - origin->y, axis->x - origin->x)}};
}

/// `runs` has the keys "a" and, optionally, "b".
void add_viewer_routes(HttpServer& server, std::map<std::string, ServedRun>& runs) {
  const auto find_run = [&runs](const std::string& id) -> ServedRun& {
    if (!runs.contains(id)) throw InputError("there is no run '{}'", id);
    return runs.at(id);
  };
  const auto add_route = [&](const std::string& suffix, const auto& workload, const auto& handle) {
    server.add_route("GET", "/runs/*" + suffix, workload, [find_run, handle](const HttpRequest& request) {
      return handle(find_run(request.wildcards.at(0)), request);
    });
  };
  const RunLookup find_reader = [find_run](const std::string& id) { return find_run(id).get_reader(); };
  const HttpServer::Classifier classify_read =
      std::bind_front(classify_tick_read, find_reader, Workload::kSmallRead);
  add_run_routes(server, find_reader,
                 [find_run](const std::string& id) { return find_run(id).get_reader()->get_definition(); });
  add_route("/ticks/*/agents.bin", classify_read, [](ServedRun& run, const HttpRequest& request) {
    return read_agent_records(*run.get_reader(), request);
  });
  add_route("/ticks/*/measured-density.bin", classify_read, &read_density_records);
  add_route("/ticks/*/counts", Workload::kMetadata, [](ServedRun& run, const HttpRequest& request) {
    return make_json_response(run.read_counts(get_path_tick(request)));
  });
  add_route("/state", Workload::kMetadata,
            [](ServedRun& run, const HttpRequest&) { return make_json_response(run.read_state()); });
  add_route("/closures", Workload::kMetadata,
            [](ServedRun& run, const HttpRequest&) { return make_json_response(run.read_closures()); });
  server.add_route("GET", "/runs", Workload::kMetadata, [&runs](const HttpRequest&) {
    const CoordinateFrame base_frame = runs.at("a").get_reader()->get_catalog().frame;
    nlohmann::json list;
    for (auto& [id, run] : runs) {
      list.push_back({{"id", id},
                      {"label", run.get_location()},
                      {"origin", locate_frame(run.get_reader()->get_catalog().frame, base_frame)},
                      {"changes", describe_added_events(run.get_reader()->get_definition())}});
    }
    return make_json_response(list);
  });
  server.set_response_filter([&runs](const HttpRequest&, HttpResponse& response) {
    std::string identities;
    for (auto& [id, run] : runs) identities += run.get_identity();
    response.headers["Throng-Runs"] = identities;
  });
}

void run_view_command(const ViewArguments& arguments) {
  std::map<std::string, ServedRun> runs;
  for (const std::string& run : arguments.runs) runs.try_emplace(runs.empty() ? "a" : "b", run);
  HttpServer server;
  add_viewer_routes(server, runs);
  server.add_route("GET", "/", Workload::kMetadata, [](const HttpRequest&) {
    return make_text_response(std::string(kViewerPage), "text/html");
  });
  server.add_route("GET", "/viewer.js", Workload::kMetadata, [](const HttpRequest&) {
    return make_text_response(std::string(kViewerScript), "text/javascript");
  });
  fmt::print("http://127.0.0.1:{}/\n", server.start_listener({"127.0.0.1", arguments.port}));
  std::fflush(stdout);
  if (arguments.stops_at_end_of_input) {
    while (std::getchar() != EOF) continue;
    return;
  }
  spdlog::info("open this address in a browser; Ctrl-C stops the server");
  while (true) ::pause();
}

void add_view_command(CLI::App& app) {
  const auto arguments = std::make_shared<ViewArguments>();
  CLI::App& command = *app.add_subcommand("view", "Serve the 3D viewer for a run, or for two side by side");
  command.add_option("RUN", arguments->runs, "One or two output directories or URLs")
      ->required()
      ->expected(1, 2);
  add_integer_option(command, "--port", arguments->port, "The port on 127.0.0.1 (default: a free one)");
  command.add_flag("--until-eof", arguments->stops_at_end_of_input,
                   "Stop when standard input ends, for programs that start the server");
  command.callback([arguments] { run_view_command(*arguments); });
}

const CommandRegistration kRegistration(36, add_view_command);

}  // namespace
}  // namespace throng
