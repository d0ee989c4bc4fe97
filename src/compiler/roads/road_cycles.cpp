#include "compiler/roads/road_cycles.h"

#include <functional>
#include <queue>
#include <unordered_set>
#include <utility>

namespace throng {
namespace {

/// Longer cycles hold so many vehicles that they rarely fill.
constexpr size_t kMaxSearchedLinkCount = 256;

/// The turn that closes the fastest cycle of used turns through `start_link`, or kNoIndex.
uint32_t find_cycle_turn(const RoadNetwork& network, const std::vector<bool>& is_used, uint32_t start_link) {
  using Entry = std::pair<uint64_t, uint32_t>;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
  std::unordered_set<uint32_t> visited_links;
  const auto visit_link = [&](uint32_t link_index, uint64_t cost_ms) {
    if (link_index == kNoIndex || !visited_links.insert(link_index).second) return;
    const Link& link = network.links[link_index];
    for (uint32_t turn = link.first_turn; turn < link.first_turn + link.turn_count; ++turn) {
      if (is_used[turn]) queue.emplace(cost_ms + network.turns[turn].cost_ms, turn);
    }
  };
  visit_link(start_link, 0);
  while (!queue.empty() && visited_links.size() < kMaxSearchedLinkCount) {
    const auto [cost_ms, turn] = queue.top();
    queue.pop();
    if (network.turns[turn].to_link == start_link) return turn;
    visit_link(network.turns[turn].to_link, cost_ms);
  }
  return kNoIndex;
}

}  // namespace

void mark_cycle_entries(ThreadPool& pool, RoadArrays& arrays) {
  const RoadNetwork network = arrays.get_view();
  std::vector<bool> is_used(network.turns.size());
  for (const RouteChoice& choice : network.route_choices) {
    for (const uint32_t turn : choice.list_turns()) is_used[turn] = true;
  }
  std::vector<uint32_t> cycle_turns(network.links.size());
  pool.run_loop(cycle_turns.size(),
                [&](size_t link, size_t) { cycle_turns[link] = find_cycle_turn(network, is_used, link); });
  for (Turn& turn : arrays.turns) {
    const uint32_t cycle_turn = turn.to_link == kNoIndex ? kNoIndex : cycle_turns[turn.to_link];
    turn.enters_cycle =
        cycle_turn != kNoIndex && turn.from_link != network.turns[cycle_turn].from_link ? 1 : 0;
  }
}

}  // namespace throng
