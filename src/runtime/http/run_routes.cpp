#include "runtime/http/run_routes.h"

#include <sstream>

#include "base/number_text.h"
#include "protocol/coordinator.h"
#include "runtime/http/api_json.h"
#include "runtime/process.h"

namespace throng {
namespace {

constexpr Tick kMaxSummaryCount = 4096;

template <typename Integer>
Integer parse_parameter(std::string_view name, std::string_view text) {
  if (const std::optional<Integer> value = convert_to_number<Integer>(text)) return *value;
  throw InputError("{} '{}' is not an integer from {} to {}", name, text, std::numeric_limits<Integer>::min(),
                   std::numeric_limits<Integer>::max());
}

Tick get_tick_parameter(const HttpRequest& request, const std::string& name, Tick default_value) {
  const std::optional<std::string> text = request.find_parameter(name);
  return text ? parse_parameter<Tick>(name, *text) : default_value;
}

Box3 get_box_parameter(const HttpRequest& request) {
  if (!request.parameters.contains("box")) return kEverywhere;
  const std::string& text = request.parameters.at("box");
  std::vector<int32_t> values;
  std::istringstream stream(text);
  for (std::string part; std::getline(stream, part, ',');)
    values.push_back(parse_parameter<int32_t>("box", part));
  if (values.size() != 6) throw InputError("box '{}' is not X0,Y0,Z0,X1,Y1,Z1", text);
  return Box3{{values[0], values[1], values[2]}, {values[3], values[4], values[5]}}.get_intersection(
      kEverywhere);
}

std::vector<TickSummary> read_summaries(RunReader& reader, const HttpRequest& request) {
  const Tick first_tick = get_tick_parameter(request, "first", 0);
  const Tick count = std::min(get_tick_parameter(request, "count", kMaxSummaryCount), kMaxSummaryCount);
  return request.find_parameter("tables") == "0" ? reader.get_brief_summaries(first_tick, count)
                                                 : reader.get_summaries(first_tick, count);
}

Bytes read_stored_records(RunReader& reader, const HttpRequest& request) {
  std::vector<uint64_t> regions;
  std::istringstream stream(request.find_parameter("regions").value_or(""));
  for (std::string part; std::getline(stream, part, ',');) {
    const std::optional<uint64_t> key = convert_to_number<uint64_t>(part, 16);
    if (!key) throw InputError("region '{}' is not a hexadecimal key", part);
    regions.push_back(*key);
  }
  const Tick tick = get_path_tick(request);
  Bytes frames;
  for (const Bytes& range :
       reader.read_record_ranges({get_tick_parameter(request, "first", tick), tick}, regions))
    append_bytes(frames, range);
  return frames;
}

}  // namespace

uint32_t parse_unsigned_parameter(std::string_view name, std::string_view text) {
  return parse_parameter<uint32_t>(name, text);
}

Tick get_path_tick(const HttpRequest& request) {
  return parse_parameter<Tick>("tick", request.wildcards.at(1));
}

Workload classify_tick_read(const RunLookup& find_run, Workload workload, const HttpRequest& request) {
  const Tick tick = get_path_tick(request);
  if (find_run(request.wildcards.at(0))->get_progress().get_retention().has_state(tick)) return workload;
  // The handler runs on this thread, and the threads of its recomputation inherit the priority.
  lower_thread_priority();
  return Workload::kRecomputation;
}

void add_run_routes(HttpServer& server, const RunLookup& find_run, const DefinitionLookup& find_definition) {
  using Handler = std::function<HttpResponse(RunReader&, const HttpRequest&)>;
  const auto add_route = [&](const std::string& suffix, const auto& workload, const Handler& handler) {
    server.add_route("GET", "/runs/*" + suffix, workload, [find_run, handler](const HttpRequest& request) {
      return handler(*find_run(request.wildcards.at(0)), request);
    });
  };
  const auto classify_progress = [](const HttpRequest& request) {
    return request.parameters.contains("commits") ? Workload::kLargeRead : Workload::kMetadata;
  };
  add_route("", classify_progress, [](RunReader& reader, const HttpRequest& request) {
    nlohmann::json progress = reader.get_progress();
    progress["commits"] =
        request.parameters.contains("commits") ? reader.list_commits() : std::vector<CommitMark>();
    return make_json_response(progress);
  });
  server.add_route(
      "GET", "/runs/*/definition", Workload::kMetadata, [find_definition](const HttpRequest& request) {
        return make_text_response(serialize_known_definition(find_definition(request.wildcards.at(0))),
                                  "application/json");
      });
  add_route("/catalog", Workload::kLargeRead, [](RunReader& reader, const HttpRequest&) {
    nlohmann::json catalog = reader.get_catalog();
    catalog["density_grid"]["interval_ticks"] = get_stored_density_grid(reader).interval_ticks;
    return make_json_response(catalog);
  });
  add_route("/catalog.bin", Workload::kMetadata, [](RunReader& reader, const HttpRequest& request) {
    return make_array_response(serialize_catalog(
        request.parameters.contains("header") ? reader.get_catalog_header() : reader.get_catalog()));
  });
  add_route("/summaries", Workload::kMetadata, [](RunReader& reader, const HttpRequest& request) {
    return make_json_response(read_summaries(reader, request));
  });
  add_route("/summaries.bin", Workload::kMetadata, [](RunReader& reader, const HttpRequest& request) {
    return make_array_response(encode_history_batch({.ticks = read_summaries(reader, request)}));
  });
  add_route("/ticks/*/layout", Workload::kMetadata, [](RunReader& reader, const HttpRequest& request) {
    return make_json_response(reader.get_layout(get_path_tick(request)));
  });
  add_route("/ticks/*/layout.bin", Workload::kMetadata, [](RunReader& reader, const HttpRequest& request) {
    return make_array_response(encode_layout(reader.get_layout(get_path_tick(request))));
  });
  const auto classify_entities = [find_run](const HttpRequest& request) {
    return classify_tick_read(
        find_run, is_small_read(get_box_parameter(request)) ? Workload::kSmallRead : Workload::kLargeRead,
        request);
  };
  add_route("/ticks/*/entities.bin", classify_entities, [](RunReader& reader, const HttpRequest& request) {
    const Box3 box = get_box_parameter(request);
    if (!is_small_read(box)) lower_thread_priority();
    return make_array_response(reader.read_entities(get_path_tick(request), box));
  });
  add_route("/ticks/*/records.bin", Workload::kLargeRead, [](RunReader& reader, const HttpRequest& request) {
    return make_array_response(read_stored_records(reader, request));
  });
  const HttpServer::Classifier classify_density =
      std::bind_front(classify_tick_read, find_run, Workload::kSmallRead);
  add_route("/ticks/*/density-records.bin", classify_density,
            [](RunReader& reader, const HttpRequest& request) {
              Bytes body;
              for (const Bytes& payload : reader.read_density_records(get_path_tick(request))) {
                append_varint(body, payload.size());
                append_bytes(body, payload);
              }
              return make_array_response(std::move(body));
            });
  add_route("/ticks/*/density.bin", classify_density, [](RunReader& reader, const HttpRequest& request) {
    const std::vector<DensityCell> cells = reader.read_density(get_path_tick(request));
    if (request.parameters.contains("surfaces")) return make_array_response(cells);
    return make_array_response(request.parameters.contains("connectors") ? remove_surface_cells(cells)
                                                                         : merge_connector_cells(cells));
  });
}

}  // namespace throng
