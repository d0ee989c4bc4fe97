#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/file_descriptor.h"

namespace throng {

struct Endpoint {
  /// A name or an IP address, without brackets.
  std::string host;
  uint16_t port = 0;
};

/// A name, an IPv4 address, or the canonical spelling of an IPv6 address, which may be in brackets.
std::string parse_host(std::string_view text);

/// Parses HOST:PORT or [IPV6]:PORT. Throws InputError.
Endpoint parse_endpoint(std::string_view text);

std::string format_endpoint(const Endpoint& endpoint);

/// Whether `host` is "localhost" or a loopback IP address.
bool is_loopback_host(const std::string& host);

/// The name under which other machines reach a socket that is bound to `listen_host`.
std::string get_default_advertised_host(const std::string& listen_host);

/// A bound TCP socket.
struct BoundSocket {
  FileDescriptor descriptor;
  /// With the port that the kernel chose for port 0.
  Endpoint endpoint;
  /// Set by reserve_loopback_port.
  std::optional<FileDescriptor> reservation_lock{};
};

struct ListenOptions {
  bool has_tls = false;
  /// Processes of this user may listen on the port together; each connection goes to one of them.
  bool is_shared = false;
};

/// Waits briefly for a port that is in use. Throws InputError for an endpoint off loopback without TLS.
BoundSocket open_listener(const Endpoint& endpoint, const ListenOptions& options);

/// Holds a loopback port without listening; for port 0, a free one that the kernel never assigns by itself.
/// open_listener can bind it, in any process, but a second reservation throws std::system_error.
BoundSocket reserve_loopback_port(uint16_t port);

/// Whether the other end of an accepted TCP connection is an open socket of this user or root.
bool is_client_trusted(int socket);

/// Whether the listener that a connected TCP socket reached belongs to this user or root.
bool is_server_trusted(int socket);

}  // namespace throng
