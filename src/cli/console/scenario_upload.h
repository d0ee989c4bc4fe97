#pragma once

#include <map>
#include <mutex>

#include "cli/console/scratch_directory.h"
#include "runtime/http/http_message.h"

namespace throng {

/// A scenario file and the files that it names, as a browser sends them. Thread-safe.
class ScenarioUpload {
 public:
  /// `files` is a JSON list of {path, size}. Throws InputError for a path that leaves the upload, and for
  /// files beyond the limits (docs/console.md).
  explicit ScenarioUpload(const nlohmann::json& files);

  const std::filesystem::path& get_directory() const { return directory_.get_path(); }

  /// Stores the body of `request` as the file at `index` of the list. It must have the announced size.
  void receive_file(size_t index, const HttpRequest& request);

  /// Throws InputError unless all files have arrived, and one has `scenario_path`.
  void check_files(const std::string& scenario_path);

 private:
  enum class FileState : uint8_t { kAnnounced, kReceiving, kReceived };
  struct File {
    std::string path;
    uint64_t size = 0;
    FileState state = FileState::kAnnounced;
  };

  ScratchDirectory directory_;
  std::mutex mutex_;
  std::vector<File> files_;
};

/// The uploads that no submission has used yet; only the most recent are kept. Thread-safe.
class PendingUploads {
 public:
  /// Returns the upload's ID.
  uint64_t add_upload(std::shared_ptr<ScenarioUpload> upload);
  /// Throws InputError.
  std::shared_ptr<ScenarioUpload> find_upload(uint64_t id);
  void remove_upload(uint64_t id);

 private:
  std::mutex mutex_;
  std::map<uint64_t, std::shared_ptr<ScenarioUpload>> uploads_;
  uint64_t next_id_ = 1;
};

}  // namespace throng
