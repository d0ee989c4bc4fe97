#include "runtime/transfer/run_download.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/stream_hasher.h"
#include "runtime/http/api_json.h"
#include "runtime/http/cluster_client.h"
#include "runtime/open_run.h"
#include "runtime/process.h"
#include "storage/frame_audit.h"
#include "storage/frame_layout.h"
#include "storage/run_directory.h"
#include "storage/segment_store.h"
#include "storage/stored_tick_count.h"

namespace throng {
namespace {

constexpr auto kDownloadLockTimeout = std::chrono::milliseconds(300);
/// A cluster starts to recompute the lost ticks of a run that has ended after 30 s.
constexpr auto kDownloadUnavailableTimeout = std::chrono::seconds(120);
constexpr auto kMinDownloadRetryDelay = std::chrono::seconds(1);

/// Stores each region's records under its owner, where a reader looks first.
class DirectoryTarget final : public TransferTarget {
 public:
  DirectoryTarget(std::filesystem::path directory, const TransferStart& start)
      : directory_(std::move(directory)),
        run_(start.run),
        audit_(start.run, start.generation, start.tick_count) {}

  void store_frames(NodeId owner, ByteSpan frames) override {
    const std::lock_guard lock(mutex_);
    audit_.add_frames(owner, frames);
    SegmentStore& store = get_store(owner);
    visit_frames(frames, [&](ByteSpan frame) { store.append_frame(frame); });
  }

  void commit_batch(HistoryBatch batch) override {
    audit_.verify_batch(batch);
    for (auto& [node, store] : stores_) store.sync_frames();
    batch.sequence = batch_count_++;
    SegmentStore& store = get_store(NodeId{0});
    store.append_frame(encode_history_frame(run_, encode_history_batch(batch)));
    store.sync_frames();
    StoredTickCount::locate_committed_count(directory_).raise_count(batch.ticks.back().tick + 1);
  }

 private:
  SegmentStore& get_store(NodeId node) {
    const auto path = get_segment_directory(get_nodes_directory(directory_) / std::to_string(node), run_);
    return stores_.try_emplace(node, get_system_file_system(), path, run_).first->second;
  }

