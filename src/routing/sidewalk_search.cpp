#include "routing/sidewalk_search.h"

#include <limits>
#include <utility>

namespace throng {
namespace {

/// A walk ends once it has cost this much.
constexpr float kHorizonCost = 60000;
/// The weight of the route beyond a walk. With the horizon, it makes a detour of up to 40 m worth staying on
/// the sidewalks.
constexpr float kRemainderWeight = 3;
/// A walk starts at a node within this distance along each axis.
constexpr int32_t kStartRangeMm = 16000;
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
  SidewalkSearch(RouteView& view, const RouteTarget& target, const Walker& walker)
      : view_(view),
        graph_(view.get_sidewalks()),
        target_(target),
        walker_(walker),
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

  /// The cost of the route from `node`, which is entered from `from`.
  float compute_remainder(const Point2& from, const SidewalkNode& node) const {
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
    const uint32_t cost = view_.find_start(target_, node.cell, node.position).second.cost;
    return cost == kInfiniteCost ? kNoWalkCost : static_cast<float>(cost);
  }

  void add_start_labels() {
    const Point2& position = walker_.position;
    // The nearest nodes get up to half of the labels.
    std::array<std::pair<float, const SidewalkNode*>, 4 * kMaxLabelCount> nodes;
    size_t count = 0;
    graph_.nodes.visit_items(
        level_, Box2{position, position}.get_grown(kStartRangeMm), [&](const SidewalkNode& node) {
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
    Label* best = nullptr;
    float best_total = kNoWalkCost;
    for (Label& label : std::span(labels_).first(label_count_)) {
      if (label.is_closed || label.cost + label.remainder >= best_total) continue;
      best_total = label.cost + label.remainder;
      best = &label;
    }
    return best;
  }

  bool is_near_closed_door(const Point2& from, const Point2& to) const {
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
    graph_.carriageways.visit_items(level_, ray.get_box(), [&](const Carriageway& carriageway) {
      const RayInterval part = carriageway.clip_ray(ray);
      if (part.is_empty()) return;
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
    std::optional<SidewalkStep> step;
    bool is_continued = false;
    for (const Label* label = last; label != nullptr; label = label->parent) {
      if (compute_length(compute_offset(walker_.position, label->node->position)) < kNodeReachedMm) break;
      step = {label->node, is_continued};
      is_continued = !label->is_crossing;
    }
    return step;
  }

  RouteView& view_;
  const SidewalkGraph& graph_;
  const RouteTarget& target_;
  const Walker& walker_;
  uint32_t level_;
  size_t label_count_ = 0;
  std::array<Label, kMaxLabelCount> labels_;
};

}  // namespace

std::optional<SidewalkStep> find_sidewalk_step(RouteView& view, const RouteTarget& target,
                                               const Walker& walker) {
  return SidewalkSearch(view, target, walker).find_step();
}

}  // namespace throng
