#pragma once

#include <list>
#include <map>

#include "cli/console/run_store.h"
#include "cli/served_run.h"

namespace throng {

/// The runs that the viewer reads: "a" and "b" of the command line, and the most recently read ones of the
/// store. Thread-safe. Methods throw InputError for an unknown ID.
class OpenedRuns {
 public:
  /// `locations` are those of "a" and "b", if any. It opens them.
  OpenedRuns(RunStore& store, const std::vector<std::string>& locations);

  std::string find_location(const std::string& id);
  std::shared_ptr<ServedRun> find_run(const std::string& id);

  const std::map<std::string, std::shared_ptr<ServedRun>>& get_argument_runs() const {
    return argument_runs_;
  }

 private:
  std::shared_ptr<ServedRun> find_recent_run(const std::string& id);

  RunStore& store_;
  std::map<std::string, std::shared_ptr<ServedRun>> argument_runs_;
  std::mutex mutex_;
  /// With their IDs, the most recently read first.
  std::list<std::pair<std::string, std::shared_ptr<ServedRun>>> recent_runs_;
};

}  // namespace throng
