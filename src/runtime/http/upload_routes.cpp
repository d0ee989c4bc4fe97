#include "runtime/http/upload_routes.h"

#include <mutex>

#include "base/number_text.h"
#include "protocol/common/file_cache.h"
#include "runtime/http/admission.h"
#include "runtime/http/api_json.h"
#include "runtime/http/run_ownership.h"
#include "runtime/http/run_routes.h"
#include "runtime/replay_process.h"
#include "storage/untrusted_history.h"

namespace throng {
namespace {

constexpr uint64_t kMaxUploadPartBytes = 256 << 20;
constexpr uint64_t kMaxConcurrentPartCount = 8;

Bytes read_upload_part(const HttpRequest& request) {
  Bytes body;
  request.stream_body([&](ByteSpan part) {
    if (body.size() + part.size() > kMaxUploadPartBytes)
      throw InputError("a part of an upload exceeds {} bytes", kMaxUploadPartBytes);
    append_bytes(body, part);
  });
  return body;
}

HistoryBatch parse_uploaded_batch(ByteSpan bytes) {
  // A decoded batch can be ten times as large.
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  try {
    return decode_untrusted_history_batch(bytes);
  } catch (const CorruptDataError& error) {
    throw InputError("the uploaded history is invalid: {}", error.what());
  }
}

/// Nodes step the records of a fork's parent in its world, and the model trusts their indices. This build
/// steps no run of another model version.
void verify_initial_state(const CoordinatorProxy& proxy, RunId run, const StateSummary& state) {
  const RunDefinition definition = proxy.read_definition(run);
  if (definition.model_version != kModelVersion) return;
  const auto world = view_world(proxy.open_run_file(run, RunFile::kWorld));
  const StateSummary expected = start_replay_process(*world, definition)->compute_tick({}).state;
  if (state == expected) return;
  throw InputError(
      "the uploaded run does not belong to its world and definition: tick 0 has {} entities and digest {}, "
      "expected {} and {}",
      state.entity_count, format_hash(state.digest), expected.entity_count, format_hash(expected.digest));
}

}  // namespace

void add_upload_routes(HttpServer& server, const CoordinatorProxy& proxy) {
  const auto get_owned_run = [proxy](const HttpRequest& request) {
    const RunId run = parse_run_id(request.wildcards.at(0));
    check_run_owner(proxy, request.client, run);
    return run;
  };
  const auto start_upload = [proxy, get_owned_run](const HttpRequest& request) {
    const auto [start] = proxy.await_result<UploadStart>(
        [run = get_owned_run(request)](Coordinator& coordinator, const auto& callback) {
          coordinator.start_upload(run, callback);
        });
    // A JSON number need not hold 64 bits.
    return make_json_response(
        {{"generation", std::to_string(start.generation)}, {"tick_count", start.tick_count}});
  };
  server.add_route("POST", "/runs/*/upload", Workload::kControl, start_upload, Role::kUser);

  const auto part_slots = std::make_shared<ResourcePool>(kMaxConcurrentPartCount);
  const auto add_part_route = [&](const std::string& suffix, const auto& parse_part) {
    const auto upload_part = [=](const HttpRequest& request) {
      const RunId run = get_owned_run(request);
      const auto generation = convert_to_number<uint64_t>(request.wildcards.at(1));
      if (!generation) throw InputError("generation '{}' is not an integer", request.wildcards.at(1));
      const ResourcePool::Lease slot = part_slots->acquire_lease(1);
      UploadPart part = parse_part(request);
      if (const auto* const batch = std::get_if<HistoryBatch>(&part);
          batch != nullptr && !batch->ticks.empty() && batch->ticks.front().tick == 0)
        verify_initial_state(proxy, run, batch->ticks.front().state);
      proxy.await_result<>([&](Coordinator& coordinator, const auto& callback) {
        coordinator.upload_part(run, Generation(*generation), std::move(part), callback);
      });
      return HttpResponse();
    };
    server.add_route("PUT", "/runs/*/upload/*/" + suffix, Workload::kUpload, upload_part, Role::kUser);
  };
  add_part_route("frames/*", [](const HttpRequest& request) {
    return UploadedFrames{NodeId(parse_unsigned_parameter("owner", request.wildcards.at(2))),
                          share_bytes(read_upload_part(request))};
  });
  add_part_route("history",
                 [](const HttpRequest& request) { return parse_uploaded_batch(read_upload_part(request)); });
}

}  // namespace throng
