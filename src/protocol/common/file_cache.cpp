#include "protocol/common/file_cache.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/stream_hasher.h"
#include "storage/compression.h"
#include "world/sections.h"

namespace throng {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

/// A file has several chunks, so that all levels of a tree of hosts transfer at once.
constexpr uint64_t kChunkCount = 8;
constexpr uint64_t kMinChunkSize = 1 << 10;
constexpr uint64_t kMaxChunkSize = 4 << 20;
constexpr Duration kChunkTimeout = 20s;
constexpr Duration kPollInterval = 50ms;
constexpr Duration kFirstSourceTimeout = 45s;
/// Compressed chunks are kept for this long after the last request for their file.
constexpr Duration kServedChunkRetention = 2s;

/// Null unless the file of `hash` in `directory` verifies. `known_bytes`, unless empty, have `hash`; a
/// comparison is several times as fast as the hash.
SharedFile map_verified_file(FileSystem& file_system, const fs::path& directory, const Hash128& hash,
                             ByteSpan known_bytes = {}) {
  try {
    MappedBytes mapped = file_system.map_file_copy(get_cached_world_path(directory, hash));
    const bool is_intact = known_bytes.empty() ? has_file_hash(mapped.bytes, hash)
                                               : view_as_text(mapped.bytes) == view_as_text(known_bytes);
    return is_intact ? std::make_shared<MappedBytes>(std::move(mapped)) : nullptr;
  } catch (const std::system_error&) {
    return nullptr;
  }
}

/// `bytes` have `hash`. If the disk fails, they stay only in memory.
SharedFile cache_bytes(FileSystem& file_system, const fs::path& directory, const Hash128& hash,
                       const SharedBytes& bytes) {
  try {
    file_system.replace_file(get_cached_world_path(directory, hash), *bytes);
    // The processes of a machine share this copy.
    if (SharedFile file = map_verified_file(file_system, directory, hash, *bytes)) return file;
  } catch (const std::system_error& error) {
    spdlog::warn("cannot cache a file: {}", error.what());
  }
  return std::make_shared<MappedBytes>(MappedBytes{*bytes, bytes});
}

uint64_t get_chunk_size(uint64_t file_size) {
  return std::clamp(file_size / kChunkCount + 1, kMinChunkSize, kMaxChunkSize);
}

Bytes compress_chunk(ByteSpan chunk) {
  Bytes block;
  if (!chunk.empty()) append_repetitive_block(chunk, block);
  return block;
}

/// `chunks` are at least as many as a file of `file_size` has. Throws CorruptDataError.
Bytes decompress_chunks(std::span<const SharedBytes> chunks, uint64_t file_size) {
  Bytes bytes(file_size);
  std::span<uint8_t> rest = bytes;
  for (const SharedBytes& chunk : chunks) {
    const size_t size = std::min(get_chunk_size(file_size), rest.size());
    ByteReader reader(*chunk);
    copy_block(reader, rest.first(size));
    rest = rest.subspan(size);
  }
  return bytes;
}

void send_chunk(const Messenger::Responder& responder, uint64_t file_size, SharedBytes chunk) {
  wire::Response response;
  response.set_file_size(file_size);
  responder.send_response(std::move(response), std::move(chunk));
}

}  // namespace

fs::path get_cached_world_path(const fs::path& world_directory, const Hash128& hash) {
  return world_directory / (format_hash(hash) + ".bin");
}

std::vector<Hash128> list_cached_files(FileSystem& file_system, const fs::path& directory) {
  std::vector<Hash128> hashes;
  for (const fs::path name : file_system.list_directory(directory)) {
    try {
      if (name.extension() == ".bin") hashes.push_back(parse_hash(name.stem().native()));
    } catch (const CorruptDataError& error) {
      spdlog::debug("ignoring {}: {}", (directory / name).string(), error.what());
    }
  }
  return hashes;
}

std::shared_ptr<const World> view_world(const SharedFile& file) {
  return std::make_shared<const World>(WorldFile(file->bytes, file));
}

ByteSpan view_catalog(const SharedFile& world_file) {
  return WorldFile(world_file->bytes, world_file).get_section_bytes(kCatalogSection);
}

FileCache::FileCache(Environment& environment, Messenger& messenger, std::vector<fs::path> directories,
                     std::string host)
    : file_system_(environment.get_file_system()),
      messenger_(messenger),
      directories_(std::move(directories)),
      host_(std::move(host)),
      scheduler_(environment) {}

SharedFile FileCache::find_open_file(const Hash128& hash) {
  std::erase_if(open_files_, [](const auto& entry) { return entry.second.expired(); });
  const auto entry = open_files_.find(hash);
  return entry == open_files_.end() ? nullptr : entry->second.lock();
}

