#include "protocol/node/store/run_directories.h"

#include <spdlog/spdlog.h>

namespace throng {

std::vector<std::filesystem::path> list_data_directories(const NodeConfig& config) {
  std::vector<std::filesystem::path> directories = config.retired_directories;
  directories.insert(directories.begin(), config.data_directory);
  return directories;
}

RunDirectories::RunDirectories(FileSystem& file_system, const NodeConfig& config,
                               std::shared_ptr<ManifestFiles> files, std::shared_ptr<RecordStores> stores)
    : file_system_(file_system),
      directories_(list_data_directories(config)),
      cache_directory_(config.world_directory),
      retired_nodes_(config.retired_nodes),
      files_(std::move(files)),
      stores_(std::move(stores)) {}

LifecycleFile& RunDirectories::get_lifecycle_file() {
  if (lifecycle_file_) return *lifecycle_file_;
  LifecycleFile file(file_system_, directories_);
  for (const std::filesystem::path& directory : directories_) {
    for (const RunId run : list_run_directories(file_system_, directory)) {
      if (get_lifecycle(file.get_lifecycles(), run).is_deleted()) {
        deleted_runs_.insert(run);
      } else if (const auto manifest = read_manifest(file_system_, directory, run)) {
        // The file may be lost, or of a release that stored references and cancellations only in manifests.
        file.add_lifecycle(run, make_lifecycle(manifest->entry(), manifest->spec()));
      }
    }
  }
  lifecycle_file_.emplace(std::move(file));
  write_lifecycles();
  return *lifecycle_file_;
}

void RunDirectories::write_lifecycles() {
  if (!lifecycle_file_) return;
  lifecycle_file_->write_changes();
  stores_->set_referenced_forks(lifecycle_file_->get_referenced_forks());
}

std::set<RunId> RunDirectories::list_stored_runs() const {
  std::set<RunId> runs;
  for (const std::filesystem::path& directory : directories_)
    std::ranges::copy(list_run_directories(file_system_, directory), std::inserter(runs, runs.end()));
  return runs;
}

wire::StoreManifestResponse RunDirectories::store_manifest(const wire::Manifest& manifest) {
  if (!get_lifecycle(get_lifecycle_file().get_lifecycles(), manifest.entry().lineage(0)).is_deleted())
    return files_->store_manifest(manifest);
  wire::StoreManifestResponse response;
  response.set_is_deleted(true);
  return response;
}

wire::RunInventory RunDirectories::list_runs(const wire::RunInventoryRequest& request) {
  const LifecycleFile& file = get_lifecycle_file();
  wire::RunInventory inventory;
  inventory.set_has_unwritten_changes(file.has_unwritten_changes());
  inventory.mutable_lifecycles()->insert(file.get_lifecycles().begin(), file.get_lifecycles().end());
  *inventory.mutable_node_list() = file.get_node_list();
  inventory.mutable_node_list()->mutable_retired_nodes()->Add(retired_nodes_.begin(), retired_nodes_.end());
  for (const std::filesystem::path& directory : directories_) {
    for (const RunId run : list_run_directories(file_system_, directory)) {
      wire::RunInventory::Directory& entry = *inventory.add_directories();
      entry.set_run(run);
      const auto manifest = read_manifest(file_system_, directory, run);
      if (!manifest) continue;
      entry.set_definition_checksum(manifest->entry().definition_checksum());
      entry.set_submit_unix_time_us(manifest->spec().submit_unix_time_us());
      if (request.is_detailed()) *inventory.add_manifests() = *manifest;
    }
  }
  if (request.is_detailed()) {
    for (const Hash128& hash : list_cached_files(file_system_, cache_directory_))
      inventory.add_cached_hashes(format_hash(hash));
  }
  return inventory;
}

wire::SweepResponse RunDirectories::sweep_runs(const wire::SweepRequest& request) {
  LifecycleFile& file = get_lifecycle_file();
  const std::set<RunId> stored_runs = list_stored_runs();
  pending_runs_.insert(stored_runs.begin(), stored_runs.end());
  for (const auto& [run, lifecycle] : request.lifecycles()) {
    file.add_lifecycle(run, lifecycle);
    applied_thinnings_.erase(run);
    // Repair copies the ticks of a fork that was unknown at its parent's removal into that directory.
    for (const RunId ancestor : lifecycle.ancestors()) stores_->restore_run(ancestor);
    if (!lifecycle.is_deleted()) continue;
    deleted_runs_.insert(run);
    // Even without a directory, so that late frames create none.
    pending_runs_.insert(run);
  }
  if (request.has_node_list()) file.add_node_list(request.node_list());
  write_lifecycles();
  may_remove_records_ = request.may_remove_records();
  thinned_tick_counts_ = {request.thinned_tick_counts().begin(), request.thinned_tick_counts().end()};
  remove_files(spdlog::level::warn);
  // The removal may have freed the space that the first attempt lacked.
  if (file.has_unwritten_changes()) write_lifecycles();
  wire::SweepResponse response;
  response.set_has_unwritten_changes(file.has_unwritten_changes());
  for (const auto& [run, removal] :
       decide_removals(stored_runs, file.get_lifecycles(), thinned_tick_counts_)) {
    if (removal.kind == RecordRemoval::Kind::kAwaitsCollection) response.add_uncollected_runs(run);
  }
  return response;
}

void RunDirectories::remove_files(spdlog::level::level_enum error_level) {
  const auto try_removal = [error_level](const std::function<void()>& remove) {
    try {
      remove();
      return true;
    } catch (const std::system_error& error) {
      spdlog::log(error_level, "cannot remove the files of a deleted or thinned run: {}", error.what());
      return false;
    }
  };
  if (!deleted_runs_.empty() && try_removal([this] { files_->remove_manifests(deleted_runs_); }))
    deleted_runs_.clear();
  if (!may_remove_records_ || pending_runs_.empty()) return;
  for (const auto& entry :
       decide_removals(pending_runs_, get_lifecycle_file().get_lifecycles(), thinned_tick_counts_)) {
    if (try_removal([&] { remove_records(entry.first, entry.second); })) pending_runs_.erase(entry.first);
  }
}

void RunDirectories::remove_records(RunId run, const RecordRemoval& removal) {
  if (removal.kind == RecordRemoval::Kind::kAll) return stores_->remove_run(run);
  if (removal.kind != RecordRemoval::Kind::kThinnedTicks || applied_thinnings_[run] == removal) return;
  stores_->get_own_store(run)->thin_frames(removal.thinned_tick_count, removal.shared_ranges);
  applied_thinnings_[run] = removal;
}

bool RunDirectories::detect_loss() {
  remove_files(spdlog::level::debug);
  write_lifecycles();
  // Only the first may throw, which would discard the other's result.
  const bool has_lost_files = files_->detect_loss();
  return stores_->detect_loss() || has_lost_files;
}

}  // namespace throng
