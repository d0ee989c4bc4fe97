#include "runtime/http/http_stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/socket.h>

#include "runtime/transport/credentials.h"

namespace throng {
namespace {

/// A transfer may take this long, plus kTimePerByte for each byte, and may never pause for longer.
constexpr auto kTransferTimeout = std::chrono::seconds(10);
/// 100 kB/s.
constexpr auto kTimePerByte = std::chrono::microseconds(10);
constexpr size_t kMaxWriteBytes = 1 << 20;

}  // namespace

HttpStream::HttpStream(int socket, SSL_CTX* tls_context) : socket_(socket), tls_(nullptr, SSL_free) {
  if (tls_context == nullptr) return;
  tls_.reset(SSL_new(tls_context));
  if (!tls_ || SSL_set_fd(tls_.get(), socket) != 1) throw Error("cannot create a TLS session");
  SSL_set_mode(tls_.get(), SSL_MODE_ENABLE_PARTIAL_WRITE);
  SSL_set_accept_state(tls_.get());
}

void HttpStream::start_transfer() {
  deadline_ = Clock::now() + kTransferTimeout;
}

template <typename Operation>
size_t HttpStream::transfer_bytes(short plain_event, const Operation& operation) {
  while (true) {
    // SSL_get_error would report what an earlier connection left in this thread's error queue.
    if (tls_) ERR_clear_error();
    const ssize_t size = operation();
    if (size > 0) {
      deadline_ = std::min(deadline_ + size * kTimePerByte, Clock::now() + kTransferTimeout);
      return static_cast<size_t>(size);
    }
    pollfd request{socket_, plain_event, 0};
    if (tls_) {
      const int error = SSL_get_error(tls_.get(), static_cast<int>(size));
      if (error != SSL_ERROR_WANT_READ && error != SSL_ERROR_WANT_WRITE) break;
      request.events = error == SSL_ERROR_WANT_READ ? POLLIN : POLLOUT;
    } else if (size == 0 || errno != EAGAIN) {
      break;
    }
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline_ - Clock::now());
    if (timeout.count() <= 0 || ::poll(&request, 1, static_cast<int>(timeout.count())) == 0)
      throw ConnectionLostError("an HTTP client was too slow");
  }
  throw ConnectionLostError("an HTTP connection has ended");
}

size_t HttpStream::read_some(std::span<uint8_t> output) {
  return transfer_bytes(POLLIN, [&]() -> ssize_t {
    if (tls_) return SSL_read(tls_.get(), output.data(), static_cast<int>(output.size()));
    return ::recv(socket_, output.data(), output.size(), 0);
  });
}

ClientIdentity HttpStream::identify_client() const {
  return tls_ ? get_client_identity(SSL_get0_peer_certificate(tls_.get())) : ClientIdentity();
}

void HttpStream::write_bytes(ByteSpan input) {
  while (!input.empty()) {
    const size_t size = std::min(input.size(), kMaxWriteBytes);
    input = input.subspan(transfer_bytes(POLLOUT, [&]() -> ssize_t {
      if (tls_) return SSL_write(tls_.get(), input.data(), static_cast<int>(size));
      return ::send(socket_, input.data(), size, 0);
    }));
  }
}

}  // namespace throng