  const std::filesystem::path directory_;
  const uint64_t run_;
  std::mutex mutex_;
  FrameAudit audit_;
  std::map<NodeId, SegmentStore> stores_;
  uint32_t batch_count_ = 0;
};

std::string fetch_world_file(const RunUrl& url, const RunDefinition& definition) {
  std::string world =
      ClusterClient(url.cluster_url).send_request("GET", fmt::format("/runs/{}/world.bin", url.run_id));
  if (!has_file_hash(view_as_bytes(world), definition.world_hash))
    throw CorruptDataError("the world file of run {} does not have the hash in its definition", url.run_id);
  return world;
}

/// Creates `directory` unless it holds the run of `manifest`, and otherwise replaces a damaged world file.
void prepare_directory(const std::filesystem::path& directory, const RunManifest& manifest,
                       const RunUrl& url) {
  if (has_run_manifest(directory)) {
    const RunManifest existing = read_run_manifest(directory);
    if (existing.run == manifest.run && existing.definition == manifest.definition &&
        existing.ancestors.empty()) {
      FileSystem& file_system = get_system_file_system();
      const std::filesystem::path path = get_world_path(directory);
      if (!file_system.has_readable_file(path, 1) ||
          !has_file_hash(file_system.map_file(path).bytes, manifest.definition.world_hash))
        file_system.replace_file(path, view_as_bytes(fetch_world_file(url, manifest.definition)));
      return;
    }
  }
  check_run_output_directory(directory);
  const std::string world = fetch_world_file(url, manifest.definition);
  create_run_directory(directory, manifest, WorldFile(view_as_bytes(world), nullptr));
}

/// As for a leader, the time distinguishes it from a generation that has left frames but no history.
Generation choose_generation(RunReader& copy, Tick tick_count) {
  const auto time = std::chrono::system_clock::now().time_since_epoch();
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  const Generation generation = make_generation(
      Incarnation(seconds.count()), std::chrono::floor<std::chrono::microseconds>(time - seconds).count());
  if (tick_count == 0) return generation;
  return std::max(generation, Generation(copy.get_summaries(tick_count - 1, 1).at(0).generation + 1));
}

/// The ticks of `directory` before the first window that cannot be read. `handle_damage` is called if there
/// is one.
Tick count_intact_ticks(RunId run, const std::filesystem::path& directory,
                        const std::function<void()>& handle_damage) {
  Tick intact_tick_count = 0;
  const auto report_damage = [&](const std::exception& error) {
    spdlog::warn("{}; downloading again from tick {}", error.what(), intact_tick_count);
    handle_damage();
  };
  try {
    const TransferStart start{run};
    AuditingTarget target(start);
    transfer_run(*open_run_directory(directory), start, target,
                 [&](Tick tick_count, Tick) { intact_tick_count = tick_count; });
  } catch (const UnavailableError& error) {
    report_damage(error);
  } catch (const CorruptDataError& error) {
    report_damage(error);
  }
  return intact_tick_count;
}

/// Copies the ticks from `first_tick` on, in a new generation.
void download_remaining_ticks(RunReader& source, RunId run, const std::filesystem::path& directory,
                              Tick first_tick, const TransferObserver& observe_progress) {
  const std::unique_ptr<RunReader> copy = open_run_directory(directory);
  const TransferStart start{run, choose_generation(*copy, copy->get_progress().committed_tick_count),
                            first_tick};
  DirectoryTarget target(directory, start);
  transfer_run(source, start, target, observe_progress);
}

}  // namespace

void download_run(const std::string& url, const std::filesystem::path& directory,
                  const TransferObserver& observe_progress) {
  const RunUrl run_url = parse_run_url(url);
  const RunId run = parse_run_id(run_url.run_id);
  if (ClusterClient(run_url.cluster_url).get_run_status(run).state <= RunState::kRunning)
    throw UnavailableError("run {} has not ended; wait for it, or cancel it", run_url.run_id);
  const std::unique_ptr<RunReader> source = open_run(url);
  const RunProgress progress = source->get_progress();
  prepare_directory(directory,
                    {.run = run,
                     .definition = source->get_definition(),
                     .retained_tick_count = progress.retained_tick_count},
                    run_url);

  const FileDescriptor lock = acquire_lock_file(get_run_lock_path(directory), kDownloadLockTimeout);
  Tick intact_tick_count = count_intact_ticks(run, directory, [&] {
    if (progress.is_finished) get_system_file_system().remove_path(get_finished_marker_path(directory));
  });
  using Clock = std::chrono::steady_clock;
  // Empty unless the last window has failed.
  std::optional<Clock::time_point> deadline;
  std::chrono::seconds retry_delay = kMinDownloadRetryDelay;
  while (true) {
    try {
      const bool is_complete =
          progress.is_finished || ClusterClient(run_url.cluster_url).get_run_status(run).is_confirmed;
      download_remaining_ticks(*source, run, directory, intact_tick_count,
                               [&](Tick copied_tick_count, Tick tick_count) {
                                 intact_tick_count = copied_tick_count;
                                 deadline.reset();
                                 observe_progress(copied_tick_count, tick_count);
                               });
      // Nodes that have not answered may hold further ticks of an unfinished run.
      if (!is_complete) {
        throw UnavailableError(
            "run {} may have further ticks, because the status is unconfirmed; see `throng cluster status`",
            run_url.run_id);
      }
      break;
    } catch (const UnavailableError& error) {
      if (!deadline) {
        spdlog::warn("{}; waiting up to {} s", error.what(), kDownloadUnavailableTimeout.count());
        deadline = Clock::now() + kDownloadUnavailableTimeout;
        retry_delay = kMinDownloadRetryDelay;
      }
      if (Clock::now() >= *deadline) throw;
      // A failed attempt leaves the frames of its last window in the directory, so the delay doubles.
      std::this_thread::sleep_until(std::min(Clock::now() + retry_delay, *deadline));
      retry_delay *= 2;
    }
  }
  if (intact_tick_count < open_run_directory(directory)->get_progress().committed_tick_count) {
    throw CorruptDataError(
        "{} is damaged after tick {}, where the cluster's run ends; `throng run --resume` recomputes it",
        directory.string(), int64_t{intact_tick_count} - 1);
  }
  if (progress.is_finished) get_system_file_system().replace_file(get_finished_marker_path(directory), {});
}

}  // namespace throng
