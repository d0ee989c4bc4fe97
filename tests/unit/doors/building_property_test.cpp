#include <set>

#include "random_sketch.h"
#include "world/catalog.h"

// In random buildings with closures, exactly those remain whom a search of the room graph finds no way out
// for.

namespace throng {
namespace {

constexpr auto make_box = ScenarioSketch::make_box;

/// A grid of square rooms. In the middle column, stairs and an escalator join the two levels instead. The
/// walls have doors, the rooms have pillars and groups, and any door, connector or exit can close and reopen.
class RandomBuilding {
 public:
  explicit RandomBuilding(uint32_t seed) : sketch_(seed) {
    add_level("lower", 0, 0);
    add_level("upper", 4, kConnectorColumn + 1);
    add_connector(0, "stairs", true);
    add_connector(1, "escalator", seed % 2 == 0);
    const Room zone_room = draw_room();
    sketch_.add_area("zones", "zone", get_level(zone_room),
                     make_room_box(zone_room, sketch_.draw_length(-0.3, 1)));
    for (int index = 0; index < kExitCount; ++index) add_exit(fmt::format("exit-{}", index), draw_room());
    for (int index = 0; index < 5; ++index) add_group(fmt::format("group-{}", index), draw_room());
    add_events(static_cast<int>(seed % 12));
  }

  const RandomSketch& get_sketch() const { return sketch_; }

  /// Whether an open exit is reachable from `point` of the sketch after the last event.
  bool has_open_route(const ScenarioSketch::Point& point) const {
    std::set<Room> rooms = {{static_cast<int>(point.x / kRoomSize), static_cast<int>(point.y / kRoomSize)}};
    for (size_t room_count = 0; room_count != rooms.size();) {
      room_count = rooms.size();
      for (const Link& link : links_) {
        if (rooms.contains(link.source) && !closed_ids_.contains(link.id)) rooms.insert(link.target);
      }
    }
    return rooms.contains(kOutside);
  }

 private:
  /// The column and the row.
  using Room = std::pair<int, int>;

  struct Link {
    Room source;
    Room target;
    /// Empty if it cannot close.
    std::string id;
  };

  static constexpr double kRoomSize = 8;
  static constexpr int kConnectorColumn = 2;
  static constexpr int kExitCount = 3;
  static constexpr Room kOutside = {-1, -1};

  static std::string get_level(const Room& room) { return room.first < kConnectorColumn ? "lower" : "upper"; }

  static ScenarioSketch::Ring make_room_box(const Room& room, double inset) {
    const double x = room.first * kRoomSize;
    const double y = room.second * kRoomSize;
    return make_box(x + inset, y + inset, x + kRoomSize - inset, y + kRoomSize - inset);
  }

  int draw_index(size_t count) { return static_cast<int>(sketch_.generator() % count); }

  Room draw_room() { return {std::array{0, 1, 3, 4}[draw_index(4)], draw_index(2)}; }

  /// Adds the wall between `source` and `target` to `rings`, with a door.
  void add_wall(const Room& source, const Room& target, std::vector<ScenarioSketch::Ring>& rings) {
    const auto make_point = [&](double along, double across) {
      if (source.first != target.first) std::swap(along, across);
      return ScenarioSketch::Point{target.first * kRoomSize + along, target.second * kRoomSize + across};
    };
    const double begin = sketch_.draw_length(0.2, 5.5);
    const double end = begin + sketch_.draw_length(0.8, 2);
    for (const auto& [min, max] : {std::pair(-0.1, begin), {end, kRoomSize + 0.1}})
      rings.push_back(
          {make_point(min, -0.1), make_point(max, -0.1), make_point(max, 0.1), make_point(min, 0.1)});
    const std::string id = fmt::format("door-{}", links_.size());
    const double overlap = sketch_.draw_length(-0.1, 0.1);
    sketch_.add_door(id, get_level(target), {make_point(begin - overlap, 0), make_point(end + overlap, 0)},
                     draw_index(3) == 0 ? "flow_limit: 1.3" : "");
    links_.insert(links_.end(), {{source, target, id}, {target, source, id}});
  }

  void add_level(const std::string& id, double elevation, int first_column) {
    std::vector<ScenarioSketch::Ring> rings = {
        make_box(first_column * kRoomSize, 0, (first_column + 2) * kRoomSize, 2 * kRoomSize)};
    for (const int index : {0, 1}) {
      add_wall({first_column, index}, {first_column + 1, index}, rings);
      add_wall({first_column + index, 0}, {first_column + index, 1}, rings);
      for (const int row : {0, 1}) {
        const double x = (first_column + index) * kRoomSize + sketch_.draw_length(0.8, 6.8);
        const double y = row * kRoomSize + sketch_.draw_length(0.1 + 0.7 * row, 6.8 + 0.7 * row);
        rings.push_back(make_box(x, y, x + 0.4, y + 0.4));
      }
    }
    sketch_.add_level(id, elevation, rings);
  }

