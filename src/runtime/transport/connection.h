#pragma once

#include <asio/awaitable.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/ssl.hpp>
#include <asio/steady_timer.hpp>
#include <chrono>
#include <memory>
#include <optional>
#include <span>

#include "base/bytes.h"
#include "runtime/transport/network.h"

namespace throng {

/// An authenticated TCP connection between cluster members. Operations throw when it fails or is closed.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  /// `tls_context` is null for a loopback connection, whose other end must belong to this user.
  /// The handshake fails if the two ends' values of `cluster_tag` differ, and neither is zero.
  Connection(asio::ip::tcp::socket socket, asio::ssl::context* tls_context, uint64_t cluster_tag);

  /// The handshakes of the two ends. Each fails after a timeout.
  asio::awaitable<void> connect_to_server(Endpoint endpoint);
  asio::awaitable<void> authenticate_client();

  /// Fills `output`. Small reads share a system call, and large ones bypass the buffer.
  asio::awaitable<void> read_bytes(std::span<uint8_t> output);
  asio::awaitable<void> write_buffers(std::span<const asio::const_buffer> buffers);

  void close_socket();

 private:
  void start_handshake_timer(std::chrono::seconds timeout);
  asio::awaitable<size_t> read_some(std::span<uint8_t> output);

  asio::ip::tcp::socket socket_;
  std::optional<asio::ssl::stream<asio::ip::tcp::socket&>> tls_stream_;
  asio::steady_timer handshake_timer_;
  uint64_t cluster_tag_;
  bool is_open_ = true;
  bool is_authenticated_ = false;
  Bytes read_buffer_;
  /// The part of `read_buffer_` that no caller has read.
  std::span<const uint8_t> unread_bytes_;
};

}  // namespace throng
