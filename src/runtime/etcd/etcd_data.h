#pragma once

#include "runtime/etcd/etcd_database.h"
#include "runtime/etcd/etcd_log.h"

// What the data directories of stopped etcd members show (journal/bug-E3-restored-live-backup.md).

namespace throng {

struct EtcdData {
  EtcdLog log;
  EtcdDatabase database;

  /// Whether the database has applied entries that the log lacks, as in a copy of a running member. etcd
  /// would skip the next entries, and vote as if it had never stored those.
  bool is_log_behind() const { return database.applied_index > log.last_index; }
  /// Whether the data names no other member, as after a recovery.
  bool is_sole_member() const {
    return database.peer_urls.size() == 1 && database.peer_urls.contains(log.metadata.member_id());
  }
  /// The last entry that the log or the database has.
  uint64_t get_end_index() const { return std::max(database.applied_index, log.last_index); }
};

/// Absent without a log, or if it is damaged. A database that cannot be read counts as empty; etcd then
/// rebuilds or rejects it.
std::optional<EtcdData> read_etcd_data(const std::filesystem::path& data_directory);

/// Records that the member's data must not be used if the other members have a quorum.
void mark_etcd_data_rejected(const std::filesystem::path& data_directory);
void clear_etcd_data_rejection(const std::filesystem::path& data_directory);
bool is_etcd_data_marked_rejected(const std::filesystem::path& data_directory);

/// Durably records whether the member's next ID has never been used. A member that has lost its disk cannot
/// know that.
void set_etcd_join_pending(const std::filesystem::path& data_directory, bool is_pending);
bool is_etcd_join_pending(const std::filesystem::path& data_directory);

/// The indices of `data_directories`, the member with the most recent writes first.
std::vector<size_t> sort_etcd_data_by_recency(const std::vector<std::filesystem::path>& data_directories);

/// Whether the directories of all members were copied while they ran, so that a majority of them lacks
/// entries that one has applied, or cannot vote. No crash has that effect.
bool is_inconsistent_etcd_backup(const std::vector<std::filesystem::path>& data_directories);

}  // namespace throng
