#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "world/entity.h"
#include "world/world.h"

namespace throng {

/// The scale of NeighborTraits::motion_x and motion_y, per millimetre.
inline constexpr int kMotionScale = 56;
/// The length of the part of the motion vector that shows intent.
inline constexpr int kIntentMm = 50;

/// A 16-bit value in both halves of a word, which a plain load can broadcast to all 16-bit lanes.
using DoubledInt16 = int32_t;

/// What a pedestrian's neighbours read of it, besides its horizontal position.
struct NeighborTraits {
  /// The last step plus, for a pedestrian under way, kIntentMm along its heading.
  DoubledInt16 motion_x;
  DoubledInt16 motion_y;
  int16_t radius_mm;
  int16_t rank;
  int32_t z;
};

/// The pedestrians of one call of Model::step_entities, sorted by surface, then into rows along the x axis,
/// then by column. A slot is an index in that order.
class NeighborGrid {
 public:
  static constexpr int kRowHeightBits = 12;
  static constexpr int kColumnWidthBits = 8;
  static constexpr int32_t kRowHeightMm = 1 << kRowHeightBits;
  static constexpr int32_t kColumnWidthMm = 1 << kColumnWidthBits;
  /// The coordinate arrays may be read this far past the last slot.
  static constexpr size_t kPaddingCount = 32;

  /// Never empty.
  struct Row {
    uint32_t key = 0;
    uint32_t surface = 0;
    uint32_t begin = 0;
    uint32_t end = 0;
  };

  /// Indexes the owned pedestrians, and those of `halo` that may be in range of an owned entity. Both spans
  /// must stay valid.
  void load_entities(const World& world, uint64_t seed, Tick tick, std::span<const Entity> owned,
                     std::span<const Entity> halo);

  std::span<const Row> get_rows() const { return rows_; }
  size_t get_slot_count() const { return slot_count_; }
  const int32_t* get_x() const { return x_.data(); }
  const int32_t* get_y() const { return y_.data(); }
  const NeighborTraits* get_traits() const { return traits_.data(); }
  /// By slot: the index in `owned`, or the size of `owned` plus the index in `halo`.
  const uint32_t* get_sources() const { return sources_.data(); }

  const Entity& get_entity(uint32_t slot) const {
    const uint32_t source = sources_[slot];
    return source < owned_.size() ? owned_[source] : halo_[source - owned_.size()];
  }

  /// The indices in `owned` of the entities that are not pedestrians, ascending.
  std::span<const uint32_t> get_other_indices() const { return other_indices_; }

  /// The pedestrian spawn points of both spans that may be in range of an owned entity.
  std::span<const Entity* const> get_spawn_points() const { return spawn_points_; }

  /// The rows of `surface` that may hold pedestrians in `box`.
  std::span<const Row> find_rows(uint32_t surface, const Box2& box) const;

  /// The first slot of `row` in or after the column of `x`.
  uint32_t find_first_slot(const Row& row, int32_t x) const {
    const int32_t column_x = x & -kColumnWidthMm;
    uint32_t first = row.begin;
    for (uint32_t count = row.end - row.begin; count > 1; count -= count / 2) {
      // A mask, because compilers turn a conditional into an unpredictable branch here.
      first += (count / 2) & static_cast<uint32_t>((x_[first + count / 2 - 1] - column_x) >> 31);
    }
    return first + (x_[first] < column_x ? 1 : 0);
  }

  /// The greatest x in the column of `x`.
  static int32_t get_column_max(int32_t x) { return x | (kColumnWidthMm - 1); }

  /// Calls `visit(slot)` for all pedestrians of `surface` in `box` and some around it, until it returns true.
  template <typename Visitor>
  bool find_slot(uint32_t surface, const Box2& box, Visitor&& visit) const {
    const int32_t max_x = get_column_max(box.max.x);
    for (const Row& row : find_rows(surface, box)) {
      for (uint32_t slot = find_first_slot(row, box.min.x); slot < row.end && x_[slot] <= max_x; ++slot) {
        if (visit(slot)) return true;
      }
    }
    return false;
  }

 private:
  /// A pedestrian before sorting.
  struct Record {
    NeighborTraits traits;
    Point2 position;
    uint32_t surface_index;
    uint32_t source;
  };

  template <bool kIsOwned>
  void add_records(const World& world, uint64_t seed, Tick tick, std::span<const Entity> entities);
  void sort_records();
  void sort_items(uint64_t key_count);
  void fill_slots();

  std::span<const Entity> owned_;
  std::span<const Entity> halo_;
  /// Contains all records.
  Box2 bounds_;
  int32_t first_row_ = 0;
  uint32_t rows_per_surface_ = 0;
  /// The surfaces that have pedestrians, and for each surface of the world its index there, or kNoIndex.
  std::vector<uint32_t> surfaces_;
  std::vector<uint32_t> surface_indices_;
  std::vector<uint32_t> other_indices_;
  std::vector<const Entity*> spawn_points_;

  /// The arrays below only grow; this many of their elements are in use.
  uint32_t slot_count_ = 0;
  std::vector<Record> records_;
  std::vector<uint32_t> row_keys_;
  /// A sort key in the high half, and a record index in the low half.
  std::vector<uint64_t> items_;
  std::vector<uint64_t> sorted_items_;
  std::vector<uint32_t> sources_;
  std::vector<int32_t> x_;
  std::vector<int32_t> y_;
  std::vector<NeighborTraits> traits_;

  std::vector<Row> rows_;
  std::vector<uint32_t> bucket_offsets_;
};

}  // namespace throng
