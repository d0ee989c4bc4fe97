#include "protocol/common/world_cache.h"

#include <algorithm>

#include "protocol/coordinator.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

/// A file has several chunks, so that all levels of a tree of hosts transfer at once.
constexpr uint64_t kChunkCount = 8;
constexpr uint64_t kMinChunkSize = 1 << 10;
constexpr uint64_t kMaxChunkSize = 8 << 20;
constexpr Duration kChunkTimeout = 20s;
constexpr Duration kPollInterval = 50ms;
constexpr Duration kFirstSourceTimeout = 45s;

void verify_world_hash(ByteSpan bytes, const Hash128& hash) {
  if (const Hash128 actual = hash_bytes(bytes); actual != hash) {
    throw CorruptDataError("the world file has hash {}, expected {}", format_hash(actual), format_hash(hash));
  }
}

std::shared_ptr<const World> map_world(FileSystem& file_system, const std::filesystem::path& path,
                                       const Hash128& hash) {
  MappedBytes mapped = file_system.map_file_copy(path);
  verify_world_hash(mapped.bytes, hash);
  return std::make_shared<const World>(WorldFile(mapped.bytes, std::move(mapped.owner)));
}

/// `bytes` is the start of a file of `world_size`.
Bytes copy_chunk(ByteSpan bytes, uint64_t world_size, uint64_t offset) {
  const uint64_t chunk_size = std::clamp(world_size / kChunkCount + 1, kMinChunkSize, kMaxChunkSize);
  const ByteSpan rest = bytes.subspan(std::min(offset, bytes.size()));
  const ByteSpan chunk = rest.first(std::min(chunk_size, rest.size()));
  return {chunk.begin(), chunk.end()};
}

void send_chunk(const Messenger::Responder& responder, uint64_t world_size, Bytes chunk) {
  wire::Response response;
  response.set_world_size(world_size);
  responder.send_response(std::move(response), share_bytes(std::move(chunk)));
}

}  // namespace

std::filesystem::path get_cached_world_path(const std::filesystem::path& world_directory,
                                            const Hash128& hash) {
  return world_directory / (format_hash(hash) + ".bin");
}

WorldCache::WorldCache(Environment& environment, Messenger& messenger, std::filesystem::path directory,
                       std::string host)
    : file_system_(environment.get_file_system()),
      messenger_(messenger),
      directory_(std::move(directory)),
      host_(std::move(host)),
      scheduler_(environment) {}

void WorldCache::load_world(const Hash128& hash, std::vector<Address> sources, bool waits_for_first_source,
                            WorldHandler handler) {
  if (auto world = open_worlds_[hash].lock()) {
    return scheduler_.defer_call([handler = std::move(handler), world] { handler({world}); });
  }
  const auto [entry, is_new] = loads_.try_emplace(hash);
  Load& load = entry->second;
  load.sources = std::move(sources);
  load.first_source_deadline = scheduler_.get_time() + (waits_for_first_source ? kFirstSourceTimeout : 0s);
  load.handlers.push_back(std::move(handler));
  if (is_new) open_cached_file(hash);
}

void WorldCache::keep_world(const Hash128& hash, std::vector<Address> sources, WorldHandler handler) {
  load_world(
      hash, std::move(sources), false, [this, hash, handler = std::move(handler)](const WorldResult& world) {
        if (!world.value || !open_worlds_.contains(hash)) return handler(world);
        scheduler_.run_task(
            Executor::kRead,
            [&file_system = file_system_, path = get_cached_world_path(directory_, hash),
             world = world.value] {
              const ByteSpan bytes = world->get_file().get_bytes();
              if (!file_system.has_path(path) || !std::ranges::equal(file_system.map_file(path).bytes, bytes))
                file_system.replace_file(path, bytes);
              return world;
            },
            handler);
      });
}

void WorldCache::open_cached_file(const Hash128& hash) {
  scheduler_.run_task(
      Executor::kRead,
      [&file_system = file_system_, path = get_cached_world_path(directory_, hash), hash] {
        return map_world(file_system, path, hash);
      },
      [this, hash](const WorldResult& result) {
        result.value ? finish_load(hash, result) : request_chunk(hash);
      });
}

