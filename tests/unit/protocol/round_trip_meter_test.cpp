#include "protocol/common/round_trip_meter.h"

#include <gtest/gtest.h>

#include <map>

namespace throng {
namespace {

using namespace std::chrono_literals;

TEST(RoundTripMeterTest, OneLateMessageIsOneSample) {
  Time time = 1s;
  std::map<Address, RoundTripMeter> meters;
  const auto send_message = [&](const Address& sender, const Address& receiver, Duration delay) {
    wire::Envelope envelope;
    envelope.set_sender(sender);
    meters[sender].stamp_envelope(receiver, time, envelope);
    time += delay;
    meters[receiver].record_envelope(envelope, time);
  };
  send_message("node", "peer", 100ms);
  for (int index = 0; index < 10; ++index) send_message("peer", "node", 1ms);
  wire::Heartbeat heartbeat;
  meters["node"].report_samples(heartbeat);
  EXPECT_EQ(heartbeat.round_trip_count(), 1);
  EXPECT_EQ(Duration(heartbeat.round_trip_sum_us()), 101ms);
}

}  // namespace
}  // namespace throng
