#pragma once

#include <map>

#include "osm_fixture.h"

namespace throng {

/// Writes the objects of a map that is rotated about its origin. Ways share the nodes at equal points.
class MapBuilder {
 public:
  explicit MapBuilder(double turns = 0) : pose_{{}, make_direction(turns)} {}

  /// Returns the node's ID. `tags` replace those that it has, unless they are empty.
  int add_node(const Vector2& point, const std::string& tags = "") {
    Node& node =
        nodes_.try_emplace({point.x, point.y}, Node{static_cast<int>(nodes_.size()) + 1}).first->second;
    if (!tags.empty()) node.tags = tags;
    return node.id;
  }

  /// Returns the way's ID.
  int add_way(const VectorRing& points, std::string_view tags) {
    text_ += fmt::format(R"(<way id="{}">)", ++way_count_);
    for (const Vector2& point : points) text_ += fmt::format(R"(<nd ref="{}"/>)", add_node(point));
    text_ += format_tags(tags) + "</way>";
    return way_count_;
  }

  struct Member {
    std::string type;
    int id = 0;
    std::string role;
  };

  void add_relation(const std::vector<Member>& members, std::string_view tags) {
    text_ += fmt::format(R"(<relation id="{}">)", ++relation_count_);
    for (const auto& [type, id, role] : members)
      text_ += fmt::format(R"(<member type="{}" ref="{}" role="{}"/>)", type, id, role);
    text_ += format_tags(tags) + "</relation>";
  }

  Vector2 rotate_point(const Vector2& point) const { return pose_.transform_point(point.x, point.y); }

  /// Where `point` lies in the imported `scenario`.
  Point2 locate_point(const Scenario& scenario, const Vector2& point) const {
    return convert_to_world(scenario, rotate_point(point).x, rotate_point(point).y);
  }

  /// Bounds that are the bounding box of the nodes.
  std::string format_tight_bounds() const {
    Box2 box;
    for (const auto& [point, node] : nodes_)
      box.add_point(round_to_millimetres(rotate_point({point.first, point.second})));
    const Vector2 min = convert_to_vector(box.min);
    const Vector2 max = convert_to_vector(box.max);
    return format_bounds(min.x, min.y, max.x, max.y);
  }

  std::string format_objects() const {
    std::string text;
    for (const auto& [point, node] : nodes_) {
      const auto [x, y] = rotate_point({point.first, point.second});
      text += format_node(node.id, x, y, node.tags);
    }
    return text + text_;
  }

 private:
  struct Node {
    int id = 0;
    std::string tags;
  };

  Pose pose_;
  std::map<std::pair<double, double>, Node> nodes_;
  std::string text_;
  int way_count_ = 0;
  int relation_count_ = 0;
};

}  // namespace throng
