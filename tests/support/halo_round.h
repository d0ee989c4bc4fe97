#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <random>
#include <string>
#include <tuple>
#include <vector>

#include "support/crowd_simulation.h"
#include "support/entity_order.h"
#include "support/sum_difference.h"
#include "world/driving_parameters.h"

// The test of the reach (docs/architecture.md#the-test-of-the-reach). It steps a box for a round of several
// ticks from the state of the round's first tick alone, with a halo that shrinks in each tick. Traffic, which
// is vehicles, their spawn points and signals, reads nothing except at a decision, which starts a round.

namespace throng {

/// The bounds from which a round derives its halo. A control reduces one of them.
struct HaloRanges {
  explicit HaloRanges(const Model& model) : reach(model.get_reach()) {}

  int32_t horizontal_read_mm = kInteractionRangeMm;
  int32_t vertical_read_mm = kInteractionRangeMm;
  Reach reach;
  /// How far a pedestrian reads traffic.
  int32_t claim_range_mm = reach.wide_pedestrian_range_mm;
};

/// One box, stepped in lockstep with a reference simulation.
class HaloRound {
 public:
  /// Starts at the current tick of `reference`, and must yield the entities in `box` after `tick_count`
  /// ticks.
  HaloRound(const CrowdSimulation& reference, const Box3& box, int32_t tick_count, const HaloRanges& ranges)
      : box_(box), ranges_(ranges), remaining_tick_count_(tick_count) {
    entities_ = select_known_entities(reference.get_entities());
  }

  /// Repeats the last step of `reference`, whose entities are `expected`, sorted by ID. Returns a description
  /// of the first difference, or an empty string.
  std::string repeat_step(const CrowdSimulation& reference, const std::vector<Entity>& expected,
                          StepWorkspace& workspace) {
    --remaining_tick_count_;
    std::vector<Entity> stepped;
    KeyedSums sums;
    std::vector<EntityId> owned_ids;
    const auto step_entities = [&](std::span<const Entity> owned, std::span<const Entity> halo) {
      StepOutput output;
      reference.get_model().step_entities(reference.get_tick() - 1, reference.get_previous_table(), owned,
                                          halo, workspace, output);
      append_stepped_entities(output, stepped);
      sums += output.congestion_sums;
      std::ranges::transform(owned, std::back_inserter(owned_ids), &Entity::id);
    };
    const Box3 stepped_box = get_known_box().get_grown(ranges_.reach.max_displacement_mm);
    if (const std::vector<Entity> owned = select_entities(entities_, stepped_box, false); !owned.empty())
      step_entities(owned, list_pedestrian_halo(owned, stepped_box));
    const std::vector<Entity> traffic =
        select_entities(entities_, get_traffic_box().get_grown(ranges_.reach.max_wide_displacement_mm), true);
    if (is_decision_tick(reference.get_tick() - 1)) {
      for (const Entity& entity : traffic)
        step_entities({&entity, 1}, list_decision_halo(entity, reference.get_previous_entities()));
    } else {
      // Consecutive vehicles are in different calls, so that each misses its neighbours.
      std::array<std::vector<Entity>, 2> halves;
      for (size_t index = 0; index < traffic.size(); ++index) halves[index % 2].push_back(traffic[index]);
      for (const std::vector<Entity>& half : halves) step_entities(half, {});
    }
    entities_ = sort_by_id(std::move(stepped));
    compared_state_count_ += entities_.size();
    std::string difference = describe_difference(expected);
    if (!difference.empty() || !is_congestion_sample_due(reference.get_tick() - 1)) return difference;
    return describe_sum_difference(sums, compute_expected_sums(reference, std::move(owned_ids), workspace));
  }

  size_t get_compared_state_count() const { return compared_state_count_; }

 private:
  static bool is_traffic(const Entity& entity) {
    return entity.is_wide() && entity.get_kind() != EntityKind::kPedestrian;
  }

