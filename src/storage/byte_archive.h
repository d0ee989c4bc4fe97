#pragma once

#include <mutex>

#include "storage/file_system.h"

namespace throng {

/// Append-only byte strings that are rarely read. They are kept in chunks, which the owner may move out of
/// the heap once they are full. Not thread-safe.
class ByteArchive {
 public:
  struct Range {
    uint32_t chunk = 0;
    uint32_t offset = 0;
    uint32_t size = 0;
    uint32_t checksum = 0;
  };

  /// Thread-safe.
  class Chunk {
   public:
    explicit Chunk(MappedBytes contents) : contents_(std::move(contents)) {}

    MappedBytes get_contents() const;
    /// Replaces the contents by a mapping of the new file `path`, which it removes at once. Throws
    /// std::system_error, and then keeps the contents.
    void move_to_file(FileSystem& file_system, const std::filesystem::path& path);

   private:
    mutable std::mutex mutex_;
    MappedBytes contents_;
  };

  Range append_bytes(ByteSpan bytes);
  /// Valid until the next append_bytes. Aborts the process if the disk has changed them, so that its
  /// successor loads them again.
  MappedBytes get_bytes(const Range& range) const;
  /// The chunks that have filled since the previous call.
  std::vector<std::shared_ptr<Chunk>> take_full_chunks();

 private:
  std::vector<std::shared_ptr<Chunk>> full_chunks_;
  size_t taken_chunk_count_ = 0;
  Bytes open_chunk_;
};

}  // namespace throng
