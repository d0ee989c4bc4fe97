#include "cli/console/scenario_upload.h"

#include <nlohmann/json.hpp>
#include <set>

#include "runtime/http/http_connection.h"
#include "scenario/scenario_limits.h"
#include "storage/file_system.h"

namespace throng {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxUploadedFileCount = 1000;
constexpr uint64_t kMaxUploadedBytes = uint64_t{4} << 30;
constexpr size_t kMaxUploadedPathSize = 1024;
constexpr size_t kMaxUploadedNameSize = 255;
constexpr size_t kMaxPendingUploadCount = 4;

void check_uploaded_path(const std::string& path) {
  const auto is_plain_name = [](const fs::path& name) {
    return !name.empty() && name != "/" && name != "." && name != ".." &&
           name.native().size() <= kMaxUploadedNameSize;
  };
  if (path.size() > kMaxUploadedPathSize)
    throw InputError("the path '{:.100}...' is longer than {} bytes", path, kMaxUploadedPathSize);
  if (path.empty() || path.find('\0') != std::string::npos ||
      !std::ranges::all_of(fs::path(path), is_plain_name))
    throw InputError("the path '{}' does not name a file inside the upload", path.c_str());
}

}  // namespace

ScenarioUpload::ScenarioUpload(const nlohmann::json& files) {
  if (!files.is_array() || files.empty() || files.size() > kMaxUploadedFileCount)
    throw InputError("the upload has {} files; it must have from 1 to {}", files.size(),
                     kMaxUploadedFileCount);
  std::set<fs::path> paths;
  uint64_t total_size = 0;
  for (const nlohmann::json& entry : files) {
    const std::string path = entry.at("path");
    check_uploaded_path(path);
    if (!paths.insert(path).second) throw InputError("the upload has two files named '{}'", path);
    if (!entry.at("size").is_number_unsigned() || entry["size"] > kMaxScenarioFileSize) {
      throw InputError("{} has {} bytes; the limit of a file is {} bytes", path, entry["size"].dump(),
                       kMaxScenarioFileSize);
    }
    total_size += files_.emplace_back(File{path, entry["size"]}).size;
  }
  for (const fs::path& path : paths) {
    // The paths below a directory follow it directly in this order.
    const auto next = paths.upper_bound(path);
    if (next != paths.end() && std::ranges::mismatch(path, *next).in1 == path.end())
      throw InputError("the upload has both a file and a directory named '{}'", path.string());
  }
  if (total_size > kMaxUploadedBytes)
    throw InputError("the files have {} bytes; the limit of an upload is {} bytes", total_size,
                     kMaxUploadedBytes);
  if (const uint64_t available_bytes = fs::space(get_directory()).available; total_size > available_bytes) {
    throw InputError("the files have {} bytes, and {} has {} free", total_size,
                     get_directory().parent_path().string(), available_bytes);
  }
}

void ScenarioUpload::receive_file(size_t index, const HttpRequest& request) {
  std::unique_lock lock(mutex_);
  if (index >= files_.size()) throw InputError("the upload has no file with index {}", index);
  File& file = files_[index];
  if (file.state != FileState::kAnnounced) throw InputError("{} has already been sent", file.path);
  file.state = FileState::kReceiving;
  lock.unlock();
  const std::unique_ptr<AppendFile> output =
      get_system_file_system().create_file(get_directory() / file.path);
  uint64_t size = 0;
  request.stream_body([&](ByteSpan part) {
    size += part.size();
    // Unlike InputError, this does not read the rest of the body.
    if (size > file.size)
      throw HttpProtocolError(413, fmt::format("{} exceeds its announced {} bytes", file.path, file.size));
    output->append_bytes(part);
  });
  if (size != file.size)
    throw InputError("{} has {} bytes, but {} were announced", file.path, size, file.size);
  lock.lock();
  file.state = FileState::kReceived;
}

void ScenarioUpload::check_files(const std::string& scenario_path) {
  const std::lock_guard lock(mutex_);
  if (std::ranges::count(files_, scenario_path, &File::path) == 0)
    throw InputError("the scenario '{}' is not a file of the upload", scenario_path.c_str());
  for (const File& file : files_) {
    if (file.state != FileState::kReceived) throw InputError("{} has not been uploaded", file.path);
  }
}

uint64_t PendingUploads::add_upload(std::shared_ptr<ScenarioUpload> upload) {
  const std::lock_guard lock(mutex_);
  if (uploads_.size() == kMaxPendingUploadCount) uploads_.erase(uploads_.begin());
  uploads_[next_id_] = std::move(upload);
  return next_id_++;
}

std::shared_ptr<ScenarioUpload> PendingUploads::find_upload(uint64_t id) {
  const std::lock_guard lock(mutex_);
  if (!uploads_.contains(id)) throw InputError("there is no upload {}; send the files again", id);
  return uploads_.at(id);
}

void PendingUploads::remove_upload(uint64_t id) {
  const std::lock_guard lock(mutex_);
  uploads_.erase(id);
}

}  // namespace throng
