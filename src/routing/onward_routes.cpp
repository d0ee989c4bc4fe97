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

OnwardRoutes::OnwardRoutes(const World& world, const RouteQuery& query,
                           std::shared_ptr<const EntryCosts> free_costs)
    : graph_(query.graph),
      tolls_(query.tolls),
      free_costs_(std::move(free_costs)),
      tolled_costs_(tolls_.empty() ? EntryCosts() : solve_entry_costs(world, query)),
      field_(query, tolls_.empty() ? *free_costs_ : tolled_costs_),
      patch_options_(graph_.patches.size()) {
  for (const uint32_t anchor : list_destination_anchors(world, query)) {
    const uint32_t passage = graph_.anchors[graph_.anchors[anchor].twin].passage;
    if (passage != kNoIndex && !graph_.is_barrier(passage))
      arrivals_.emplace_back(graph_.passages[passage].source_room, passage);
  }
  std::ranges::sort(arrivals_);
  arrivals_.erase(std::ranges::unique(arrivals_).begin(), arrivals_.end());
}

uint32_t OnwardRoutes::compute_delay(uint32_t anchor) const {
  const uint32_t twin = graph_.anchors[anchor].twin;
  return tolls_.empty() ? 0 : tolled_costs_[twin] - (*free_costs_)[twin];
}

uint32_t OnwardRoutes::find_best_anchor(uint32_t passage) const {
  return std::ranges::min(graph_.get_passage_anchors(passage), {},
                          [&](uint32_t anchor) { return field_.get_onward_cost(anchor); });
}

bool OnwardRoutes::is_returning(uint32_t anchor) const {
  if (field_.is_turning_back(anchor)) return true;
  const uint32_t crossing = field_.find_next_crossing(anchor);
  if (crossing == kNoIndex) return false;
  const Passage& passage = graph_.passages[graph_.anchors[anchor].passage];
  const uint32_t next = graph_.anchors[crossing].passage;
  return next == passage.reverse ||
         (passage.source_room != passage.target_room &&
          graph_.passages[next].target_room == passage.source_room &&
          measure_box_distance(passage.bounds, graph_.passages[next].bounds) < kMaxReturnMm);
}

std::vector<PassageOption> OnwardRoutes::list_options(uint32_t patch) const {
  const Patch& record = graph_.patches[patch];
  // Estimated costs with their passages.
  std::vector<std::pair<float, uint32_t>> ranking;
  const auto rank_passage = [&](uint32_t passage) {
    const uint32_t onward_cost = field_.get_onward_cost(graph_.get_passage_anchors(passage).front());
    if (onward_cost == kInfiniteCost) return;
    ranking.emplace_back(measure_box_distance(record.bounds, graph_.passages[passage].bounds) +
                             static_cast<float>(onward_cost + (tolls_.empty() ? 0 : tolls_[passage])),
                         passage);
  };
  for (uint32_t passage = graph_.room_offsets[record.room]; passage < graph_.room_offsets[record.room + 1];
       ++passage)
    rank_passage(passage);
  for (const auto& arrival :
       std::ranges::equal_range(arrivals_, record.room, {}, &std::pair<uint32_t, uint32_t>::first))
    rank_passage(arrival.second);
  const size_t tested_count = std::min(ranking.size(), kMaxTestedCount);
  std::ranges::partial_sort(ranking, ranking.begin() + tested_count);

  std::vector<PassageOption> options;
  const auto add_option = [&](uint32_t passage) {
    if (std::ranges::count(options, passage, &PassageOption::passage) != 0) return;
    const uint32_t anchor = find_best_anchor(passage);
    if (!is_returning(anchor))
      options.push_back(
          {passage, field_.get_onward_cost(anchor), compute_delay(anchor), graph_.passages[passage].bounds});
  };
  size_t rank = 0;
  for (; rank < tested_count && options.size() < kMaxOptionCount; ++rank) add_option(ranking[rank].second);
  if (rank == ranking.size()) return options;
  // Where walls make the straight distance misleading, the ranking can miss the cheapest route.
  for (const PortRoute& route : field_.list_port_routes(patch)) {
    if (route.crossing != kNoIndex) add_option(graph_.anchors[route.crossing].passage);
  }
  return options;
}

}  // namespace throng
