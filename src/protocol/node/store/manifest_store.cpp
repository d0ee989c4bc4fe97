#include "protocol/node/store/manifest_store.h"

namespace throng {

struct ManifestStore::StoreCall {
  wire::StoreManifestRequest request;
  Messenger::Responder responder;
  /// The hashes of the files that are not checked yet.
  std::vector<Hash128> hashes;
  wire::StoreManifestResponse response;
};

ManifestStore::ManifestStore(const NodeConfig& config, Environment& environment, FileCache& cache,
                             std::shared_ptr<RecordStores> stores)
    : cache_(cache),
      files_(std::make_shared<ManifestFiles>(environment.get_file_system(), list_data_directories(config))),
      directories_(
          std::make_shared<RunDirectories>(environment.get_file_system(), config, files_, std::move(stores))),
      scheduler_(environment) {}

void ManifestStore::store_manifest(const wire::StoreManifestRequest& request,
                                   const Messenger::Responder& responder) {
  const wire::RunEntry& entry = request.manifest().entry();
  if (entry.lineage().empty()) throw CorruptDataError("the manifest names no run");
  const auto call =
      std::make_shared<StoreCall>(StoreCall{request, responder, {parse_hash(entry.world_hash())}});
  if (!entry.catalog_hash().empty()) call->hashes.push_back(parse_hash(entry.catalog_hash()));
  scheduler_.run_task(
      Executor::kDisk,
      [directories = directories_, call] { return directories->store_manifest(call->request.manifest()); },
      [this, call](const TaskResult<wire::StoreManifestResponse>& response) {
        if (!response.error.empty()) return call->responder.send_status(response.error);
        call->response = response.value;
        store_next_file(call);
      });
}

void ManifestStore::store_next_file(const std::shared_ptr<StoreCall>& call) {
  if (call->hashes.empty() || call->request.omits_files() || call->response.is_deleted())
    return call->responder.send_response({}, share_bytes(serialize_message(call->response)));
  const Hash128 hash = call->hashes.back();
  call->hashes.pop_back();
  scheduler_.run_task(
      Executor::kRead,
      [files = files_, hash, is_scrub = call->request.is_scrub()] { return files->has_file(hash, is_scrub); },
      [this, call, hash](const TaskResult<bool>& has_file) {
        has_file.value ? store_next_file(call) : fetch_file(call, hash);
      });
}

void ManifestStore::fetch_file(const std::shared_ptr<StoreCall>& call, const Hash128& hash) {
  const auto store_file = [this, call, hash](const FileCache::FileResult& file) {
    // The request may be older than the run's deletion.
    if (evicted_hashes_.contains(format_hash(hash))) cache_.evict_file(hash);
    if (!file.value) {
      call->response.add_missing_hashes(format_hash(hash));
      return store_next_file(call);
    }
    scheduler_.run_task(
        Executor::kRead,
        [files = files_, run = call->request.manifest().entry().lineage(0), hash, file = file.value] {
          files->store_file(run, hash, file->bytes);
          return true;
        },
        [this, call](const TaskResult<bool>& result) {
          result.value ? store_next_file(call) : call->responder.send_status(result.error);
        });
  };
  cache_.load_file(hash, {call->request.sources().begin(), call->request.sources().end()}, false,
                   scheduler_.guard_callback(store_file));
}

void ManifestStore::list_runs(const wire::RunInventoryRequest& request,
                              const Messenger::Responder& responder) {
  scheduler_.run_task(
      Executor::kDisk,
      [directories = directories_, request] { return serialize_message(directories->list_runs(request)); },
      [responder](TaskResult<Bytes>& result) { responder.send_payload(result); });
}

void ManifestStore::sweep_runs(const wire::SweepRequest& request, const Messenger::Responder& responder) {
  evicted_hashes_ = {request.evicted_hashes().begin(), request.evicted_hashes().end()};
  for (const std::string& hash : evicted_hashes_) cache_.evict_file(parse_hash(hash));
  scheduler_.run_task(
      Executor::kDisk,
      [directories = directories_, request] { return serialize_message(directories->sweep_runs(request)); },
      [responder](TaskResult<Bytes>& result) { responder.send_payload(result); });
}

std::function<bool()> ManifestStore::make_loss_check() const {
  return [directories = directories_] { return directories->detect_loss(); };
}

}  // namespace throng
