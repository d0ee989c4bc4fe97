#include "runtime/transport/network.h"

#include <arpa/inet.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netdb.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <climits>
#include <cstring>
#include <memory>
#include <optional>
#include <random>

#include "base/number_text.h"
#include "runtime/process.h"

namespace throng {
namespace {

/// A killed predecessor releases its lock file before its sockets.
constexpr auto kBindTimeout = std::chrono::seconds(2);
/// Below Linux's ephemeral ports, which any socket may be assigned while their server is stopped.
constexpr uint16_t kMinReservedPort = 20'000;
constexpr uint16_t kMaxReservedPort = 32'767;
constexpr int kMaxReservationAttemptCount = 1000;

enum class PortReuse : uint8_t {
  /// No other socket may be bound to the port.
  kNone,
  /// Sockets that do not listen may be.
  kIdle,
  /// Listeners of this user may be too.
  kShared,
};

/// A socket address as inet_diag represents it, in network byte order.
struct SocketAddress {
  uint8_t family = 0;
  uint16_t port = 0;
  std::array<uint32_t, 4> words{};
};

/// `query` is getsockname or getpeername.
std::optional<SocketAddress> get_socket_address(int socket, int (*query)(int, sockaddr*, socklen_t*)) {
  sockaddr_in6 ipv6{};
  socklen_t size = sizeof(ipv6);
  if (query(socket, reinterpret_cast<sockaddr*>(&ipv6), &size) != 0) return std::nullopt;
  SocketAddress address{static_cast<uint8_t>(ipv6.sin6_family), ipv6.sin6_port};
  if (address.family == AF_INET6) {
    std::memcpy(address.words.data(), &ipv6.sin6_addr, sizeof(ipv6.sin6_addr));
  } else {
    sockaddr_in ipv4{};
    std::memcpy(&ipv4, &ipv6, sizeof(ipv4));
    address.words[0] = ipv4.sin_addr.s_addr;
  }
  return address;
}

/// Asks the kernel (sock_diag(7)) who owns the socket at `local` that is connected to `remote`. A zero
/// `remote` selects the listener.
bool is_owner_trusted(const SocketAddress& local, const SocketAddress& remote) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{};
  request.header = {
      .nlmsg_len = sizeof(request), .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST};
  request.body.sdiag_family = local.family;
  request.body.sdiag_protocol = IPPROTO_TCP;
  request.body.idiag_states = ~0U;
  request.body.id.idiag_sport = local.port;
  request.body.id.idiag_dport = remote.port;
  std::memcpy(request.body.id.idiag_src, local.words.data(), sizeof(local.words));
  std::memcpy(request.body.id.idiag_dst, remote.words.data(), sizeof(remote.words));
  request.body.id.idiag_cookie[0] = request.body.id.idiag_cookie[1] = INET_DIAG_NOCOOKIE;

  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } response{};
  const FileDescriptor netlink(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG),
                               "cannot open a NETLINK_SOCK_DIAG socket to identify a local peer");
  if (::send(netlink.get(), &request, sizeof(request), 0) < 0 ||
      ::recv(netlink.get(), &response, sizeof(response), 0) != sizeof(response)) {
    return false;
  }
  // A socket that its process has closed has inode 0 and may be reported with UID 0.
  return response.header.nlmsg_type == SOCK_DIAG_BY_FAMILY && response.body.idiag_inode != 0 &&
         response.body.id.idiag_dport == remote.port &&
         (response.body.idiag_uid == ::geteuid() || response.body.idiag_uid == 0);
}

