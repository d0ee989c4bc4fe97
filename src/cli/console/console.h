#pragma once

#include "cli/console/job_queue.h"
#include "cli/console/report_routes.h"
#include "cli/console/run_tracker.h"

namespace throng {

/// The routes under /console (docs/console.md). It must outlive their server.
class Console {
 public:
  /// `find_location` knows the runs of `store`, and those of the command line.
  Console(RunStore& store, LocationLookup find_location)
      : store_(store), find_location_(std::move(find_location)), jobs_(store) {}

  void add_routes(HttpServer& server);

  JobQueue& get_jobs() { return jobs_; }

 private:
  void add_read_routes(HttpServer& server);
  void add_write_routes(HttpServer& server);

  nlohmann::json read_status();
  std::shared_ptr<RunTracker> find_tracker(const std::string& id);
  /// The name in the list, or else the location.
  std::string find_run_name(const std::string& location);

  /// Each returns the ID of a job.
  uint64_t submit_scenario(const nlohmann::json& request);
  uint64_t submit_variant(const std::string& parent_id, const nlohmann::json& request);

  RunStore& store_;
  const LocationLookup find_location_;
  JobQueue jobs_;
  PendingUploads uploads_;
  std::mutex trackers_mutex_;
  /// By ID; only of listed runs.
  std::map<std::string, std::shared_ptr<RunTracker>> trackers_;
};

}  // namespace throng
