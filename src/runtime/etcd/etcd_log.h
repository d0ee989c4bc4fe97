#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "proto/etcd_log.pb.h"

// The write-ahead log of a stopped etcd member.

namespace throng {

/// The state after the last record that verifies.
struct EtcdLog {
  etcd_log::Metadata metadata;
  etcd_log::HardState hard_state;
  uint64_t last_term = 0;
  uint64_t last_index = 0;
  /// The last file, the offset after its last record, and that record's CRC.
  std::filesystem::path path;
  uint64_t end_offset = 0;
  uint32_t crc = 0;
  /// The size of a partly written record at `end_offset`.
  uint64_t torn_byte_count = 0;
};

/// In the order of their records.
std::vector<std::filesystem::path> list_etcd_log_files(const std::filesystem::path& data_directory);

/// Absent without a log, and if a record other than the last is damaged.
std::optional<EtcdLog> read_etcd_log(const std::filesystem::path& data_directory);

/// Durably marks the entries up to `index` as committed. Appends empty entries if the log ends before it.
void commit_etcd_log(const EtcdLog& log, uint64_t index);

}  // namespace throng
