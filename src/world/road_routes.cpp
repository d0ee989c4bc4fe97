#include "world/road_routes.h"

#include <algorithm>
#include <functional>
#include <queue>
#include <utility>

#include "world/random.h"

namespace throng {
namespace {

/// How much longer than the chosen route that along a parallel lane may take, without the queue on that lane.
constexpr uint32_t kLaneToleranceMs = 7000;
/// A driver misjudges a route by up to half of its delay, and at most by this.
constexpr uint32_t kMaxMisjudgementMs = 60'000;

/// The links in the order in which a depth-first search over open turns finishes them.
std::vector<uint32_t> list_links_in_postorder(const RoadNetwork& network, const RoadClosures& closures) {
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
      if (is_turn_open(network, turn, closures)) visit_link(network.turns[turn].to_link);
    }
  }
  return order;
}

}  // namespace

bool is_turn_open(const RoadNetwork& network, uint32_t turn, const RoadClosures& closures) {
  if (closures.is_blocked(network.turns[turn].from_link, INT32_MAX)) return false;
  if (closures.roads.empty()) return true;
  return std::ranges::none_of(
      network.entered_roads.subspan(network.turns[turn].first_road, network.turns[turn].road_count),
      [&](uint32_t road) { return std::ranges::binary_search(closures.roads, road); });
}

const Arrival* find_link_arrival(const RoadNetwork& network, uint32_t destination, uint32_t link,
                                 int32_t from_offset_mm, const RoadClosures& closures) {
  for (const Arrival& arrival : network.find_arrivals(destination, link)) {
    if (arrival.turn == kNoIndex && arrival.offset_mm >= from_offset_mm &&
        closures.is_exit_open(arrival.exit) && !closures.is_blocked(link, arrival.offset_mm))
      return &arrival;
  }
  return nullptr;
}

RouteCosts::Cost RouteCosts::Cost::add_leg(uint32_t free_ms, uint32_t leg_delay_ms) const {
  const uint64_t sum_ms = uint64_t{time_ms} + free_ms + leg_delay_ms;
  return {static_cast<uint32_t>(std::min<uint64_t>(sum_ms, kNoRouteMs - 1)), delay_ms + leg_delay_ms};
}

// Dijkstra's search, backwards from the arrivals.
RouteCosts::RouteCosts(const RoadNetwork& network, uint32_t destination, const RoadClosures& closures,
                       std::span<const uint32_t> turn_delays_ms)
    : network_(network),
      destination_(destination),
      closures_(closures),
      turn_delays_ms_(turn_delays_ms),
      costs_(network.links.size()) {
  std::priority_queue<uint64_t, std::vector<uint64_t>, std::greater<>> queue;
  const auto relax_turn = [&](uint32_t turn, uint32_t from_link, const Cost& cost) {
    if (cost.time_ms >= costs_[from_link].time_ms || !is_turn_open(network, turn, closures)) return;
    costs_[from_link] = cost;
    queue.push(uint64_t{cost.time_ms} << 32 | from_link);
  };
  const auto add_arrival_turn = [&](uint32_t turn) {
    relax_turn(turn, network.turns[turn].from_link, compute_arrival_cost(turn).value_or(Cost{}));
  };
  for (const Arrival& arrival : network.get_arrivals(destination)) {
    if (arrival.turn != kNoIndex) {
      add_arrival_turn(arrival.turn);
    } else {
      for (const IncomingTurn& incoming : network.get_incoming_turns(arrival.link))
        add_arrival_turn(incoming.turn);
    }
  }
  while (!queue.empty()) {
    const auto link = static_cast<uint32_t>(queue.top());
    const Cost cost = costs_[link];
    const bool is_current = queue.top() >> 32 == cost.time_ms;
    queue.pop();
    if (!is_current) continue;
    for (const IncomingTurn& incoming : network.get_incoming_turns(link))
      relax_turn(incoming.turn, incoming.from_link,
                 cost.add_leg(incoming.cost_ms, get_delay_ms(incoming.turn)));
  }
}

std::optional<RouteCosts::Cost> RouteCosts::compute_arrival_cost(uint32_t turn_index) const {
  const Turn& turn = network_.turns[turn_index];
  if (turn.to_link == kNoIndex) {
    const std::span<const Arrival> arrivals = network_.find_arrivals(destination_, turn.from_link);
    if (std::ranges::find(arrivals, turn_index, &Arrival::turn) == arrivals.end() ||
        !closures_.is_exit_open(turn.exit))
      return std::nullopt;
    return Cost{turn.cost_ms};
  }
  const Arrival* arrival =
      find_link_arrival(network_, destination_, turn.to_link, turn.entry_offset_mm, closures_);
  if (arrival == nullptr) return std::nullopt;
  const Lane& lane = network_.links[turn.to_link].lane;
  return Cost{0}.add_leg(turn.cost_ms - lane.compute_travel_ms(lane.length_mm - arrival->offset_mm),
                         int64_t{get_delay_ms(turn_index)} * arrival->offset_mm / lane.length_mm);
}

