#include "world/road_routes.h"

#include <algorithm>
#include <functional>
#include <limits>
#include <queue>
#include <utility>

namespace throng {
namespace {

constexpr uint64_t kNoRoute = std::numeric_limits<uint64_t>::max();
/// How much slower than the fastest turn a turn to a parallel lane may be.
constexpr uint64_t kLaneToleranceMs = 4000;

/// An A* search with landmarks, backwards from a destination, for the time from the end of each link.
class RouteSearch {
 public:
  /// Without `target_times_ms`, the search has no direction.
  RouteSearch(const RoadNetwork& network, uint32_t destination, ClosedRoads closed_roads,
              const LandmarkTimes* target_times_ms)
      : network_(network),
        destination_(destination),
        closed_roads_(closed_roads),
        target_times_ms_(target_times_ms),
        costs_ms_(network.links.size(), kNoRoute) {
    const auto add_turn = [&](uint32_t turn) {
      relax_turn(turn, network.turns[turn].from_link, compute_arrival_cost_ms(turn));
    };
    for (const Arrival& arrival : network.get_arrivals(destination)) {
      if (arrival.turn != kNoIndex) {
        add_turn(arrival.turn);
      } else {
        for (const IncomingTurn& incoming : network.get_incoming_turns(arrival.link)) add_turn(incoming.turn);
      }
    }
  }

  /// Searches until the cost of `link` is final, and those of the links that a nearly as fast turn leads to.
  uint64_t settle_link(uint32_t link) {
    const uint64_t slack_ms = estimate_time_ms(link) + kLaneToleranceMs;
    while (!queue_.empty() &&
           (costs_ms_[link] == kNoRoute || queue_.top().first <= costs_ms_[link] + slack_ms)) {
      const auto [priority_ms, reached_link] = queue_.top();
      queue_.pop();
      const uint64_t cost_ms = costs_ms_[reached_link];
      if (priority_ms != cost_ms + estimate_time_ms(reached_link)) continue;
      for (const IncomingTurn& incoming : network_.get_incoming_turns(reached_link)) {
        relax_turn(incoming.turn, incoming.from_link, cost_ms + incoming.cost_ms);
      }
    }
    return costs_ms_[link];
  }

  /// `link` is settled.
  RouteChoice choose_turns(uint32_t link) const {
    if (costs_ms_[link] == kNoRoute) return {link, 0, 0};
    const uint32_t begin = network_.links[link].first_turn;
    const uint32_t end = begin + network_.links[link].turn_count;
    uint32_t best = begin;
    while (compute_cost_ms(best) != costs_ms_[link]) ++best;
    RouteChoice choice = {link, best - std::min(best - begin, 15U), 0};
    for (uint32_t turn = choice.first_turn; turn < std::min(end, choice.first_turn + 32); ++turn) {
      if (network_.turns[turn].carriageway == network_.turns[best].carriageway &&
          compute_cost_ms(turn) <= costs_ms_[link] + kLaneToleranceMs) {
        choice.turn_mask |= 1U << (turn - choice.first_turn);
      }
    }
    return choice;
  }

  /// The time to the destination when it is on `turn_index` or on the link after it; otherwise kNoRoute.
  uint64_t compute_arrival_cost_ms(uint32_t turn_index) const {
    const Turn& turn = network_.turns[turn_index];
    if (turn.to_link == kNoIndex) return turn.destination == destination_ ? turn.cost_ms : kNoRoute;
    const int32_t offset_mm = network_.find_arrival_offset_mm(destination_, turn.to_link);
    if (offset_mm < turn.entry_offset_mm) return kNoRoute;
    const Lane& lane = network_.links[turn.to_link].lane;
    return turn.cost_ms - lane.compute_travel_ms(lane.length_mm - offset_mm);
  }

 private:
  /// A consistent lower bound on the time from the target to `link`, whatever is closed.
  uint64_t estimate_time_ms(uint32_t link) const {
    if (target_times_ms_ == nullptr) return 0;
    const LandmarkTimes& times_ms = network_.landmark_times_ms[link];
    int32_t bound_ms = 0;
    for (size_t landmark = 0; landmark < times_ms.size(); ++landmark) {
      bound_ms = std::max(bound_ms, (*target_times_ms_)[landmark] - times_ms[landmark]);
    }
    return bound_ms;
  }

  void relax_turn(uint32_t turn, uint32_t from_link, uint64_t cost_ms) {
    if (cost_ms >= costs_ms_[from_link] || !is_turn_open(network_, turn, closed_roads_)) return;
    costs_ms_[from_link] = cost_ms;
    queue_.emplace(cost_ms + estimate_time_ms(from_link), from_link);
  }

