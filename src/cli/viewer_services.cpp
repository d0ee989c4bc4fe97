#include "cli/viewer_services.h"

#include <nlohmann/json.hpp>

#include "query/closure_intervals.h"

namespace throng {
namespace {

using TickCounts = std::span<const ServiceHistory::TickCount>;

/// The sum of the `counts` after `start_tick`, up to `tick`.
uint64_t sum_tick_counts(TickCounts counts, int64_t start_tick, int64_t tick) {
  uint64_t sum = 0;
  for (auto entry = std::ranges::upper_bound(counts, start_tick, {},
                                             [](const auto& item) { return int64_t{item.tick}; });
       entry != counts.end() && entry->tick <= tick; ++entry)
    sum += entry->count;
  return sum;
}

/// `closures` are those of one service.
const ClosureInterval* find_closure(std::span<const ClosureInterval> closures, uint64_t tick) {
  const auto found = std::ranges::find_if(closures, [&](const ClosureInterval& closure) {
    return closure.first_tick <= tick && (tick < closure.end_tick || closure.end_tick == kNoTick);
  });
  return found == closures.end() ? nullptr : &*found;
}

/// The first arrival from `tick` on that no closure cancels; null if there is none.
nlohmann::json find_next_arrival(const Catalog::Service& train, Tick start_tick,
                                 std::span<const ClosureInterval> closures, uint64_t tick) {
  while (tick < kNoTick) {
    const uint64_t index = tick <= start_tick ? 0 : (tick - start_tick - 1) / train.headway_ticks + 1;
    const uint64_t arrival_tick = start_tick + index * train.headway_ticks;
    const ClosureInterval* closure = find_closure(closures, arrival_tick);
    if (closure == nullptr) return arrival_tick;
    tick = closure->end_tick;
  }
  return nullptr;
}

}  // namespace

nlohmann::json list_service_states(const EvacuationReport& report, const Catalog& catalog,
                                   const RunDefinition& definition, Tick tick) {
  nlohmann::json states = nlohmann::json::array();
  if (catalog.services.empty()) return states;
  const std::vector<ClosureInterval> all_closures = list_closure_intervals(catalog, definition, report);
  const std::vector<uint32_t> closable_shapes = list_closable_shapes(catalog);
  for (size_t index = 0; index < catalog.services.size(); ++index) {
    const Catalog::Service& service = catalog.services[index];
    const ServiceHistory& history = report.services.histories[index];
    std::vector<ClosureInterval> closures;
    std::ranges::copy_if(all_closures, std::back_inserter(closures), [&](const ClosureInterval& closure) {
      return closure.shape == closable_shapes.at(service.closable);
    });
    const bool is_closed = find_closure(closures, tick) != nullptr;
    // The step from each whole second counts who waits, and `report` has the steps before `tick`.
    const int64_t last_step_tick = std::max<int64_t>(int64_t{tick} - 1, 0);
    nlohmann::json& state = states.emplace_back(nlohmann::json{
        {"is_closed", is_closed},
        {"waiting_count",
         sum_tick_counts(history.waiting_counts, last_step_tick - kTicksPerSecond, last_step_tick)}});
    // A recovered run may lack its starts.
    if (service.kind != ServiceKind::kTrain || service.startable >= definition.start_ticks.size()) continue;
    const Tick start_tick = definition.start_ticks[service.startable];
    state["next_arrival_tick"] = find_next_arrival(service, start_tick, closures, uint64_t{tick} + 1);
    if (is_closed || tick < start_tick) continue;
    const Tick arrival_tick = tick - (tick - start_tick) % service.headway_ticks;
    if (tick - arrival_tick >= service.dwell_ticks) continue;
    state["train"] = {{"departure_tick", uint64_t{arrival_tick} + service.dwell_ticks},
                      {"load", sum_tick_counts(history.boardings, arrival_tick, tick)}};
  }
  return states;
}

}  // namespace throng
