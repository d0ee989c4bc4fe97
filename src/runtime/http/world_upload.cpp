#include "runtime/http/world_upload.h"

#include "base/stop_signals.h"
#include "base/stream_hasher.h"
#include "protocol/common/unclaimed_files.h"
#include "protocol/coordinator.h"

namespace throng {

void store_uploaded_world(FileSystem& file_system, const std::filesystem::path& world_directory,
                          const std::string& hash_text, const HttpRequest& request) {
  try {
    const Hash128 expected_hash = parse_hash(hash_text);
    const TemporaryFile temporary(get_cached_world_path(world_directory, expected_hash));
    const std::unique_ptr<AppendFile> file = file_system.create_file(temporary.get_path());
    StreamHasher hasher;
    request.stream_body([&](ByteSpan part) {
      hasher.add_bytes(part);
      file->append_bytes(part);
    });
    if (const Hash128 hash = hasher.get_hash(); hash != expected_hash)
      throw InputError("the SHA-256 of the uploaded world starts with {}, not {}", format_hash(hash),
                       hash_text);
    file->sync_file();
    mark_unclaimed_file(file_system, world_directory, expected_hash,
                        std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1));
    temporary.replace_target();
  } catch (const CorruptDataError& error) {
    throw InputError("{}", error.what());
  } catch (const std::system_error& error) {
    throw UnavailableError("cannot store the world: {}", error.what());
  }
}

}  // namespace throng
