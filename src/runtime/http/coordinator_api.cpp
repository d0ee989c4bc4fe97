#include "runtime/http/coordinator_api.h"

#include "protocol/common/file_cache.h"
#include "query/tick_replayer.h"
#include "runtime/http/api_json.h"
#include "runtime/http/coordinator_proxy.h"
#include "runtime/http/metrics.h"
#include "runtime/http/run_ownership.h"
#include "runtime/http/run_routes.h"
#include "runtime/http/upload_routes.h"
#include "runtime/http/world_upload.h"
#include "runtime/replay_process.h"
#include "storage/entity_codec.h"
#include "storage/run_directory.h"

namespace throng {
namespace {

using nlohmann::json;

constexpr size_t kMaxCachedReaderCount = 8;
/// These bound the memory for a thinned tick at about 0.5 GB besides the model, and its time at
/// about 20 s.
constexpr uint64_t kMaxReplayedEntityCount = 2'000'000;
constexpr uint64_t kMaxReplayedStepsPerCore = 40'000'000;

class LiveRecordSource final : public RecordSource {
 public:
  LiveRecordSource(CoordinatorProxy proxy, RunId run) : proxy_(proxy), run_(run) {}

  std::vector<std::vector<Entity>> read_regions(Generation generation, Tick tick,
                                                std::span<const RegionPlacement> regions,
                                                const Box3& box) override {
    std::vector<std::vector<Entity>> results;
    for (const Bytes& bytes :
         proxy_.read_records({run_, generation, tick, {regions.begin(), regions.end()}, box})) {
      ByteReader reader(bytes);
      decode_snapshot(reader, results.emplace_back());
    }
    return results;
  }

  std::vector<Bytes> read_densities(Generation generation, Tick tick,
                                    std::span<const RegionPlacement> regions) override {
    return proxy_.read_records({run_, generation, tick, {regions.begin(), regions.end()}, std::nullopt});
  }

  std::vector<Bytes> read_record_ranges(const RecordRangeQuery& query,
                                        std::span<const RegionPlacement> regions) override {
    return proxy_.read_records({.run = run_,
                                .generation = query.generation,
                                .tick = query.ticks.last_tick,
                                .regions = {regions.begin(), regions.end()},
                                .range = query});
  }

  std::shared_ptr<const World> load_world() override {
    return view_world(proxy_.open_run_file(run_, RunFile::kWorld));
  }

  std::unique_ptr<Replay> start_replay(const RunDefinition& definition) override {
    return start_replay_process(*load_world(), definition);
  }

  uint64_t get_replay_cache_key() const override { return run_; }

  void check_replay_cost(Tick tick, const ReplayCost& cost) override {
    if (cost.entity_count <= kMaxReplayedEntityCount &&
        cost.count_entity_steps() <= kMaxReplayedStepsPerCore * get_core_count())
      return;
    throw InputError(
        "tick {} is thinned, and {} steps of {} entities are too many for a coordinator; read tick {}, or "
        "use `throng read`, `export` or `view`, which recompute it on their own machine",
        tick, cost.step_count, cost.entity_count, tick - cost.step_count);
  }

  std::optional<Tick> find_stopped_tick_count() override { return proxy_.open_run(run_).stopped_tick_count; }

 private:
  CoordinatorProxy proxy_;
  RunId run_;
};

/// Keeps the readers of recently read runs, because parsing a city's catalog takes longer than most reads.
class ReaderCache {
 public:
  explicit ReaderCache(CoordinatorProxy proxy) : proxy_(proxy) {}

