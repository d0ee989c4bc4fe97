#include "protocol/node/store/manifest_files.h"

#include <spdlog/spdlog.h>

#include "base/number_text.h"
#include "base/stream_hasher.h"
#include "protocol/common/message_file.h"
#include "protocol/conversion/earlier_releases.h"
#include "storage/run_directory.h"

namespace throng {
namespace {

namespace fs = std::filesystem;

fs::path get_manifest_path(const fs::path& directory, RunId run) {
  return get_segment_directory(directory, run) / "manifest";
}

/// It reads the file, because a truncation or an I/O error under a mapping would end the process.
bool verify_file_hash(ReadFile& file, uint64_t size, const Hash128& hash) {
  constexpr uint64_t kChunkSize = 1 << 20;
  StreamHasher hasher;
  for (uint64_t offset = 0; offset < size; offset += kChunkSize)
    hasher.add_bytes(file.read_range(offset, std::min(kChunkSize, size - offset)));
  return hasher.has_hash(hash);
}

}  // namespace

fs::path get_input_directory(const fs::path& data_directory) {
  return data_directory / "files";
}

std::vector<RunId> list_run_directories(FileSystem& file_system, const fs::path& data_directory) {
  std::vector<RunId> runs;
  for (const std::string& name :
       file_system.list_directory(get_segment_directory(data_directory, 0).parent_path())) {
    if (const auto run = convert_to_number<RunId>(name, 16); run && format_run_id(*run) == name)
      runs.push_back(*run);
  }
  return runs;
}

std::optional<wire::Manifest> read_manifest(FileSystem& file_system, const fs::path& data_directory,
                                            RunId run) {
  std::optional<wire::Manifest> manifest;
  read_message_file(file_system, get_manifest_path(data_directory, run),
                    [&](ByteSpan bytes) { manifest = parse_message<wire::Manifest>(bytes); });
  return manifest;
}

wire::StoreManifestResponse ManifestFiles::store_manifest(const wire::Manifest& manifest) {
  const std::lock_guard lock(mutex_);
  const RunId run = manifest.entry().lineage(0);
  const fs::path path = get_manifest_path(directories_.front(), run);
  const auto stored = read_manifest(file_system_, directories_.front(), run);
  const bool is_stored_better = stored && is_inferred(manifest.entry()) && !is_inferred(stored->entry());
  const Bytes bytes = encode_message_file(is_stored_better ? *stored : manifest);
  if (!stored || file_system_.read_file(path) != bytes) {
    file_system_.replace_file(path, bytes);
  } else if (!verified_paths_.contains(path)) {
    file_system_.sync_file(path);
  }
  verified_paths_[path] = bytes.size();
  wire::StoreManifestResponse response;
  response.set_is_min_node_count_reached(stored && stored->entry().is_min_node_count_reached());
  return response;
}

bool ManifestFiles::has_file(const Hash128& hash, bool is_scrub) {
  const fs::path path = get_cached_world_path(get_input_directory(directories_.front()), hash);
  if (!file_system_.has_path(path)) return false;
  if (const std::lock_guard lock(mutex_); !is_scrub && verified_paths_.contains(path) &&
                                          file_system_.has_readable_file(path, verified_paths_.at(path)))
    return true;
  const uint64_t size = file_system_.get_file_size(path);
  const bool is_intact = verify_file_hash(*file_system_.open_file(path), size, hash);
  if (is_intact) file_system_.sync_file(path);
  const std::lock_guard lock(mutex_);
  verified_paths_.erase(path);
  // A deletion may have removed the file meanwhile.
  return is_intact && file_system_.has_path(path) && verified_paths_.emplace(path, size).second;
}

void ManifestFiles::store_file(RunId run, const Hash128& hash, ByteSpan bytes) {
  const fs::path path = get_cached_world_path(get_input_directory(directories_.front()), hash);
  file_system_.replace_file(path, bytes);
  const std::lock_guard lock(mutex_);
  // A deletion may have removed the manifest meanwhile.
  if (!file_system_.has_path(get_manifest_path(directories_.front(), run)))
    return remove_unnamed_files(directories_.front());
  verified_paths_[path] = bytes.size();
}

void ManifestFiles::remove_manifests(const std::set<RunId>& runs) {
  const std::lock_guard lock(mutex_);
  for (const fs::path& directory : directories_) {
    try {
      for (const RunId run : runs) {
        verified_paths_.erase(get_manifest_path(directory, run));
        file_system_.remove_path(get_manifest_path(directory, run));
      }
      remove_unnamed_files(directory);
    } catch (const std::system_error& error) {
      // A retired directory may be read-only.
      if (directory == directories_.front()) throw;
      spdlog::debug("{}", error.what());
    }
  }
}

void ManifestFiles::remove_unnamed_files(const fs::path& directory) {
  std::set<std::string> named_hashes;
  for (const RunId run : list_run_directories(file_system_, directory)) {
    if (!file_system_.has_path(get_manifest_path(directory, run))) continue;
    const auto manifest = read_manifest(file_system_, directory, run);
    // A damaged manifest may name any file.
    if (!manifest) return;
    named_hashes.insert({manifest->entry().world_hash(), manifest->entry().catalog_hash()});
  }
  for (const Hash128& hash : list_cached_files(file_system_, get_input_directory(directory))) {
    if (named_hashes.contains(format_hash(hash))) continue;
    const fs::path path = get_cached_world_path(get_input_directory(directory), hash);
    verified_paths_.erase(path);
    file_system_.remove_path(path);
  }
}

bool ManifestFiles::detect_loss() {
  const std::lock_guard lock(mutex_);
  return std::erase_if(verified_paths_, [this](const auto& entry) {
           return !file_system_.has_readable_file(entry.first, entry.second);
         }) > 0;
}

}  // namespace throng
