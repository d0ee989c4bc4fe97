#pragma once

#include "runtime/etcd/etcd_member.h"

// The URLs of etcd members, and the checks that a member's URL is this process's.

namespace throng {

/// As etcd takes them: a socket's name is relative to get_etcd_socket_directory.
struct EtcdUrls {
  std::string client;
  std::string peer;
};

/// The URLs under which others reach member `index`. Throws InputError.
EtcdUrls get_advertised_urls(const EtcdMemberConfig& config, size_t index);

EtcdUrls get_listen_urls(const EtcdMemberConfig& config);

/// Absent for an https member.
std::optional<std::filesystem::path> get_etcd_socket_directory(const EtcdMemberConfig& config);

/// An advertised peer `url`, as make_http_client takes it.
std::string get_peer_http_url(const EtcdMemberConfig& config, std::string url);

/// Throws InputError when this member cannot bind its addresses, as when it is running already. Removes the
/// socket that a killed predecessor left.
void claim_listen_addresses(const EtcdMemberConfig& config);

/// As claim_listen_addresses; also throws unless a connection to this member's URL arrives at this process.
void verify_own_url(const EtcdMemberConfig& config);

}  // namespace throng
