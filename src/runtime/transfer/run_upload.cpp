#include "runtime/transfer/run_upload.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/hash.h"
#include "base/stream_hasher.h"
#include "runtime/http/api_json.h"
#include "runtime/process.h"
#include "storage/run_directory.h"
#include "world/sections.h"

namespace throng {
namespace {

/// For how long an upload is attempted again after its last progress.
constexpr auto kUploadRetryTimeout = std::chrono::seconds(60);
/// How often the ticks that the cluster has lost are sent again.
constexpr int kMaxUploadRepetitionCount = 10;
constexpr auto kUploadRetryDelay = std::chrono::milliseconds(200);

/// The leader counts each part that it receives, so a lost response ends the generation.
class ClusterTarget final : public TransferTarget {
 public:
  ClusterTarget(ClusterClient& client, const TransferStart& start)
      : client_(client),
        path_(fmt::format("/runs/{}/upload/{}", format_run_id(start.run), start.generation)) {}

  void store_frames(NodeId owner, ByteSpan frames) override {
    // On a slow link, concurrent parts would delay the search for the leader, and each would fall below the
    // server's minimum rate.
    const std::lock_guard lock(mutex_);
    client_.send_request_once("PUT", fmt::format("{}/frames/{}", path_, owner), view_as_text(frames));
  }

  void commit_batch(HistoryBatch batch) override {
    client_.send_request_once("PUT", path_ + "/history", view_as_text(encode_history_batch(batch)));
  }

 private:
  ClusterClient& client_;
  const std::string path_;
  std::mutex mutex_;
};

/// Identifies the directory, its contents and the labels. It is the low half of the run's ID, because a
/// status has the IDs even of runs that the leader has not loaded.
uint32_t compute_upload_fingerprint(const std::filesystem::path& directory, RunReader& source,
                                    const RunRequest& request) {
  const RunProgress progress = source.get_progress();
  const std::string text =
      fmt::format("{}\n{}\n{}\n{}\n{} {} {}", std::filesystem::canonical(directory).string(),
                  request.labels.name, request.labels.owner, serialize_run_definition(request.definition),
                  progress.committed_tick_count, progress.is_finished, progress.retained_tick_count);
  return static_cast<uint32_t>(compute_checksum(view_as_bytes(text)));
}

/// The ID of the interrupted upload with `fingerprint`, or else a new one.
RunId choose_upload_id(ClusterClient& client, const RunRequest& request, uint32_t fingerprint) {
  for (const RunStatus& status : client.get_status().runs) {
    if (status.state != RunState::kQueued || static_cast<uint32_t>(status.run) != fingerprint) continue;
    // The leader has the labels once it has answered with the definition.
    const std::string definition =
        client.send_request("GET", "/runs/" + format_run_id(status.run) + "/definition");
    if (parse_run_definition(definition) == request.definition &&
        client.get_run_status(status.run).labels.owner == request.labels.owner)
      return status.run;
  }
  return std::max<RunId>(generate_run_id() >> 32, 1) << 32 | fingerprint;
}

/// The leader can compare the records with the world only for its own model version.
void check_world_catalog(const std::filesystem::path& directory, const MappedBytes& world) {
  const Bytes catalog = get_system_file_system().read_file(get_catalog_path(directory));
  try {
    if (!std::ranges::equal(WorldFile(world.bytes, nullptr).get_section_bytes(kCatalogSection), catalog))
      throw CorruptDataError("its catalog is not {}", get_catalog_path(directory).string());
  } catch (const CorruptDataError& error) {
    throw InputError("{} is not the run's world file: {}", get_world_path(directory).string(), error.what());
  }
}

/// Returns whether the run has ended. A failure of a node or of the leader ends the attempt's generation.
bool attempt_upload(RunReader& source, ClusterClient& client, RunId run,
                    const TransferObserver& observe_progress) {
  const RunProgress progress = source.get_progress();
  const std::string path = "/runs/" + format_run_id(run);
  const RunStatus status = client.get_run_status(run);
  const bool has_all_ticks = status.committed_tick_count >= progress.committed_tick_count;
  if (has_all_ticks && (status.state != RunState::kQueued || progress.is_finished))
    return status.state > RunState::kRunning;
  const auto answer = nlohmann::json::parse(client.send_request("POST", path + "/upload"));
  const TransferStart start{run, Generation(std::stoull(answer.at("generation").get<std::string>())),
                            answer.at("tick_count")};
  // The start of an attempt has verified that each earlier tick has a copy.
  if (has_all_ticks && start.tick_count >= progress.committed_tick_count) {
    client.send_request("POST", path + "/cancel");
    return false;
  }
  ClusterTarget target(client, start);
  transfer_run(source, start, target, observe_progress);
  return false;
}

}  // namespace

RunId upload_run(const std::filesystem::path& directory, ClusterClient& client, RunLabels labels,
                 const TransferObserver& observe_progress) {
  const RunManifest manifest = read_run_manifest(directory);
  if (manifest.is_reference) {
    throw InputError("{} is a reference run, whose regions a cluster cannot use; submit its scenario",
                     directory.string());
  }
  if (is_file_locked(get_run_lock_path(directory)))
    throw UnavailableError("{} is being written; wait for that to end", directory.string());
  const std::unique_ptr<RunReader> source = open_run_directory(directory);
  labels.owner = client.resolve_owner(labels.owner);
  RunRequest request{
      .definition = manifest.definition,
      .options = {.retained_tick_count = source->get_progress().retained_tick_count, .is_uploaded = true},
      .labels = std::move(labels)};
  request.run = choose_upload_id(client, request, compute_upload_fingerprint(directory, *source, request));
  const MappedBytes world = get_system_file_system().map_file(get_world_path(directory));
  check_world_catalog(directory, world);
  if (const Hash128 hash = compute_file_hash(world.bytes); hash != request.definition.world_hash)
    request.world_file_hash = hash;
  client.submit_run(request, world.bytes);

  Clock::time_point progress_time = Clock::now();
  Tick previous_tick_count = 0;
  int repetition_count = 0;
  const auto record_progress = [&](Tick copied_tick_count, Tick tick_count) {
    if (copied_tick_count <= std::exchange(previous_tick_count, copied_tick_count) &&
        ++repetition_count > kMaxUploadRepetitionCount) {
      throw Error(
          "the cluster has lost both copies of ticks of {} {} times; check its nodes, and repeat the command",
          client.get_run_url(request.run), repetition_count);
    }
    progress_time = Clock::now();
    observe_progress(copied_tick_count, tick_count);
  };
  for (;; std::this_thread::sleep_for(kUploadRetryDelay)) {
    try {
      if (attempt_upload(*source, client, request.run, record_progress)) return request.run;
    } catch (const InputError&) {
      // After a loss of the metadata store, a status can lack the last ticks of a run that has finished.
      if (client.get_run_status(request.run).state == RunState::kFinished) return request.run;
      throw;
    } catch (const UnavailableError& error) {
      spdlog::debug("{}", error.what());
      if (Clock::now() - progress_time < kUploadRetryTimeout) continue;
      throw UnavailableError("{}; repeat the command to continue the upload, or delete {}", error.what(),
                             client.get_run_url(request.run));
    }
  }
}

}  // namespace throng
