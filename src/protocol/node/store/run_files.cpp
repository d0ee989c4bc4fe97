#include "protocol/node/store/run_files.h"

#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <spdlog/spdlog.h>

#include "base/number_text.h"
#include "base/stream_hasher.h"
#include "protocol/common/inferred_entry.h"
#include "storage/run_directory.h"

namespace throng {
namespace {

namespace fs = std::filesystem;

fs::path get_manifest_path(const fs::path& directory, RunId run) {
  return get_segment_directory(directory, run) / "manifest";
}

fs::path get_tombstones_path(const fs::path& directory) {
  return directory / "tombstones";
}

/// The checksum of the serialized `message`, and then that.
Bytes encode_file(const google::protobuf::MessageLite& message) {
  Bytes body(message.ByteSizeLong());
  {
    google::protobuf::io::ArrayOutputStream array(body.data(), static_cast<int>(body.size()));
    google::protobuf::io::CodedOutputStream stream(&array);
    // Otherwise the order of a map's entries varies.
    stream.SetSerializationDeterministic(true);
    message.SerializeWithCachedSizes(&stream);
  }
  Bytes bytes;
  append_value(bytes, compute_checksum(body));
  append_bytes(bytes, body);
  return bytes;
}

/// Absent if the file is missing or damaged.
template <typename Proto>
std::optional<Proto> read_message_file(FileSystem& file_system, const fs::path& path) {
  try {
    if (!file_system.has_path(path)) return std::nullopt;
    const Bytes bytes = file_system.read_file(path);
    ByteReader reader(bytes);
    const auto checksum = reader.read_value<uint64_t>();
    if (checksum == compute_checksum(reader.get_remaining()))
      return parse_message<Proto>(reader.get_remaining());
  } catch (const std::runtime_error& error) {
    spdlog::debug("ignoring {}: {}", path.string(), error.what());
  }
  return std::nullopt;
}

std::vector<RunId> list_runs(FileSystem& file_system, const fs::path& directory) {
  std::vector<RunId> runs;
  for (const std::string& name :
       file_system.list_directory(get_segment_directory(directory, 0).parent_path())) {
    if (const auto run = convert_to_number<RunId>(name, 16); run && format_run_id(*run) == name)
      runs.push_back(*run);
  }
  return runs;
}

/// It reads the file, because a truncation or an I/O error under a mapping would end the process.
Hash128 hash_file(ReadFile& file, uint64_t size) {
  constexpr uint64_t kChunkSize = 1 << 20;
  StreamHasher hasher;
  for (uint64_t offset = 0; offset < size; offset += kChunkSize)
    hasher.add_bytes(file.read_range(offset, std::min(kChunkSize, size - offset)));
  return hasher.get_hash();
}

bool has_lost_cancellation(const wire::RunEntry& stored_entry, const wire::RunEntry& entry) {
  return static_cast<RunState>(stored_entry.state()) == RunState::kCancelled &&
         static_cast<RunState>(entry.state()) == RunState::kQueued &&
         stored_entry.definition_checksum() == entry.definition_checksum();
}

}  // namespace

fs::path get_kept_directory(const fs::path& data_directory) {
  return data_directory / "files";
}

std::set<RunId>& RunFiles::get_tombstones() {
  if (tombstones_) return *tombstones_;
  tombstones_.emplace();
  for (const fs::path& directory : directories_) {
    if (const auto stored =
            read_message_file<wire::Tombstones>(file_system_, get_tombstones_path(directory))) {
      tombstones_->insert(stored->runs().begin(), stored->runs().end());
      announced_runs_.insert(stored->announced_runs().begin(), stored->announced_runs().end());
      for (const auto& [run, tick_count] : stored->cancelled_runs()) add_cancellation(run, tick_count);
      const bool has_announcements = !stored->announced_runs().empty() || stored->has_node();
      const auto& inherited_runs = has_announcements ? stored->inherited_runs() : stored->runs();
      inherited_runs_.insert(inherited_runs.begin(), inherited_runs.end());
      known_nodes_.insert(stored->known_nodes().begin(), stored->known_nodes().end());
      host_checksums_.insert(stored->host_checksums().begin(), stored->host_checksums().end());
      if (stored->drain_list().version() > drain_list_.version()) drain_list_ = stored->drain_list();
      if (directory == directories_.front()) {
        tombstones_size_ = encode_file(*stored).size();
        if (stored->has_node()) own_node_ = stored->node();
      } else if (stored->has_node()) {
        retired_nodes_.insert(stored->node());
      }
    }
  }
  for (const RunId run : *tombstones_) announced_runs_.erase(run);
  return *tombstones_;
}

bool RunFiles::add_cancellation(RunId run, Tick tick_count) {
  if (cancelled_runs_.contains(run) && cancelled_runs_.at(run) >= tick_count) return false;
  cancelled_runs_[run] = tick_count;
  return true;
}

void RunFiles::write_tombstones() {
  if (!has_unwritten_tombstones_) return;
  wire::Tombstones message;
  message.mutable_runs()->Add(tombstones_->begin(), tombstones_->end());
  message.mutable_announced_runs()->Add(announced_runs_.begin(), announced_runs_.end());
  message.mutable_cancelled_runs()->insert(cancelled_runs_.begin(), cancelled_runs_.end());
  message.mutable_inherited_runs()->Add(inherited_runs_.begin(), inherited_runs_.end());
  message.mutable_known_nodes()->Add(known_nodes_.begin(), known_nodes_.end());
  message.mutable_host_checksums()->insert(host_checksums_.begin(), host_checksums_.end());
  if (drain_list_.version() != 0) *message.mutable_drain_list() = drain_list_;
  if (own_node_) message.set_node(*own_node_);
  try {
    const Bytes bytes = encode_file(message);
    file_system_.replace_file(get_tombstones_path(directories_.front()), bytes);
    tombstones_size_ = bytes.size();
    has_unwritten_tombstones_ = false;
  } catch (const std::system_error& error) {
    spdlog::debug("cannot write the tombstones yet: {}", error.what());
  }
}

wire::Kept RunFiles::store_manifest(const wire::Manifest& manifest) {
  const std::lock_guard lock(mutex_);
  const RunId run = manifest.entry().lineage(0);
  wire::Kept answer;
  answer.set_is_deleted(get_tombstones().contains(run));
  answer.set_is_deletion_inherited(inherited_runs_.contains(run));
  if (answer.is_deleted()) return answer;
  const fs::path path = get_manifest_path(directories_.front(), run);
  const auto stored = read_message_file<wire::Manifest>(file_system_, path);
  answer.set_is_cancelled(stored && has_lost_cancellation(stored->entry(), manifest.entry()));
  answer.set_is_min_node_count_reached(stored && stored->entry().is_min_node_count_reached());
  const bool is_kept =
      answer.is_cancelled() || (stored && is_inferred(manifest.entry()) && !is_inferred(stored->entry()));
  const Bytes bytes = encode_file(is_kept ? *stored : manifest);
  if (!stored || file_system_.read_file(path) != bytes) {
    file_system_.replace_file(path, bytes);
  } else if (!verified_paths_.contains(path)) {
    file_system_.sync_file(path);
  }
  verified_paths_[path] = bytes.size();
  return answer;
}

bool RunFiles::has_file(const Hash128& hash, bool is_scrub) {
  const fs::path path = get_cached_world_path(get_kept_directory(directories_.front()), hash);
  if (!file_system_.has_path(path)) return false;
  if (const std::lock_guard lock(mutex_); !is_scrub && verified_paths_.contains(path) &&
                                          file_system_.has_readable_file(path, verified_paths_.at(path)))
    return true;
  const uint64_t size = file_system_.get_file_size(path);
  const bool is_intact = hash_file(*file_system_.open_file(path), size) == hash;
  if (is_intact) file_system_.sync_file(path);
  const std::lock_guard lock(mutex_);
  verified_paths_.erase(path);
  // A deletion may have removed the file meanwhile.
  return is_intact && file_system_.has_path(path) && verified_paths_.emplace(path, size).second;
}

void RunFiles::store_file(RunId run, const Hash128& hash, ByteSpan bytes) {
  const fs::path path = get_cached_world_path(get_kept_directory(directories_.front()), hash);
  file_system_.replace_file(path, bytes);
  const std::lock_guard lock(mutex_);
  if (get_tombstones().contains(run)) return remove_unnamed_files(directories_.front());
  verified_paths_[path] = bytes.size();
}

void RunFiles::store_announcements(const wire::SweepRequest& request) {
  const std::lock_guard lock(mutex_);
  std::set<RunId>& tombstones = get_tombstones();
  for (const RunId run : request.inherited_runs()) {
    tombstones.insert(run);
    announced_runs_.erase(run);
    has_unwritten_tombstones_ |= inherited_runs_.insert(run).second;
  }
  for (const RunId run : request.announced_runs())
    has_unwritten_tombstones_ |= !tombstones.contains(run) && announced_runs_.insert(run).second;
  for (const auto& [run, tick_count] : request.cancelled_runs())
    has_unwritten_tombstones_ |= !tombstones.contains(run) && add_cancellation(run, tick_count);
  const auto copy_nodes = [this] {
    return std::tuple(known_nodes_, own_node_, host_checksums_, drain_list_.version());
  };
  const auto previous_nodes = copy_nodes();
  known_nodes_.insert(request.known_nodes().begin(), request.known_nodes().end());
  for (const uint32_t node : request.drain_list().nodes()) known_nodes_.erase(node);
  for (const auto& [node, checksum] : request.host_checksums()) host_checksums_[node] = checksum;
  if (request.drain_list().version() > drain_list_.version()) drain_list_ = request.drain_list();
  if (request.has_node()) own_node_ = request.node();
  has_unwritten_tombstones_ |= previous_nodes != copy_nodes();
  write_tombstones();
}

void RunFiles::delete_runs(std::span<const RunId> runs) {
  if (runs.empty()) return;
  const std::lock_guard lock(mutex_);
  for (const RunId run : runs) {
    has_unwritten_tombstones_ |= get_tombstones().insert(run).second;
    announced_runs_.erase(run);
    cancelled_runs_.erase(run);
    has_unwritten_tombstones_ |= inherited_runs_.erase(run) > 0;
  }
  write_tombstones();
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

void RunFiles::remove_unnamed_files(const fs::path& directory) {
  std::set<std::string> named_hashes;
  for (const RunId run : list_runs(file_system_, directory)) {
    if (!file_system_.has_path(get_manifest_path(directory, run))) continue;
    const auto manifest = read_message_file<wire::Manifest>(file_system_, get_manifest_path(directory, run));
    // A damaged manifest may name any file.
    if (!manifest) return;
    named_hashes.insert({manifest->entry().world_hash(), manifest->entry().catalog_hash()});
  }
  for (const Hash128& hash : list_cached_files(file_system_, get_kept_directory(directory))) {
    if (named_hashes.contains(format_hash(hash))) continue;
    const fs::path path = get_cached_world_path(get_kept_directory(directory), hash);
    verified_paths_.erase(path);
    file_system_.remove_path(path);
  }
}

wire::Holdings RunFiles::list_holdings(const wire::SweepRequest& request) {
  const std::lock_guard lock(mutex_);
  const std::set<RunId>& tombstones = get_tombstones();
  const std::set<RunId> listed_runs(request.listed_runs().begin(), request.listed_runs().end());
  wire::Holdings holdings;
  if (request.lists_all_tombstones()) {
    holdings.mutable_known_nodes()->Add(known_nodes_.begin(), known_nodes_.end());
    holdings.mutable_cancelled_runs()->insert(cancelled_runs_.begin(), cancelled_runs_.end());
    holdings.mutable_inherited_runs()->Add(inherited_runs_.begin(), inherited_runs_.end());
    holdings.mutable_host_checksums()->insert(host_checksums_.begin(), host_checksums_.end());
    *holdings.mutable_drain_list() = drain_list_;
    holdings.mutable_retired_nodes()->Add(retired_nodes_.begin(), retired_nodes_.end());
  }
  for (const RunId run : tombstones) {
    if (request.lists_all_tombstones() || listed_runs.contains(run)) holdings.add_tombstones(run);
  }
  for (const RunId run : announced_runs_) {
    (*holdings.mutable_runs())[run] = 0;
    if (!listed_runs.contains(run)) holdings.add_announced_runs(run);
  }
  for (const fs::path& directory : directories_) {
    for (const RunId run : list_runs(file_system_, directory)) {
      if (tombstones.contains(run)) {
        holdings.add_deleted_runs(run);
        continue;
      }
      uint64_t& checksum = (*holdings.mutable_runs())[run];
      if (listed_runs.contains(run) && !request.lists_all_tombstones()) continue;
      const auto manifest =
          read_message_file<wire::Manifest>(file_system_, get_manifest_path(directory, run));
      if (manifest) checksum = manifest->entry().definition_checksum();
      // Earlier releases stored a cancellation only here.
      if (manifest && !is_inferred(manifest->entry()) &&
          static_cast<RunState>(manifest->entry().state()) == RunState::kCancelled) {
        Tick& tick_count = (*holdings.mutable_cancelled_runs())[run];
        tick_count = std::max(tick_count, manifest->entry().marked_tick_count());
      }
      if (manifest && !listed_runs.contains(run))
        (*holdings.mutable_submit_unix_times_us())[run] = manifest->spec().submit_unix_time_us();
      if (manifest && request.is_detailed()) *holdings.add_manifests() = *manifest;
    }
  }
  return holdings;
}

bool RunFiles::detect_loss() {
  const std::lock_guard lock(mutex_);
  has_unwritten_tombstones_ |=
      (!get_tombstones().empty() || !announced_runs_.empty()) &&
      (tombstones_size_ == 0 ||
       !file_system_.has_readable_file(get_tombstones_path(directories_.front()), tombstones_size_));
  write_tombstones();
  return std::erase_if(verified_paths_, [this](const auto& entry) {
           return !file_system_.has_readable_file(entry.first, entry.second);
         }) > 0;
}

}  // namespace throng
