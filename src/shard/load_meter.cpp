#include "shard/load_meter.h"

#include <algorithm>
#include <utility>

namespace throng {

TickLoad& TickLoad::operator+=(const TickLoad& other) {
  own_cost += other.own_cost;
  halo_cost += other.halo_cost;
  halo_pedestrian_count += other.halo_pedestrian_count;
  halo_traffic_count += other.halo_traffic_count;
  received_count += other.received_count;
  sender_count = std::max(sender_count, other.sender_count);
  return *this;
}

void LoadMeter::add_tick(Tick tick, const TickLoad& load, Tick round_ticks, bool starts_map) {
  completed_cost_ += load.own_cost + load.get_border_cost();
  // The samples of another range would distort the ratios to the node's entities.
  if (starts_map) samples_ = {};
  round_ticks_ = round_ticks;
  if (!starts_map) samples_[tick % kMaxRoundTicks] = {load, round_ticks};
}

void LoadMeter::complete_report(LoadReport& report) {
  report.completed_cost = std::exchange(completed_cost_, 0);
  // The last whole rounds.
  const auto sample_count =
      static_cast<Tick>(std::ranges::count(samples_, round_ticks_, &Sample::round_ticks));
  const Tick tick_count = sample_count / round_ticks_ * round_ticks_;
  if (tick_count > 0) {
    TickLoad sum;
    for (Tick age = 0; age < tick_count; ++age) sum += samples_[(report.tick - age) % kMaxRoundTicks].load;
    report.round_ticks = round_ticks_;
    report.received_ghost_count = sum.received_count / tick_count;
    report.halo_pedestrian_count = sum.halo_pedestrian_count / tick_count;
    report.halo_traffic_count = sum.halo_traffic_count / tick_count;
    report.peer_count = sum.sender_count;
    report.border_cost = sum.get_border_cost() / tick_count;
  }
}

}  // namespace throng