  std::shared_ptr<RunReader> find_reader(RunId run) {
    const RunView view = proxy_.open_run(run);
    std::unique_lock lock(mutex_);
    if (const auto entry = readers_.find(run);
        entry != readers_.end() && entry->second && entry->second->get_definition() == view.definition)
      return entry->second;
    // A catalog that must be fetched does not delay the reads of other runs.
    lock.unlock();
    const SharedFile catalog = proxy_.open_run_file(run, RunFile::kCatalog);
    lock.lock();
    if (readers_.size() >= kMaxCachedReaderCount && !readers_.contains(run)) readers_.clear();
    std::shared_ptr<RunReader>& reader = readers_[run];
    if (!reader || reader->get_definition() != view.definition) {
      // A view's history stops growing when its coordinator loses the leadership, so each access takes a new
      // one.
      const auto access_history = [proxy = proxy_, run](const auto& visit) {
        proxy.open_run(run).access_history(visit);
      };
      reader = make_run_reader(view.definition, parse_catalog(catalog->bytes), access_history,
                               std::make_shared<LiveRecordSource>(proxy_, run));
    }
    return reader;
  }

 private:
  CoordinatorProxy proxy_;
  std::mutex mutex_;
  std::map<RunId, std::shared_ptr<RunReader>> readers_;
};

RunId get_path_run(const HttpRequest& request) {
  return parse_run_id(request.wildcards.at(0));
}

RunRecords locate_records(const CoordinatorProxy& proxy, ReaderCache& readers, RunId run, Tick tick) {
  // Throws for a tick that is not committed.
  readers.find_reader(run)->get_layout(tick);
  RunRecords records{run};
  proxy.open_run(run).access_history([&](const History& history) {
    if (tick >= history.get_committed_tick_count())
      throw UnavailableError("tick {} is being recomputed", tick);
    records.generation = history.get_generation(tick);
    records.regions = history.get_layout(tick).regions;
  });
  return records;
}

EntityDifference compare_on_nodes(const CoordinatorProxy& proxy, ReaderCache& readers,
                                  const HttpRequest& request) {
  const Tick tick = get_path_tick(request);
  const RunId other = parse_run_id(request.find_parameter("other").value_or(""));
  const std::array pair = {readers.find_reader(get_path_run(request)), readers.find_reader(other)};
  if (!has_stored_state(*pair[0], tick) || !has_stored_state(*pair[1], tick))
    return pair[0]->find_difference(*pair[1], tick);
  auto [run, generation, regions] = locate_records(proxy, readers, get_path_run(request), tick);
  EntityDifference difference;
  for (const Bytes& bytes : proxy.read_records({run, generation, tick, std::move(regions), kEverywhere,
                                                locate_records(proxy, readers, other, tick)}))
    difference += decode_entity_difference(bytes);
  return difference;
}

RunId submit_run(const CoordinatorProxy& proxy, const HttpRequest& request, RunId only_run) {
  RunRequest run = request.parse_json_body();
  run.is_from_user = request.client.role == Role::kUser;
  if (run.is_from_user) run.labels.owner = request.client.user_name;
  if (only_run != 0 && run.run != only_run) {
    throw InputError(
        "this cluster ends with its `throng run` command, so it would lose another run; use `throng fork RUN "
        "--output DIR`, or a cluster of `throng cluster up`");
  }
  if (only_run == 0 && run.options.has_run_directory)
    throw InputError("has_run_directory is true, but this cluster stores its runs on its nodes");
  return std::get<0>(proxy.await_result<RunId>(
      [&run](Coordinator& coordinator, const auto& callback) { coordinator.submit_run(run, callback); }));
}

json recover_runs(const CoordinatorProxy& proxy, const HttpRequest& request) {
  const json worlds =
      (request.body.empty() ? json::object() : request.parse_json_body()).value("worlds", json::object());
  std::map<RunId, Hash128> world_hashes;
  try {
    for (const auto& [run, hash] : worlds.items())
      world_hashes[parse_run_id(run)] = parse_hash(hash.get<std::string>());
  } catch (const CorruptDataError& error) {
    throw InputError("worlds: {}", error.what());
  }
  const auto [recovery] =
      proxy.await_result<RunRecovery>([&](Coordinator& coordinator, const auto& callback) {
        coordinator.recover_runs(world_hashes, callback);
      });
  json runs = json::array();
  for (const RunId run : recovery.added_runs) runs.push_back(format_run_id(run));
  return {{"runs", runs}, {"warnings", recovery.warnings}};
}

RunStatus find_run_status(const CoordinatorProxy& proxy, const ClusterStatus& status, RunId run) {
  const auto entry = std::ranges::find(status.runs, run, &RunStatus::run);
  if (entry == status.runs.end()) {
    // A status may be a deposed leader's; this throws InputError only if the leader is confirmed.
    proxy.open_run(run);
    throw UnavailableError("run {} is being submitted", format_run_id(run));
  }
  RunStatus result = *entry;
  if (result.state != RunState::kFinished) return result;
  // The coordinator reports these counts only while the run is running.
  proxy.open_run(run).access_history([&](const History& history) {
    if (!history.is_finished()) return;
    const Tick tick = history.get_committed_tick_count() - 1;
    result.agent_count = history.get_summary(tick).state.agent_count;
    result.region_count = history.get_layout(tick).regions.size();
    result.counters = history.get_counters();
  });
  return result;
}

ClusterStatus get_leader_status(const CoordinatorProxy& proxy) {
  ClusterStatus status = proxy.get_status();
  if (!status.is_leader) throw UnavailableError("this coordinator is not the leader");
  return status;
}

/// `body` is derived from `status`. The header makes a client look for a successor.
HttpResponse make_status_response(const ClusterStatus& status, const json& body) {
  HttpResponse response = make_json_response(body);
  if (!status.is_confirmed) response.headers["Throng-Unconfirmed"] = "1";
  return response;
}

/// Turns a standby's status 503 into a redirect to the leader, if it knows one.
void redirect_to_leader(const CoordinatorProxy& proxy, const HttpRequest& request, HttpResponse& response) {
  if (response.status != 503) return;
  const ClusterStatus status = proxy.get_status();
  if (status.is_leader) return;
  response.headers["Throng-Standby"] = "1";
  if (status.leader_url.empty()) return;
  response.status = 307;
  response.headers["Location"] = status.leader_url + request.target;
}

void add_status_routes(HttpServer& server, const CoordinatorProxy& proxy, const CoordinatorProcess& process) {
  server.add_route("GET", "/leader", Workload::kControl, [proxy](const HttpRequest&) {
    const ClusterStatus status = proxy.get_status();
    return make_status_response(status, {{"is_leader", status.is_leader}, {"leader_url", status.leader_url}});
  });
  server.add_route("GET", "/metrics", Workload::kStatus, [proxy, process](const HttpRequest&) {
    const ClusterStatus status = proxy.get_status();
    // Without etcd, a standby cannot tell whether its leader is alive.
    if (!status.is_leader && !status.leader_url.empty() && process.is_etcd_available())
      throw UnavailableError("this coordinator is not the leader");
    return make_text_response(format_metrics(status), "text/plain; version=0.0.4");
  });
  server.add_route("GET", "/status", Workload::kStatus, [proxy](const HttpRequest&) {
    const ClusterStatus status = get_leader_status(proxy);
    return make_status_response(status, status);
  });
  server.add_route("GET", "/runs", Workload::kStatus, [proxy](const HttpRequest&) {
    const ClusterStatus status = get_leader_status(proxy);
    return make_status_response(status, status.runs);
  });
  server.add_route("GET", "/runs/*/status", Workload::kMetadata, [proxy](const HttpRequest& request) {
    const ClusterStatus status = get_leader_status(proxy);
    return make_status_response(status, find_run_status(proxy, status, get_path_run(request)));
  });
}

void add_control_routes(HttpServer& server, const CoordinatorProxy& proxy) {
  const auto add_route = [&](const char* method, const char* pattern, const auto& start,
                             Role role = Role::kAdministrator) {
    const auto handle = [proxy, start](const HttpRequest& request) {
      proxy.await_result<>(start(request));
      return HttpResponse();
    };
    server.add_route(method, pattern, Workload::kControl, handle, role);
  };
  const auto bind_run = [&proxy](void (Coordinator::*method)(RunId, Callback<>)) {
    return [proxy, method](const HttpRequest& request) {
      check_run_owner(proxy, request.client, get_path_run(request));
      return [method, run = get_path_run(request)](Coordinator& coordinator, const auto& callback) {
        (coordinator.*method)(run, callback);
      };
    };
  };
  const auto bind_node = [](bool is_draining) {
    return [is_draining](const HttpRequest& request) {
      return [is_draining, node = parse_unsigned_parameter("node", request.wildcards.at(0))](
                 Coordinator& coordinator, const auto& callback) {
        coordinator.set_draining(NodeId(node), is_draining, callback);
      };
    };
  };
  add_route("POST", "/runs/*/cancel", bind_run(&Coordinator::cancel_run), Role::kUser);
  add_route("DELETE", "/runs/*", bind_run(&Coordinator::delete_run), Role::kUser);
  add_route("POST", "/nodes/*/drain", bind_node(true));
  add_route("POST", "/nodes/*/undrain", bind_node(false));
  add_route("POST", "/nodes/*/drain-lost", [](const HttpRequest& request) {
    return [node = parse_unsigned_parameter("node", request.wildcards.at(0))](Coordinator& coordinator,
                                                                              const auto& callback) {
      coordinator.drain_lost_node(NodeId(node), callback);
    };
  });
  add_route("POST", "/runs/collect", [](const HttpRequest&) {
    return [](Coordinator& coordinator, const auto& callback) { coordinator.collect_records(callback); };
  });
}

void add_submission_routes(HttpServer& server, const CoordinatorProxy& proxy,
                           const CoordinatorProcess& process) {
  server.add_route(
      "PUT", "/worlds/*", Workload::kUpload,
      [proxy, process](const HttpRequest& request) {
        get_leader_status(proxy);
        store_uploaded_world(process.file_system, process.world_directory, request.wildcards.at(0), request);
        return HttpResponse();
      },
      Role::kUser);
  server.add_route(
      "POST", "/runs", Workload::kSubmission,
      [proxy, process](const HttpRequest& request) {
        return make_json_response({{"run", format_run_id(submit_run(proxy, request, process.only_run))}});
      },
      Role::kUser);
  server.add_route("POST", "/runs/recover", Workload::kSubmission, [proxy](const HttpRequest& request) {
    return make_json_response(recover_runs(proxy, request));
  });
}

void add_read_routes(HttpServer& server, const CoordinatorProxy& proxy) {
  const auto readers = std::make_shared<ReaderCache>(proxy);
  add_run_routes(
      server, [readers](const std::string& id) { return readers->find_reader(parse_run_id(id)); },
      [proxy](const std::string& id) { return proxy.read_definition(parse_run_id(id)); });
  server.add_route("GET", "/runs/*/world.bin", Workload::kLargeRead, [proxy](const HttpRequest& request) {
    const SharedFile file = proxy.open_run_file(get_path_run(request), RunFile::kWorld);
    return make_binary_response(file->bytes, file);
  });
  const auto classify_comparison = [readers](const HttpRequest& request) {
    const RunLookup find_run = [&](const std::string& id) { return readers->find_reader(parse_run_id(id)); };
    const RunLookup find_other_run = [&](const std::string&) {
      return find_run(request.find_parameter("other").value_or(""));
    };
    return classify_tick_read(find_other_run, classify_tick_read(find_run, Workload::kLargeRead, request),
                              request);
  };
  server.add_route(
      "GET", "/runs/*/ticks/*/difference.bin", classify_comparison,
      [proxy, readers](const HttpRequest& request) {
        return make_array_response(encode_entity_difference(compare_on_nodes(proxy, *readers, request)));
      });
}

}  // namespace

void add_coordinator_routes(HttpServer& server, const CoordinatorProcess& process) {
  const CoordinatorProxy proxy(process.loop, process.coordinator);
  server.set_response_filter(std::bind_front(redirect_to_leader, proxy));
  add_status_routes(server, proxy, process);
  add_control_routes(server, proxy);
  add_submission_routes(server, proxy, process);
  add_upload_routes(server, proxy);
  add_read_routes(server, proxy);
}

}  // namespace throng
