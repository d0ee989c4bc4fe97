#include "storage/byte_archive.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "base/hash.h"

namespace throng {
namespace {

/// A chunk in a file is one memory mapping, of which Linux allows 65,530 per process. So each this many
/// chunks double the size of the next ones.
constexpr size_t kChunksPerDoubling = 64;
constexpr size_t kMaxDoublingCount = 6;
constexpr size_t kFirstChunkSize = 256 << 10;

}  // namespace

MappedBytes ByteArchive::Chunk::get_contents() const {
  const std::lock_guard lock(mutex_);
  return contents_;
}

void ByteArchive::Chunk::move_to_file(FileSystem& file_system, const std::filesystem::path& path) {
  MappedBytes mapping;
  try {
    file_system.create_file(path)->append_bytes(get_contents().bytes);
    mapping = file_system.map_file(path);
  } catch (const std::system_error&) {
    file_system.remove_path(path);
    throw;
  }
  file_system.remove_path(path);
  const std::lock_guard lock(mutex_);
  contents_ = std::move(mapping);
}

ByteArchive::Range ByteArchive::append_bytes(ByteSpan bytes) {
  const Range range{static_cast<uint32_t>(full_chunks_.size()), static_cast<uint32_t>(open_chunk_.size()),
                    static_cast<uint32_t>(bytes.size()), static_cast<uint32_t>(compute_checksum(bytes))};
  throng::append_bytes(open_chunk_, bytes);
  if (open_chunk_.size() >= kFirstChunkSize
                                << std::min(full_chunks_.size() / kChunksPerDoubling, kMaxDoublingCount)) {
    const SharedBytes contents = share_bytes(std::exchange(open_chunk_, {}));
    full_chunks_.push_back(std::make_shared<Chunk>(MappedBytes{*contents, contents}));
  }
  return range;
}

MappedBytes ByteArchive::get_bytes(const Range& range) const {
  MappedBytes chunk = range.chunk < full_chunks_.size() ? full_chunks_[range.chunk]->get_contents()
                                                        : MappedBytes{open_chunk_};
  chunk.bytes = chunk.bytes.subspan(range.offset, range.size);
  if (static_cast<uint32_t>(compute_checksum(chunk.bytes)) != range.checksum) {
    spdlog::critical("{} bytes in chunk {} of a temporary file do not verify", range.size, range.chunk);
    std::abort();
  }
  return chunk;
}

std::vector<std::shared_ptr<ByteArchive::Chunk>> ByteArchive::take_full_chunks() {
  return {full_chunks_.begin() + std::exchange(taken_chunk_count_, full_chunks_.size()), full_chunks_.end()};
}

}  // namespace throng
