#pragma once

#include <cstdint>
#include <cstdlib>
#include <span>
#include <vector>

#include "world/entity.h"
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

/// The pedestrians of one call of Model::step_entities, sorted by surface, then into rows along the x axis,
/// then by column. A slot is an index in that order.
class NeighborGrid {
 public:
  /// At least the interaction range, so that a pedestrian's neighbours are in three rows.
  static constexpr int32_t kRowHeightMm = 3072;
  /// A dense grid is sorted by finer columns.
  static constexpr int32_t kColumnWidthMm = 256;
  /// The arrays by slot may be read this far past the last slot.
  static constexpr size_t kPaddingCount = 32;

  /// Never empty.
  struct Row {
    uint32_t key = 0;
    uint32_t surface = 0;
    uint32_t begin = 0;
    uint32_t end = 0;
    int32_t min_y = 0;
  };

  /// Indexes the owned pedestrians, and those of `halo` that may be in range of an owned entity. Both spans
  /// must stay valid.
  void load_entities(const World& world, uint64_t seed, Tick tick, std::span<const Entity> owned,
                     std::span<const Entity> halo);

  std::span<const Row> get_rows() const { return rows_; }
  size_t get_slot_count() const { return slot_count_; }
  const int32_t* get_x() const { return x_.data(); }
  const Point2& get_position(uint32_t slot) const { return items_[slot].position; }
  /// See wrap_position.
  const Int16Pair* get_wrapped_positions() const { return wrapped_positions_.data(); }
  /// Scaled: the last step plus, for a pedestrian under way, kIntentMm along its heading.
  const Int16Pair* get_motions() const { return motions_.data(); }
  /// The radius in the low half, and the rank in the high half.
  const Int16Pair* get_bodies() const { return bodies_.data(); }
  int16_t get_radius_mm(uint32_t slot) const { return static_cast<int16_t>(bodies_[slot]); }
  int16_t get_rank(uint32_t slot) const { return static_cast<int16_t>(bodies_[slot] >> 16); }
  /// The index in `owned`, or the size of `owned` plus the index in `halo`. Unspecified in the padding.
  uint32_t get_source(uint32_t slot) const { return items_[slot].source; }

  const Entity& get_entity(uint32_t slot) const {
    const uint32_t source = get_source(slot);
    return source < owned_.size() ? owned_[source] : halo_[source - owned_.size()];
  }

  /// The indices in `owned` of the entities that are not pedestrians, ascending.
  std::span<const uint32_t> get_other_indices() const { return other_indices_; }

  /// The pedestrian spawn points of both spans that may be in range of an owned entity.
  std::span<const Entity* const> get_spawn_points() const { return spawn_points_; }

  /// The rows of `surface` that may hold pedestrians in `box`.
  std::span<const Row> find_rows(uint32_t surface, const Box2& box) const;

  /// `row`, an element of get_rows, and the rows of its surface that border on it.
  std::span<const Row> get_adjacent_rows(const Row& row) const {
    const auto is_adjacent = [&](const Row& other) {
      return other.surface == row.surface && std::abs(other.min_y - row.min_y) == kRowHeightMm;
    };
    const Row* const first = &row != &rows_.front() && is_adjacent(*(&row - 1)) ? &row - 1 : &row;
    const Row* const last = &row != &rows_.back() && is_adjacent(*(&row + 1)) ? &row + 1 : &row;
    return {first, last + 1};
  }

  /// The first slot of `row` in or after the column of `x`.
  uint32_t find_first_slot(const Row& row, int32_t x) const {
    const int32_t column_x = get_column_min(x);
    uint32_t first = row.begin;
    for (uint32_t count = row.end - row.begin; count > 1; count -= count / 2) {
      // A mask, because compilers turn a conditional into an unpredictable branch here.
      first += (count / 2) & static_cast<uint32_t>((x_[first + count / 2 - 1] - column_x) >> 31);
    }
    return first + (x_[first] < column_x ? 1 : 0);
  }

  /// The least and the greatest x in the column of `x`.
  int32_t get_column_min(int32_t x) const { return x & -(1 << column_bits_); }
  int32_t get_column_max(int32_t x) const { return x | ((1 << column_bits_) - 1); }

  /// Contains the pedestrians of `row`.
  Box2 get_box(const Row& row) const {
    return {{get_column_min(x_[row.begin]), row.min_y},
            {get_column_max(x_[row.end - 1]), row.min_y + kRowHeightMm - 1}};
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
    const Item* const items = items_.data();
    for (const Row row : rows) {
      if (row.min_y > box.max.y || row.min_y + kRowHeightMm <= box.min.y) continue;
      for (uint32_t slot = find_first_slot(row, box.min.x); slot < row.end && items[slot].position.x <= max_x;
           ++slot) {
        if (visit(slot, items[slot].position)) return true;
      }
    }
    return false;
  }

 private:
  /// What is sorted of a pedestrian.
  struct alignas(16) Item {
    Point2 position;
    /// The index in `surfaces_`, until sort_items turns it into the Row::key.
    uint32_t key;
    uint32_t source;
  };

  struct Traits {
    Int16Pair motion;
    Int16Pair body;
  };

  template <bool kIsOwned>
  void add_items(const World& world, uint64_t seed, Tick tick, std::span<const Entity> entities);
  [[gnu::noinline]] void add_other_entity(const Entity& entity, bool is_owned);
  [[gnu::noinline]] uint32_t add_surface(uint32_t surface);
  void sort_items();
  template <typename KeyFunction>
  void sort_by_key(uint64_t key_count, const KeyFunction& get_key);
  void fill_slots();

  std::span<const Entity> owned_;
  std::span<const Entity> halo_;
  /// Contains all items.
  Box2 bounds_;
  int column_bits_ = 0;
  int32_t first_row_ = 0;
  uint32_t rows_per_surface_ = 0;
  /// The surfaces that have pedestrians, and for each surface of the world its index there, or kNoIndex.
  std::vector<uint32_t> surfaces_;
  std::vector<uint32_t> surface_indices_;
  std::vector<uint32_t> other_indices_;
  std::vector<const Entity*> spawn_points_;

  /// The arrays below only grow; this many of their elements are in use.
  uint32_t slot_count_ = 0;
  std::vector<Item> items_;
  std::vector<Item> next_items_;
  /// By source.
  std::vector<Traits> traits_;
  std::vector<int32_t> x_;
  std::vector<Int16Pair> wrapped_positions_;
  std::vector<Int16Pair> motions_;
  std::vector<Int16Pair> bodies_;

  std::vector<Row> rows_;
  std::vector<uint32_t> bucket_offsets_;
};

}  // namespace throng
