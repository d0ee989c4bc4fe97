#include "routing/passage_capacity.h"

#include <algorithm>
#include <numeric>

namespace throng {
namespace {

/// How many passages ahead a narrow one is noticed.
constexpr int kMaxRoundCount = 20;
constexpr float kMinCapacity = 0.001F;

/// Whether `passage` leads into a zone or an open exit.
bool is_way_out(const World& world, const ClosureState& state, const Anchor& anchor) {
  const Mesh& mesh = world.get_mesh();
  const Edge& edge = mesh.edges[anchor.edge];
  return std::ranges::any_of(mesh.get_areas(edge.neighbor_cell), [&](uint32_t area) {
    const bool is_open = area >= world.get_closables().exit_count ||
                         !state.is_closed(world.get_closables().get_exit_closable(area));
    return is_open &&
           !std::ranges::binary_search(mesh.get_areas(mesh.edges[edge.twin_edge].neighbor_cell), area);
  });
}

}  // namespace

std::vector<float> compute_passage_capacities(const World& world, const RouteGraph& graph,
                                              const ClosureState& state, const ClosedDoors& closed_doors) {
  const size_t room_count = graph.room_offsets.size() - 1;
  std::vector<float> capacities(graph.passages.size());
  // By room: the capacity of its passages into exits and zones.
  std::vector<float> final_capacities(room_count);
  // The open barriers that lead only into another room, in the order of their source rooms.
  std::vector<uint32_t> links;
  // By room: the index of its first link.
  std::vector<uint32_t> link_offsets(room_count + 1);
  for (uint32_t index = 0; index < graph.passages.size(); ++index) {
    const Passage& passage = graph.passages[index];
    const Anchor& anchor = graph.anchors[graph.get_passage_anchors(index).front()];
    const bool is_behind_door = std::ranges::all_of(graph.get_passage_anchors(index), [&](uint32_t other) {
      return closed_doors.is_cut_off(graph.anchors[other].twin);
    });
    if (anchor.squeeze_gap_mm == 0 || is_behind_door || state.is_closed(anchor.connector_closable)) continue;
    capacities[index] = passage.capacity;
    if (is_way_out(world, state, anchor)) {
      final_capacities[passage.source_room] += passage.capacity;
    } else if (passage.source_room != passage.target_room) {
      links.push_back(index);
      ++link_offsets[passage.source_room + 1];
    }
  }
  std::partial_sum(link_offsets.begin(), link_offsets.end(), link_offsets.begin());
  const auto get_rooms = [&](uint32_t link) {
    return std::pair(graph.passages[link].source_room, graph.passages[link].target_room);
  };
  // By link. The barriers of a room are ordered by their target rooms.
  std::vector<std::span<const uint32_t>> ways_back;
  for (const uint32_t link : links) {
    const auto [source_room, target_room] = get_rooms(link);
    const auto room_links =
        std::span(links).first(link_offsets[target_room + 1]).subspan(link_offsets[target_room]);
    ways_back.emplace_back(
        std::ranges::equal_range(room_links, std::pair(target_room, source_room), {}, get_rooms));
  }
  for (int round = 0; round < kMaxRoundCount; ++round) {
    const std::vector<float> previous = capacities;
    // In double precision, so that subtracting all of a room's ways out leaves less than kMinCapacity.
    std::vector<double> room_capacities(final_capacities.begin(), final_capacities.end());
    for (const uint32_t link : links) room_capacities[get_rooms(link).first] += previous[link];
    for (size_t index = 0; index < links.size(); ++index) {
      const uint32_t link = links[index];
      double onward_capacity = room_capacities[get_rooms(link).second];
      for (const uint32_t way_back : ways_back[index]) onward_capacity -= previous[way_back];
      capacities[link] = std::min(capacities[link], static_cast<float>(onward_capacity));
    }
    if (capacities == previous) break;
  }
  // Somebody can still head for a passage that is closed or leads into a dead end.
  for (uint32_t index = 0; index < capacities.size(); ++index) {
    if (capacities[index] < kMinCapacity)
      capacities[index] = std::max(graph.passages[index].capacity, kMinCapacity);
  }
  return capacities;
}

}  // namespace throng
