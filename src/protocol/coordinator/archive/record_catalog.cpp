#include "protocol/coordinator/archive/record_catalog.h"

#include <algorithm>

#include "storage/holder_order.h"

namespace throng {
namespace {

/// Bounds the time for which the event loop may wait for the history's lock.
constexpr Tick kMaxLockedTickCount = 4096;

}  // namespace

RecordCatalog::RecordCatalog(const std::map<NodeId, std::vector<RecordSpan>>& inventories) {
  for (const auto& [node, spans] : inventories) {
    for (const RecordSpan& span : spans) copies_.push_back({span, node});
  }
  std::ranges::sort(copies_);
}

std::span<const RecordCopy> RecordCatalog::find_copies(Generation generation, uint64_t region) const {
  return std::ranges::equal_range(copies_, std::pair(generation, region), {},
                                  [](const RecordCopy& copy) { return copy.span.get_chain_key(); });
}

std::vector<NodeId> RecordCatalog::find_holders(Generation generation, Tick tick,
                                                const RegionPlacement& region) const {
  std::vector<NodeId> holders;
  for (const RecordCopy& copy : find_copies(generation, region.key)) {
    if (copy.span.first_tick <= tick && tick <= copy.span.last_tick) holders.push_back(copy.node);
  }
  std::ranges::sort(holders);
  order_holders(holders, region);
  return holders;
}

bool RecordCatalog::has_tick(const History& history, Tick tick,
                             const std::function<bool(NodeId)>& filter) const {
  return std::ranges::all_of(history.get_layout(tick).regions, [&](const RegionPlacement& region) {
    return std::ranges::any_of(find_holders(history.get_generation(tick), tick, region),
                               [&](NodeId holder) { return !filter || filter(holder); });
  });
}

void visit_layout_ranges(const SharedHistory& history, Tick tick_count,
                         const std::function<void(const TickRange&, Generation, Layout&)>& visit,
                         Tick first_tick) {
  while (tick_count > first_tick) {
    TickRange range{tick_count - 1, tick_count - 1};
    Generation generation{};
    Layout layout = history.read_history([&](const History& locked) {
      generation = locked.get_generation(range.last_tick);
      return locked.get_layout(range.last_tick);
    });
    // Returns whether the range may extend further.
    const auto extend_range = [&](const History& locked) {
      for (Tick count = 0; count < kMaxLockedTickCount; ++count, --range.first_tick) {
        if (range.first_tick <= std::max(layout.first_tick, first_tick) ||
            locked.get_generation(range.first_tick - 1) != generation)
          return false;
      }
      return true;
    };
    for (bool is_open = true; is_open;) is_open = history.read_history(extend_range);
    visit(range, generation, layout);
    tick_count = range.first_tick;
  }
}

}  // namespace throng
