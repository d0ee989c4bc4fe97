#include "cli/output_file.h"

#include <algorithm>
#include <regex>
#include <set>

#include "exporter/agent_table.h"
#include "exporter/trajectory_writer.h"
#include "report/html.h"
#include "storage/run_directory.h"

namespace throng {
namespace {

namespace fs = std::filesystem;

/// A comparison names every closure before its first table.
constexpr uint64_t kHeadBytes = 4 << 20;
/// std::regex recurses for each character.
constexpr size_t kMatchedBytes = 4096;

/// Whether `file` is in what a run's or a cluster's processes keep beside its manifest.
bool is_managed_file(const fs::path& file) {
  static const std::set<std::string> kManagedNames = {"cluster.json", "cluster.lock", "run.lock", "nodes",
                                                      "coordinators", "etcd",         "locks",    "worlds"};
  for (fs::path path = file; path.has_relative_path(); path = path.parent_path()) {
    const fs::path directory = path.parent_path();
    if (kManagedNames.contains(path.filename()) &&
        (fs::exists(directory / "cluster.json") || fs::exists(get_catalog_path(directory))))
      return true;
  }
  return is_run_file(file);
}

bool starts_with_pattern(std::string_view text, const std::regex& pattern) {
  text = text.substr(0, kMatchedBytes);
  return std::regex_search(text.begin(), text.end(), pattern, std::regex_constants::match_continuous);
}

/// Whether `text`, the start of a file, has the head that `export`, `report` or `compare` writes. Inputs may
/// contain any word, and share the extensions .json, .geojson and .csv.
bool is_earlier_output(std::string_view text) {
  // Only a new study could write its page again.
  if (text.starts_with(fmt::format("{}<title>Study: ", kPageHead))) return false;
  const std::string heads[] = {std::string(kPageHead),
                               fmt::format("tick,time,{}\n", AgentTableWriter::kHeader),
                               "section,id,measure,value\nrun,",
                               "section,id,measure,a,b,difference\nrun,",
                               "{\n  \"first_different_tick\": ",
                               "{\"type\":\"FeatureCollection\",\"features\":[\n]"};
  if (std::ranges::any_of(heads, [&](const std::string& head) { return text.starts_with(head); }))
    return true;
  // The first page of a database holds its schema.
  if (text.starts_with("SQLite format 3")) return text.find(kTrajectoryTableSchema) != std::string_view::npos;
  // A report or comparison as text. Its first line names the seed, unlike that of notes that quote one.
  static const std::regex kTablePattern(R"(\n\nMeasure +(Value|A +B +B - A)\nEvacuation time \(s\) )");
  if (const size_t table = text.find("\n\nMeasure "); table != std::string_view::npos)
    return text.find(", seed ") <= text.find('\n') + 1 &&
           starts_with_pattern(text.substr(table), kTablePattern);
  // A JSON report, and a GeoJSON export.
  static const std::regex kHeadPattern(
      R"(\{\n  "name": ".*",\n  "seed": (\d+|null),\n  "closures": (\[|null)|)"
      R"(\{"type":"FeatureCollection","features":\[\n\{"type":"Feature","properties":\{"id":\d+,"kind":"\w+",)"
      R"("group":".*","start_time":[\d.]+,"end_time":[\d.]+\},"geometry":)");
  return starts_with_pattern(text, kHeadPattern);
}

}  // namespace

fs::path resolve_output_file(const std::string& path) {
  if (!fs::path(path).has_filename() || (fs::exists(path) && !fs::is_regular_file(path)))
    throw InputError("--output {}: expected the name of a regular file", path);
  // The file is replaced by a rename, which would discard what a redirection has appended to it.
  if (std::error_code error; path == "-" || fs::equivalent(path, "/dev/stdout", error))
    throw InputError("--output {}: expected the name of a regular file, not standard output", path);
  fs::path file = fs::weakly_canonical(fs::absolute(path));
  if (is_managed_file(file)) throw InputError("--output {}: this file is part of a run or a cluster", path);
  if (!fs::exists(file)) return file;
  if (const Bytes head = get_system_file_system().open_file(file)->read_range(0, kHeadBytes);
      !head.empty() && !is_earlier_output(view_as_text(head)))
    throw InputError(
        "--output {}: this file is no earlier export, report or comparison; choose another name, or remove "
        "it first",
        path);
  return file;
}

}  // namespace throng
