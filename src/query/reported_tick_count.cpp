#include "query/reported_tick_count.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/number_text.h"
#include "storage/run_directory.h"

namespace throng {
namespace {

namespace fs = std::filesystem;

/// Each count is the name of an empty file in this directory, so that writers need no lock.
fs::path get_count_directory(const fs::path& run_directory, uint64_t run) {
  return run_directory / "reported" / format_run_id(run);
}

std::set<Tick> list_tick_counts(const fs::path& count_directory) {
  std::set<Tick> counts;
  for (const std::string& name : get_system_file_system().list_directory(count_directory)) {
    if (const std::optional<Tick> count = convert_to_number<Tick>(name)) counts.insert(*count);
  }
  return counts;
}

}  // namespace

Tick read_reported_tick_count(const fs::path& run_directory, uint64_t run) {
  const std::set<Tick> counts = list_tick_counts(get_count_directory(run_directory, run));
  return counts.empty() ? 0 : *counts.rbegin();
}

void store_reported_tick_count(const fs::path& run_directory, uint64_t run, Tick tick_count) {
  FileSystem& file_system = get_system_file_system();
  const fs::path directory = get_count_directory(run_directory, run);
  try {
    // A run directory that was removed meanwhile must not be created again.
    if (!file_system.has_path(get_catalog_path(run_directory))) return;
    file_system.create_file(directory / std::to_string(tick_count))->sync_file();
    for (const Tick count : list_tick_counts(directory)) {
      if (count < tick_count) file_system.remove_path(directory / std::to_string(count));
    }
  } catch (const std::system_error& error) {
    spdlog::debug("cannot store the reported tick count {}: {}", tick_count, error.what());
  }
}

}  // namespace throng
