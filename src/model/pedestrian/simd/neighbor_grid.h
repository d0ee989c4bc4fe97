#pragma once

#include <cstdint>
#include <cstdlib>
#include <span>
#include <vector>

#include "entity/aligned_vector.h"
#include "world/entity_class.h"
#include "world/world.h"

namespace throng {

/// The scales of a position and of a motion vector in the kernel, per millimetre.
inline constexpr int kPositionScale = 4;
inline constexpr int kMotionScale = 56;
/// The length of the part of the motion vector that shows intent.
inline constexpr int kIntentMm = 50;

/// Two 16-bit values in a word.
using Int16Pair = int32_t;

constexpr Int16Pair make_int16_pair(int32_t low, int32_t high) {
  return static_cast<Int16Pair>(static_cast<uint16_t>(low) | static_cast<uint32_t>(high) << 16);
}

/// Scaled, modulo 2^16: the difference of two such positions is right if they are less than 8,192 mm apart.
constexpr Int16Pair wrap_position(const Point2& position) {
  return make_int16_pair(position.x * kPositionScale, position.y * kPositionScale);
}

/// What the grid needs to know of a world, in compact tables.
struct GridTables {
  explicit GridTables(const World& world);

  /// By cell: twice its surface, plus 1 if it is on a level and in no exit, so that pedestrians can rest
  /// there.
  std::vector<uint32_t> cell_classes;
  /// By cohort; zero where the radius has a distribution.
  std::vector<int32_t> fixed_radii_mm;
};

/// The arguments of NeighborGrid::load_entities.
struct GridInput {
  const World& world;
  const GridTables& tables;
  uint64_t seed;
  Tick tick;
  std::span<const Entity> owned;
  /// The elements of `owned` after Router::steer_agents.
  std::span<const Entity> steered;
  std::span<const Entity> halo;
};

/// Whether a step may change a pedestrian. One that is idle stands still, and moves only to give way.
/// wake_idle_pedestrians replaces kIdleOnRoadActivity by one of the two values before it.
enum Activity : int32_t { kGhostActivity, kIdleActivity, kMovingActivity, kIdleOnRoadActivity };

/// Consecutive slots of one row.
struct SlotRange {
  uint32_t begin = 0;
  uint32_t end = 0;
};

/// The contents of a NeighborGrid, which the code of each SIMD target fills.
struct GridData {
  /// Never empty.
  struct Row {
    uint32_t key = 0;
    uint32_t surface = 0;
    uint32_t begin = 0;
    uint32_t end = 0;
    int32_t min_y = 0;
  };

  int column_bits = 0;
  int32_t first_row = 0;
  uint32_t rows_per_surface = 0;
  /// The surfaces that have pedestrians.
  std::vector<uint32_t> surfaces;
  /// By cell class: twice the index in `surfaces` plus the class's lowest bit, or kNoIndex.
  std::vector<uint32_t> local_classes;
  std::vector<Row> rows;
  ByEntityClass<std::vector<uint32_t>> class_indices;
  std::vector<const Entity*> spawn_points;
  uint32_t owned_pedestrian_count = 0;
  uint32_t waiting_spawn_point_count = 0;
  uint32_t trapped_count = 0;
  uint32_t inactive_count = 0;
  size_t wide_count = 0;
  size_t traffic_count = 0;

  // The arrays below only grow. By source: four words per entity, and a digit of a sort key.
  AlignedVector<int32_t> records;
  AlignedVector<uint16_t> digits;
  AlignedVector<uint32_t> bucket_offsets;
  /// Their first `wide_count` and `traffic_count` elements are valid.
  AlignedVector<int32_t> wide_sources;
  AlignedVector<int32_t> traffic_sources;

  // By slot.
  AlignedVector<uint32_t> sources;
  AlignedVector<uint32_t> next_sources;
  AlignedVector<int32_t> x;
  AlignedVector<int32_t> y;
  AlignedVector<Int16Pair> wrapped_positions;
  AlignedVector<Int16Pair> motions;
  AlignedVector<Int16Pair> bodies;
  AlignedVector<int32_t> activities;

  // The sort keys, by source. Each borrows the array that is written when the key is no longer needed, which
  // is then in the cache.
  int32_t* get_column_keys() { return reinterpret_cast<int32_t*>(sources.data()); }
  int32_t* get_surface_keys() { return reinterpret_cast<int32_t*>(next_sources.data()); }
  int32_t* get_row_keys() { return y.data(); }
  /// Likewise the sources that get a slot, ascending.
  AlignedVector<int32_t>& get_unsorted_sources() { return activities; }
};

/// The pedestrians of one call of Model::step_entities, sorted by surface, then into rows along the x axis,
/// then by column. A slot is an index in that order.
class NeighborGrid {
 public:
  using Row = GridData::Row;

  /// At least the interaction range, so that a pedestrian's neighbours are in three rows.
  static constexpr int32_t kRowHeightMm = 3072;
  /// A dense grid is sorted by finer columns.
  static constexpr int32_t kColumnWidthMm = 256;
  /// The arrays by slot may be read this far past the last slot.
  static constexpr size_t kPaddingCount = 32;
  /// A multiple of the row height that makes every y positive, also a row beyond the range of coordinates.
  static constexpr int32_t kRowOffsetMm = kRowHeightMm << 17;
  static_assert(kRowOffsetMm > kMaxCoordinateMm + 2 * kRowHeightMm);

  static int32_t compute_row(int32_t y) {
    return static_cast<int32_t>(static_cast<uint32_t>(y + kRowOffsetMm) / kRowHeightMm);
  }

