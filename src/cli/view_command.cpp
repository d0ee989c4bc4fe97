#include <poll.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/stop_signals.h"
#include "cli/command.h"
#include "cli/console/console.h"
#include "cli/console/opened_runs.h"
#include "cli/number_options.h"
#include "cli/viewer_routes.h"
#include "query/closure_intervals.h"
#include "runtime/http/cluster_client.h"
#include "runtime/local/persistent_cluster.h"
#include "runtime/open_run.h"
#include "storage/run_directory.h"
#include "viewer/assets.h"

namespace throng {
namespace {

namespace fs = std::filesystem;

constexpr int kJobUpdateIntervalMs = 50;
constexpr size_t kMaxViewedRunCount = 2;

struct ViewArguments {
  std::vector<std::string> locations;
  uint16_t port = 0;
  bool stops_at_end_of_input = false;
  std::optional<pid_t> parent;
};

/// Whether `location` is a cluster or a directory of runs, as opposed to one run.
bool is_store_location(const std::string& location) {
  if (is_run_url(location)) return location.find("/runs/") == std::string::npos;
  // A directory with a part of a run gets the error of a damaged run.
  return fs::is_directory(location) && !has_run_manifest(location) && !fs::exists(get_catalog_path(location));
}

/// Throws if the cluster does not answer, so that a mistyped URL is reported at once.
std::unique_ptr<RunStore> open_store(const std::string& location) {
  std::unique_ptr<RunStore> store = is_run_url(location) ? make_cluster_store(location)
                                    : has_cluster_config(location)
                                        ? make_cluster_store(get_running_cluster_url(location))
                                        : make_directory_store(location);
  store->read_status();
  return store;
}

std::unique_ptr<RunStore> make_enclosing_store(const std::string& run) {
  if (is_run_url(run)) return make_cluster_store(parse_run_url(run).cluster_url);
  return make_directory_store((fs::weakly_canonical(fs::absolute(run)) / "").parent_path().parent_path());
}

/// The runs of the parameter `runs`, or else those of the command line.
HttpResponse list_viewed_runs(OpenedRuns& runs, const HttpRequest& request) {
  std::vector<std::string> ids;
  if (const std::optional<std::string> text = request.find_parameter("runs")) {
    ids = CLI::detail::split(*text, ',');
  } else {
    for (const auto& [id, run] : runs.get_argument_runs()) ids.push_back(id);
  }
  if (ids.empty() || ids.size() > kMaxViewedRunCount)
    throw InputError("runs has {} IDs; the viewer shows one run or two", ids.size());
  nlohmann::json list;
  for (const std::string& id : ids) {
    try {
      const std::shared_ptr<ServedRun> run = runs.find_run(id);
      list.push_back({{"id", id},
                      {"label", run->get_location()},
                      {"changes", describe_added_events(run->get_reader()->get_definition())}});
    } catch (const std::runtime_error& error) {
      // The page still shows the other run.
      list.push_back({{"id", id}, {"error", error.what()}});
    }
  }
  return make_json_response(list);
}

void add_run_list_routes(HttpServer& server, OpenedRuns& runs) {
  add_viewer_routes(server, std::bind_front(&OpenedRuns::find_run, &runs));
  server.add_route("GET", "/runs", Workload::kMetadata, std::bind_front(list_viewed_runs, std::ref(runs)));
  server.set_response_filter([&runs](const HttpRequest&, HttpResponse& response) {
    std::string identities;
    for (const auto& [id, run] : runs.get_argument_runs()) identities += run->get_identity();
    response.headers["Throng-Runs"] = identities;
  });
}

void add_page_routes(HttpServer& server, const char* home_page) {
  for (const auto& [path, text, content_type] :
       {std::tuple<const char*, const char*, const char*>("/", home_page, "text/html"),
        {"/viewer", kViewerPage, "text/html"},
        {"/console", kConsolePage, "text/html"},
        {"/viewer.js", kViewerScript, "text/javascript"},
        {"/console.js", kConsoleScript, "text/javascript"}}) {
    HttpResponse response = make_text_response(text, content_type);
    response.headers["Content-Security-Policy"] =
        "default-src 'none'; script-src 'self'; connect-src 'self'; style-src 'unsafe-inline'; img-src "
        "data:; "
        "base-uri 'none'; form-action 'none'";
    server.add_route("GET", path, Workload::kControl, [response](const HttpRequest&) { return response; });
  }
}

/// Waits for up to one update interval, and returns whether the server is to stop.
bool wait_for_stop(const ViewArguments& arguments) {
  pollfd input{arguments.stops_at_end_of_input ? STDIN_FILENO : -1, POLLIN, 0};
  std::array<char, 4096> buffer{};
  if (::poll(&input, 1, kJobUpdateIntervalMs) > 0 && ::read(STDIN_FILENO, buffer.data(), buffer.size()) <= 0)
    return true;
  return DeferredSignals::has_received_signal() || (arguments.parent && ::getppid() != *arguments.parent);
}

void run_view_command(const ViewArguments& arguments) {
  const std::string& location = arguments.locations.front();
  const bool is_store = arguments.locations.size() == 1 && is_store_location(location);
  const std::unique_ptr<RunStore> store = is_store ? open_store(location) : make_enclosing_store(location);
  OpenedRuns runs(*store, is_store ? std::vector<std::string>() : arguments.locations);
  Console console(*store, std::bind_front(&OpenedRuns::find_location, &runs));
  HttpServer server;
  add_run_list_routes(server, runs);
  console.add_routes(server);
  add_page_routes(server, is_store ? kConsolePage : kViewerPage);
  const DeferredSignals signals;
  fmt::print("http://127.0.0.1:{}/\n", server.start_listener({"127.0.0.1", arguments.port}));
  std::fflush(stdout);
  if (!arguments.stops_at_end_of_input && !arguments.parent)
    spdlog::info("open this address in a browser; Ctrl-C stops the server, but no run");
  while (!wait_for_stop(arguments)) console.get_jobs().update_jobs();
  console.get_jobs().stop_pending_jobs();
  ScratchDirectory::remove_all_directories();
}

void add_view_command(CLI::App& app) {
  const auto arguments = std::make_shared<ViewArguments>();
  CLI::App& command = *app.add_subcommand(
      "view", "Serve the console of a cluster or a directory, or the 3D viewer for one or two runs");
  command
      .add_option("LOCATION", arguments->locations,
                  "A cluster's URL or a directory of runs; or one or two runs, as directories or URLs")
      ->required()
      ->expected(1, kMaxViewedRunCount);
  add_integer_option(command, "--port", arguments->port, "The port on 127.0.0.1 (default: a free one)");
  command.add_flag("--until-eof", arguments->stops_at_end_of_input,
                   "Stop when standard input ends, for programs that start the server");
  // For the console that a coordinator starts. An empty group hides an option from --help.
  add_integer_option(command, "--parent", arguments->parent, "")->group("");
  command.callback([arguments] { run_view_command(*arguments); });
}

const CommandRegistration kRegistration(36, add_view_command);

}  // namespace
}  // namespace throng
