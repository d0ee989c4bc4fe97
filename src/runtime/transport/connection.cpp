#include "runtime/transport/connection.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <array>
#include <asio/connect.hpp>
#include <asio/use_awaitable.hpp>
#include <asio/write.hpp>
#include <atomic>

namespace throng {
namespace {

using asio::use_awaitable;
using asio::ip::tcp;

/// The first bytes of a stream; the last one is the version of the framing.
constexpr std::array<uint8_t, 8> kPreamble = {'T', 'H', 'R', 'O', 'N', 'G', 0, 1};
/// Of a sender with a cluster tag, which follows.
constexpr std::array<uint8_t, 8> kTaggedPreamble = {'T', 'H', 'R', 'O', 'N', 'G', 1, 1};
constexpr size_t kReadBufferBytes = 16 << 10;
/// Asio joins the first buffers of a write into one TLS record up to this size.
constexpr size_t kFirstRecordBytes = 8 << 10;

// A stream must either break during a partition or work right after it: one that breaks later costs another
// recovery (journal/transport.md). So each timeout ends soon after a retransmission, which Linux makes 7 s
// after the first SYN and 6.2 s after the first copy of data, and only the sender gives up early.
constexpr auto kConnectTimeout = std::chrono::seconds(8);
/// Once connected, TCP detects a partition. A client that gave up on a busy server sooner would only return
/// to the end of its accept queue, and the server would spend all of its time on abandoned handshakes.
constexpr auto kServerHandshakeTimeout = std::chrono::seconds(60);
/// TCP_RTO_MAX_MS; Linux before 6.15 rejects it.
constexpr int kMaxRetransmissionTimeoutOption = 44;
/// TCP_RTO_MIN_US and TCP_DELACK_MAX_US, likewise. In lockstep no later packet reveals a loss, so by default
/// each one stops a whole run for 200 ms.
constexpr int kMinRetransmissionTimeoutOption = 45;
constexpr int kMaxDelayedAcknowledgementOption = 46;
using TcpOptions = std::array<std::pair<int, int>, 5>;
constexpr TcpOptions kSenderOptions = {{{TCP_USER_TIMEOUT, 7'000},
                                        {TCP_KEEPIDLE, 3},
                                        {TCP_KEEPINTVL, 1},
                                        {kMaxRetransmissionTimeoutOption, 1'000},
                                        {kMinRetransmissionTimeoutOption, 30'000}}};
constexpr TcpOptions kReceiverOptions = {{{TCP_USER_TIMEOUT, 0},
                                          {TCP_KEEPIDLE, 60},
                                          {TCP_KEEPINTVL, 10},
                                          {TCP_KEEPCNT, 6},
                                          {kMaxDelayedAcknowledgementOption, 20'000}}};

/// Over loopback the kernel reports every failure at once, and a timeout could only expire on a busy
/// receiver.
void set_socket_options(tcp::socket& socket, const TcpOptions& options) {
  socket.set_option(tcp::no_delay(true));
  if (socket.remote_endpoint().address().is_loopback()) return;
  socket.set_option(tcp::socket::keep_alive(true));
  static std::atomic_flag has_logged_failure;
  for (const auto& [name, value] : options) {
    if (::setsockopt(socket.native_handle(), IPPROTO_TCP, name, &value, sizeof(value)) == 0) continue;
    const std::error_code error(errno, std::generic_category());
    if (has_logged_failure.test_and_set()) continue;
    spdlog::info("cannot set TCP option {}: {}; before Linux 6.15, a lost packet delays a run by 200 ms",
                 name, error.message());
  }
}

void set_cork(tcp::socket& socket, bool is_corked) {
  const int value = is_corked ? 1 : 0;
  if (::setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_CORK, &value, sizeof(value)) != 0)
    throw_system_error("cannot set TCP_CORK");
}

}  // namespace

Connection::Connection(tcp::socket socket, asio::ssl::context* tls_context, uint64_t cluster_tag)
    : socket_(std::move(socket)), handshake_timer_(socket_.get_executor()), cluster_tag_(cluster_tag) {
  if (tls_context != nullptr) tls_stream_.emplace(socket_, *tls_context);
}

asio::awaitable<void> Connection::connect_to_server(Endpoint endpoint) {
  start_handshake_timer(kConnectTimeout);
  std::vector<tcp::endpoint> candidates;
  std::error_code parse_error;
  if (const auto address = asio::ip::make_address(endpoint.host, parse_error); !parse_error) {
    candidates.emplace_back(address, endpoint.port);
  } else {
    tcp::resolver resolver(socket_.get_executor());
    const std::string port = std::to_string(endpoint.port);
    const auto results = co_await resolver.async_resolve(endpoint.host, port, use_awaitable);
    candidates.assign(results.begin(), results.end());
  }
  if (!is_open_) throw std::system_error(asio::error::timed_out);
  co_await asio::async_connect(socket_, candidates, use_awaitable);
  set_socket_options(socket_, kSenderOptions);
  start_handshake_timer(kServerHandshakeTimeout);
  if (tls_stream_) {
    co_await tls_stream_->async_handshake(asio::ssl::stream_base::client, use_awaitable);
  } else if (!is_server_trusted(socket_.native_handle())) {
    throw Error("the listener is not a local process of this user, so --credentials is required");
  }
  Bytes bytes;
  append_bytes(bytes, cluster_tag_ == 0 ? kPreamble : kTaggedPreamble);
  if (cluster_tag_ != 0) append_value(bytes, cluster_tag_);
  const asio::const_buffer preamble = asio::buffer(bytes);
  co_await write_buffers(std::span(&preamble, 1));
  is_authenticated_ = true;
}

asio::awaitable<void> Connection::authenticate_client() {
  start_handshake_timer(kConnectTimeout);
  set_socket_options(socket_, kReceiverOptions);
  if (tls_stream_) {
    // A client that has left the accept queue costs no signature.
    if (pollfd request{socket_.native_handle(), POLLRDHUP, 0}; ::poll(&request, 1, 0) > 0)
      throw std::system_error(asio::error::eof);
    co_await tls_stream_->async_handshake(asio::ssl::stream_base::server, use_awaitable);
  } else if (!is_client_trusted(socket_.native_handle())) {
    throw Error("the client is not a running local process of this user");
  }
  std::array<uint8_t, kPreamble.size()> preamble{};
  co_await read_bytes(preamble);
  if (preamble == kTaggedPreamble) {
    std::array<uint8_t, sizeof(uint64_t)> tag{};
    co_await read_bytes(tag);
    if (cluster_tag_ != 0 && std::bit_cast<uint64_t>(tag) != cluster_tag_)
      throw Error("the client belongs to the local cluster of another directory");
  } else if (preamble != kPreamble) {
    throw Error("the client does not use this version of the cluster protocol");
  }
  is_authenticated_ = true;
}

asio::awaitable<void> Connection::read_bytes(std::span<uint8_t> output) {
  while (!output.empty()) {
    size_t size = 0;
    if (!unread_bytes_.empty()) {
      size = std::min(output.size(), unread_bytes_.size());
      std::memcpy(output.data(), unread_bytes_.data(), size);
      unread_bytes_ = unread_bytes_.subspan(size);
    } else if (output.size() >= kReadBufferBytes || output.size() == 1) {
      size = co_await read_some(output);
    } else {
      read_buffer_.resize(kReadBufferBytes);
      const size_t buffered_size = co_await read_some(read_buffer_);
      unread_bytes_ = std::span(read_buffer_).first(buffered_size);
    }
    output = output.subspan(size);
  }
}

asio::awaitable<size_t> Connection::read_some(std::span<uint8_t> output) {
  const asio::mutable_buffer buffer(output.data(), output.size());
  if (tls_stream_) return tls_stream_->async_read_some(buffer, use_awaitable);
  return socket_.async_read_some(buffer, use_awaitable);
}

asio::awaitable<void> Connection::write_buffers(std::span<const asio::const_buffer> buffers) {
  if (tls_stream_) {
    // Each TLS record is a system call, and would be a packet of its own.
    const bool is_corked = asio::buffer_size(buffers) > kFirstRecordBytes;
    if (is_corked) set_cork(socket_, true);
    co_await asio::async_write(*tls_stream_, buffers, use_awaitable);
    if (is_corked) set_cork(socket_, false);
  } else {
    // Asio's default completion condition limits each system call to 64 KiB.
    const auto get_write_limit = [](std::error_code error, size_t) { return error ? 0 : SIZE_MAX; };
    co_await asio::async_write(socket_, buffers, get_write_limit, use_awaitable);
  }
}

void Connection::close_socket() {
  is_open_ = false;
  std::error_code ignored;
  socket_.close(ignored);  // NOLINT(bugprone-unused-return-value): it equals `ignored`
}

void Connection::start_handshake_timer(std::chrono::seconds timeout) {
  handshake_timer_.expires_after(timeout);
  handshake_timer_.async_wait([weak_self = weak_from_this()](std::error_code error) {
    if (const auto self = weak_self.lock(); self && !error && !self->is_authenticated_) self->close_socket();
  });
}

}  // namespace throng
