#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "runtime/transport/credentials.h"

namespace throng {

struct EtcdMemberConfig {
  /// The client URLs of all members: https://HOST:PORT, or unix://DIRECTORY/NAME:PORT with one DIRECTORY. A
  /// member's peer URL has the next port.
  std::vector<std::string> member_urls;
  /// The index of this member in `member_urls`.
  size_t index = 0;
  /// The IP address that an https member binds.
  std::string listen_host;
  std::filesystem::path data_directory;
  std::optional<Credentials> credentials;
  /// The first start of the cluster, at which a member without data may form a quorum.
  bool is_bootstrap = false;
  /// Optional. A member of a local cluster ends when this file is moved or removed.
  std::filesystem::path lock_path;
};

/// Checks the options, creates the data directory and claims the addresses. Throws InputError.
void prepare_etcd_member(const EtcdMemberConfig& config);

/// Throws InputError if etcd exits even without data, so that its options do not count against the data.
void check_etcd_options(const EtcdMemberConfig& config);

/// Replaces this process with etcd. A member keeps its ID and data unless etcd or EtcdMonitor rejects them.
/// Otherwise, and without data, it joins under a new ID once the other members have a quorum, because its
/// vote could elect a leader that lacks acknowledged writes (journal/etcd-membership.md). Copied data counts
/// as none, but a majority of copies of one store forms an empty one. Throws InputError instead of replacing
/// a member whose URL does not lead to this process, and for another member's data.
[[noreturn]] void execute_etcd_member(const EtcdMemberConfig& config);

/// Archives the data of a stopped member, and makes it the only member of an empty store, which the others
/// then join. The values of an earlier release are imported. Throws InputError while another member runs with
/// data. A failure that proves the data unreadable marks it as rejected.
void recover_etcd_member(const EtcdMemberConfig& config);

/// Without this space, a failure of etcd in `data_directory` says nothing about its data.
bool has_etcd_start_space(const std::filesystem::path& data_directory);

/// Frees the disk space that the member in `data_directory` holds back for a start on a full disk, if the
/// disk is full.
void release_etcd_ballast(const std::filesystem::path& data_directory);

}  // namespace throng
