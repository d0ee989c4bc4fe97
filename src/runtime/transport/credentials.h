#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "runtime/transport/client_identity.h"

namespace throng {

/// The PEM files in the `member` or `client` directory that create_credentials writes.
struct Credentials {
  std::filesystem::path certificate;
  std::filesystem::path key;
  /// Verifies the members of the cluster: nodes, coordinators and etcd.
  std::filesystem::path member_authority;
  /// Verifies HTTP clients; only members have it.
  std::filesystem::path client_authority;
};

/// Empty for an empty `directory`. Throws InputError when a file is missing.
std::optional<Credentials> find_credentials(const std::filesystem::path& directory);

/// Writes `directory`/member and `directory`/client. `names` are the host names and IP addresses of the
/// coordinators and etcd members. Throws InputError unless `directory` is absent or empty.
void create_credentials(const std::filesystem::path& directory, const std::vector<std::string>& names);

/// Writes to `directory` the credentials of `identity`, which is no administrator, signed with the `client`
/// credentials in `issuer_directory`. Throws InputError.
void issue_credentials(const std::filesystem::path& directory, const std::filesystem::path& issuer_directory,
                       const ClientIdentity& identity);

/// A certificate whose subject names no role is an administrator's.
ClientIdentity get_client_identity(const X509* certificate);
ClientIdentity read_client_identity(const Credentials& credentials);

/// Makes `context` present the certificate chain of `credentials`, and trust the root or intermediate
/// authorities in the file `authority`.
void load_tls_credentials(SSL_CTX* context, const Credentials& credentials,
                          const std::filesystem::path& authority);

/// As load_tls_credentials; also requires TLS 1.3 and a peer certificate.
void configure_tls_context(SSL_CTX* context, const Credentials& credentials,
                           const std::filesystem::path& authority);

}  // namespace throng
