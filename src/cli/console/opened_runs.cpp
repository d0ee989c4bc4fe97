#include "cli/console/opened_runs.h"

namespace throng {
namespace {

/// Each holds a catalog, which has tens of megabytes for a city.
constexpr size_t kMaxRecentRunCount = 12;

}  // namespace

OpenedRuns::OpenedRuns(RunStore& store, const std::vector<std::string>& locations) : store_(store) {
  for (const std::string& location : locations)
    argument_runs_.emplace(argument_runs_.empty() ? "a" : "b", std::make_shared<ServedRun>(location));
}

std::string OpenedRuns::find_location(const std::string& id) {
  if (argument_runs_.contains(id)) return argument_runs_.at(id)->get_location();
  if (id == "a") throw InputError("{} is not a run's output directory or URL", store_.get_location());
  // This is a hexadecimal number too.
  if (id == "b") throw InputError("there is no run 'b'");
  return store_.find_location(id);
}

std::shared_ptr<ServedRun> OpenedRuns::find_recent_run(const std::string& id) {
  const std::lock_guard lock(mutex_);
  const auto entry = std::ranges::find_if(recent_runs_, [&](const auto& other) { return other.first == id; });
  if (entry == recent_runs_.end()) return nullptr;
  recent_runs_.splice(recent_runs_.begin(), recent_runs_, entry);
  return entry->second;
}

std::shared_ptr<ServedRun> OpenedRuns::find_run(const std::string& id) {
  if (argument_runs_.contains(id)) return argument_runs_.at(id);
  // Throws if the run's directory has been deleted or replaced.
  const std::string location = find_location(id);
  if (std::shared_ptr<ServedRun> run = find_recent_run(id)) return run;
  // Opening a run delays no read of another.
  auto run = std::make_shared<ServedRun>(location);
  const std::lock_guard lock(mutex_);
  recent_runs_.emplace_front(id, run);
  if (recent_runs_.size() > kMaxRecentRunCount) recent_runs_.pop_back();
  return run;
}

}  // namespace throng
