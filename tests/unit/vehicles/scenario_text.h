#pragma once

#include <fmt/format.h>

#include <array>
#include <cmath>
#include <numbers>
#include <string>
#include <vector>

#include "traffic_run.h"

namespace throng {

using PlanePosition = std::array<double, 2>;

inline PlanePosition make_polar(double radius, double angle) {
  return {radius * std::cos(angle), radius * std::sin(angle)};
}

inline PlanePosition make_polar_degrees(double radius, double degrees) {
  return make_polar(radius, degrees * std::numbers::pi / 180);
}

/// Builds the text of a seeded scenario.
class ScenarioText {
 public:
  explicit ScenarioText(uint32_t seed) : seed_(seed) {}

  double draw_number(double min, double max) {
    return min + (max - min) * static_cast<double>(draw_bits() >> 11) * 0x1p-53;
  }
  uint32_t draw_index(size_t count) { return reduce_random_bits(draw_bits(), count); }
  bool draw_chance(double probability) { return draw_number(0, 1) < probability; }

  /// Rotates the roads, flows and junctions that are added afterwards, and draws the driving side.
  void draw_orientation() {
    rotation_ = make_polar(1, draw_number(0, 2 * std::numbers::pi));
    is_left_hand_ = draw_chance(0.3);
  }

  bool is_left_hand() const { return is_left_hand_; }

  PlanePosition rotate_position(const PlanePosition& position) const {
    return {position[0] * rotation_[0] - position[1] * rotation_[1],
            position[0] * rotation_[1] + position[1] * rotation_[0]};
  }

  /// Returns the road's ID. `other_keys` is empty, or starts with a comma.
  std::string add_road(const std::vector<PlanePosition>& line, uint32_t lane_count, bool is_oneway,
                       double speed_limit = 13.9, std::string_view other_keys = {}) {
    std::vector<std::string> points;
    for (const PlanePosition& point : line)
      points.push_back(fmt::format("{:.3f}", fmt::join(rotate_position(point), " ")));
    const std::string id = fmt::format("road{}", roads_.size());
    roads_.push_back(fmt::format(
        "{{id: {}, level: ground, line: 'LINESTRING ({})', lanes: {}, oneway: {}, speed_limit: {}{}}}", id,
        fmt::join(points, ", "), lane_count, is_oneway, speed_limit, other_keys));
    return id;
  }

  void add_junction(const PlanePosition& position, std::string_view keys) {
    junctions_.push_back(fmt::format("{{id: junction{}, at: [{:.3f}], {}}}", junctions_.size(),
                                     fmt::join(rotate_position(position), ", "), keys));
  }

  void add_flow(const PlanePosition& from, const PlanePosition& to, uint32_t count, double end) {
    flows_.push_back(fmt::format("{{id: flow{}, count: {}, from: [{:.3f}], to: [{:.3f}], start: 0, end: {}}}",
                                 flows_.size(), count, fmt::join(rotate_position(from), ", "),
                                 fmt::join(rotate_position(to), ", "), end));
  }

  void add_exit_flow(const PlanePosition& from, std::string_view exit, uint32_t count, double end) {
    flows_.push_back(fmt::format("{{id: flow{}, count: {}, from: [{:.3f}], exits: [{}], end: {}}}",
                                 flows_.size(), count, fmt::join(rotate_position(from), ", "), exit, end));
  }

  void add_temporary_closure(std::string_view id) {
    const double time = draw_number(0, 90);
    add_closure(id, time);
    add_opening(id, time + draw_number(0.2, 120));
  }

  void add_opening(std::string_view id, double time) {
    events_.push_back(fmt::format("{{time: {:.1f}, open: {}}}", time, id));
  }

  void add_closure(std::string_view id, double time) {
    events_.push_back(fmt::format("{{time: {:.1f}, close: {}}}", time, id));
  }

  void add_temporary_closures(uint32_t count) {
    for (uint32_t index = 0; index < count; ++index)
      add_temporary_closure(fmt::format("road{}", draw_index(roads_.size())));
  }

  std::string format_scenario(const std::string& other_sections = kRemoteLevel) const {
    return fmt::format(
        "seed: {}\nduration: 7200\ndriving_side: {}\n{}roads: [{}]\njunctions: [{}]\nvehicles: [{}]\nevents: "
        "[{}]\n",
        seed_, is_left_hand_ ? "left" : "right", other_sections, fmt::join(roads_, ",\n  "),
        fmt::join(junctions_, ",\n  "), fmt::join(flows_, ",\n  "), fmt::join(events_, ",\n  "));
  }

 private:
  uint64_t draw_bits() { return draw_random_bits(seed_, 0, RandomPurpose::kPlacement, draw_count_++); }

  uint32_t seed_;
  uint32_t draw_count_ = 0;
  PlanePosition rotation_ = {1, 0};
  bool is_left_hand_ = false;
  std::vector<std::string> roads_;
  std::vector<std::string> junctions_;
  std::vector<std::string> flows_;
  std::vector<std::string> events_;
};

}  // namespace throng
