#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "world/entity.h"
#include "world/world.h"

namespace throng {

/// The scale of NeighborTraits::motion_x and motion_y, per millimetre.
inline constexpr int kMotionScale = 32;
/// The length of the part of the motion vector that shows intent.
inline constexpr int kIntentMm = 50;

/// What a pedestrian's neighbours read of it, besides its position.
struct NeighborTraits {
  /// The last step plus, for a pedestrian under way, kIntentMm along its heading.
  int16_t motion_x;
  int16_t motion_y;
  int16_t radius_mm;
  int16_t rank;
};

/// The pedestrians of one call of Model::step_entities, sorted by surface, then into rows along the x axis,
/// then by x to within kColumnWidthMm. A slot is an index in that order.
class NeighborGrid {
 public:
  static constexpr int kRowHeightBits = 12;
  static constexpr int kColumnWidthBits = 8;
  static constexpr int32_t kColumnWidthMm = 1 << kColumnWidthBits;
  /// The coordinate arrays may be read this far past the last slot.
  static constexpr size_t kPaddingCount = 16;

  struct Row {
    uint32_t key = 0;
    uint32_t surface = 0;
    uint32_t begin = 0;
    uint32_t end = 0;
  };

  /// Indexes the owned pedestrians, and those of `halo` that may be in range of an owned pedestrian or
  /// pedestrian spawn point. Both spans must stay valid.
  void load_entities(const World& world, uint64_t seed, Tick tick, std::span<const Entity> owned,
                     std::span<const Entity> halo);

  std::span<const Row> get_rows() const { return rows_; }
  size_t get_slot_count() const { return sources_.size(); }
  const int32_t* get_x() const { return x_.data(); }
  const int32_t* get_y() const { return y_.data(); }
  const NeighborTraits* get_traits() const { return traits_.data(); }

  bool is_owned(uint32_t slot) const { return sources_[slot] < owned_.size(); }
  uint32_t get_owned_index(uint32_t slot) const { return sources_[slot]; }
  const Entity& get_entity(uint32_t slot) const { return get_source_entity(sources_[slot]); }

  /// The indices in `owned` of the pedestrian spawn points, ascending.
  std::span<const uint32_t> get_spawn_point_indices() const { return spawn_point_indices_; }

  /// Calls `visit(begin, end)` with disjoint slot ranges that hold all pedestrians of `surface` in `box`.
  template <typename Visitor>
  void visit_slot_ranges(uint32_t surface, const Box2& box, Visitor&& visit) const {
    for (const Row& row : find_rows(surface, box)) {
      visit(find_column_start(row, get_column(box.min.x)), find_column_start(row, get_column(box.max.x) + 1));
    }
  }

 private:
  const Entity& get_source_entity(uint32_t source) const {
    return source < owned_.size() ? owned_[source] : halo_[source - owned_.size()];
  }
  int32_t get_column(int32_t x) const { return (x - origin_.x) >> kColumnWidthBits; }

  Box2 scan_owned_entities();
  void collect_pedestrians(const Mesh& mesh, const Box2& bounds);
  void sort_sources(const std::vector<uint32_t>& keys, uint64_t key_count);
  void fill_slots(const Population& population, uint64_t seed, Tick tick);
  std::span<const Row> find_rows(uint32_t surface, const Box2& box) const;

  uint32_t find_column_start(const Row& row, int32_t column) const {
    const int32_t min_x = origin_.x + column * kColumnWidthMm;
    uint32_t first = row.begin;
    for (uint32_t count = row.end - row.begin; count > 1; count -= count / 2) {
      first += x_[first + count / 2 - 1] < min_x ? count / 2 : 0;
    }
    return first + (x_[first] < min_x ? 1 : 0);
  }

  std::span<const Entity> owned_;
  std::span<const Entity> halo_;
  Point2 origin_;
  uint32_t rows_per_surface_ = 0;
  /// The surfaces that have pedestrians, and for each surface of the world its index there, or kNoIndex.
  std::vector<uint32_t> surfaces_;
  std::vector<uint32_t> surface_indices_;
  std::vector<uint32_t> spawn_point_indices_;

  /// By slot: the index in `owned`, or the size of `owned` plus the index in `halo`.
  std::vector<uint32_t> sources_;
  std::vector<int32_t> x_;
  std::vector<int32_t> y_;
  std::vector<NeighborTraits> traits_;
  std::vector<Row> rows_;

  /// Sort keys by source, and the sort's buffers.
  std::vector<uint32_t> row_keys_;
  std::vector<uint32_t> column_keys_;
  std::vector<uint32_t> sorted_sources_;
  std::vector<uint32_t> bucket_offsets_;
};

}  // namespace throng
