#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <deque>
#include <functional>
#include <map>
#include <random>

#include "protocol/environment.h"

namespace throng {

/// Emulates a network's latency on one machine, for measurements (docs/partitioning.md#rates). It
/// holds each outgoing message for 0.5 to 1.5 times a mean delay, and keeps the order of each stream.
class MessageDelay {
 public:
  using SendFunction = std::function<void(const Address&, Channel, Message)>;

  /// THRONG_MESSAGE_DELAY_US, or zero without it. Throws InputError.
  static Duration read_mean_delay();

  MessageDelay(asio::io_context& loop, Duration mean_delay, SendFunction send)
      : loop_(loop), delays_us_(mean_delay.count() / 2, mean_delay.count() * 3 / 2), send_(std::move(send)) {}

  void add_message(const Address& address, Channel channel, Message message);

 private:
  using Stream = std::pair<Address, Channel>;

  asio::io_context& loop_;
  std::minstd_rand random_{std::random_device()()};
  std::uniform_int_distribution<Duration::rep> delays_us_;
  SendFunction send_;
  std::map<Stream, std::deque<Message>> queues_;
};

}  // namespace throng
