#include "cli/console/console.h"

#include <set>

#include "cli/console/run_requests.h"
#include "runtime/http/api_json.h"
#include "runtime/http/run_routes.h"
#include "runtime/open_run.h"

namespace throng {
namespace {

using nlohmann::json;

json convert_listed_run(const ListedRun& run) {
  return {{"id", run.id},
          {"location", run.location},
          {"name", run.labels.name},
          {"owner", run.labels.owner},
          {"state", run.state},
          {"note", run.note},
          {"submit_unix_time_us", run.submit_unix_time_us},
          {"committed_tick_count", run.committed_tick_count ? json(*run.committed_tick_count) : json()},
          {"is_changeable", run.is_changeable}};
}

json describe_store(const RunStore& store) {
  const ClientIdentity user = store.get_identity();
  return {{"location", store.get_location()},
          {"is_cluster", is_run_url(store.get_location())},
          {"user", user.user_name},
          {"is_read_only", user.role == Role::kReader}};
}

RunCommand append_arguments(RunCommand command, const CommandLine& arguments) {
  command.arguments.insert(command.arguments.end(), arguments.begin(), arguments.end());
  return command;
}

}  // namespace

json Console::read_status() {
  const StoreStatus status = store_.read_status();
  json runs = json::array();
  std::set<std::string_view> ids;
  for (const ListedRun& run : status.runs) {
    runs.push_back(convert_listed_run(run));
    ids.insert(run.id);
  }
  const std::lock_guard lock(trackers_mutex_);
  std::erase_if(trackers_, [&](const auto& entry) { return !ids.contains(entry.first); });
  return {
      {"runs", std::move(runs)},
      {"nodes", status.nodes},
      {"warnings", status.warnings},
      {"available_disk_bytes", status.available_disk_bytes ? json(*status.available_disk_bytes) : json()}};
}

std::shared_ptr<RunTracker> Console::find_tracker(const std::string& id) {
  const std::string location = store_.find_location(id);
  const std::lock_guard lock(trackers_mutex_);
  return trackers_.try_emplace(id, std::make_shared<RunTracker>(location)).first->second;
}

std::string Console::find_run_name(const std::string& location) {
  const std::vector<ListedRun> runs = store_.read_status().runs;
  const auto run = std::ranges::find(runs, store_.find_id(location).value_or(""), &ListedRun::id);
  return run == runs.end() ? location : run->labels.name;
}

uint64_t Console::submit_scenario(const json& request) {
  const std::string name = read_run_name(request);
  const std::string scenario_path = request.at("scenario");
  const std::shared_ptr<ScenarioUpload> upload = uploads_.find_upload(request.at("upload"));
  upload->check_files(scenario_path);
  const CommandLine arguments = make_scenario_arguments(request, upload->get_directory());
  const uint64_t job = jobs_.add_job(
      name.empty() ? scenario_path : name,
      [&] { return append_arguments(store_.prepare_submission(name, scenario_path), arguments); }, upload);
  uploads_.remove_upload(request.at("upload"));
  return job;
}

uint64_t Console::submit_variant(const std::string& parent_id, const json& request) {
  const std::string parent = find_location_(parent_id);
  const CommandLine arguments = make_event_arguments(request);
  std::string name = read_run_name(request);
  if (name.empty()) name = make_variant_name(find_run_name(parent), request);
  return jobs_.add_job(name, [&] { return append_arguments(store_.prepare_fork(name, parent), arguments); });
}

void Console::add_read_routes(HttpServer& server) {
  server.add_route("GET", "/console/store", Workload::kControl,
                   [this](const HttpRequest&) { return make_json_response(describe_store(store_)); });
  server.add_route("GET", "/console/status", Workload::kStatus,
                   [this](const HttpRequest&) { return make_json_response(read_status()); });
  server.add_route("GET", "/console/jobs", Workload::kControl,
                   [this](const HttpRequest&) { return make_json_response(jobs_.list_jobs()); });
  server.add_route("GET", "/console/runs/*", Workload::kMetadata, [this](const HttpRequest& request) {
    return make_json_response(find_tracker(request.wildcards.at(0))->read_progress());
  });
  add_report_routes(server, find_location_);
}

void Console::add_write_routes(HttpServer& server) {
  // The cluster enforces the user's rights; this check only saves an upload and a compilation.
  const auto add_route = [&](const char* method, const char* pattern, Workload workload, const auto& handle) {
    server.add_route(method, pattern, workload, [this, handle](const HttpRequest& request) {
      if (const ClientIdentity user = store_.get_identity(); user.role == Role::kReader)
        throw ForbiddenError("the certificate of '{}' may only read", user.user_name);
      json result = json::object();
      handle(request, result);
      return make_json_response(result);
    });
  };
  add_route(
      "POST", "/console/uploads", Workload::kSubmission, [this](const HttpRequest& request, json& result) {
        result["upload"] =
            uploads_.add_upload(std::make_shared<ScenarioUpload>(request.parse_json_body().at("files")));
      });
  add_route("PUT", "/console/uploads/*/*", Workload::kUpload, [this](const HttpRequest& request, json&) {
    uploads_.find_upload(parse_unsigned_parameter("upload", request.wildcards.at(0)))
        ->receive_file(parse_unsigned_parameter("index", request.wildcards.at(1)), request);
  });
  add_route("POST", "/console/runs", Workload::kSubmission, [this](const HttpRequest& request, json& result) {
    result["job"] = submit_scenario(request.parse_json_body());
  });
  add_route("POST", "/console/runs/*/variants", Workload::kSubmission,
            [this](const HttpRequest& request, json& result) {
              result["job"] = submit_variant(request.wildcards.at(0), request.parse_json_body());
            });
  add_route("POST", "/console/runs/*/resume", Workload::kControl,
            [this](const HttpRequest& request, json& result) {
              const std::string& id = request.wildcards.at(0);
              result["job"] = jobs_.add_job(find_run_name(store_.find_location(id)),
                                            [&] { return store_.prepare_resumption(id); });
            });
  add_route("POST", "/console/runs/*/cancel", Workload::kControl,
            [this](const HttpRequest& request, json&) { store_.cancel_run(request.wildcards.at(0)); });
  add_route("DELETE", "/console/runs/*", Workload::kControl,
            [this](const HttpRequest& request, json&) { store_.delete_run(request.wildcards.at(0)); });
  add_route("DELETE", "/console/jobs/*", Workload::kControl, [this](const HttpRequest& request, json&) {
    jobs_.dismiss_job(parse_unsigned_parameter("job", request.wildcards.at(0)));
  });
}

void Console::add_routes(HttpServer& server) {
  add_read_routes(server);
  add_write_routes(server);
}

}  // namespace throng
