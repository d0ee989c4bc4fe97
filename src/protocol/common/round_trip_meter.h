#pragma once

#include <algorithm>
#include <unordered_map>
#include <utility>

#include "proto/protocol.pb.h"
#include "protocol/environment.h"

namespace throng {

/// Measures round-trip times with the messages that processes exchange anyway. An envelope carries its
/// sender's clock, and the last clock of its receiver, advanced by the time since that arrived. A clock is
/// echoed only once, so that one late message is one sample.
class RoundTripMeter {
 public:
  void stamp_envelope(const Address& receiver, Time now, wire::Envelope& envelope) {
    envelope.set_sender_clock_us(now.count());
    if (const auto offset = clock_offsets_.extract(receiver))
      envelope.set_receiver_clock_us((now + offset.mapped()).count());
  }

  void record_envelope(const wire::Envelope& envelope, Time now) {
    if (!envelope.has_sender_clock_us()) return;
    clock_offsets_[envelope.sender()] = parse_clock(envelope.sender_clock_us()) - now;
    if (const std::optional<Duration> round_trip_time = measure_round_trip(envelope, now)) {
      sum_ += *round_trip_time;
      ++sample_count_;
    }
  }

  /// Absent unless `envelope` echoes a clock.
  static std::optional<Duration> measure_round_trip(const wire::Envelope& envelope, Time now) {
    if (!envelope.has_receiver_clock_us()) return std::nullopt;
    return std::clamp(now - parse_clock(envelope.receiver_clock_us()), Duration(), kMaxSample);
  }

  /// Moves the samples since the previous call to `heartbeat`.
  void report_samples(wire::Heartbeat& heartbeat) {
    heartbeat.set_round_trip_sum_us(std::exchange(sum_, {}).count());
    heartbeat.set_round_trip_count(std::exchange(sample_count_, 0));
  }

 private:
  /// Bounds the weight of a pause or of a restarted clock.
  static constexpr Duration kMaxSample = std::chrono::milliseconds(500);

  /// Leaves room for sums and differences.
  static Time parse_clock(int64_t clock_us) { return Time(std::clamp<int64_t>(clock_us, 0, INT64_MAX / 4)); }

  std::unordered_map<Address, Duration> clock_offsets_;
  Duration sum_{};
  uint32_t sample_count_ = 0;
};

}  // namespace throng