  /// Indexes the owned pedestrians, and those of the halo that may be in range of one of them or of an owned
  /// pedestrian spawn point. The spans `input.owned` and `input.halo` must stay valid.
  void load_entities(const GridInput& input);

  std::span<const Row> get_rows() const { return data_.rows; }
  uint32_t get_slot_count() const { return data_.rows.empty() ? 0 : data_.rows.back().end; }
  const int32_t* get_x() const { return data_.x.data(); }
  const int32_t* get_y() const { return data_.y.data(); }
  Point2 get_position(uint32_t slot) const { return {data_.x[slot], data_.y[slot]}; }
  /// See wrap_position.
  const Int16Pair* get_wrapped_positions() const { return data_.wrapped_positions.data(); }
  /// Scaled: the last step plus, for a pedestrian under way, kIntentMm along its heading.
  const Int16Pair* get_motions() const { return data_.motions.data(); }
  /// The radius in the low half, and the rank in the high half.
  const Int16Pair* get_bodies() const { return data_.bodies.data(); }
  int16_t get_radius_mm(uint32_t slot) const { return static_cast<int16_t>(data_.bodies[slot]); }
  /// Values of Activity.
  int32_t* get_activities() { return data_.activities.data(); }
  /// The index in `owned`, or the size of `owned` plus the index in `halo`.
  const uint32_t* get_sources() const { return data_.sources.data(); }

  const Entity& get_entity(uint32_t slot) const {
    const uint32_t source = data_.sources[slot];
    return source < owned_.size() ? owned_[source] : halo_[source - owned_.size()];
  }

  /// See StepWorkspace::class_indices.
  const ByEntityClass<std::vector<uint32_t>>& get_class_indices() const { return data_.class_indices; }
  /// The sources of the entities of both spans with Entity::kWideFlag, ascending.
  std::span<const uint32_t> get_wide_sources() const {
    return {reinterpret_cast<const uint32_t*>(data_.wide_sources.data()), data_.wide_count};
  }
  /// Those of them that are no pedestrians.
  std::span<const uint32_t> get_traffic_sources() const {
    return {reinterpret_cast<const uint32_t*>(data_.traffic_sources.data()), data_.traffic_count};
  }
  uint32_t get_owned_pedestrian_count() const { return data_.owned_pedestrian_count; }
  /// Of the owned spawn points of pedestrians that are not due.
  uint32_t get_waiting_spawn_point_count() const { return data_.waiting_spawn_point_count; }
  /// Of the steered pedestrians.
  uint32_t get_trapped_count() const { return data_.trapped_count; }
  /// Of the trapped pedestrians for which is_visiting_zone is false.
  uint32_t get_inactive_count() const { return data_.inactive_count; }

  /// The counters and the due spawn points of pedestrians, of both spans, that may be in range of an owned
  /// one or of an owned pedestrian.
  std::span<const Entity* const> get_spawn_points() const { return data_.spawn_points; }

  /// The rows of `surface` that may hold pedestrians in `box`.
  std::span<const Row> find_rows(uint32_t surface, const Box2& box) const;

  /// `row`, an element of get_rows, and the rows of its surface that border on it.
  std::span<const Row> get_adjacent_rows(const Row& row) const {
    const auto is_adjacent = [&](const Row& other) {
      return other.surface == row.surface && std::abs(other.min_y - row.min_y) == kRowHeightMm;
    };
    const Row* const first = &row != &data_.rows.front() && is_adjacent(*(&row - 1)) ? &row - 1 : &row;
    const Row* const last = &row != &data_.rows.back() && is_adjacent(*(&row + 1)) ? &row + 1 : &row;
    return {first, last + 1};
  }

  /// The first slot of `row` in or after the column of `x`.
  uint32_t find_first_slot(const Row& row, int32_t x) const {
    const int32_t column_x = get_column_min(x);
    uint32_t first = row.begin;
    for (uint32_t count = row.end - row.begin; count > 1; count -= count / 2) {
      // A mask, because compilers turn a conditional into an unpredictable branch here.
      first += (count / 2) & static_cast<uint32_t>((data_.x[first + count / 2 - 1] - column_x) >> 31);
    }
    return first + (data_.x[first] < column_x ? 1 : 0);
  }

  /// The least and the greatest x in the column of `x`.
  int32_t get_column_min(int32_t x) const { return x & -(1 << data_.column_bits); }
  int32_t get_column_max(int32_t x) const { return x | ((1 << data_.column_bits) - 1); }

  /// Contains the pedestrians of `row`.
  Box2 get_box(const Row& row) const {
    return {{get_column_min(data_.x[row.begin]), row.min_y},
            {get_column_max(data_.x[row.end - 1]), row.min_y + kRowHeightMm - 1}};
  }

  /// Calls `visit(slot, position)` for all pedestrians of `surface` in `box` and some around it, until it
  /// returns true.
  template <typename Visitor>
  bool find_slot(uint32_t surface, const Box2& box, Visitor&& visit) const {
    return find_slot(find_rows(surface, box), box, visit);
  }

  /// The same for the pedestrians of `rows`.
  template <typename Visitor>
  bool find_slot(std::span<const Row> rows, const Box2& box, Visitor&& visit) const {
    const int32_t max_x = get_column_max(box.max.x);
    for (const Row row : rows) {
      if (row.min_y > box.max.y || row.min_y + kRowHeightMm <= box.min.y) continue;
      for (uint32_t slot = find_first_slot(row, box.min.x); slot < row.end && data_.x[slot] <= max_x;
           ++slot) {
        if (visit(slot, get_position(slot))) return true;
      }
    }
    return false;
  }

 private:
  std::span<const Entity> owned_;
  std::span<const Entity> halo_;
  GridData data_;
};

}  // namespace throng