void WorldCache::request_chunk(const Hash128& hash) {
  const Load& load = loads_.at(hash);
  if (load.sources.empty()) {
    return finish_load(
        hash, {.error = fmt::format("cannot load world {}: {}", format_hash(hash), load.last_error)});
  }
  wire::Envelope request;
  request.mutable_world_chunk_request()->set_hash(format_hash(hash));
  request.mutable_world_chunk_request()->set_offset(load.bytes.size());
  request.mutable_world_chunk_request()->set_host(host_);
  const Address source = load.sources.front();
  messenger_.start_call(source, Channel::kBulk, std::move(request), nullptr, kChunkTimeout,
                        scheduler_.guard_callback([this, hash, source](const Reply& reply) {
                          receive_chunk(hash, source, reply);
                        }));
}

void WorldCache::receive_chunk(const Hash128& hash, const Address& source, const Reply& reply) {
  Load& load = loads_.at(hash);
  if (reply.is_failed()) return drop_source(hash, source, reply.response.error());
  if (reply.payload->empty()) {
    if (scheduler_.get_time() >= load.first_source_deadline)
      return drop_source(hash, source, load.last_error);
    // A source on this host may put the file into the shared directory meanwhile.
    return scheduler_.start_timer(kPollInterval, [this, hash] { open_cached_file(hash); });
  }
  append_bytes(load.bytes, *reply.payload);
  load.world_size = reply.response.world_size();
  if (const Time now = scheduler_.get_time(); now < load.first_source_deadline)
    load.first_source_deadline = now + kFirstSourceTimeout;
  if (load.bytes.size() < load.world_size) return request_chunk(hash);
  store_world(hash, share_bytes(std::exchange(load.bytes, {})),
              [this, hash, source](const WorldResult& result) {
                result.value ? finish_load(hash, result) : drop_source(hash, source, result.error);
              });
}

void WorldCache::drop_source(const Hash128& hash, const Address& source, const std::string& error) {
  Load& load = loads_.at(hash);
  load.last_error = error;
  load.bytes.clear();
  if (!load.sources.empty() && load.sources.front() == source) {
    load.sources.erase(load.sources.begin());
    load.first_source_deadline = {};
  }
  request_chunk(hash);
}

void WorldCache::finish_load(const Hash128& hash, const WorldResult& result) {
  open_worlds_[hash] = result.value;
  const auto load = loads_.extract(hash);
  for (const WorldHandler& handler : load.mapped().handlers) handler(result);
}

void WorldCache::store_world(const Hash128& hash, SharedBytes bytes, WorldHandler handler) {
  scheduler_.run_task(
      Executor::kRead,
      [&file_system = file_system_, path = get_cached_world_path(directory_, hash), hash,
       bytes = std::move(bytes)] {
        verify_world_hash(*bytes, hash);
        file_system.replace_file(path, *bytes);
        return map_world(file_system, path, hash);
      },
      std::move(handler));
}

void WorldCache::remove_world(const Hash128& hash) {
  open_worlds_.erase(hash);
  scheduler_.run_task(
      Executor::kRead,
      [&file_system = file_system_, path = get_cached_world_path(directory_, hash)] {
        file_system.remove_path(path);
        return true;
      },
      [](const TaskResult<bool>&) {});
}

void WorldCache::serve_chunk(const wire::Envelope& request) {
  const Hash128 hash = parse_hash(request.world_chunk_request().hash());
  const uint64_t offset = request.world_chunk_request().offset();
  const Messenger::Responder responder = messenger_.make_responder(request, Channel::kBulk);
  if (const auto load = loads_.find(hash); load != loads_.end() && offset < load->second.bytes.size() &&
                                           request.world_chunk_request().host() != host_) {
    return send_chunk(responder, load->second.world_size,
                      copy_chunk(load->second.bytes, load->second.world_size, offset));
  }
  const auto entry = open_worlds_.find(hash);
  // An open world outlasts its file. Otherwise the file is served unverified, because the requester verifies
  // it.
  scheduler_.run_task(
      Executor::kRead,
      [&file_system = file_system_, path = get_cached_world_path(directory_, hash),
       world = entry == open_worlds_.end() ? nullptr : entry->second.lock(), offset] {
        MappedBytes file;
        if (world) {
          file.bytes = world->get_file().get_bytes();
        } else if (file_system.has_path(path)) {
          file = file_system.map_file(path);
        }
        return std::pair(file.bytes.size(), copy_chunk(file.bytes, file.bytes.size(), offset));
      },
      [responder](auto& result) {
        if (!result.error.empty()) return responder.send_status(result.error);
        send_chunk(responder, result.value.first, std::move(result.value.second));
      });
}

}  // namespace throng