  /// Those who are on a closed connector can leave it.
  void add_connector(int row, const std::string& kind, bool is_upward) {
    const Room middle = {kConnectorColumn, row};
    const Room source = {kConnectorColumn + (is_upward ? -1 : 1), row};
    const Room target = {kConnectorColumn + (is_upward ? 1 : -1), row};
    const auto get_edge_x = [&](const Room& room) { return std::max(room, middle).first * kRoomSize; };
    const double y = row * kRoomSize + sketch_.draw_length(0.2, 5.5);
    sketch_.add_connector(kind, kind, get_level(source), get_edge_x(source), get_level(target),
                          get_edge_x(target), y, y + sketch_.draw_length(1, 2));
    links_.insert(links_.end(), {{source, middle, kind}, {middle, target, ""}});
    if (kind == "stairs") links_.insert(links_.end(), {{target, middle, kind}, {middle, source, ""}});
  }

  void add_exit(const std::string& id, const Room& room) {
    const double x = room.first * kRoomSize + sketch_.draw_length(0.3, 5.5);
    const double y = 2 * room.second * kRoomSize;
    const double width = sketch_.draw_length(1.5, 2.2);
    const double depth = sketch_.draw_length(0.3, 1.2);
    sketch_.add_area("exits", id, get_level(room), make_box(x, y - depth, x + width, y + depth),
                     draw_index(3) == 0 ? "flow_limit: 0.8" : "");
    links_.push_back({room, kOutside, id});
  }

  void add_group(const std::string& id, const Room& room) {
    std::string fields = fmt::format("count: {}, start_delay: {{uniform: [0, 8]}}", 1 + draw_index(25));
    if (draw_index(2) == 0) fields += fmt::format(", exits: [exit-{}]", draw_index(kExitCount));
    fields += std::array{"", "", ", via: [zone]", ", via: [{zone: zone, until: 40}]"}[draw_index(4)];
    sketch_.add_area("groups", id, get_level(room), make_room_box(room, 0), fields);
  }

  void add_events(int count) {
    double time_s = 0;
    for (int index = 0; index < count; ++index) {
      const std::string id = index % 4 == 3 && !closed_ids_.empty() ? *closed_ids_.begin()
                                                                    : links_[draw_index(links_.size())].id;
      if (id.empty()) continue;
      const bool is_closing = closed_ids_.insert(id).second;
      if (!is_closing) closed_ids_.erase(id);
      sketch_.add_item("events",
                       fmt::format("time: {:.1f}, {}: {}", time_s, is_closing ? "close" : "open", id));
      time_s += sketch_.draw_length(0.2, 8);
    }
  }

  RandomSketch sketch_;
  std::vector<Link> links_;
  std::set<std::string> closed_ids_;
};

TEST(RandomBuildings, OnlyPedestriansWithoutAnOpenRouteRemain) {
  for (const uint32_t seed : list_test_seeds(48)) {
    const RandomBuilding building(seed);
    const std::string scenario = building.get_sketch().format_scenario(900);
    CrowdSimulation simulation(scenario);
    simulation.advance_to_end();
    const CoordinateFrame frame = parse_catalog(simulation.get_model().get_world().get_catalog_bytes()).frame;
    std::string violations;
    for (const Entity& agent : simulation.get_entities()) {
      if (!agent.is_agent()) continue;
      const auto [x, y] = building.get_sketch().undo_rotation(
          {static_cast<double>(frame.origin_x_mm + agent.position.x) / kMillimetresPerMetre,
           static_cast<double>(frame.origin_y_mm + agent.position.y) / kMillimetresPerMetre});
      // The side of a centre on a door's line depends on rounding.
      constexpr double kRounding = 0.003;
      if (!agent.is_trapped() || (building.has_open_route({x - kRounding, y - kRounding}) &&
                                  building.has_open_route({x + kRounding, y + kRounding})))
        violations +=
            fmt::format("agent {} at ({:.3f}, {:.3f}), is_trapped {}\n", agent.id, x, y, agent.is_trapped());
    }
    EXPECT_TRUE(violations.empty()) << "seed " << seed << "\n" << violations << scenario;
  }
}

}  // namespace
}  // namespace throng