BoundSocket bind_socket(const Endpoint& endpoint, PortReuse reuse, Clock::duration timeout = {}) {
  const addrinfo hints{.ai_family = endpoint.host == "localhost" ? AF_INET : AF_UNSPEC,
                       .ai_socktype = SOCK_STREAM};
  addrinfo* first = nullptr;
  if (const int error =
          ::getaddrinfo(endpoint.host.c_str(), std::to_string(endpoint.port).c_str(), &hints, &first)) {
    throw InputError("cannot resolve host '{}': {}", endpoint.host, ::gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> address(first, ::freeaddrinfo);
  const std::string context = "cannot bind to " + format_endpoint(endpoint);
  FileDescriptor socket(::socket(address->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0), context);
  const int enabled = 1;
  const auto enable_option = [&](int name) {
    ::setsockopt(socket.get(), SOL_SOCKET, name, &enabled, sizeof(enabled));
  };
  if (reuse != PortReuse::kNone) enable_option(SO_REUSEADDR);
  if (reuse == PortReuse::kShared) enable_option(SO_REUSEPORT);
  int bind_error = 0;
  const auto try_bind = [&] {
    bind_error = ::bind(socket.get(), address->ai_addr, address->ai_addrlen) == 0 ? 0 : errno;
    return bind_error != EADDRINUSE;
  };
  wait_until(try_bind, timeout);
  if (bind_error != 0) throw std::system_error(bind_error, std::generic_category(), context);
  // A listener can then bind the port of a reservation.
  enable_option(SO_REUSEADDR);
  const uint16_t port = ntohs(get_socket_address(socket.get(), ::getsockname).value().port);
  return {std::move(socket), {endpoint.host, port}};
}

/// Sockets with SO_REUSEADDR that do not listen can share a port, so an abstract socket excludes other
/// reservations. Like the port, its name belongs to the network namespace and is released with the process.
BoundSocket lock_reservation(BoundSocket socket) {
  const std::string context = "cannot reserve " + format_endpoint(socket.endpoint);
  const FileDescriptor& lock =
      socket.reservation_lock.emplace(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), context);
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(address.sun_path + 1, "throng-port-{}", socket.endpoint.port);
  if (::bind(lock.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0)
    throw_system_error(context);
  return socket;
}

}  // namespace

std::string parse_host(std::string_view text) {
  std::string host(text.starts_with('[') && text.ends_with(']') ? text.substr(1, text.size() - 2) : text);
  in6_addr address{};
  if (::inet_pton(AF_INET6, host.c_str(), &address) != 1) return host;
  std::array<char, INET6_ADDRSTRLEN> canonical{};
  return ::inet_ntop(AF_INET6, &address, canonical.data(), canonical.size());
}

Endpoint parse_endpoint(std::string_view text) {
  const size_t colon = text.rfind(':');
  if (colon != std::string_view::npos && colon > 0) {
    if (const auto port = convert_to_number<uint16_t>(text.substr(colon + 1)))
      return {parse_host(text.substr(0, colon)), *port};
  }
  throw InputError("address '{}' is not HOST:PORT", text);
}

std::string format_endpoint(const Endpoint& endpoint) {
  if (endpoint.host.find(':') != std::string::npos)
    return fmt::format("[{}]:{}", endpoint.host, endpoint.port);
  return fmt::format("{}:{}", endpoint.host, endpoint.port);
}

bool is_loopback_host(const std::string& host) {
  in_addr ipv4{};
  if (::inet_pton(AF_INET, host.c_str(), &ipv4) == 1)
    return ntohl(ipv4.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  return host == "localhost" || host == "::1";
}

std::string get_default_advertised_host(const std::string& listen_host) {
  if (listen_host != "0.0.0.0" && listen_host != "::") return listen_host;
  std::array<char, HOST_NAME_MAX + 1> name{};
  if (::gethostname(name.data(), name.size()) != 0) throw_system_error("cannot read the host name");
  return name.data();
}

BoundSocket open_listener(const Endpoint& endpoint, const ListenOptions& options) {
  if (!options.has_tls && !is_loopback_host(endpoint.host)) {
    throw InputError("listening on {} requires --credentials; create them with `throng credentials`",
                     format_endpoint(endpoint));
  }
  BoundSocket socket =
      bind_socket(endpoint, options.is_shared ? PortReuse::kShared : PortReuse::kIdle, kBindTimeout);
  if (::listen(socket.descriptor.get(), SOMAXCONN) != 0) {
    throw_system_error("cannot listen on " + format_endpoint(endpoint));
  }
  return socket;
}

BoundSocket reserve_loopback_port(uint16_t port) {
  if (port != 0) return lock_reservation(bind_socket({"127.0.0.1", port}, PortReuse::kIdle));
  std::random_device random;
  std::uniform_int_distribution<uint16_t> ports(kMinReservedPort, kMaxReservedPort);
  for (int attempt_count = 1;; ++attempt_count) {
    try {
      return lock_reservation(bind_socket({"127.0.0.1", ports(random)}, PortReuse::kNone));
    } catch (const std::system_error&) {
      if (attempt_count == kMaxReservationAttemptCount) throw;
    }
  }
}

bool is_client_trusted(int socket) {
  const auto server = get_socket_address(socket, ::getsockname);
  const auto client = get_socket_address(socket, ::getpeername);
  return server && client && is_owner_trusted(*client, *server);
}

bool is_server_trusted(int socket) {
  const auto server = get_socket_address(socket, ::getpeername);
  return server && is_owner_trusted(*server, {});
}

}  // namespace throng
