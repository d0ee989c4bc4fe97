#include "routing/sidewalk_search.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <utility>

namespace throng {
namespace {

/// A walk ends once it has cost this much.
constexpr float kHorizonCost = 60000;
/// The weight of the route beyond a walk. With the horizon, it makes a detour of up to 40 m worth staying on
/// the sidewalks.
constexpr float kRemainderWeight = 3;
/// The cost of crossing kFullCrossingMm of a carriageway or more, away from a crossing.
constexpr float kUnmarkedCrossingCost = 24000;
constexpr float kFullCrossingMm = 7000;
/// A walker within this distance of a crossing, or of another link, is on it.
constexpr float kCrossingHalfWidthMm = 2000;
constexpr float kLinkHalfWidthMm = 700;
/// A walk keeps this far from a closed door.
constexpr int32_t kClosedDoorClearanceMm = 400;
/// A walker this near a node has reached it.
constexpr float kNodeReachedMm = 500;
constexpr size_t kMaxLabelCount = 96;
constexpr float kNoWalkCost = std::numeric_limits<float>::infinity();

/// An A* search, whose estimate is the cost of the route from a node.
class SidewalkSearch {
 public:
  SidewalkSearch(RouteView& view, const RouteTarget& target, const Walker& walker,
                 const NearbyCarriageways& carriageways)
      : view_(view),
        graph_(view.get_sidewalks()),
        target_(target),
        walker_(walker),
        carriageways_(carriageways),
        has_closed_doors_(view.get_state() != ClosureState{}),
        level_(view.get_mesh().cells[walker.cell].surface) {}

  std::optional<SidewalkStep> find_step() {
    add_start_labels();
    if (label_count_ == 0) return std::nullopt;
    const uint32_t route_cost = view_.find_start(target_, walker_.cell, walker_.position).second.cost;
    float best_value = kRemainderWeight * static_cast<float>(route_cost);
    const Label* best = nullptr;
    while (Label* label = pop_label()) {
      const float total = label->cost + label->remainder;
      // No continuation of a walk has a lower value.
      if (compute_value(total, 0) >= best_value) break;
      if (label->parent == nullptr && !confirm_start(*label)) continue;
      label->is_closed = true;
      if (const float value = compute_value(label->cost, label->remainder); value < best_value) {
        best_value = value;
        best = label;
      }
      if (label->cost >= kHorizonCost || label->remainder == 0) break;
      expand_label(*label);
    }
    return describe_first_step(best);
  }

 private:
  /// Not initialised by default, since most of `labels_` stays unused.
  struct Label {
    const SidewalkNode* node;
    /// Null if the walker heads straight for the node.
    const Label* parent;
    /// Of the walk to the node, and of the route from there.
    float cost;
    float remainder;
    /// Whether the link from `parent` is a crossing.
    bool is_crossing;
    /// Without a parent: whether `cost` includes the carriageways on the way.
    bool is_confirmed;
    bool is_closed;
  };

  static float compute_value(float cost, float remainder) {
    return std::min(cost, kHorizonCost) +
           kRemainderWeight * (std::max(cost - kHorizonCost, 0.0F) + remainder);
  }

  /// Every search reads about 17 nodes, and walkers follow each other, so the costs are cached.
  uint32_t find_route_cost(const SidewalkNode& node) {
    if (const uint32_t patch = view_.get_graph().cell_slots[node.cell].patch; patch != last_patch_) {
      last_patch_ = patch;
      last_routes_ = &view_.get_routes(target_, patch);
    }
    const auto index = static_cast<uint32_t>(&node - graph_.nodes.get_items().data());
    const uint64_t tag = uint64_t{index + 1} << 32;
    std::atomic<uint64_t>& entry = last_routes_->get_sidewalk_cost_entry(index);
    if (const uint64_t cost = entry.load(std::memory_order_relaxed) ^ tag; cost <= UINT32_MAX) return cost;
    const CellRoutes::Start start = view_.get_cell_routes(target_, node.cell).find_start(node.position);
    // Such a route starts in another cell, so it depends on more than the routes of this patch.
    if (start.window == kNoIndex) return view_.find_start(target_, node.cell, node.position).second.cost;
    entry.store(tag | start.cost, std::memory_order_relaxed);
    return start.cost;
  }

