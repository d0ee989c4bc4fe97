#include "runtime/http/api_json.h"

#include "base/number_text.h"
#include "storage/run_directory.h"
#include "world/json_number.h"

namespace throng {
namespace {

using nlohmann::json;

json format_box(const Box3& box) {
  return {box.min.x, box.min.y, box.min.z, box.max.x, box.max.y, box.max.z};
}

json format_counts(const SparseCounts& counts) {
  json pairs = json::array();
  for (const auto& [index, count] : counts.get_entries()) pairs.push_back({index, count});
  return pairs;
}

json format_shape(const Catalog::Shape& shape) {
  constexpr std::array kKindNames = {"level", "connector", "exit", "zone", "door", "road"};
  json rings = json::array();
  for (const std::vector<Point3>& ring : shape.rings) {
    json& coordinates = rings.emplace_back(json::array());
    for (const Point3& point : ring) coordinates.insert(coordinates.end(), {point.x, point.y, point.z});
  }
  return {{"kind", kKindNames.at(static_cast<size_t>(shape.kind))},
          {"id", shape.id},
          {"level", shape.level},
          {"rings", std::move(rings)}};
}

RunLabels parse_labels(const json& input) {
  return {input.value("name", ""), input.value("owner", "")};
}

}  // namespace

RunId parse_run_id(const std::string& text) {
  if (const std::optional<RunId> run = convert_to_number<RunId>(text, 16)) return *run;
  throw InputError("run ID '{}' is not 16 hexadecimal digits", text);
}

void to_json(json& output, const NodeStatus& status) {
  output = {{"id", status.id},
            {"host", status.host},
            {"zone", status.zone.empty() ? json() : json(status.zone)},
            {"address", status.address},
            {"state", status.state},
            {"available_disk_bytes", status.available_disk_bytes},
            {"run", status.run == 0 ? json() : json(format_run_id(status.run))},
            {"region_count", status.region_count},
            {"computed_tick_count", status.computed_tick_count},
            {"durable_tick_count", status.durable_tick_count}};
}

void from_json(const json& input, NodeStatus& status) {
  status = {.id = input.at("id"),
            .host = input.at("host"),
            .address = input.at("address"),
            .state = input.at("state"),
            .available_disk_bytes = input.at("available_disk_bytes"),
            .region_count = input.at("region_count"),
            .computed_tick_count = input.at("computed_tick_count"),
            .durable_tick_count = input.at("durable_tick_count")};
  if (const auto run = input.value("run", json()); !run.is_null())
    status.run = parse_run_id(run.get<std::string>());
  if (const auto zone = input.value("zone", json()); !zone.is_null()) status.zone = zone;
}

void to_json(json& output, const RunStatus& status) {
  output = {{"run", format_run_id(status.run)},
            {"state", status.state},
            {"committed_tick_count", status.committed_tick_count},
            {"error", status.error},
            {"name", status.labels.name},
            {"owner", status.labels.owner},
            {"submit_unix_time_us", status.submit_unix_time_us},
            {"priority", status.priority},
            {"is_confirmed", status.is_confirmed},
            {"agent_count", status.agent_count},
            {"region_count", status.region_count},
            {"incarnation", get_incarnation(status.generation)},
            {"generation", get_generation_counter(status.generation)},
            {"epoch", status.epoch},
            {"counters", status.counters},
            {"balance", status.balance},
            {"is_recovering", status.is_recovering},
            {"waiting_reason", status.waiting_reason},
            {"waiting_node", status.waiting_node ? json(*status.waiting_node) : json()}};
}

void from_json(const json& input, RunStatus& status) {
  status = {.run = parse_run_id(input.at("run")),
            .state = input.at("state"),
            .committed_tick_count = input.at("committed_tick_count"),
            .error = input.at("error"),
            .labels = parse_labels(input),
            .submit_unix_time_us = input.at("submit_unix_time_us"),
            .priority = input.value("priority", 0U),
            .is_confirmed = input.at("is_confirmed"),
            .agent_count = input.at("agent_count"),
            .region_count = input.at("region_count"),
            .generation = make_generation(input.at("incarnation"), input.at("generation")),
            .epoch = input.at("epoch"),
            .counters = input.at("counters"),
            .balance = input.at("balance"),
            .is_recovering = input.at("is_recovering"),
            .waiting_reason = input.at("waiting_reason")};
  if (const json& node = input.at("waiting_node"); !node.is_null()) status.waiting_node = node.get<NodeId>();
}

void to_json(json& output, const ClusterStatus& status) {
  output = {{"is_leader", status.is_leader},
            {"leader_url", status.leader_url},
            {"nodes", status.nodes},
            {"runs", status.runs},
            {"under_replicated_record_count", status.under_replicated_record_count},
            {"is_audit_pending", status.is_audit_pending},
            {"is_confirmed", status.is_confirmed},
            {"awaited_nodes", status.awaited_nodes},
            {"drained_nodes", status.drained_nodes},
            {"removal_blockers", status.removal_blockers},
            {"unlisted_run_count", status.unlisted_run_count}};
}

void from_json(const json& input, ClusterStatus& status) {
  input.at("is_leader").get_to(status.is_leader);
  input.at("leader_url").get_to(status.leader_url);
  input.at("nodes").get_to(status.nodes);
  input.at("runs").get_to(status.runs);
  input.at("under_replicated_record_count").get_to(status.under_replicated_record_count);
  input.at("is_audit_pending").get_to(status.is_audit_pending);
  input.at("is_confirmed").get_to(status.is_confirmed);
  status.unlisted_run_count = input.at("unlisted_run_count");
  status.removal_blockers = input.at("removal_blockers");
  input.at("awaited_nodes").get_to(status.awaited_nodes);
  input.at("drained_nodes").get_to(status.drained_nodes);
}

void to_json(json& output, const RunRequest& request) {
  output = {{"run", format_run_id(request.run)},
            {"definition", json::parse(serialize_run_definition(request.definition))},
            {"options", request.options},
            {"name", request.labels.name},
            {"owner", request.labels.owner}};
  if (request.world_file_hash) output["world_file_hash"] = format_hash(*request.world_file_hash);
  if (!request.fork) return;
  output["fork"]["tick"] = request.fork->tick;
  for (const RunId ancestor : request.fork->ancestors)
    output["fork"]["ancestors"].push_back(format_run_id(ancestor));
}

void from_json(const json& input, RunRequest& request) {
  request.run = parse_run_id(input.value("run", "0"));
  if (input.contains("run") && request.run == 0)
    throw InputError("run ID {} is reserved; choose another, or omit 'run'", format_run_id(request.run));
  try {
    request.definition = parse_run_definition(input.at("definition").dump());
    const json options = input.value("options", json::object());
    for (const char* key : {"split_threshold", "merge_threshold", "initial_node_count", "min_node_count",
                            "retained_tick_count", "round_ticks", "priority"}) {
      if (options.contains(key)) read_unsigned<uint32_t>(options, key);
    }
    if (input.contains("world_file_hash"))
      request.world_file_hash = parse_hash(input["world_file_hash"].get<std::string>());
    if (input.contains("fork")) request.fork = ForkOrigin{.tick = read_unsigned<Tick>(input["fork"], "tick")};
  } catch (const CorruptDataError& error) {
    throw InputError("{}", error.what());
  }
  request.options = input.value("options", RunOptions());
  request.labels = parse_labels(input);
  if (!request.fork) return;
  for (const json& ancestor : input["fork"].at("ancestors"))
    request.fork->ancestors.push_back(parse_run_id(ancestor));
}

void to_json(json& output, const Catalog& catalog) {
  const DensityGrid grid = choose_density_grid(catalog);
  output = {{"name", catalog.name},
            {"frame",
             {{"origin_x_mm", catalog.frame.origin_x_mm},
              {"origin_y_mm", catalog.frame.origin_y_mm},
              {"origin_longitude", catalog.frame.origin_longitude},
              {"origin_latitude", catalog.frame.origin_latitude},
              {"is_geographic", catalog.frame.is_geographic != 0}}},
            {"bounds", format_box(catalog.bounds)},
            {"density_grid",
             {{"cell_size_mm", grid.cell_size_mm},
              {"interval_ticks", grid.interval_ticks},
              {"layer_elevations_mm", grid.layer_elevations_mm}}},
            {"exit_ids", catalog.exit_ids},
            {"door_ids", catalog.door_ids}};
  for (const char* key : {"levels", "cohorts", "shapes"}) output[key] = json::array();
  for (const auto& level : catalog.levels) {
    output["levels"].push_back({{"id", level.id}, {"elevation_mm", level.elevation_mm}});
  }
  for (const auto& cohort : catalog.cohorts)
    output["cohorts"].push_back({{"id", cohort.id}, {"count", cohort.count}});
  for (const auto& shape : catalog.shapes) output["shapes"].push_back(format_shape(shape));
}

void to_json(json& output, const TickSummary& summary) {
  output = {{"tick", summary.tick},
            {"agent_count", summary.state.agent_count},
            {"digest", format_hash(summary.state.digest)},
            {"birth_count", summary.tally.birth_count},
            {"removal_count", summary.tally.removal_count},
            {"trapped_count", summary.tally.trapped_count},
            {"exit_counts", format_counts(summary.tally.exit_counts)},
            {"door_counts", format_counts(summary.tally.door_counts)},
            {"ghost_count", summary.ghost_count},
            {"ghost_bytes", summary.ghost_bytes},
            {"stored_bytes", summary.stored_bytes}};
}

void to_json(json& output, const Layout& layout) {
  output = {{"epoch", layout.epoch}, {"first_tick", layout.first_tick}, {"regions", json::array()}};
  for (const RegionPlacement& region : layout.regions) {
    output["regions"].push_back({{"key", fmt::format("{:x}", region.key)},
                                 {"depth", region.depth},
                                 {"box", format_box(region.box)},
                                 {"owner", region.owner},
                                 {"replica", region.replica}});
  }
  for (const auto& [node, host] : layout.hosts) output["hosts"][std::to_string(node)] = host;
}

}  // namespace throng
