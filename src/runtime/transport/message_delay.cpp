#include "runtime/transport/message_delay.h"

#include <charconv>
#include <cstdlib>

namespace throng {

Duration MessageDelay::read_mean_delay() {
  const char* const value = std::getenv("THRONG_MESSAGE_DELAY_US");
  const std::string_view text = value != nullptr ? value : "0";
  uint32_t delay_us = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), delay_us);
  if (error != std::errc() || end != text.end())
    throw InputError("THRONG_MESSAGE_DELAY_US is '{}', expected a number of microseconds", text);
  return Duration(delay_us);
}

void MessageDelay::add_message(const Address& address, Channel channel, Message message) {
  auto& entry = *queues_.try_emplace({address, channel}).first;
  entry.second.push_back(std::move(message));
  // Whichever timer of a stream expires first sends its oldest message.
  const auto timer = std::make_shared<asio::steady_timer>(loop_, Duration(delays_us_(random_)));
  timer->async_wait([this, timer, &entry](std::error_code) {
    auto& [stream, queue] = entry;
    Message oldest = std::move(queue.front());
    queue.pop_front();
    send_(stream.first, stream.second, std::move(oldest));
  });
}

}  // namespace throng