  /// The cost of the route from `node`, which is entered from `from`.
  float compute_remainder(const Point2& from, const SidewalkNode& node) {
    if (target_.kind == RouteTarget::Kind::kPassage) {
      const Passage& passage = view_.get_graph().passages[target_.index];
      const uint32_t room = view_.get_graph().get_cell_patch(node.cell).room;
      // The routes to a passage exist only in its room.
      if (room != passage.source_room) {
        return room == passage.target_room && make_segment_box(from, node.position).intersects(passage.bounds)
                   ? 0
                   : kNoWalkCost;
      }
    } else if (view_.get_mesh().cells[node.cell].area_set != 0 &&
               is_in_destination(view_, target_, node.cell, node.position)) {
      return 0;
    }
    const uint32_t cost = find_route_cost(node);
    return cost == kInfiniteCost ? kNoWalkCost : static_cast<float>(cost);
  }

  void add_start_labels() {
    const Point2& position = walker_.position;
    // The nearest nodes get up to half of the labels.
    std::array<std::pair<float, const SidewalkNode*>, 4 * kMaxLabelCount> nodes;
    size_t count = 0;
    graph_.nodes.visit_items(
        level_, Box2{position, position}.get_grown(kSidewalkStartRangeMm), [&](const SidewalkNode& node) {
          __builtin_prefetch(&view_.get_mesh().cells[node.cell]);
          __builtin_prefetch(&view_.get_graph().cell_slots[node.cell]);
          __builtin_prefetch(graph_.get_links(node).data());
          if (count < nodes.size())
            nodes[count++] = {compute_length(compute_offset(position, node.position)), &node};
        });
    std::sort(nodes.begin(), nodes.begin() + count);
    for (const auto& [distance_mm, node] : std::span(nodes).first(std::min(count, kMaxLabelCount / 2)))
      labels_[label_count_++] = {node,  nullptr, distance_mm, compute_remainder(position, *node),
                                 false, false,   false};
  }

  /// The open label with the least sum of cost and remainder, or null.
  Label* pop_label() {
    // The bits of a float that is not negative have its order. This avoids branches, which would be
    // unpredictable.
    constexpr uint64_t kNoKey = uint64_t{std::bit_cast<uint32_t>(kNoWalkCost)} << 32;
    uint64_t best_key = kNoKey;
    for (size_t index = 0; index < label_count_; ++index) {
      const Label& label = labels_[index];
      const uint64_t key = uint64_t{std::bit_cast<uint32_t>(label.cost + label.remainder)} << 32 | index;
      best_key = std::min(best_key, key | uint64_t{label.is_closed} << 63);
    }
    return best_key == kNoKey ? nullptr : &labels_[static_cast<uint32_t>(best_key)];
  }

  bool is_near_closed_door(const Point2& from, const Point2& to) const {
    if (!has_closed_doors_) return false;
    const ClosedDoors& doors = view_.get_closed_doors();
    bool is_near = doors.is_line_blocked(level_, from, to);
    doors.visit_free_ends(
        level_, make_segment_box(from, to).get_grown(kClosedDoorClearanceMm), [&](const Point2& end) {
          is_near =
              is_near || compute_distance(end, find_nearest_point(from, to, end)) < kClosedDoorClearanceMm;
        });
    return is_near;
  }

  /// What the carriageways on the straight way to `node` cost.
  float compute_crossing_cost(const SidewalkNode& node) const {
    const PlaneRay ray = make_plane_ray(walker_.position, node.position);
    float crossed_mm = 0;
    carriageways_.visit_ray_parts(
        ray, kKerbMarginMm, [&](const Carriageway& carriageway, const RayInterval& part) {
          crossed_mm =
              std::max(crossed_mm, (part.end_mm - part.begin_mm) *
                                       std::abs(compute_dot(ray.direction, carriageway.compute_normal())));
        });
    float cost = kUnmarkedCrossingCost * std::min(crossed_mm / kFullCrossingMm, 1.0F);
    for (const SidewalkLink& link : graph_.get_links(node)) {
      if (cost == 0) break;
      const FloatVector start = compute_offset(walker_.position, graph_.get_node(link).position);
      const FloatVector end = ray.direction * ray.length_mm;
      if (compute_length(find_nearest_point(start, end)) >
          (link.crossing_cost == 0 ? kLinkHalfWidthMm : kCrossingHalfWidthMm))
        continue;
      cost = std::min(cost,
                      static_cast<float>(link.crossing_cost) * ray.length_mm / compute_length(end - start));
    }
    return cost;
  }

