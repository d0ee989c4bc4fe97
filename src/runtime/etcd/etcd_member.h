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
  /// Of this member in `member_urls`.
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

/// Exists once a recovered member has found a quorum of the others, which may be down at its next start.
std::filesystem::path get_refusal_path(const EtcdMemberConfig& config);

/// Whether a member has started in `data_directory`.
bool has_etcd_data(const std::filesystem::path& data_directory);

/// Renames the member's data, and removes the data that an earlier call renamed. Other files stay.
void move_etcd_data_aside(const std::filesystem::path& data_directory);

/// Replaces this process with etcd. A member keeps its ID and data unless etcd or EtcdMonitor rejects them.
/// Otherwise, and without data, it joins under a new ID once the other members have a quorum, because its
/// vote could elect a leader that lacks acknowledged writes (journal/etcd-membership.md). Throws InputError
/// instead of replacing a member whose URL does not lead to this process, and for another member's data.
[[noreturn]] void execute_etcd_member(const EtcdMemberConfig& config);

/// Rewrites the data of a stopped member, which may have none, so that it is the only member. The others
/// then join it. Throws InputError while another member runs with data.
void recover_etcd_member(const EtcdMemberConfig& config);

/// Frees the disk space that the member in `data_directory` holds back for a start on a full disk, if the
/// disk is full.
void release_etcd_ballast(const std::filesystem::path& data_directory);

}  // namespace throng
