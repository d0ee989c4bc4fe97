#include "routing/onward_routes.h"

#include <algorithm>
#include <utility>

namespace throng {
namespace {

/// The options that the straight distance selects, besides those on the cheapest routes.
constexpr size_t kMaxOptionCount = 16;
/// No more passages than this are tested for a route that comes back.
constexpr size_t kMaxTestedCount = 4 * kMaxOptionCount;
/// A route that re-enters a room within this distance of where it left comes straight back.
constexpr float kMaxReturnMm = 25000;

}  // namespace

bool is_return_passage(const RouteGraph& graph, uint32_t previous, uint32_t next) {
  const Passage& passage = graph.passages[previous];
  return next == passage.reverse ||
         (passage.source_room != passage.target_room &&
          graph.passages[next].target_room == passage.source_room &&
          measure_box_distance(passage.bounds, graph.passages[next].bounds) < kMaxReturnMm);
}

OnwardRoutes::OnwardRoutes(const FieldContext& context, const RouteQuery& query, const FieldArea& area,
                           std::shared_ptr<const OnwardRoutes> free_routes)
    : world_(context.world),
      query_(query),
      free_routes_(std::move(free_routes)),
      costs_(context, query, area, free_routes_ != nullptr ? &free_routes_->costs_ : nullptr),
      patch_options_(query.graph.patches.size()) {}

OnwardRoutes::Arrivals OnwardRoutes::list_arrivals() const {
  const RouteGraph& graph = query_.graph;
  Arrivals arrivals;
  for (const uint32_t anchor : list_destination_anchors(world_, query_)) {
    const uint32_t passage = graph.anchors[graph.anchors[anchor].twin].passage;
    if (passage != kNoIndex && !graph.is_barrier(passage))
      arrivals.emplace_back(graph.passages[passage].source_room, passage);
  }
  std::ranges::sort(arrivals);
  arrivals.erase(std::ranges::unique(arrivals).begin(), arrivals.end());
  return arrivals;
}

uint32_t OnwardRoutes::compute_delay(uint32_t anchor) const {
  if (free_routes_ == nullptr) return 0;
  return get_field().get_cost_beyond(anchor) - free_routes_->get_field().get_cost_beyond(anchor);
}

uint32_t OnwardRoutes::find_best_anchor(uint32_t passage) const {
  return std::ranges::min(query_.graph.get_passage_anchors(passage), {},
                          [&](uint32_t anchor) { return get_field().get_onward_cost(anchor); });
}

bool OnwardRoutes::is_returning(uint32_t anchor) const {
  if (get_field().is_turning_back(anchor)) return true;
  const uint32_t crossing = get_field().find_next_crossing(anchor);
  if (crossing == kNoIndex) return false;
  const RouteGraph& graph = query_.graph;
  return is_return_passage(graph, graph.anchors[anchor].passage, graph.anchors[crossing].passage);
}

std::vector<PassageOption> OnwardRoutes::list_options(uint32_t patch) const {
  const RouteGraph& graph = query_.graph;
  const Patch& record = graph.patches[patch];
  // Estimated costs with their passages.
  std::vector<std::pair<float, uint32_t>> ranking;
  const auto rank_passage = [&](uint32_t passage) {
    const uint32_t onward_cost = get_field().get_onward_cost(graph.get_passage_anchors(passage).front());
    if (onward_cost == kInfiniteCost) return;
    ranking.emplace_back(
        measure_box_distance(record.bounds, graph.passages[passage].bounds) +
            static_cast<float>(onward_cost + (query_.tolls.empty() ? 0 : query_.tolls[passage])),
        passage);
  };
  for (uint32_t passage = graph.room_offsets[record.room]; passage < graph.room_offsets[record.room + 1];
       ++passage)
    rank_passage(passage);
  const Arrivals& arrivals =
      *arrivals_.ensure_value([&] { return std::make_unique<Arrivals>(list_arrivals()); });
  for (const auto& arrival :
       std::ranges::equal_range(arrivals, record.room, {}, &Arrivals::value_type::first))
    rank_passage(arrival.second);
  const size_t tested_count = std::min(ranking.size(), kMaxTestedCount);
  std::ranges::partial_sort(ranking, ranking.begin() + tested_count);

  std::vector<PassageOption> options;
  const auto add_option = [&](uint32_t passage) {
    if (std::ranges::count(options, passage, &PassageOption::passage) != 0) return;
    const uint32_t anchor = find_best_anchor(passage);
    if (!is_returning(anchor))
      options.push_back({passage, get_field().get_onward_cost(anchor), compute_delay(anchor),
                         graph.passages[passage].bounds});
  };
  size_t rank = 0;
  for (; rank < tested_count && options.size() < kMaxOptionCount; ++rank) add_option(ranking[rank].second);
  if (rank == ranking.size()) return options;
  // Where walls make the straight distance misleading, the ranking can miss the cheapest route.
  for (const PortRoute& route : get_field().list_port_routes(patch)) {
    if (route.crossing != kNoIndex) add_option(graph.anchors[route.crossing].passage);
  }
  return options;
}

}  // namespace throng
