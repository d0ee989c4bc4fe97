#include "storage/stored_tick_count.h"

#include <set>

#include "base/number_text.h"
#include "storage/run_directory.h"

namespace throng {
namespace {

namespace fs = std::filesystem;

std::set<Tick> list_tick_counts(const fs::path& count_directory) {
  std::set<Tick> counts;
  for (const std::string& name : get_system_file_system().list_directory(count_directory)) {
    if (const std::optional<Tick> count = convert_to_number<Tick>(name)) counts.insert(*count);
  }
  return counts;
}

}  // namespace

StoredTickCount StoredTickCount::locate_committed_count(const fs::path& run_directory) {
  return {run_directory, "committed"};
}

StoredTickCount StoredTickCount::locate_reported_count(const fs::path& run_directory, uint64_t run) {
  return {run_directory, fs::path("reported") / format_run_id(run)};
}

std::optional<Tick> StoredTickCount::read_count() const {
  const std::set<Tick> counts = list_tick_counts(directory_);
  return counts.empty() ? std::nullopt : std::optional(*counts.rbegin());
}

void StoredTickCount::raise_count(Tick tick_count) const {
  FileSystem& file_system = get_system_file_system();
  if (!file_system.has_path(get_catalog_path(run_directory_))) return;
  const std::set<Tick> counts = list_tick_counts(directory_);
  if (!counts.empty() && *counts.rbegin() >= tick_count) {
    // The process that created this file may have ended before its sync.
    return file_system.sync_file(directory_ / std::to_string(*counts.rbegin()));
  }
  file_system.create_file(directory_ / std::to_string(tick_count))->sync_file();
  for (const Tick count : counts) file_system.remove_path(directory_ / std::to_string(count));
}

}  // namespace throng
