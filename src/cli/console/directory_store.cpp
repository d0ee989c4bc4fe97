#include <sys/stat.h>

#include <csignal>
#include <mutex>

#include "cli/console/run_store.h"
#include "runtime/open_run.h"
#include "storage/run_directory.h"

namespace throng {
namespace {

namespace fs = std::filesystem;

constexpr auto kRunStopTimeout = std::chrono::seconds(60);

struct DirectoryEntry {
  /// It changes when another run replaces the directory.
  std::string id;
  uid_t owner = 0;
  int64_t creation_unix_time_us = 0;
};

/// Absent unless `directory` holds a run that this user can read.
std::optional<DirectoryEntry> find_directory_entry(const fs::path& directory) {
  // The catalog is written once, before the manifest.
  struct stat catalog{};
  if (::stat(get_catalog_path(directory).c_str(), &catalog) != 0 || !has_run_manifest(directory))
    return std::nullopt;
  const int64_t time_us = catalog.st_mtim.tv_sec * 1'000'000 + catalog.st_mtim.tv_nsec / 1000;
  const std::string key = fmt::format("{} {} {}", catalog.st_ino, time_us, directory.filename().string());
  return DirectoryEntry{format_run_id(compute_checksum(view_as_bytes(key))), catalog.st_uid, time_us};
}

/// A name that is neither hidden nor taken for an option, and has no slash.
std::string make_directory_name(std::string name) {
  std::ranges::replace(name, '/', '-');
  name.erase(0, name.find_first_not_of(".- "));
  return name.empty() ? "run" : name;
}

class DirectoryStore final : public RunStore {
 public:
  explicit DirectoryStore(const fs::path& directory)
      : directory_(fs::weakly_canonical(fs::absolute(directory))) {}

  std::string get_location() const override { return directory_; }

  ClientIdentity get_identity() const override { return {Role::kAdministrator, get_user_name()}; }

  StoreStatus read_status() override {
    StoreStatus status{.available_disk_bytes = fs::space(directory_).available};
    std::map<uid_t, std::string> user_names;
    std::map<std::string, fs::path> paths;
    for (const fs::path& path : fs::directory_iterator(directory_)) {
      const std::optional<DirectoryEntry> entry = find_directory_entry(path);
      if (!entry) continue;
      if (!user_names.contains(entry->owner)) user_names[entry->owner] = get_user_name(entry->owner);
      paths[entry->id] = path;
      ListedRun& run =
          status.runs.emplace_back(ListedRun{.id = entry->id,
                                             .location = path,
                                             .labels = {path.filename(), user_names[entry->owner]},
                                             .submit_unix_time_us = entry->creation_unix_time_us});
      try {
        run.state = is_run_live(path)                            ? "running"
                    : fs::exists(get_finished_marker_path(path)) ? "finished"
                                                                 : "stopped";
      } catch (const std::system_error& error) {
        run.state = "unreadable";
        run.note = error.what();
      }
    }
    std::ranges::sort(status.runs, std::greater(),
                      [](const ListedRun& run) { return std::tie(run.submit_unix_time_us, run.id); });
    const std::lock_guard lock(mutex_);
    paths_ = std::move(paths);
    return status;
  }

  std::string find_location(const std::string& id) override {
    if (!find_listed_path(id)) read_status();
    const std::optional<fs::path> path = find_listed_path(id);
    if (!path)
      throw InputError("there is no run '{}' in {}; it may have been deleted", id, directory_.string());
    return *path;
  }

  std::optional<std::string> find_id(const std::string& location) override {
    if (is_run_url(location)) return std::nullopt;
    // A listed run may be a symbolic link.
    fs::path path = location;
    if (path.parent_path() != directory_) path = fs::weakly_canonical(fs::absolute(path));
    const std::optional<DirectoryEntry> entry = find_directory_entry(path);
    return entry && path.parent_path() == directory_ ? std::optional(entry->id) : std::nullopt;
  }

  RunCommand prepare_submission(const std::string& name, const fs::path& scenario_path) override {
    const fs::path output = create_output_directory(name.empty() ? scenario_path.stem().string() : name);
    return {{"run", "--output=" + output.string()}, output};
  }

  RunCommand prepare_fork(const std::string& name, const std::string& parent_location) override {
    const fs::path output = create_output_directory(name);
    const std::string parent =
        is_run_url(parent_location) ? parent_location : fs::absolute(parent_location).string();
    return {{"fork", parent, "--output=" + output.string()}, output};
  }

  RunCommand prepare_resumption(const std::string& id) override {
    const std::string location = find_location(id);
    if (is_run_live(location)) throw InputError("{} is already running", location);
    return {{"run", "--resume=" + location}, location};
  }

  void cancel_run(const std::string& id) override {
    const fs::path lock_path = get_run_lock_path(find_location(id));
    const std::optional<pid_t> pid = find_lock_holder(lock_path);
    if (!pid) return;
    if (::kill(*pid, SIGTERM) != 0 && errno != ESRCH)
      throw_system_error(fmt::format("cannot stop process {}", *pid));
    if (!wait_until([&] { return !is_file_locked(lock_path); }, kRunStopTimeout))
      throw UnavailableError("process {} has not stopped within {} s", *pid, kRunStopTimeout.count());
  }

  void delete_run(const std::string& id) override {
    cancel_run(id);
    fs::remove_all(find_location(id));
  }

 private:
  /// The path of the last listing, if it still holds that run.
  std::optional<fs::path> find_listed_path(const std::string& id) {
    const std::lock_guard lock(mutex_);
    const auto path = paths_.find(id);
    if (path == paths_.end()) return std::nullopt;
    const std::optional<DirectoryEntry> entry = find_directory_entry(path->second);
    return entry && entry->id == id ? std::optional(path->second) : std::nullopt;
  }

  /// Appends a number to a `name` that is taken.
  fs::path create_output_directory(const std::string& name) const {
    const std::string base_name = make_directory_name(name);
    for (uint32_t number = 1;; ++number) {
      fs::path path = directory_ / (number == 1 ? base_name : fmt::format("{}-{}", base_name, number));
      if (::mkdir(path.c_str(), ACCESSPERMS) == 0) return path;
      if (errno != EEXIST) throw_system_error("cannot create " + path.string());
    }
  }

  const fs::path directory_;
  std::mutex mutex_;
  /// By ID.
  std::map<std::string, fs::path> paths_;
};

}  // namespace

std::unique_ptr<RunStore> make_directory_store(const fs::path& directory) {
  return std::make_unique<DirectoryStore>(directory);
}

}  // namespace throng
