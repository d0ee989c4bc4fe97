#include "compiler/roads/road_conditions.h"

#include <algorithm>
#include <utility>

#include "compiler/disjoint_sets.h"

namespace throng {

RoadNetwork RoadArrays::get_view() const {
  RoadNetwork network;
  visit_road_sections([](std::string_view, auto& view, const auto& array) { view = array; }, network, *this);
  return network;
}

ConditionBuilder::ConditionBuilder(const RoadLayout& layout, RoadArrays& arrays)
    : layout_(layout), graph_(layout.get_map().graph), arrays_(arrays) {
  std::map<uint32_t, std::vector<uint32_t>> inner_ways;
  DisjointSets node_sets(graph_.node_arcs.size());
  for (uint32_t way = 0; way < graph_.ways.size(); ++way) {
    const std::vector<JunctionZone>& zones = layout.get_zones().way_zones[way];
    if (zones.size() > 1) continue;
    inner_ways[zones[0].junction].push_back(way);
    const auto [start, end] = graph_.ways[way].nodes;
    if (node_sets.find_root(start) == node_sets.find_root(end)) inner_graphs_[zones[0].junction] = {};
    node_sets.unite_sets(start, end);
  }
  for (auto& [junction, inner] : inner_graphs_) {
    const auto number_node = [&nodes = inner.nodes](uint32_t node) {
      return nodes.emplace(node, nodes.size()).first->second;
    };
    std::vector<JunctionArc> arcs;
    for (const uint32_t way : inner_ways[junction]) {
      for (const uint32_t arc : {2 * way, 2 * way + 1}) {
        if (graph_.get_lane_count(arc) == 0) continue;
        std::vector<uint32_t> closables;
        append_closables(std::array{ArcSpan{arc, -1, graph_.ways[way].get_length_mm()}}, true, closables);
        arcs.push_back({number_node(graph_.get_start_node(arc)), number_node(graph_.get_end_node(arc)),
                        add_closables(std::move(closables))});
      }
    }
    inner.arcs = append_slice(arrays.junction_arcs, arcs);
  }
}

bool ConditionBuilder::is_inner_arc(const ArcSpan& span) const {
  return span.begin_mm == 0 && span.end_mm == graph_.get_way(span.arc).get_length_mm() &&
         graph_.get_lane_count(span.arc) > 0 && layout_.get_arc_streets(span.arc).empty();
}

void ConditionBuilder::append_closables(std::span<const ArcSpan> spans, bool has_first_road,
                                        std::vector<uint32_t>& closables) const {
  if (spans.empty()) return;
  const RoadClosables& roads = layout_.get_map().closables;
  if (has_first_road)
    closables.push_back(roads.find_road_closable(spans[0].arc, std::max(spans[0].begin_mm, 0)));
  roads.append_closables(spans, closables);
}

RoadSlice ConditionBuilder::add_closables(std::vector<uint32_t> closables) {
  std::ranges::sort(closables);
  closables.erase(std::ranges::unique(closables).begin(), closables.end());
  return append_slice(arrays_.closables, closables);
}

ClosableCondition ConditionBuilder::add_direct_condition(const PassedRoads& passed) {
  std::vector<uint32_t> closables = passed.closables;
  append_closables(passed.spans, passed.is_birth, closables);
  return {add_closables(std::move(closables))};
}

ClosableCondition ConditionBuilder::add_condition(const PassedRoads& passed) {
  ClosableCondition condition = add_direct_condition(passed);
  const auto is_inner = [&](const ArcSpan& span) { return is_inner_arc(span); };
  const auto first = std::ranges::find_if(passed.spans, is_inner);
  if (first == passed.spans.end()) return condition;
  const auto inner = inner_graphs_.find(layout_.get_zones().way_zones[first->arc / 2][0].junction);
  if (inner == inner_graphs_.end()) return condition;
  const auto last = std::find_if_not(first, passed.spans.end(), is_inner);
  std::vector<uint32_t> closables = passed.closables;
  append_closables({passed.spans.begin(), first}, passed.is_birth, closables);
  if (last != passed.spans.end())
    append_closables(std::array{ArcSpan{last->arc, -1, last->end_mm}}, true, closables);
  condition.detour = arrays_.detours.size();
  arrays_.detours.push_back({add_closables(std::move(closables)), inner->second.arcs,
                             inner->second.nodes.at(graph_.get_start_node(first->arc)),
                             inner->second.nodes.at(graph_.get_end_node(last[-1].arc))});
  return condition;
}

}  // namespace throng
