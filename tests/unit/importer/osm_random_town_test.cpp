#include "map_builder.h"
#include "support/evacuation.h"
#include "support/seed_range.h"

namespace throng {
namespace {

using OsmRandomTownTest = OsmImportTest;

/// A rotated, irregular grid with random classes, directions, sidewalks, bridges, signs and restrictions.
class RandomTown {
 public:
  explicit RandomTown(uint32_t seed) : random_(seed, {}), map_(random_.draw_uniform()) {
    for (int x = 0; x < kSize; ++x) {
      for (int y = 0; y < kSize; ++y) {
        const double jitter_m = random_.draw_uniform(-12, 12);
        corners_[x][y] = {60 * x + jitter_m, 60 * y + random_.draw_uniform(-12, 12)};
      }
    }
    for (int line = 1; line + 1 < kSize; ++line) {
      for (int step = 1; step < kSize; ++step) {
        const bool is_outer = step == 1 || step + 1 == kSize;
        add_street(corners_[line][step - 1], corners_[line][step], is_outer);
        add_street(corners_[step - 1][line], corners_[step][line], is_outer);
      }
    }
    for (int index = 0; index < 10; ++index) add_restriction();
  }

  std::string format_objects() const { return map_.format_objects(); }

 private:
  static constexpr int kSize = 5;

  struct TownStreet {
    int way_id = 0;
    std::array<int, 2> node_ids;
  };

  std::string draw_text(std::initializer_list<const char*> choices) {
    return choices.begin()[random_.draw_index(choices.size())];
  }

  void add_street(const Vector2& from, const Vector2& to, bool is_outer) {
    std::string tags = draw_text({"highway=residential", "highway=tertiary", "highway=primary#lanes=4"});
    tags +=
        draw_text({"", "", "#sidewalk=left", "#sidewalk=right", "#sidewalk=no", "#width=5#sidewalk=both"});
    if (!is_outer) tags += draw_text({"", "", "", "#oneway=yes", "#oneway=-1", "#bridge=yes"});
    const Vector2 middle = interpolate_points(from, to, 0.7);
    map_.add_node(middle,
                  draw_text({"", "", "", "highway=traffic_signals", "highway=stop", "highway=give_way",
                             "highway=crossing", is_outer ? "" : "barrier=bollard"}));
    const int way_id = map_.add_way({from, middle, to}, tags);
    streets_.push_back({way_id, {map_.add_node(from), map_.add_node(to)}});
  }

  /// A street at `node_id`, which moves to its other end.
  int draw_street(int& node_id) {
    while (true) {
      const auto& [way_id, ends] = streets_[random_.draw_index(streets_.size())];
      if (ends[0] != node_id && ends[1] != node_id) continue;
      node_id = ends[0] + ends[1] - node_id;
      return way_id;
    }
  }

  void add_restriction() {
    int node_id = streets_[random_.draw_index(streets_.size())].node_ids[0];
    std::vector<MapBuilder::Member> members = {{"way", draw_street(node_id), "from"}};
    members.push_back({"node", node_id, "via"});
    if (random_.draw_index(4) == 0) members.back() = {"way", draw_street(node_id), "via"};
    members.push_back({"way", draw_street(node_id), "to"});
    map_.add_relation(members,
                      "type=restriction#restriction=" + draw_text({"no_left_turn", "only_straight_on"}));
  }

  RandomStream random_;
  MapBuilder map_;
  Vector2 corners_[kSize][kSize];
  std::vector<TownStreet> streets_;
};

TEST_F(OsmRandomTownTest, EverybodyLeaves) {
  for (const uint32_t seed : list_test_seeds(3)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const OsmImportOptions options = {
        .agent_count = 200,
        .vehicle_count = 100,
        .driving_side = seed % 2 == 0 ? DrivingSide::kLeft : DrivingSide::kRight};
    EXPECT_NO_THROW(
        expect_complete_evacuation(import_objects(RandomTown(seed).format_objects(), options), 200));
  }
}

}  // namespace
}  // namespace throng