void FileCache::load_file(const Hash128& hash, std::vector<Address> sources, bool waits_for_first_source,
                          FileHandler handler) {
  if (SharedFile file = find_open_file(hash))
    return scheduler_.defer_call([handler = std::move(handler), file] { handler({file}); });
  const auto [entry, is_new] = loads_.try_emplace(hash);
  Load& load = entry->second;
  const std::set<Address> new_sources(sources.begin(), sources.end());
  std::erase_if(load.sources, [&](const Address& source) { return new_sources.contains(source); });
  load.sources.insert(load.sources.begin(), sources.begin(), sources.end());
  load.first_source_deadline = scheduler_.get_time() + (waits_for_first_source ? kFirstSourceTimeout : 0s);
  load.handlers.push_back(std::move(handler));
  if (is_new) open_cached_file(hash);
}

void FileCache::open_cached_file(const Hash128& hash) {
  scheduler_.run_task(
      Executor::kRead,
      [&file_system = file_system_, directories = directories_, hash] {
        for (const fs::path& directory : directories) {
          if (SharedFile file = map_verified_file(file_system, directory, hash)) return file;
        }
        return SharedFile();
      },
      [this, hash](const FileResult& result) {
        // The chunks so far are not verified.
        if (result.value) loads_.at(hash).chunks.clear();
        result.value ? finish_load(hash, result) : request_chunk(hash);
      });
}

void FileCache::request_chunk(const Hash128& hash) {
  const Load& load = loads_.at(hash);
  if (load.sources.empty())
    return finish_load(hash,
                       {.error = fmt::format("cannot load {}: {}", format_hash(hash), load.last_error)});
  wire::Envelope request;
  request.mutable_chunk_request()->set_hash(format_hash(hash));
  request.mutable_chunk_request()->set_offset(load.chunks.size() * get_chunk_size(load.file_size));
  request.mutable_chunk_request()->set_host(host_);
  const Address source = load.sources.front();
  messenger_.start_call(source, Channel::kBulk, std::move(request), nullptr, kChunkTimeout,
                        scheduler_.guard_callback([this, hash, source](const Reply& reply) {
                          receive_chunk(hash, source, reply);
                        }));
}

void FileCache::receive_chunk(const Hash128& hash, const Address& source, const Reply& reply) {
  Load& load = loads_.at(hash);
  if (reply.is_failed()) return drop_source(hash, source, reply.response.error());
  if (reply.payload->empty()) {
    if (scheduler_.get_time() >= load.first_source_deadline)
      return drop_source(hash, source, load.last_error);
    // A source on this host may put the file into the shared directory meanwhile.
    return scheduler_.start_timer(kPollInterval, [this, hash] { open_cached_file(hash); });
  }
  load.chunks.push_back(reply.payload);
  load.file_size = reply.response.file_size();
  if (const Time now = scheduler_.get_time(); now < load.first_source_deadline)
    load.first_source_deadline = now + kFirstSourceTimeout;
  if (load.chunks.size() * get_chunk_size(load.file_size) < load.file_size) return request_chunk(hash);
  scheduler_.run_task(
      Executor::kRead,
      [&file_system = file_system_, directory = directories_.front(), hash, source, chunks = load.chunks,
       file_size = load.file_size] {
        const SharedBytes bytes = share_bytes(decompress_chunks(chunks, file_size));
        if (!has_file_hash(*bytes, hash))
          throw CorruptDataError("the copy of {} has hash {}", source,
                                 format_hash(compute_file_hash(*bytes)));
        return cache_bytes(file_system, directory, hash, bytes);
      },
      [this, hash, source](const FileResult& result) {
        result.value ? finish_load(hash, result) : drop_source(hash, source, result.error);
      });
}

void FileCache::drop_source(const Hash128& hash, const Address& source, const std::string& error) {
  Load& load = loads_.at(hash);
  load.last_error = error;
  load.chunks.clear();
  if (!load.sources.empty() && load.sources.front() == source) {
    load.sources.erase(load.sources.begin());
    load.first_source_deadline = {};
  }
  request_chunk(hash);
}

void FileCache::finish_load(const Hash128& hash, const FileResult& result) {
  open_files_[hash] = result.value;
  const auto load = loads_.extract(hash);
  if (result.value && load.mapped().has_forwarded_chunks) {
    const std::shared_ptr<ServedFile> served = ensure_served_file(hash, result.value->bytes.size());
    for (uint64_t index = 0; const SharedBytes& chunk : load.mapped().chunks)
      served->chunks.try_emplace(index++ * get_chunk_size(served->file_size), chunk);
  }
  if (load.mapped().is_evicted) evict_file(hash);
  for (const FileHandler& handler : load.mapped().handlers) handler(result);
}

