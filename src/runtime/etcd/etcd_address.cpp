#include "runtime/etcd/etcd_address.h"

#include <asio/connect.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/local/stream_protocol.hpp>

#include "runtime/process.h"
#include "runtime/transport/network.h"
#include "storage/run_directory.h"

namespace throng {
namespace {

namespace fs = std::filesystem;
using asio::ip::tcp;

constexpr std::string_view kUnixScheme = "unix://";
constexpr std::string_view kTlsScheme = "https://";
/// A killed predecessor releases its lock file before its sockets.
constexpr auto kReleaseTimeout = std::chrono::seconds(2);
constexpr auto kLoopbackTimeout = std::chrono::seconds(3);

/// The host is the socket's name for a unix URL.
Endpoint parse_member_url(const std::string& url) {
  if (url.starts_with(kUnixScheme)) return parse_endpoint(fs::path(url).filename().string());
  if (url.starts_with(kTlsScheme)) return parse_endpoint(url.substr(kTlsScheme.size()));
  throw InputError("etcd URL '{}' does not start with https://", url);
}

Endpoint get_peer_endpoint(const Endpoint& client) {
  return {client.host, static_cast<uint16_t>(client.port + 1)};
}

EtcdUrls format_urls(const std::string& member_url, const Endpoint& client) {
  const std::string scheme(member_url.starts_with(kUnixScheme) ? kUnixScheme : kTlsScheme);
  return {scheme + format_endpoint(client), scheme + format_endpoint(get_peer_endpoint(client))};
}

void claim_socket(const EtcdMemberConfig& config, const fs::path& path) {
  create_private_directory(path.parent_path().parent_path());
  create_private_directory(path.parent_path());
  asio::io_context loop;
  const auto is_unused = [&] {
    std::error_code error;
    return static_cast<bool>(asio::local::stream_protocol::socket(loop).connect(path.native(), error));
  };
  if (!wait_until(is_unused, kReleaseTimeout)) {
    throw InputError("etcd member {} is running at {}; check --index", config.index,
                     config.member_urls[config.index]);
  }
  fs::remove(path);
}

/// Binds both ports as etcd would, and returns the listener of the client port.
BoundSocket bind_member_ports(const EtcdMemberConfig& config) {
  const std::string& url = config.member_urls[config.index];
  Endpoint endpoint{config.listen_host, parse_member_url(url).port};
  // For the IPv4 wildcard, Go listens on IPv6 too.
  if (const int ipv6 = ::socket(AF_INET6, SOCK_STREAM, 0); ipv6 >= 0) {
    ::close(ipv6);
    if (endpoint.host == "0.0.0.0") endpoint.host = "::";
  }
  try {
    open_listener(get_peer_endpoint(endpoint), {.has_tls = true});
    return open_listener(endpoint, {.has_tls = true});
  } catch (const std::system_error& error) {
    throw InputError("etcd member {} ({}) {}; check --index and --listen", config.index, url, error.what());
  }
}

/// Sends a random token to `endpoint`, and looks for it among the connections of `listener`.
bool is_listener_reached(const BoundSocket& listener, const Endpoint& endpoint) {
  asio::io_context loop;
  const std::string token = format_run_id(generate_run_id());
  std::error_code resolve_error;
  const auto addresses =
      tcp::resolver(loop).resolve(endpoint.host, std::to_string(endpoint.port), resolve_error);
  tcp::socket sender(loop);
  asio::async_connect(sender, addresses, [&](std::error_code error, const tcp::endpoint&) {
    if (!error) sender.send(asio::buffer(token), 0, error);
  });
  loop.run_for(kLoopbackTimeout);

  ::fcntl(listener.descriptor.get(), F_SETFL, O_NONBLOCK);
  std::vector<FileDescriptor> connections;
  const auto has_token = [&](const FileDescriptor& connection) {
    std::string received(token.size(), '\0');
    ::recv(connection.get(), received.data(), received.size(), MSG_PEEK | MSG_DONTWAIT);
    return received == token;
  };
  const auto has_token_arrived = [&] {
    for (int socket = 0;
         (socket = ::accept4(listener.descriptor.get(), nullptr, nullptr, SOCK_CLOEXEC)) >= 0;)
      connections.emplace_back(socket, "accept failed");
    return std::ranges::any_of(connections, has_token);
  };
  return wait_until(has_token_arrived, kLoopbackTimeout);
}

}  // namespace

EtcdUrls get_advertised_urls(const EtcdMemberConfig& config, size_t index) {
  return format_urls(config.member_urls[index], parse_member_url(config.member_urls[index]));
}

EtcdUrls get_listen_urls(const EtcdMemberConfig& config) {
  const std::string& url = config.member_urls[config.index];
  Endpoint endpoint = parse_member_url(url);
  if (url.starts_with(kTlsScheme)) endpoint.host = config.listen_host;
  return format_urls(url, endpoint);
}

std::optional<fs::path> get_etcd_socket_directory(const EtcdMemberConfig& config) {
  const std::string& url = config.member_urls[config.index];
  if (!url.starts_with(kUnixScheme)) return std::nullopt;
  return fs::path(url.substr(kUnixScheme.size())).parent_path();
}

std::string get_peer_http_url(const EtcdMemberConfig& config, std::string url) {
  if (const auto directory = get_etcd_socket_directory(config))
    url.insert(kUnixScheme.size(), directory->string() + "/");
  return url;
}

void claim_listen_addresses(const EtcdMemberConfig& config) {
  const std::string& url = config.member_urls[config.index];
  if (url.starts_with(kUnixScheme)) return claim_socket(config, url.substr(kUnixScheme.size()));
  bind_member_ports(config);
}

void verify_own_url(const EtcdMemberConfig& config) {
  const std::string& url = config.member_urls[config.index];
  if (url.starts_with(kUnixScheme)) return claim_listen_addresses(config);
  if (!is_listener_reached(bind_member_ports(config), parse_member_url(url))) {
    throw InputError(
        "--index {} is the member at {}, but connections to that URL do not arrive at this process, so the "
        "membership is unchanged; check --index, --members and --listen",
        config.index, url);
  }
}

}  // namespace throng
