#include "runtime/transport/transport.h"

#include <gtest/gtest.h>

#include <asio/ip/tcp.hpp>
#include <asio/write.hpp>
#include <deque>
#include <numeric>

#include "runtime/process.h"
#include "support/temporary_directory.h"

namespace throng {
namespace {

struct Peer final : Machine {
  Peer(asio::io_context& loop, const std::optional<Credentials>& credentials)
      : transport(loop, {"127.0.0.1", 0}, credentials),
        address(format_endpoint({"127.0.0.1", transport.get_port()})) {
    transport.start_delivery(*this);
  }
  void handle_message(Message message) override {
    messages.push_back(std::move(message));
    if (resets_streams) transport.reset_incoming_stream();
  }
  void handle_connection_loss(const Address& lost_address) override {
    lost_addresses.push_back(lost_address);
  }

  Transport transport;
  Address address;
  std::vector<Message> messages;
  std::vector<Address> lost_addresses;
  bool resets_streams = false;
};

bool run_until(asio::io_context& loop, const std::function<bool()>& condition) {
  const Clock::time_point deadline = Clock::now() + std::chrono::seconds(30);
  while (!condition() && Clock::now() < deadline) loop.run_one_for(std::chrono::milliseconds(10));
  return condition();
}

Bytes make_bytes(size_t size, uint8_t first_value) {
  Bytes bytes(size);
  std::iota(bytes.begin(), bytes.end(), first_value);
  return bytes;
}

Credentials make_credentials(const std::filesystem::path& directory, const std::string& kind = "member") {
  if (!std::filesystem::exists(directory)) create_credentials(directory, {});
  return find_credentials(directory / kind).value();
}

class TransportDeliveryTest : public testing::TestWithParam<bool> {};

TEST_P(TransportDeliveryTest, DeliversMessagesOfAllSizesInOrder) {
  const TemporaryDirectory directory;
  std::optional<Credentials> credentials;
  if (GetParam()) credentials = make_credentials(directory.get_path() / "credentials");
  asio::io_context loop;
  Peer sender(loop, credentials);
  Peer receiver(loop, credentials);
  constexpr std::array<size_t, 7> kSizes = {0, 1, 7, 16'383, 16'384, 70'000, 3'000'000};
  std::vector<Message> expected;
  for (const size_t envelope_size : kSizes) {
    for (const size_t payload_size : kSizes) {
      const auto value = static_cast<uint8_t>(expected.size());
      expected.push_back(
          {make_bytes(envelope_size, value), std::make_shared<Bytes>(make_bytes(payload_size, value + 1))});
      sender.transport.send_message(receiver.address, Channel::kBulk, expected.back());
    }
    loop.poll();
  }
  ASSERT_TRUE(run_until(loop, [&] { return receiver.messages.size() == expected.size(); }));
  for (size_t index = 0; index < expected.size(); ++index) {
    const Message& message = receiver.messages[index];
    EXPECT_TRUE(message.envelope == expected[index].envelope) << index;
    EXPECT_TRUE((message.payload ? *message.payload : Bytes()) == *expected[index].payload) << index;
  }
  EXPECT_TRUE(sender.lost_addresses.empty());
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutTls, TransportDeliveryTest, testing::Bool());

TEST(TransportTest, ReportsARefusedConnectionOnceAndAfterTheCall) {
  asio::io_context loop;
  Peer sender(loop, std::nullopt);
  const BoundSocket closed_port = reserve_loopback_port(0);
  const Address address = format_endpoint(closed_port.endpoint);
  for (int count = 0; count < 3; ++count) sender.transport.send_message(address, Channel::kControl, {{1}});
  EXPECT_TRUE(sender.lost_addresses.empty());
  ASSERT_TRUE(run_until(loop, [&] { return !sender.lost_addresses.empty(); }));
  loop.poll();
  EXPECT_EQ(sender.lost_addresses, std::vector{address});
}

TEST(TransportTest, ReportsTheLossOfAnIdleStream) {
  asio::io_context loop;
  Peer sender(loop, std::nullopt);
  asio::ip::tcp::acceptor acceptor(loop, {asio::ip::address_v4::loopback(), 0});
  acceptor.async_accept([](std::error_code, asio::ip::tcp::socket socket) { socket.close(); });
  sender.transport.open_stream(format_endpoint({"127.0.0.1", acceptor.local_endpoint().port()}),
                               Channel::kControl);
  EXPECT_TRUE(run_until(loop, [&] { return !sender.lost_addresses.empty(); }));
}

TEST(TransportTest, ReportsAStreamThatItsReceiverResets) {
  asio::io_context loop;
  Peer sender(loop, std::nullopt);
  Peer receiver(loop, std::nullopt);
  receiver.resets_streams = true;
  for (int count = 0; count < 2; ++count)
    sender.transport.send_message(receiver.address, Channel::kControl, {{1}});
  EXPECT_TRUE(run_until(loop, [&] { return !sender.lost_addresses.empty(); }));
  EXPECT_EQ(receiver.messages.size(), 1);
}

TEST(TransportTest, SenderStaysInTheAcceptQueueOfABusyReceiver) {
  const TemporaryDirectory directory;
  const Credentials credentials = make_credentials(directory.get_path() / "credentials");
  asio::io_context sender_loop;
  asio::io_context receiver_loop;
  Peer sender(sender_loop, credentials);
  Peer receiver(receiver_loop, credentials);
  sender.transport.send_message(receiver.address, Channel::kControl, {{1}});
  // Beyond the timeout for connecting.
  sender_loop.run_for(std::chrono::seconds(9));
  EXPECT_TRUE(sender.lost_addresses.empty());
  EXPECT_TRUE(run_until(sender_loop, [&] {
    receiver_loop.poll();
    return !receiver.messages.empty();
  }));
}

TEST(TransportTest, ClosingStreamsDropsTheirMessagesWithoutALoss) {
  asio::io_context loop;
  Peer sender(loop, std::nullopt);
  Peer receiver(loop, std::nullopt);
  sender.transport.send_message(receiver.address, Channel::kControl, {{1}});
  sender.transport.close_streams(receiver.address);
  sender.transport.send_message(receiver.address, Channel::kControl, {{2}});
  ASSERT_TRUE(run_until(loop, [&] { return !receiver.messages.empty(); }));
  EXPECT_EQ(receiver.messages[0].envelope, Bytes{2});
  EXPECT_TRUE(sender.lost_addresses.empty());
}

TEST(TransportTest, RefusesSendersWithoutMemberCredentials) {
  const TemporaryDirectory directory;
  const auto own = directory.get_path() / "own";
  asio::io_context loop;
  Peer receiver(loop, make_credentials(own));
  Credentials foreign = make_credentials(directory.get_path() / "foreign");
  foreign.member_authority = make_credentials(own).member_authority;
  std::deque<Peer> senders;
  for (const auto& credentials : {std::optional(foreign), std::optional(make_credentials(own, "client")),
                                  std::optional<Credentials>()}) {
    Peer& sender = senders.emplace_back(loop, credentials);
    sender.transport.send_message(receiver.address, Channel::kControl, {{1}});
    EXPECT_TRUE(run_until(loop, [&] { return !sender.lost_addresses.empty(); }));
  }
  EXPECT_TRUE(receiver.messages.empty());
}

TEST(TransportTest, ClosesStreamsWithAnotherProtocolOrAnOversizedMessage) {
  using namespace std::string_literals;
  asio::io_context loop;
  Peer receiver(loop, std::nullopt);
  for (const std::string& text :
       {"POST / HTTP/1.1\r\n\r\n"s, "THRONG\0\1\xff\xff\xff\xff\xff\xff\xff\xff"s}) {
    asio::ip::tcp::socket socket(loop);
    socket.connect({asio::ip::address_v4::loopback(), receiver.transport.get_port()});
    asio::write(socket, asio::buffer(text));
    bool is_closed = false;
    socket.async_wait(asio::socket_base::wait_read, [&](std::error_code) { is_closed = true; });
    ASSERT_TRUE(run_until(loop, [&] { return is_closed; }));
  }
  EXPECT_TRUE(receiver.messages.empty());
}

TEST(TransportTest, RequiresCredentialsOffLoopback) {
  asio::io_context loop;
  EXPECT_THROW(Transport(loop, {"0.0.0.0", 0}, std::nullopt), InputError);
}

TEST(EndpointTest, ParsesAndFormats) {
  for (const char* text : {"example.org:80", "127.0.0.1:0", "[::1]:65535"}) {
    EXPECT_EQ(format_endpoint(parse_endpoint(text)), text);
  }
  for (const char* text : {"", "host", ":80", "host:", "host:65536", "host:-1", "host:80/"}) {
    EXPECT_THROW(parse_endpoint(text), InputError) << text;
  }
}

}  // namespace
}  // namespace throng
