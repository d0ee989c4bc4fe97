#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include "protocol/common/messenger.h"
#include "world/world.h"

namespace throng {

/// World files by hash. A file is used only after its hash is verified, and is fetched again otherwise.
class WorldCache {
 public:
  using WorldResult = TaskResult<std::shared_ptr<const World>>;
  using WorldHandler = std::function<void(const WorldResult&)>;

  /// While it fetches a file, the cache forwards its chunks to hosts other than `host`. Processes on `host`
  /// wait instead, because they may share `directory`.
  WorldCache(Environment& environment, Messenger& messenger, std::filesystem::path directory,
             std::string host = {});

  /// Maps the cached file, or fetches it from the first of `sources` that has it. If
  /// `waits_for_first_source`, that source may be fetching the file itself. A later call's sources replace
  /// those of a load in progress.
  void load_world(const Hash128& hash, std::vector<Address> sources, bool waits_for_first_source,
                  WorldHandler handler);

  /// As load_world, but also verifies the file of a world that is open, and rewrites it if it is damaged.
  void keep_world(const Hash128& hash, std::vector<Address> sources, WorldHandler handler);

  /// Stores `bytes` durably, if they have `hash`.
  void store_world(const Hash128& hash, SharedBytes bytes, WorldHandler handler);

  void remove_world(const Hash128& hash);

  /// Throws CorruptDataError.
  void serve_chunk(const wire::Envelope& request);

 private:
  struct Load {
    std::vector<Address> sources;
    /// Until then, a first source without the file is asked again.
    Time first_source_deadline;
    Bytes bytes;
    uint64_t world_size = 0;
    std::string last_error = "no source has it";
    std::vector<WorldHandler> handlers;
  };

  void open_cached_file(const Hash128& hash);
  void request_chunk(const Hash128& hash);
  void receive_chunk(const Hash128& hash, const Address& source, const Reply& reply);
  void drop_source(const Hash128& hash, const Address& source, const std::string& error);
  void finish_load(const Hash128& hash, const WorldResult& result);

  FileSystem& file_system_;
  Messenger& messenger_;
  std::filesystem::path directory_;
  std::string host_;
  std::map<Hash128, std::weak_ptr<const World>> open_worlds_;
  std::map<Hash128, Load> loads_;
  Scheduler scheduler_;
};

}  // namespace throng