  /// Completes the cost of the straight way to `label`. Returns false if that raised it.
  bool confirm_start(Label& label) const {
    if (std::exchange(label.is_confirmed, true)) return true;
    const Point2& end = label.node->position;
    const Mesh& mesh = view_.get_mesh();
    const auto is_passable = [&](const Edge& edge) { return is_open_to_sidewalks(mesh, edge); };
    const bool is_free = is_segment_free(mesh, walker_.cell, walker_.position, end, is_passable) &&
                         !is_near_closed_door(walker_.position, end);
    const float added_cost = is_free ? compute_crossing_cost(*label.node) : kNoWalkCost;
    label.cost += added_cost;
    return added_cost == 0;
  }

  void expand_label(const Label& parent) {
    const SidewalkNode& from = *parent.node;
    for (const SidewalkLink& link : graph_.get_links(from)) {
      const SidewalkNode& node = graph_.get_node(link);
      const float cost = parent.cost + compute_length(compute_offset(from.position, node.position)) +
                         static_cast<float>(link.crossing_cost);
      const std::span<Label> labels = std::span(labels_).first(label_count_);
      const auto label = std::ranges::find(labels, &node, &Label::node);
      const bool is_new = label == labels.end();
      if (is_new ? label_count_ == labels_.size() : label->is_closed) continue;
      if (!is_new && label->parent == nullptr) confirm_start(*label);
      if ((!is_new && label->cost <= cost) || is_near_closed_door(from.position, node.position)) continue;
      const float remainder = is_new || label->remainder == kNoWalkCost
                                  ? compute_remainder(from.position, node)
                                  : label->remainder;
      (is_new ? labels_[label_count_++] : *label) = {&node, &parent, cost, remainder, link.crossing_cost != 0,
                                                     true,  false};
    }
  }

  /// The first node that the walker has not reached, of the walk that ends at `last`.
  std::optional<SidewalkStep> describe_first_step(const Label* last) const {
    SidewalkStep step;
    bool is_continued = false;
    for (const Label* label = last; label != nullptr; label = label->parent) {
      if (compute_length(compute_offset(walker_.position, label->node->position)) < kNodeReachedMm) break;
      std::shift_right(step.onward_nodes.begin(), step.onward_nodes.end(), 1);
      step.onward_nodes[0] = step.node;
      if (!is_continued) step.onward_nodes = {};
      step.node = label->node;
      is_continued = !label->is_crossing;
    }
    if (step.node == nullptr) return std::nullopt;
    step.last_node = last->node;
    step.crossing_distance_mm =
        measure_crossing_distance(compute_offset(walker_.position, step.node->position));
    return step;
  }

  /// To the nearest node with a label and a crossing that is ahead in `direction`.
  float measure_crossing_distance(FloatVector direction) const {
    float distance_mm = kNoWalkCost;
    for (const Label& label : std::span(labels_).first(label_count_)) {
      const FloatVector offset = compute_offset(walker_.position, label.node->position);
      if (compute_dot(offset, direction) > 0 && compute_length(offset) < distance_mm &&
          std::ranges::any_of(graph_.get_links(*label.node), &SidewalkLink::crossing_cost))
        distance_mm = compute_length(offset);
    }
    return distance_mm;
  }

  RouteView& view_;
  const SidewalkGraph& graph_;
  const RouteTarget& target_;
  const Walker& walker_;
  const NearbyCarriageways& carriageways_;
  bool has_closed_doors_;
  uint32_t level_;
  uint32_t last_patch_ = kNoIndex;
  const PatchRoutes* last_routes_ = nullptr;
  size_t label_count_ = 0;
  std::array<Label, kMaxLabelCount> labels_;
};

}  // namespace

std::optional<SidewalkStep> find_sidewalk_step(RouteView& view, const RouteTarget& target,
                                               const Walker& walker, const NearbyCarriageways& carriageways) {
  return SidewalkSearch(view, target, walker, carriageways).find_step();
}

}  // namespace throng
