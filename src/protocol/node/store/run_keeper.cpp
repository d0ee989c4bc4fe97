#include "protocol/node/store/run_keeper.h"

#include <spdlog/spdlog.h>

namespace throng {

std::vector<std::filesystem::path> list_data_directories(const NodeConfig& config) {
  std::vector<std::filesystem::path> directories = config.retired_directories;
  directories.insert(directories.begin(), config.data_directory);
  return directories;
}

struct RunKeeper::Keep {
  wire::KeepRequest request;
  Messenger::Responder responder;
  /// The hashes of the files that are not checked yet.
  std::vector<Hash128> hashes;
  wire::Kept answer;
};

/// Removes deleted runs so that one that fails delays no other, and no sweep. For the disk executor.
class RunKeeper::Remover {
 public:
  Remover(std::shared_ptr<RunFiles> files, std::shared_ptr<RecordStores> stores)
      : files_(std::move(files)), stores_(std::move(stores)) {}

  void remove_runs(const wire::SweepRequest& request) {
    const std::vector<RunId> deleted_runs(request.deleted_runs().begin(), request.deleted_runs().end());
    if (!try_removal([&] { files_->delete_runs(deleted_runs); }, spdlog::level::warn))
      undeleted_runs_.insert(deleted_runs.begin(), deleted_runs.end());
    for (const RunId run : request.purged_runs()) {
      if (!try_removal([&] { stores_->remove_run(run); }, spdlog::level::warn)) unpurged_runs_.insert(run);
    }
  }

  void repeat_failed_removals() {
    std::erase_if(undeleted_runs_, [&](RunId run) {
      return try_removal([&] { files_->delete_runs({&run, 1}); }, spdlog::level::debug);
    });
    std::erase_if(unpurged_runs_, [&](RunId run) {
      return try_removal([&] { stores_->remove_run(run); }, spdlog::level::debug);
    });
  }

 private:
  static bool try_removal(const std::function<void()>& remove_files, spdlog::level::level_enum error_level) {
    try {
      remove_files();
      return true;
    } catch (const std::system_error& error) {
      spdlog::log(error_level, "cannot remove the files of a deleted run: {}", error.what());
      return false;
    }
  }

  const std::shared_ptr<RunFiles> files_;
  const std::shared_ptr<RecordStores> stores_;
  std::set<RunId> undeleted_runs_;
  std::set<RunId> unpurged_runs_;
};

RunKeeper::RunKeeper(const NodeConfig& config, Environment& environment, FileCache& cache,
                     std::shared_ptr<RecordStores> stores)
    : file_system_(environment.get_file_system()),
      cache_directory_(config.world_directory),
      cache_(cache),
      stores_(std::move(stores)),
      files_(std::make_shared<RunFiles>(file_system_, list_data_directories(config), config.retired_nodes)),
      remover_(std::make_shared<Remover>(files_, stores_)),
      scheduler_(environment) {}

void RunKeeper::keep_run(const wire::KeepRequest& request, const Messenger::Responder& responder) {
  const wire::RunEntry& entry = request.manifest().entry();
  if (entry.lineage().empty()) throw CorruptDataError("the manifest names no run");
  const auto keep = std::make_shared<Keep>(Keep{request, responder, {parse_hash(entry.world_hash())}});
  if (!entry.catalog_hash().empty()) keep->hashes.push_back(parse_hash(entry.catalog_hash()));
  scheduler_.run_task(
      Executor::kDisk, [files = files_, keep] { return files->store_manifest(keep->request.manifest()); },
      [this, keep](const TaskResult<wire::Kept>& answer) {
        if (!answer.error.empty()) return keep->responder.send_status(answer.error);
        keep->answer = answer.value;
        keep_next_file(keep);
      });
}

void RunKeeper::keep_next_file(const std::shared_ptr<Keep>& keep) {
  if (keep->hashes.empty() || keep->answer.is_deleted())
    return keep->responder.send_response({}, share_bytes(serialize_message(keep->answer)));
  const Hash128 hash = keep->hashes.back();
  keep->hashes.pop_back();
  scheduler_.run_task(
      Executor::kRead,
      [files = files_, hash, is_scrub = keep->request.is_scrub()] { return files->has_file(hash, is_scrub); },
      [this, keep, hash](const TaskResult<bool>& has_file) {
        has_file.value ? keep_next_file(keep) : fetch_file(keep, hash);
      });
}

void RunKeeper::fetch_file(const std::shared_ptr<Keep>& keep, const Hash128& hash) {
  const auto store_file = [this, keep, hash](const FileCache::FileResult& file) {
    if (!file.value) {
      keep->answer.add_missing_hashes(format_hash(hash));
      return keep_next_file(keep);
    }
    scheduler_.run_task(
        Executor::kRead,
        [files = files_, run = keep->request.manifest().entry().lineage(0), hash, file = file.value] {
          files->store_file(run, hash, file->bytes);
          return true;
        },
        [this, keep](const TaskResult<bool>& result) {
          result.value ? keep_next_file(keep) : keep->responder.send_status(result.error);
        });
  };
  cache_.load_file(hash, {keep->request.sources().begin(), keep->request.sources().end()}, false,
                   scheduler_.guard_callback(store_file));
}

void RunKeeper::sweep_runs(const wire::SweepRequest& request, const Messenger::Responder& responder) {
  for (const std::string& hash : request.evicted_hashes()) cache_.evict_file(parse_hash(hash));
  scheduler_.run_task(
      Executor::kDisk,
      [&file_system = file_system_, cache_directory = cache_directory_, files = files_, remover = remover_,
       request] {
        files->store_announcements(request);
        remover->remove_runs(request);
        wire::Holdings holdings = files->list_holdings(request);
        if (request.is_detailed()) {
          for (const Hash128& hash : list_cached_files(file_system, cache_directory))
            holdings.add_cached_hashes(format_hash(hash));
        }
        return serialize_message(holdings);
      },
      [responder](TaskResult<Bytes>& result) { responder.send_payload(result); });
}

void RunKeeper::thin_run(const wire::ThinRequest& request) {
  scheduler_.run_task(
      Executor::kDisk,
      [stores = stores_, request] {
        std::vector<TickRange> ranges;
        for (const auto& range : request.shared_ranges())
          ranges.push_back({range.first_tick(), range.last_tick()});
        stores->get_own_store(request.run())->thin_frames(request.tick_count(), ranges);
        return true;
      },
      [](const TaskResult<bool>& result) {
        if (!result.value) spdlog::warn("cannot remove records: {}", result.error);
      });
}

std::function<bool()> RunKeeper::make_loss_check() const {
  return [files = files_, stores = stores_, remover = remover_] {
    remover->repeat_failed_removals();
    // Only the first may throw, which would discard the other's result.
    const bool has_lost_files = files->detect_loss();
    return stores->detect_loss() || has_lost_files;
  };
}

}  // namespace throng
