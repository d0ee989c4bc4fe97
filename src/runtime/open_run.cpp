#include "runtime/open_run.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "query/tick_replayer.h"
#include "runtime/http/api_json.h"
#include "runtime/http/cluster_client.h"
#include "storage/frame_layout.h"
#include "storage/run_directory.h"

namespace throng {
namespace {

/// The client of add_run_routes.
class HttpRunReader final : public RunReader {
 public:
  explicit HttpRunReader(const RunUrl& url)
      : client_(url.cluster_url),
        run_id_(url.run_id),
        definition_(parse_run_definition(fetch_resource("/definition"))) {}

  const RunDefinition& get_definition() override { return definition_; }

  const Catalog& get_catalog() override { return fetch_catalog("/catalog.bin", catalog_); }
  const Catalog& get_catalog_header() override {
    return fetch_catalog("/catalog.bin?header=1", catalog_header_);
  }

  RunProgress get_progress() override { return nlohmann::json::parse(fetch_resource("")); }

  std::vector<CommitMark> list_commits() override {
    return nlohmann::json::parse(fetch_resource("?commits=1")).at("commits");
  }

  std::vector<TickSummary> get_summaries(Tick first_tick, Tick max_count) override {
    return fetch_summaries(first_tick, max_count, "");
  }
  std::vector<TickSummary> get_brief_summaries(Tick first_tick, Tick max_count) override {
    return fetch_summaries(first_tick, max_count, "&tables=0");
  }

  Layout get_layout(Tick tick) override {
    return decode_layout(view_as_bytes(fetch_resource(fmt::format("/ticks/{}/layout.bin", tick))));
  }

  std::vector<Entity> read_entities(Tick tick, const Box3& box) override {
    try {
      return copy_array<Entity>(view_as_bytes(
          fetch_resource(fmt::format("/ticks/{}/entities.bin?box={},{},{},{},{},{}", tick, box.min.x,
                                     box.min.y, box.min.z, box.max.x, box.max.y, box.max.z))));
    } catch (const InputError& error) {
      if (!can_replay_tick(tick)) throw;
      spdlog::debug("recomputing tick {} here: {}", tick, error.what());
      return replay_entities(*this, {[this] { return make_local_replay(fetch_world(), definition_); }}, tick,
                             box);
    }
  }

  std::vector<Bytes> read_density_records(Tick tick) override {
    const std::string body = fetch_resource(fmt::format("/ticks/{}/density-records.bin", tick));
    std::vector<Bytes> payloads;
    for (ByteReader reader(view_as_bytes(body)); !reader.get_remaining().empty();)
      payloads.push_back(copy_array<uint8_t>(reader.read_bytes(reader.read_varint())));
    return payloads;
  }

  std::vector<Bytes> read_record_ranges(TickRange ticks, std::span<const uint64_t> regions) override {
    const std::string body =
        fetch_resource(fmt::format("/ticks/{}/records.bin?first={}&regions={:x}", ticks.last_tick,
                                   ticks.first_tick, fmt::join(regions, ",")));
    std::vector<Bytes> ranges;
    visit_frames(view_as_bytes(body),
                 [&](ByteSpan frame) { ranges.emplace_back(frame.begin(), frame.end()); });
    return ranges;
  }

  EntityDifference find_difference(RunReader& other, Tick tick) override {
    auto* const peer = dynamic_cast<HttpRunReader*>(&other);
    try {
      if (peer != nullptr && peer->fetch_leader_url() == fetch_leader_url()) {
        return decode_entity_difference(view_as_bytes(
            fetch_resource(fmt::format("/ticks/{}/difference.bin?other={}", tick, peer->run_id_))));
      }
    } catch (const InputError& error) {
      // `throng view` lacks these routes.
      spdlog::debug("{}", error.what());
    }
    return RunReader::find_difference(other, tick);
  }

  std::shared_ptr<const World> fetch_world() {
    const std::string file = fetch_resource("/world.bin");
    return make_world({file.begin(), file.end()});
  }

