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
  compute_max_last_ticks();
}

RecordCatalog::RecordCatalog(const RecordCatalog& earlier, Tick first_tick, const RecordCatalog& later) {
  copies_.reserve(earlier.copies_.size() + later.copies_.size());
  const auto get_start = [](const RecordCopy& copy) {
    return std::pair(copy.span.get_chain_key(), copy.span.first_tick);
  };
  auto next = later.copies_.begin();
  for (RecordCopy copy : earlier.copies_) {
    if (copy.span.first_tick >= first_tick) continue;
    bool is_superseded = false;
    for (; next != later.copies_.end() && get_start(*next) < get_start(copy); ++next)
      copies_.push_back(*next);
    for (auto other = next; other != later.copies_.end() && get_start(*other) == get_start(copy); ++other)
      is_superseded |= other->node == copy.node;
    copy.span.last_tick = std::min(copy.span.last_tick, first_tick - 1);
    if (!is_superseded) copies_.push_back(copy);
  }
  copies_.insert(copies_.end(), next, later.copies_.end());
  compute_max_last_ticks();
}

void RecordCatalog::compute_max_last_ticks() {
  for (const RecordCopy* previous = nullptr; RecordCopy & copy : copies_) {
    const bool is_same_chain =
        previous != nullptr && previous->span.get_chain_key() == copy.span.get_chain_key();
    copy.max_last_tick = std::max(copy.span.last_tick, is_same_chain ? previous->max_last_tick : 0);
    previous = &copy;
  }
}

std::span<const RecordCopy> RecordCatalog::find_copies(Generation generation, uint64_t region) const {
  return std::ranges::equal_range(copies_, std::pair(generation, region), {},
                                  [](const RecordCopy& copy) { return copy.span.get_chain_key(); });
}

std::span<const RecordCopy> RecordCatalog::find_near_copies(const RecordSpan& span) const {
  const auto first = std::ranges::lower_bound(
      copies_, std::tuple(span.generation, span.region, span.first_tick), {}, [](const RecordCopy& copy) {
        return std::tuple(copy.span.generation, copy.span.region, copy.max_last_tick);
      });
  return {first, std::find_if(first, copies_.end(), [&](const RecordCopy& copy) {
            return copy.span.get_chain_key() != span.get_chain_key() || copy.span.first_tick > span.last_tick;
          })};
}

std::vector<NodeId> RecordCatalog::find_holders(Generation generation, Tick tick,
                                                const RegionPlacement& region) const {
  std::vector<NodeId> holders;
  for (const RecordCopy& copy : find_near_copies({generation, region.key, tick, tick})) {
    if (copy.span.first_tick <= tick && tick <= copy.span.last_tick) holders.push_back(copy.node);
  }
  std::ranges::sort(holders);
  holders.erase(std::ranges::unique(holders).begin(), holders.end());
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
