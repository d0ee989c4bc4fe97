#include "runtime/transport/transport.h"

#include <spdlog/spdlog.h>

#include <array>
#include <asio/co_spawn.hpp>
#include <asio/post.hpp>
#include <asio/redirect_error.hpp>
#include <asio/use_awaitable.hpp>
#include <map>

#include "base/hash.h"
#include "runtime/process.h"
#include "runtime/transport/connection.h"
#include "runtime/transport/message_delay.h"

namespace throng {
namespace {

using asio::ip::tcp;

/// A stream whose receiver does not read is broken before its queue exhausts memory.
constexpr size_t kMaxQueuedBytes = 2 * Transport::kMaxMessageBytes;
constexpr auto kAcceptRetryDelay = std::chrono::milliseconds(100);
constexpr auto kMinWarningInterval = std::chrono::seconds(5);

/// Precedes the envelope and the payload of each message.
struct MessageHeader {
  uint32_t envelope_bytes = 0;
  uint32_t payload_bytes = 0;

  size_t get_body_bytes() const { return size_t{envelope_bytes} + payload_bytes; }
};

struct QueuedMessage {
  MessageHeader header;
  Message message;
};

using StreamKey = std::pair<Address, Channel>;

struct OutgoingStream {
  StreamKey key;
  std::shared_ptr<Connection> connection;
  std::vector<QueuedMessage> queue;
  size_t queued_bytes = 0;
  /// Connected, with no write in progress.
  bool is_idle = false;
};

using StreamPointer = std::shared_ptr<OutgoingStream>;

asio::awaitable<Message> read_message(Connection& connection) {
  MessageHeader header;
  co_await connection.read_bytes(std::span(reinterpret_cast<uint8_t*>(&header), sizeof(header)));
  if (header.get_body_bytes() > Transport::kMaxMessageBytes) {
    throw Error("a message of {} bytes exceeds the limit of {}", header.get_body_bytes(),
                Transport::kMaxMessageBytes);
  }
  Message message{Bytes(header.envelope_bytes), nullptr};
  co_await connection.read_bytes(message.envelope);
  if (header.payload_bytes > 0) {
    auto payload = std::make_shared<Bytes>(header.payload_bytes);
    co_await connection.read_bytes(*payload);
    message.payload = std::move(payload);
  }
  co_return message;
}

/// Writes until the queue is empty, one batch of messages at a time.
asio::awaitable<void> write_queue(StreamPointer stream) {
  std::vector<QueuedMessage> batch;
  std::vector<asio::const_buffer> buffers;
  while (!stream->queue.empty()) {
    batch.swap(stream->queue);
    stream->queued_bytes = 0;
    for (const auto& [header, message] : batch) {
      buffers.emplace_back(&header, sizeof(header));
      buffers.push_back(asio::buffer(message.envelope));
      if (message.payload) buffers.push_back(asio::buffer(*message.payload));
    }
    // Asio walks a buffer sequence from its start for each system call, so it gets short ones.
    constexpr size_t kBuffersPerWrite = 48;
    for (size_t first = 0; first < buffers.size(); first += kBuffersPerWrite) {
      const size_t count = std::min(kBuffersPerWrite, buffers.size() - first);
      co_await stream->connection->write_buffers(std::span(buffers).subspan(first, count));
    }
    batch.clear();
    buffers.clear();
  }
  stream->is_idle = true;
}

}  // namespace

class Transport::Implementation {
 public:
  Implementation(asio::io_context& loop, const Endpoint& endpoint,
                 const std::optional<Credentials>& credentials, const std::string& cluster_id)
      : loop_(loop),
        cluster_tag_(cluster_id.empty() ? 0 : compute_checksum(view_as_bytes(cluster_id))),
        acceptor_(loop) {
    if (credentials) {
      tls_context_ = std::make_unique<asio::ssl::context>(asio::ssl::context::tls);
      configure_tls_context(tls_context_->native_handle(), *credentials, credentials->member_authority);
    }
    BoundSocket listener = open_listener(endpoint, {.has_tls = credentials.has_value()});
    // Accepted sockets take only their address size from this protocol, and IPv6 covers both families.
    acceptor_.assign(tcp::v6(), listener.descriptor.release());
  }

  uint16_t get_port() const { return acceptor_.local_endpoint().port(); }

  void start_delivery(Machine& machine) {
    machine_ = &machine;
    asio::co_spawn(loop_, accept_streams(), rethrow_error);
  }

  void send_message(const StreamKey& key, Message message) {
    const size_t payload_bytes = message.payload ? message.payload->size() : 0;
    THRONG_CHECK(message.envelope.size() + payload_bytes <= kMaxMessageBytes);
    const MessageHeader header{static_cast<uint32_t>(message.envelope.size()),
                               static_cast<uint32_t>(payload_bytes)};
    const StreamPointer& stream = open_stream(key);
    stream->queue.push_back({header, std::move(message)});
    stream->queued_bytes += header.get_body_bytes();
    if (stream->queued_bytes > kMaxQueuedBytes) stream->connection->close_socket();
    if (std::exchange(stream->is_idle, false)) start_stream_task(stream, write_queue(stream));
  }

  const StreamPointer& open_stream(const StreamKey& key) {
    StreamPointer& stream = streams_[key];
    if (!stream) {
      stream = std::make_shared<OutgoingStream>();
      stream->key = key;
      stream->connection = std::make_shared<Connection>(tcp::socket(loop_), tls_context_.get(), cluster_tag_);
      start_stream_task(stream, run_stream(stream));
    }
    return stream;
  }

