#include "protocol/coordinator/archive/load_budget.h"

namespace throng {
namespace {

constexpr Duration kBudgetUpdateInterval = std::chrono::milliseconds(5);
constexpr Tick kMaxLoadingTickCount = 150'000;
/// A longer history counts as this many ticks.
constexpr Tick kMaxReservedTickCount = 100'000;

}  // namespace

LoadBudget::LoadBudget(Environment& environment)
    : updates_(environment, kBudgetUpdateInterval, [this] { start_loads(); }) {}

LoadBudget::Reservation LoadBudget::reserve_ticks(Tick tick_count, std::function<void()> start_load) {
  Reservation reservation = std::make_shared<char>();
  loads_.push_back({reservation, std::min(tick_count, kMaxReservedTickCount), std::move(start_load)});
  updates_.request_call();
  return reservation;
}

void LoadBudget::start_loads() {
  std::erase_if(loads_, [](const Load& load) { return load.reservation.expired(); });
  size_t load_count = 0;
  Tick tick_count = 0;
  for (const Load& load : loads_) {
    if (load.start_load) continue;
    ++load_count;
    tick_count += load.tick_count;
  }
  for (Load& load : loads_) {
    if (!load.start_load || load.reservation.expired()) continue;
    if (load_count == kMaxLoadCount || tick_count + load.tick_count > kMaxLoadingTickCount) {
      updates_.request_call();
      continue;
    }
    ++load_count;
    tick_count += load.tick_count;
    std::exchange(load.start_load, nullptr)();
  }
}

}  // namespace throng
