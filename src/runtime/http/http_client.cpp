#include "runtime/http/http_client.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <atomic>

#include "runtime/transport/network.h"

namespace throng {
namespace {

/// Without a limit, the kernel accepts megabytes at once, and a caller sees no progress on a slow link.
void limit_unsent_bytes(int socket) {
  constexpr int kMaxUnsentBytes = 64 << 10;
  ::setsockopt(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxUnsentBytes, sizeof(kMaxUnsentBytes));
}

/// Has OpenSSL verify the server's certificate chain and host during the handshake. The host check of
/// cpp-httplib 0.11 reads 16 bytes from each 4-byte IPv4 alternative name if the host is an IPv6 address.
class TlsHttpClient final : public httplib::SSLClient {
 public:
  TlsHttpClient(const Endpoint& endpoint, const Credentials& credentials)
      : httplib::SSLClient(endpoint.host, endpoint.port) {
    SSL_CTX* context = ssl_context();
    load_tls_credentials(context, credentials, credentials.member_authority);
    X509_VERIFY_PARAM* parameters = SSL_CTX_get0_param(context);
    const std::string& host = endpoint.host;
    // An empty host would disable the host check.
    if (host.empty() || (X509_VERIFY_PARAM_set1_ip_asc(parameters, host.c_str()) != 1 &&
                         X509_VERIFY_PARAM_set1_host(parameters, host.data(), host.size()) != 1)) {
      throw InputError("host '{}' is neither a host name nor an IP address", host);
    }
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
    SSL_CTX_set_cert_verify_callback(context, verify_certificate, this);
    enable_server_certificate_verification(false);
  }

  /// Whether the last verification failed. Resets the flag.
  bool take_verification_failure() { return has_verification_failed_.exchange(false); }

 private:
  static int verify_certificate(X509_STORE_CTX* store, void* client) {
    const bool is_valid = X509_verify_cert(store) == 1;
    static_cast<TlsHttpClient*>(client)->has_verification_failed_ = !is_valid;
    return is_valid ? 1 : 0;
  }

  std::atomic<bool> has_verification_failed_ = false;
};

}  // namespace

std::unique_ptr<HttpClient> make_http_client(const std::string& url,
                                             const std::optional<Credentials>& credentials) {
  const size_t separator = url.find("://");
  const std::string scheme = separator == std::string::npos ? "" : url.substr(0, separator);
  const std::string location = scheme.empty() ? "" : url.substr(separator + 3);
  std::unique_ptr<HttpClient> client;
  if (scheme == "unix") {
    client = std::make_unique<HttpClient>(location, 80);
    client->set_address_family(AF_UNIX);
    client->set_default_headers({{"Host", "localhost"}});
  } else if (scheme == "http") {
    const Endpoint endpoint = parse_endpoint(location);
    if (!is_loopback_host(endpoint.host))
      throw InputError("URL '{}' is off loopback, so it must be https://", url);
    client = std::make_unique<HttpClient>(endpoint.host, endpoint.port);
  } else if (scheme == "https") {
    if (!credentials) {
      throw InputError("URL '{}' requires credentials: set THRONG_CREDENTIALS to their directory", url);
    }
    client = std::make_unique<TlsHttpClient>(parse_endpoint(location), *credentials);
  } else {
    throw InputError("URL '{}' does not start with http:// or https://", url);
  }
  ignore_socket_sigpipe();
  client->set_tcp_nodelay(scheme != "unix");
  if (scheme != "unix") client->set_socket_options(limit_unsent_bytes);
  client->set_keep_alive(true);
  return client;
}

httplib::Error classify_http_error(HttpClient& client, httplib::Error error) {
  auto* tls_client = dynamic_cast<TlsHttpClient*>(&client);
  const bool is_certificate_invalid = tls_client != nullptr && tls_client->take_verification_failure();
  return error == httplib::Error::SSLConnection && is_certificate_invalid
             ? httplib::Error::SSLServerVerification
             : error;
}

void set_http_timeout(HttpClient& client, Clock::duration timeout) {
  client.set_connection_timeout(timeout);
  client.set_read_timeout(timeout);
  client.set_write_timeout(timeout);
}

}  // namespace throng
