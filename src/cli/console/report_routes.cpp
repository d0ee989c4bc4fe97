#include "cli/console/report_routes.h"

#include "cli/console/command_process.h"
#include "runtime/http/admission.h"
#include "storage/file_system.h"

namespace throng {
namespace {

constexpr uint64_t kMaxConcurrentReportCount = 4;

/// Runs `subcommand` on the runs at the wildcards of `request`.
HttpResponse run_report_command(const std::string& subcommand, const LocationLookup& find_location,
                                const HttpRequest& request) {
  const std::map<std::string, std::string> content_types = {
      {"html", "text/html"}, {"json", "application/json"}, {"csv", "text/csv"}};
  const std::string format = request.find_parameter("format").value_or("html");
  if (!content_types.contains(format)) throw InputError("format '{}' is not html, json or csv", format);
  const ScratchDirectory directory;
  const std::filesystem::path path = directory.get_path() / fmt::format("{}.{}", subcommand, format);
  CommandLine arguments = {subcommand, "--output=" + path.string(), "--"};
  for (const std::string& id : request.wildcards) arguments.push_back(find_location(id));
  CommandProcess process(arguments);
  process.wait_for_end();
  if (const std::string error = process.read_log().error; !error.empty()) {
    // A link leads here, so the user reads the body.
    HttpResponse response = make_text_response(error + "\n", "text/plain; charset=utf-8");
    response.status = 400;
    return response;
  }
  HttpResponse response = make_array_response(get_system_file_system().read_file(path));
  response.headers["Content-Type"] = content_types.at(format) + "; charset=utf-8";
  response.headers["Content-Disposition"] = fmt::format("inline; filename={}", path.filename().string());
  response.headers["Content-Security-Policy"] =
      "default-src 'none'; style-src 'unsafe-inline'; img-src data:";
  return response;
}

}  // namespace

void add_report_routes(HttpServer& server, const LocationLookup& find_location) {
  // A report can take minutes, so it has a queue of its own, and delays no read of the viewer.
  const auto slots = std::make_shared<ResourcePool>(kMaxConcurrentReportCount);
  const auto add_route = [&](const std::string& pattern, const std::string& subcommand) {
    server.add_route("GET", pattern, Workload::kControl, [=](const HttpRequest& request) {
      const ResourcePool::Lease slot = slots->acquire_lease(1);
      return run_report_command(subcommand, find_location, request);
    });
  };
  add_route("/console/runs/*/report", "report");
  add_route("/console/runs/*/comparison/*", "compare");
}

}  // namespace throng
