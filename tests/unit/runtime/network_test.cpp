#include "runtime/transport/network.h"

#include <gtest/gtest.h>

#include <optional>
#include <set>
#include <thread>
#include <vector>

namespace throng {
namespace {

TEST(NetworkTest, ReservesDistinctPortsBelowTheEphemeralRange) {
  std::vector<BoundSocket> sockets;
  std::set<uint16_t> ports;
  // Among this many random ports, some would be equal.
  for (int index = 0; index < 500; ++index) {
    sockets.push_back(reserve_loopback_port(0));
    // Twice as many descriptors would approach the usual limit of 1,024.
    sockets.back().reservation_lock.reset();
    ports.insert(sockets.back().endpoint.port);
  }
  EXPECT_EQ(ports.size(), sockets.size());
  EXPECT_LT(*ports.rbegin(), 32'768);
  EXPECT_NO_THROW(open_listener(sockets.front().endpoint, {}));
}

TEST(NetworkTest, RefusesASecondReservationOfAPortUntilTheFirstEnds) {
  std::optional<BoundSocket> reservation = reserve_loopback_port(0);
  const Endpoint endpoint = reservation->endpoint;
  EXPECT_THROW(reserve_loopback_port(endpoint.port), std::system_error);
  // The bound socket keeps other processes from choosing the port meanwhile.
  const FileDescriptor socket = std::move(reservation->descriptor);
  reservation.reset();
  EXPECT_NO_THROW(reserve_loopback_port(endpoint.port));
}

TEST(NetworkTest, SpellsEachIpv6AddressInOneWay) {
  EXPECT_EQ(format_endpoint(parse_endpoint("[FD00:0:0::00A]:7400")), "[fd00::a]:7400");
  EXPECT_EQ(parse_host("[fd00::a]"), "fd00::a");
  EXPECT_TRUE(is_loopback_host(parse_host("0:0:0:0:0:0:0:1")));
}

TEST(NetworkTest, WaitsForThePortOfAnEndingProcess) {
  const BoundSocket reservation = reserve_loopback_port(0);
  std::optional<BoundSocket> predecessor = open_listener(reservation.endpoint, {});
  EXPECT_THROW(open_listener(reservation.endpoint, {}), std::system_error);
  const std::jthread closer([&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
    predecessor.reset();
  });
  EXPECT_NO_THROW(open_listener(reservation.endpoint, {}));
}

}  // namespace
}  // namespace throng
