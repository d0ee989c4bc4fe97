#pragma once

#include <array>

#include "partition/load_report.h"

namespace throng {

/// What one node computed and received in one tick.
struct TickLoad {
  uint64_t own_cost = 0;
  uint64_t halo_cost = 0;
  /// The stepped entities of the halo.
  uint64_t halo_pedestrian_count = 0;
  uint64_t halo_traffic_count = 0;
  uint64_t received_count = 0;
  uint32_t sender_count = 0;

  uint64_t get_border_cost() const { return halo_cost + kReceivedEntityCost * received_count; }
  /// Keeps the greater sender count.
  TickLoad& operator+=(const TickLoad& other);
};

/// Averages a node's load over the period of the rounds and the traffic's decisions.
class LoadMeter {
 public:
  /// The first tick of a map also moves regions, so only its cost counts.
  void add_tick(Tick tick, const TickLoad& load, Tick round_ticks, bool starts_map);

  /// `report` has its tick.
  void complete_report(LoadReport& report);

 private:
  struct Sample {
    TickLoad load;
    /// Zero without a sample.
    Tick round_ticks = 0;
  };

  /// By the tick's remainder.
  std::array<Sample, kMaxRoundTicks> samples_;
  Tick round_ticks_ = 1;
  /// Since the previous report.
  uint64_t completed_cost_ = 0;
};

}  // namespace throng