  static std::vector<Entity> select_entities(const std::vector<Entity>& entities, const Box3& box,
                                             bool selects_traffic) {
    std::vector<Entity> selected;
    std::ranges::copy_if(entities, std::back_inserter(selected), [&](const Entity& entity) {
      return is_traffic(entity) == selects_traffic && box.contains(entity.position);
    });
    return selected;
  }

  /// The congestion sums of the entities `owned_ids` in the last step of `reference`, with all others as
  /// halo.
  static KeyedSums compute_expected_sums(const CrowdSimulation& reference, std::vector<EntityId> owned_ids,
                                         StepWorkspace& workspace) {
    std::ranges::sort(owned_ids);
    std::vector<Entity> owned;
    std::vector<Entity> halo;
    for (const Entity& entity : reference.get_previous_entities())
      (std::ranges::binary_search(owned_ids, entity.id) ? owned : halo).push_back(entity);
    StepOutput output;
    if (!owned.empty()) {
      reference.get_model().step_entities(reference.get_tick() - 1, reference.get_previous_table(), owned,
                                          halo, workspace, output);
    }
    return output.congestion_sums;
  }

  static std::string describe_entity(const Entity& entity) {
    return fmt::format("entity {} at ({}, {}, {}) with flags {:#x}", entity.id, entity.position.x,
                       entity.position.y, entity.position.z, entity.flags);
  }

  Box3 get_read_box(const Box3& reader_box) const {
    Box3 box = reader_box.get_widened(ranges_.horizontal_read_mm);
    box.min.z -= ranges_.vertical_read_mm;
    box.max.z += ranges_.vertical_read_mm;
    return box;
  }

  /// The box in which the round needs every entity of its current tick.
  Box3 get_known_box() const {
    Box3 box = box_;
    for (int32_t tick = 0; tick < remaining_tick_count_; ++tick)
      box = get_read_box(box.get_grown(ranges_.reach.max_displacement_mm));
    return box;
  }

  /// The box in which the round needs all traffic of its current tick.
  Box3 get_traffic_box() const {
    return get_known_box().get_grown(ranges_.claim_range_mm +
                                     remaining_tick_count_ * ranges_.reach.max_wide_displacement_mm);
  }

  std::vector<Entity> select_known_entities(const std::vector<Entity>& entities) const {
    std::vector<Entity> known = select_entities(entities, get_known_box(), false);
    std::ranges::copy(select_entities(entities, get_traffic_box(), true), std::back_inserter(known));
    return known;
  }

  /// `owned` are the entities in `stepped_box` that are not traffic.
  std::vector<Entity> list_pedestrian_halo(const std::vector<Entity>& owned, const Box3& stepped_box) const {
    Box3 reader_box = kEmptyBox;
    for (const Entity& entity : owned) reader_box = reader_box.get_union(make_point_box(entity.position));
    std::vector<Entity> halo = select_entities(entities_, get_read_box(reader_box), false);
    std::erase_if(halo, [&](const Entity& entity) { return stepped_box.contains(entity.position); });
    std::ranges::copy(select_entities(entities_, reader_box.get_grown(ranges_.claim_range_mm), true),
                      std::back_inserter(halo));
    return halo;
  }

  /// What the exchange before a decision delivers for `reader`, from the whole world's `entities`.
  std::vector<Entity> list_decision_halo(const Entity& reader, const std::vector<Entity>& entities) const {
    std::vector<Entity> halo;
    std::ranges::copy_if(entities, std::back_inserter(halo), [&](const Entity& entity) {
      const int32_t range_mm =
          is_traffic(entity) ? ranges_.reach.wide_range_mm : ranges_.reach.wide_pedestrian_range_mm;
      return entity.is_wide() && entity.id != reader.id &&
             make_point_box(reader.position).get_grown(range_mm).contains(entity.position);
    });
    return halo;
  }

