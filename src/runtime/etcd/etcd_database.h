#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>

// The bbolt database of a stopped etcd member.

namespace throng {

struct EtcdDatabase {
  /// etcd's "consistent index": it skips the log's entries up to this one, whatever they contain.
  uint64_t applied_index = 0;
  /// By member ID.
  std::map<uint64_t, std::string> peer_urls;
};

/// Absent if the file is missing or malformed.
std::optional<EtcdDatabase> read_etcd_database(const std::filesystem::path& data_directory);

}  // namespace throng