void FileCache::extract_catalog(SharedFile world_file,
                                std::function<void(const Hash128&, const FileResult&)> handler) {
  scheduler_.run_task(
      Executor::kRead,
      [&file_system = file_system_, directory = directories_.front(), world_file = std::move(world_file)] {
        const ByteSpan bytes = view_catalog(world_file);
        const Hash128 hash = compute_file_hash(bytes);
        const SharedFile file = map_verified_file(file_system, directory, hash, bytes);
        return std::pair(hash, file ? file
                                    : cache_bytes(file_system, directory, hash,
                                                  share_bytes({bytes.begin(), bytes.end()})));
      },
      [this, handler = std::move(handler)](auto& result) {
        auto& [hash, file] = result.value;
        if (SharedFile open_file = find_open_file(hash)) file = open_file;
        open_files_[hash] = file;
        handler(hash, {file, result.error});
      });
}

void FileCache::evict_file(const Hash128& hash) {
  if (const auto load = loads_.find(hash); load != loads_.end()) load->second.is_evicted = true;
  scheduler_.run_task(
      Executor::kRead,
      [&file_system = file_system_, path = get_cached_world_path(directories_.front(), hash)] {
        file_system.remove_path(path);
        return true;
      },
      [](const TaskResult<bool>&) {});
}

std::shared_ptr<FileCache::ServedFile> FileCache::ensure_served_file(const Hash128& hash,
                                                                     uint64_t file_size) {
  std::erase_if(served_files_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<ServedFile> served = served_files_[hash].lock();
  if (!served) served_files_[hash] = served = std::make_shared<ServedFile>(ServedFile{file_size});
  scheduler_.start_timer(kServedChunkRetention, [served] {});
  return served;
}

void FileCache::ensure_served_chunk(const std::shared_ptr<ServedFile>& served, const SharedFile& file,
                                    uint64_t offset) {
  if (!served->chunks.try_emplace(offset).second) return;
  scheduler_.run_task(
      Executor::kRead,
      [file, offset] {
        const uint64_t size = file->bytes.size();
        const ByteSpan rest = file->bytes.subspan(std::min(offset, size));
        return share_bytes(compress_chunk(rest.first(std::min(get_chunk_size(size), rest.size()))));
      },
      [served, offset](const TaskResult<SharedBytes>& chunk) {
        served->chunks[offset] = chunk.value;
        if (!chunk.value) served->chunks.erase(offset);
        while (const auto request = served->waiting_requests.extract(offset)) {
          chunk.value ? send_chunk(request.mapped(), served->file_size, chunk.value)
                      : request.mapped().send_status(chunk.error);
        }
      });
}

void FileCache::serve_chunk(const wire::Envelope& request) {
  const Hash128 hash = parse_hash(request.chunk_request().hash());
  const uint64_t offset = request.chunk_request().offset();
  const Messenger::Responder responder = messenger_.make_responder(request, Channel::kBulk);
  if (const auto entry = loads_.find(hash);
      entry != loads_.end() && request.chunk_request().host() != host_) {
    Load& load = entry->second;
    load.has_forwarded_chunks = true;
    if (const uint64_t index = offset / get_chunk_size(load.file_size); index < load.chunks.size())
      return send_chunk(responder, load.file_size, load.chunks[index]);
  }
  // An open file outlasts its name.
  if (const SharedFile file = find_open_file(hash)) {
    const std::shared_ptr<ServedFile> served = ensure_served_file(hash, file->bytes.size());
    ensure_served_chunk(served, file, offset);
    // The next chunk is compressed while this one is sent.
    if (const uint64_t next_offset = offset + get_chunk_size(served->file_size);
        next_offset < served->file_size)
      ensure_served_chunk(served, file, next_offset);
    if (const SharedBytes& chunk = served->chunks.at(offset))
      return send_chunk(responder, served->file_size, chunk);
    served->waiting_requests.emplace(offset, responder);
    return;
  }
  // Otherwise it is served unverified, because the requester verifies it; and from the last directory, which
  // is scrubbed, before the cache's.
  scheduler_.run_task(
      Executor::kRead,
      [&file_system = file_system_, directories = directories_, hash,
       offset]() -> std::pair<uint64_t, Bytes> {
        for (auto directory = directories.rbegin(); directory != directories.rend(); ++directory) {
          const fs::path path = get_cached_world_path(*directory, hash);
          // A truncation or an I/O error under a mapping would end the process.
          if (const uint64_t size = file_system.has_path(path) ? file_system.get_file_size(path) : 0;
              size > 0)
            return {size, compress_chunk(file_system.open_file(path)->read_range(std::min(offset, size),
                                                                                 get_chunk_size(size)))};
        }
        return {};
      },
      [responder](auto& result) {
        if (!result.error.empty()) return responder.send_status(result.error);
        send_chunk(responder, result.value.first, share_bytes(std::move(result.value.second)));
      });
}

}  // namespace throng
