#pragma once

#include <chrono>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

// An etcd member's data directory. Throng reads no values from etcd's files; it keeps a descriptor beside
// them.

namespace throng {

struct EtcdDescriptor {
  /// The peer URL of this member, and those of all members of its store.
  std::string peer_url;
  std::vector<std::string> peer_urls;
  /// etcd's cluster ID; empty until the member has served.
  std::string store_id;
  /// Whether the files were copied since the descriptor was written, as by the restore of a backup.
  bool is_copy = false;

  bool operator==(const EtcdDescriptor&) const = default;
};

/// Absent without data, and for data of an earlier release.
std::optional<EtcdDescriptor> read_etcd_descriptor(const std::filesystem::path& data_directory);
/// Logs a failure, because a member must start on a full disk too.
void write_etcd_descriptor(const std::filesystem::path& data_directory, const EtcdDescriptor& descriptor);

/// Whether a member has started in `data_directory`.
bool has_etcd_data(const std::filesystem::path& data_directory);

/// Whether etcd has created its log, but has stored no entry and no vote in it. etcd restarts from such a log
/// without members, so it never calls an election.
bool is_etcd_log_empty(const std::filesystem::path& data_directory);

/// When the member last wrote to its log, or to a snapshot that it is receiving.
std::filesystem::file_time_type read_etcd_write_time(const std::filesystem::path& data_directory);

/// Renames the member's data to `member.replaced`, in place of earlier such data. Other files stay.
void move_etcd_data_aside(const std::filesystem::path& data_directory);
/// The same for a recovery, to the first unused `member.before-recovery-N`, which is never removed.
void archive_etcd_data(const std::filesystem::path& data_directory);

/// Records that the member's data must not be used if the other members have a quorum.
void mark_etcd_data_rejected(const std::filesystem::path& data_directory);
bool is_etcd_data_marked_rejected(const std::filesystem::path& data_directory);

/// Durably records whether the member's next ID has never been used. A member that has lost its disk cannot
/// know that.
void set_etcd_join_pending(const std::filesystem::path& data_directory, bool is_pending);
bool is_etcd_join_pending(const std::filesystem::path& data_directory);

/// Durably records the token of the store that the member is forming in place of copied data, or its end.
void set_etcd_successor_token(const std::filesystem::path& data_directory,
                              const std::optional<std::string>& token);
std::optional<std::string> read_etcd_successor_token(const std::filesystem::path& data_directory);

/// The values that a recovery imports. The file stays for a repeated recovery until the member's next start,
/// or until its local cluster has started.
inline std::filesystem::path get_etcd_import_path(const std::filesystem::path& data_directory) {
  return data_directory / "throng-import.json";
}

/// Records whether the member's data is of an earlier release and its local cluster has not started since. A
/// recovery imports such data even if it has a descriptor.
void set_etcd_import_pending(const std::filesystem::path& data_directory, bool is_pending);
bool is_etcd_import_pending(const std::filesystem::path& data_directory);

/// Removes etcd's files, without touching `member.replaced`.
void remove_etcd_data(const std::filesystem::path& data_directory);

/// The times of a file's creation and last modification. The first is zero if the file system lacks it.
std::pair<std::chrono::nanoseconds, std::chrono::nanoseconds> read_file_times(
    const std::filesystem::path& path);

}  // namespace throng