  std::string describe_difference(const std::vector<Entity>& expected) const {
    for (const Entity& entity : entities_) {
      const auto match = std::ranges::lower_bound(expected, entity.id, {}, &Entity::id);
      if (match == expected.end() || *match != entity)
        return describe_entity(entity) + " differs from the reference: a rule reads beyond its range";
    }
    for (const Entity& entity : select_known_entities(expected)) {
      if (!std::ranges::binary_search(entities_, entity.id, {}, &Entity::id))
        return describe_entity(entity) + " is missing: a rule reads or moves beyond its range";
    }
    return {};
  }

  Box3 box_;
  HaloRanges ranges_;
  int32_t remaining_tick_count_;
  std::vector<Entity> entities_;
  size_t compared_state_count_ = 0;
};

struct HaloRoundResults {
  size_t compared_state_count = 0;
  /// One for each step of a round that differs from the reference.
  std::vector<std::string> differences;
};

/// A small box around one random entity of each class. A class is a combination of flags, an elevation on or
/// off a level, and whether the entity is new, so the boxes cover each rule that is active in this tick.
inline std::vector<Box3> draw_round_boxes(const CrowdSimulation& simulation, std::mt19937& random) {
  const Mesh& mesh = simulation.get_model().get_world().get_mesh();
  const std::vector<Entity> previous = sort_by_id(simulation.get_previous_entities());
  std::map<std::tuple<uint8_t, bool, bool>, std::vector<Point3>> positions_by_class;
  for (const Entity& entity : simulation.get_entities()) {
    const bool is_on_connector =
        entity.get_kind() == EntityKind::kPedestrian &&
        mesh.surfaces[mesh.cells[entity.location].surface].kind != Surface::Kind::kLevel;
    const bool is_new = !std::ranges::binary_search(previous, entity.id, {}, &Entity::id);
    positions_by_class[{entity.flags, is_on_connector, is_new}].push_back(entity.position);
  }
  std::vector<Box3> boxes;
  for (const auto& [entity_class, positions] : positions_by_class) {
    const Point3& position = positions[random() % positions.size()];
    boxes.push_back(make_point_box(position).get_widened(static_cast<int32_t>(random() % 3) * 700));
  }
  return boxes;
}

/// Advances `simulation` to its end or to `last_tick`, and repeats one round in each `period_ticks` in the
/// boxes of draw_round_boxes. The rounds have 2, 5 or 10 ticks, and start at a multiple of their length.
inline HaloRoundResults run_halo_rounds(CrowdSimulation& simulation, const HaloRanges& ranges,
                                        Tick period_ticks, Tick last_tick) {
  std::mt19937 random(simulation.get_model().get_definition().seed);
  StepWorkspace workspace;
  HaloRoundResults results;
  while (!simulation.is_finished() && simulation.get_tick() < last_tick) {
    const int32_t tick_count = std::array{2, 2, 5, 10}[random() % 4];
    const Tick earliest_tick = simulation.get_tick() + random() % period_ticks;
    simulation.advance_to_tick((earliest_tick + tick_count - 1) / tick_count * tick_count);
    std::vector<HaloRound> rounds;
    for (const Box3& box : draw_round_boxes(simulation, random))
      rounds.emplace_back(simulation, box, tick_count, ranges);
    for (int32_t tick = 0; tick < tick_count; ++tick) {
      simulation.advance_tick();
      const std::vector<Entity> expected = sort_by_id(simulation.get_entities());
      for (HaloRound& round : rounds) {
        const std::string difference = round.repeat_step(simulation, expected, workspace);
        if (difference.empty()) continue;
        results.differences.push_back(fmt::format("tick {}, step {} of {}: {}", simulation.get_tick(),
                                                  tick + 1, tick_count, difference));
      }
    }
    for (const HaloRound& round : rounds) results.compared_state_count += round.get_compared_state_count();
  }
  return results;
}

}  // namespace throng