 private:
  /// A cluster refuses to recompute a large tick, and one of another model version than its own.
  bool can_replay_tick(Tick tick) {
    const RunProgress progress = get_progress();
    return definition_.model_version == kModelVersion && tick < progress.committed_tick_count &&
           !progress.get_retention().has_state(tick);
  }

  std::vector<TickSummary> fetch_summaries(Tick first_tick, Tick max_count, std::string_view parameters) {
    std::vector<TickSummary> summaries;
    while (summaries.size() < max_count) {
      const std::string body =
          fetch_resource(fmt::format("/summaries.bin?first={}&count={}{}", first_tick + summaries.size(),
                                     max_count - summaries.size(), parameters));
      HistoryBatch page = decode_history_batch(view_as_bytes(body));
      if (page.ticks.empty()) break;
      std::ranges::move(page.ticks, std::back_inserter(summaries));
    }
    return summaries;
  }

  std::string fetch_leader_url() {
    return nlohmann::json::parse(client_.send_request("GET", "/leader")).at("leader_url");
  }

  std::string fetch_resource(const std::string& suffix) {
    return client_.send_request("GET", "/runs/" + run_id_ + suffix);
  }

  const Catalog& fetch_catalog(const std::string& suffix, std::optional<Catalog>& cached) {
    const std::lock_guard lock(catalog_mutex_);
    if (!cached) cached = parse_catalog(view_as_bytes(fetch_resource(suffix)));
    return *cached;
  }

  ClusterClient client_;
  const std::string run_id_;
  const RunDefinition definition_;
  std::mutex catalog_mutex_;
  std::optional<Catalog> catalog_;
  std::optional<Catalog> catalog_header_;
};

}  // namespace

bool is_run_url(const std::string& run) {
  return run.starts_with("http://") || run.starts_with("https://");
}

std::unique_ptr<RunReader> open_run(const std::string& run) {
  if (is_run_url(run)) return std::make_unique<HttpRunReader>(parse_run_url(run));
  // A writer creates its lock file after the directory.
  return open_run_directory(run, [path = get_run_lock_path(run)] {
    return std::filesystem::exists(path) && !is_file_locked(path);
  });
}

std::shared_ptr<const World> open_run_world(const std::string& run, const RunDefinition& definition) {
  if (is_run_url(run)) return HttpRunReader(parse_run_url(run)).fetch_world();
  return open_directory_world(run, definition);
}

void check_stopped_run(const std::string& run, RunReader& reader) {
  if (!is_run_url(run) || reader.get_progress().is_finished) return;
  const RunUrl run_url = parse_run_url(run);
  ClusterClient client(run_url.cluster_url);
  RunStatus status;
  try {
    status = client.get_run_status(parse_run_id(run_url.run_id));
  } catch (const InputError&) {
    // `throng view` has only the read routes, and no nodes.
    return;
  }
  if (status.state >= RunState::kCancelled && !status.is_confirmed &&
      !client.get_status().awaited_nodes.empty()) {
    throw UnavailableError("run {} may have further ticks on the awaited nodes; see `throng cluster status`",
                           run_url.run_id);
  }
}

RunActivity read_run_activity(const std::string& run) {
  if (!is_run_url(run)) {
    const bool is_live = is_file_locked(get_run_lock_path(run));
    return {is_live, !is_live || get_system_file_system().has_path(get_finished_marker_path(run))};
  }
  const RunUrl url = parse_run_url(run);
  ClusterClient client(url.cluster_url);
  try {
    const RunStatus status =
        nlohmann::json::parse(client.send_request("GET", fmt::format("/runs/{}/status", url.run_id)));
    return {status.state == RunState::kQueued || status.state == RunState::kRunning,
            status.state == RunState::kFinished};
  } catch (const InputError&) {
    // The server has only the read routes, or opening the run fails too.
    return {true, true};
  }
}

}  // namespace throng
