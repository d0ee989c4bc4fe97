#pragma once

#include <asio/io_context.hpp>
#include <memory>
#include <optional>

#include "protocol/environment.h"
#include "runtime/transport/credentials.h"
#include "runtime/transport/network.h"

namespace throng {

class MessageDelay;

/// One-way message streams over TCP, as Environment::send_message specifies them. With credentials, both ends
/// of a stream are cluster members and it uses TLS; without, both ends are local processes of this user.
/// All methods and callbacks run on `loop`, which must not run after the transport is destroyed.
class Transport {
 public:
  /// Bound on the envelope plus the payload of a message.
  static constexpr size_t kMaxMessageBytes = size_t{1} << 31;

  /// Unless `cluster_id` is empty, it refuses the streams of transports with another one.
  Transport(asio::io_context& loop, const Endpoint& listen_endpoint,
            const std::optional<Credentials>& credentials, const std::string& cluster_id = "");
  ~Transport();

  uint16_t get_port() const;

  /// Starts to accept streams, and delivers messages and connection losses to `machine`.
  void start_delivery(Machine& machine);

  void send_message(const Address& address, Channel channel, Message message);
  void open_stream(const Address& address, Channel channel);
  void close_streams(const Address& address);
  void reset_incoming_stream();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
  /// Null unless a latency is emulated.
  std::unique_ptr<MessageDelay> delay_;
};

}  // namespace throng