uint32_t RouteCosts::compute_time_ms(uint32_t turn_index) const {
  if (!is_turn_open(network_, turn_index, closures_)) return kNoRouteMs;
  if (const std::optional<Cost> cost = compute_arrival_cost(turn_index)) return cost->time_ms;
  const Turn& turn = network_.turns[turn_index];
  if (turn.to_link == kNoIndex || costs_[turn.to_link].time_ms == kNoRouteMs) return kNoRouteMs;
  return costs_[turn.to_link].add_leg(turn.cost_ms, get_delay_ms(turn_index)).time_ms;
}

RouteChoice RouteCosts::choose_turns(uint32_t link, uint64_t driver_bits) const {
  const Cost& cost = costs_[link];
  if (cost.time_ms == kNoRouteMs) return {link};
  const uint32_t begin = network_.links[link].first_turn;
  const uint32_t end = begin + network_.links[link].turn_count;
  const uint32_t max_error_ms = std::min(cost.delay_ms / 2, kMaxMisjudgementMs);
  // A route of such turns has no loop.
  const auto leads_closer = [&](uint32_t turn, uint64_t time_ms) {
    return time_ms == cost.time_ms ||
           time_ms < uint64_t{cost.time_ms} + network_.turns[turn].cost_ms + get_delay_ms(turn);
  };
  uint32_t best = kNoIndex;
  uint64_t best_judged_ms = UINT64_MAX;
  for (uint32_t index = begin; index < end; ++index) {
    const uint32_t time_ms = compute_time_ms(index);
    const Turn& turn = network_.turns[index];
    if (time_ms == kNoRouteMs || !leads_closer(index, time_ms)) continue;
    const uint64_t judged_ms =
        uint64_t{time_ms} + reduce_random_bits(mix_bits(driver_bits + turn.carriageway), max_error_ms + 1);
    if (judged_ms >= best_judged_ms) continue;
    best = index;
    best_judged_ms = judged_ms;
  }
  const Turn& best_turn = network_.turns[best];
  const uint32_t best_time_ms = compute_time_ms(best);
  RouteChoice choice = {link, best - std::min(best - begin, 15U)};
  for (uint32_t index = choice.first_turn; index < std::min(end, choice.first_turn + 32); ++index) {
    const Turn& turn = network_.turns[index];
    if (turn.carriageway != best_turn.carriageway) continue;
    const uint32_t time_ms = compute_time_ms(index);
    const bool is_tolerable = time_ms <= uint64_t{best_time_ms} + get_delay_ms(index) + kLaneToleranceMs;
    if (time_ms == kNoRouteMs || !is_tolerable || (cost.delay_ms == 0 && !leads_closer(index, time_ms)))
      continue;
    const uint32_t bit = 1U << (index - choice.first_turn);
    choice.turn_mask |= bit;
    if (time_ms <= uint64_t{best_time_ms} + kLaneChangePenaltyMs / 2) choice.fastest_mask |= bit;
  }
  return choice;
}

std::vector<uint32_t> RouteCosts::list_alternatives(const RouteChoice& choice, uint64_t max_extra_ms) const {
  constexpr int kCheckedTurnCount = 8;
  const uint32_t carriageway = network_.turns[choice.get_first_fastest()].carriageway;
  const auto is_returning = [&](uint32_t turn) {
    for (int count = 0; count < kCheckedTurnCount; ++count) {
      if (network_.turns[turn].carriageway == carriageway) return true;
      if (compute_arrival_cost(turn)) break;
      turn = choose_turns(network_.turns[turn].to_link, 0).get_first_fastest();
    }
    return false;
  };
  const Link& link = network_.links[choice.link];
  const uint64_t max_time_ms = std::min<uint64_t>(costs_[choice.link].time_ms + max_extra_ms, kNoRouteMs - 1);
  std::vector<uint32_t> turns;
  for (uint32_t turn = link.first_turn; turn < link.first_turn + link.turn_count; ++turn) {
    if (compute_time_ms(turn) <= max_time_ms && !is_returning(turn)) turns.push_back(turn);
  }
  std::ranges::stable_sort(turns, {}, [&](uint32_t turn) { return compute_time_ms(turn); });
  return turns;
}

std::vector<RouteChoice> RouteCosts::list_choices(std::span<const uint32_t> start_links) const {
  std::vector<RouteChoice> choices;
  std::vector<bool> is_listed(network_.links.size());
  std::vector<uint32_t> stack(start_links.begin(), start_links.end());
  while (!stack.empty()) {
    const uint32_t link = stack.back();
    stack.pop_back();
    if (is_listed[link]) continue;
    is_listed[link] = true;
    for (const uint32_t turn : choices.emplace_back(choose_turns(link, 0)).list_turns()) {
      if (!compute_arrival_cost(turn)) stack.push_back(network_.turns[turn].to_link);
    }
  }
  std::ranges::sort(choices, {}, &RouteChoice::link);
  return choices;
}

// Kosaraju's algorithm.
std::vector<uint32_t> find_link_components(const RoadNetwork& network, const RoadClosures& closures) {
  std::vector<uint32_t> order = list_links_in_postorder(network, closures);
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
        if (is_visited[incoming.from_link] || !is_turn_open(network, incoming.turn, closures)) continue;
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