  /// The time to the destination through `turn_index`; kNoRoute unless the turn reduces the remaining time.
  uint64_t compute_cost_ms(uint32_t turn_index) const {
    if (!is_turn_open(network_, turn_index, closed_roads_)) return kNoRoute;
    const Turn& turn = network_.turns[turn_index];
    const uint64_t arrival_cost_ms = compute_arrival_cost_ms(turn_index);
    if (arrival_cost_ms != kNoRoute || turn.to_link == kNoIndex) return arrival_cost_ms;
    const uint64_t remaining_ms = costs_ms_[turn.to_link];
    return remaining_ms < costs_ms_[turn.from_link] ? remaining_ms + turn.cost_ms : kNoRoute;
  }

  using QueueEntry = std::pair<uint64_t, uint32_t>;

  const RoadNetwork& network_;
  uint32_t destination_;
  ClosedRoads closed_roads_;
  const LandmarkTimes* target_times_ms_;
  std::vector<uint64_t> costs_ms_;
  std::priority_queue<QueueEntry, std::vector<QueueEntry>, std::greater<>> queue_;
};

/// The links in the order in which a depth-first search over open turns finishes them.
std::vector<uint32_t> list_links_in_postorder(const RoadNetwork& network, ClosedRoads closed_roads) {
  std::vector<uint32_t> order;
  std::vector<bool> is_visited(network.links.size());
  std::vector<std::pair<uint32_t, uint32_t>> stack;
  const auto visit_link = [&](uint32_t link) {
    if (link == kNoIndex || is_visited[link]) return;
    is_visited[link] = true;
    stack.emplace_back(link, 0);
  };
  for (uint32_t root = 0; root < network.links.size(); ++root) {
    visit_link(root);
    while (!stack.empty()) {
      auto& [link, visited_count] = stack.back();
      if (visited_count == network.links[link].turn_count) {
        order.push_back(link);
        stack.pop_back();
        continue;
      }
      const uint32_t turn = network.links[link].first_turn + visited_count++;
      if (is_turn_open(network, turn, closed_roads)) visit_link(network.turns[turn].to_link);
    }
  }
  return order;
}

}  // namespace

bool is_turn_open(const RoadNetwork& network, uint32_t turn, ClosedRoads closed_roads) {
  if (closed_roads.empty()) return true;
  return std::ranges::none_of(
      network.entered_roads.subspan(network.turns[turn].first_road, network.turns[turn].road_count),
      [&](uint32_t road) { return std::ranges::binary_search(closed_roads, road); });
}

std::vector<RouteChoice> find_routes(const RoadNetwork& network, uint32_t destination,
                                     ClosedRoads closed_roads, std::span<const uint32_t> start_links) {
  RouteSearch search(network, destination, closed_roads, &network.landmark_times_ms[start_links.back()]);
  std::vector<RouteChoice> choices;
  std::vector<bool> is_listed(network.links.size());
  std::vector<uint32_t> stack(start_links.begin(), start_links.end());
  while (!stack.empty()) {
    const uint32_t link = stack.back();
    stack.pop_back();
    if (is_listed[link]) continue;
    is_listed[link] = true;
    search.settle_link(link);
    const RouteChoice choice = choices.emplace_back(search.choose_turns(link));
    for (const uint32_t turn : choice.list_turns()) {
      if (search.compute_arrival_cost_ms(turn) == kNoRoute) {
        stack.push_back(network.turns[turn].to_link);
      }
    }
  }
  std::ranges::sort(choices, {}, &RouteChoice::link);
  return choices;
}

std::vector<int32_t> compute_travel_times_ms(const RoadNetwork& network, uint32_t destination) {
  RouteSearch search(network, destination, {}, nullptr);
  std::vector<int32_t> times_ms(network.links.size());
  for (uint32_t link = 0; link < times_ms.size(); ++link) {
    times_ms[link] = static_cast<int32_t>(std::min<uint64_t>(search.settle_link(link), 1 << 30));
  }
  return times_ms;
}

// Kosaraju's algorithm.
std::vector<uint32_t> find_link_components(const RoadNetwork& network, ClosedRoads closed_roads) {
  std::vector<uint32_t> order = list_links_in_postorder(network, closed_roads);
  std::ranges::reverse(order);
  std::vector<uint32_t> components(network.links.size(), kNoIndex);
  std::vector<bool> is_visited(network.links.size());
  std::vector<uint32_t> stack;
  for (const uint32_t root : order) {
    if (is_visited[root]) continue;
    // The root is labelled only when a cycle leads back to it.
    stack.push_back(root);
    while (!stack.empty()) {
      const uint32_t link = stack.back();
      stack.pop_back();
      for (const IncomingTurn& incoming : network.get_incoming_turns(link)) {
        if (is_visited[incoming.from_link] || !is_turn_open(network, incoming.turn, closed_roads)) continue;
        is_visited[incoming.from_link] = true;
        components[incoming.from_link] = root;
        stack.push_back(incoming.from_link);
      }
    }
    is_visited[root] = true;
  }
  return components;
}

}  // namespace throng
