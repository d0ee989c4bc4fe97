#include "cli/viewer_routes.h"

#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cli/read_options.h"
#include "cli/viewer_agent.h"
#include "cli/viewer_hazards.h"
#include "exporter/agent_selection.h"
#include "runtime/http/run_routes.h"

namespace throng {
namespace {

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
    constexpr uint16_t kPassengerKind = 2;
    const uint16_t kind = agent.is_passenger() ? kPassengerKind : static_cast<uint16_t>(agent.get_kind());
    records.push_back({agent.id, kind, agent.cohort, x, y, convert_mm_to_metres(agent.position.z),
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

HttpResponse read_agent(ServedRun& run, const HttpRequest& request) {
  const auto get_coordinate = [&](const char* name) {
    return parse_signed_parameter(name, request.find_parameter(name).value_or("0"));
  };
  const std::optional<std::string> radius = request.find_parameter("radius");
  return make_json_response(read_agent_state(
      *run.get_reader(), get_path_tick(request), parse_unsigned_parameter("agent", request.wildcards.at(2)),
      {get_coordinate("x"), get_coordinate("y")},
      radius ? parse_unsigned_parameter("radius", *radius) : UINT32_MAX));
}

}  // namespace

void add_viewer_routes(HttpServer& server, const ServedRunLookup& find_run) {
  const auto add_route = [&](const std::string& suffix, const auto& workload, const auto& handle) {
    server.add_route("GET", "/runs/*" + suffix, workload, [find_run, handle](const HttpRequest& request) {
      return handle(*find_run(request.wildcards.at(0)), request);
    });
  };
  const RunLookup find_reader = [find_run](const std::string& id) { return find_run(id)->get_reader(); };
  const HttpServer::Classifier classify_read =
      std::bind_front(classify_tick_read, find_reader, Workload::kSmallRead);
  add_run_routes(server, find_reader,
                 [find_run](const std::string& id) { return find_run(id)->get_reader()->get_definition(); });
  add_route("/ticks/*/agents.bin", classify_read, [](ServedRun& run, const HttpRequest& request) {
    return read_agent_records(*run.get_reader(), request);
  });
  add_route("/ticks/*/measured-density.bin", classify_read, &read_density_records);
  add_route("/ticks/*/agents/*", classify_read, &read_agent);
  add_route("/hazards", Workload::kMetadata, [](ServedRun& run, const HttpRequest&) {
    return make_json_response(list_hazard_images(run.get_reader()->get_catalog_header()));
  });
  add_route("/hazard-arrivals.bin", Workload::kLargeRead, [](ServedRun& run, const HttpRequest&) {
    return make_array_response(read_hazard_arrivals(run));
  });
  add_route("/ticks/*/counts", Workload::kMetadata, [](ServedRun& run, const HttpRequest& request) {
    return make_json_response(run.read_counts(get_path_tick(request)));
  });
  add_route("/state", Workload::kMetadata,
            [](ServedRun& run, const HttpRequest&) { return make_json_response(run.read_state()); });
  add_route("/caught", Workload::kLargeRead,
            [](ServedRun& run, const HttpRequest&) { return make_json_response(run.read_catches()); });
  add_route("/closures", Workload::kMetadata,
            [](ServedRun& run, const HttpRequest&) { return make_json_response(run.read_closures()); });
}

}  // namespace throng