  void close_stream(const StreamKey& key) {
    if (const auto entry = streams_.extract(key)) entry.mapped()->connection->close_socket();
  }

  void reset_incoming_stream() { is_reset_requested_ = true; }

 private:
  /// An exception of the machine ends the event loop.
  static void rethrow_error(const std::exception_ptr& error) {
    if (error) std::rethrow_exception(error);
  }

  /// Runs `task`, whose failure breaks `stream`.
  void start_stream_task(const StreamPointer& stream, asio::awaitable<void> task) {
    asio::co_spawn(loop_, std::move(task), [this, stream](const std::exception_ptr& error) {
      if (!error) return;
      asio::post(loop_, [this, stream, error] {
        if (!is_current(stream)) return;
        log_failure("stream to " + stream->key.first, error);
        close_stream(stream->key);
        machine_->handle_connection_loss(stream->key.first);
      });
    });
  }

  bool is_current(const StreamPointer& stream) const {
    const auto entry = streams_.find(stream->key);
    return entry != streams_.end() && entry->second == stream;
  }

  /// Connects, and then waits for the end of the connection, on which the receiver never writes.
  asio::awaitable<void> run_stream(StreamPointer stream) {
    co_await stream->connection->connect_to_server(parse_endpoint(stream->key.first));
    start_stream_task(stream, write_queue(stream));
    std::array<uint8_t, 1> byte{};
    co_await stream->connection->read_bytes(byte);
    throw Error("the receiver does not use the cluster protocol");
  }

  asio::awaitable<void> accept_streams() {
    asio::steady_timer retry_timer(loop_);
    while (true) {
      std::error_code error;
      tcp::socket socket = co_await acceptor_.async_accept(asio::redirect_error(asio::use_awaitable, error));
      if (error) {
        spdlog::warn("cannot accept a connection: {}", error.message());
        retry_timer.expires_after(kAcceptRetryDelay);
        co_await retry_timer.async_wait(asio::use_awaitable);
        continue;
      }
      auto connection = std::make_shared<Connection>(std::move(socket), tls_context_.get(), cluster_tag_);
      asio::co_spawn(loop_, receive_messages(std::move(connection)), rethrow_error);
    }
  }

  asio::awaitable<void> receive_messages(std::shared_ptr<Connection> connection) {
    for (bool is_first = true;; is_first = false) {
      Message message;
      try {
        if (is_first) co_await connection->authenticate_client();
        message = co_await read_message(*connection);
      } catch (const std::exception&) {
        log_failure("incoming stream", std::current_exception());
        co_return;
      }
      machine_->handle_message(std::move(message));
      if (std::exchange(is_reset_requested_, false)) co_return;
    }
  }

  /// Warns, at a bounded rate, of failures that point to a configuration error rather than to a stopped peer.
  void log_failure(const std::string& subject, const std::exception_ptr& error) {
    try {
      std::rethrow_exception(error);
    } catch (const std::exception& exception) {
      const auto* system_error = dynamic_cast<const std::system_error*>(&exception);
      const bool is_misconfigured = system_error == nullptr ||
                                    system_error->code().category() == asio::error::get_ssl_category() ||
                                    system_error->code().category() == asio::error::get_netdb_category();
      const bool is_warning = is_misconfigured && Clock::now() >= next_warning_time_;
      if (is_warning) next_warning_time_ = Clock::now() + kMinWarningInterval;
      spdlog::log(is_warning ? spdlog::level::warn : spdlog::level::debug, "{} failed: {}", subject,
                  exception.what());
    }
  }

  asio::io_context& loop_;
  uint64_t cluster_tag_;
  std::unique_ptr<asio::ssl::context> tls_context_;
  tcp::acceptor acceptor_;
  Machine* machine_ = nullptr;
  bool is_reset_requested_ = false;
  std::map<StreamKey, StreamPointer> streams_;
  Clock::time_point next_warning_time_;
};

Transport::Transport(asio::io_context& loop, const Endpoint& listen_endpoint,
                     const std::optional<Credentials>& credentials, const std::string& cluster_id)
    : implementation_(std::make_unique<Implementation>(loop, listen_endpoint, credentials, cluster_id)) {
  const Duration mean_delay = MessageDelay::read_mean_delay();
  if (mean_delay == Duration()) return;
  delay_ = std::make_unique<MessageDelay>(
      loop, mean_delay, [this](const Address& address, Channel channel, Message message) {
        implementation_->send_message({address, channel}, std::move(message));
      });
}

Transport::~Transport() = default;

uint16_t Transport::get_port() const {
  return implementation_->get_port();
}

void Transport::start_delivery(Machine& machine) {
  implementation_->start_delivery(machine);
}

void Transport::send_message(const Address& address, Channel channel, Message message) {
  if (delay_) return delay_->add_message(address, channel, std::move(message));
  implementation_->send_message({address, channel}, std::move(message));
}

void Transport::open_stream(const Address& address, Channel channel) {
  implementation_->open_stream({address, channel});
}

void Transport::reset_incoming_stream() {
  implementation_->reset_incoming_stream();
}

void Transport::close_streams(const Address& address) {
  for (const Channel channel : {Channel::kControl, Channel::kBulk})
    implementation_->close_stream({address, channel});
}

}  // namespace throng
