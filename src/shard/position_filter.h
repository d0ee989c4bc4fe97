#pragma once

#include <array>
#include <span>
#include <vector>

#include "entity/aligned_vector.h"
#include "partition/read_boxes.h"

// Box tests of many entities in vector code.

namespace throng {

/// The positions and ascending indices of some entities, in scratch memory that one thread reuses.
struct PositionColumns {
  /// Makes room for `added_count` more rows, and for a vector after them.
  void reserve_rows(size_t added_count);

  std::span<const int32_t> get_indices() const { return std::span(indices).first(row_count); }

  size_t row_count = 0;
  std::vector<int32_t> x;
  std::vector<int32_t> y;
  std::vector<int32_t> z;
  std::vector<int32_t> indices;
};

/// Positions by RangeClass.
using ClassPositions = std::array<PositionColumns, kRangeClassCount>;

struct SelectionRule {
  /// Entities outside these, which are for those without and with Entity::kWideFlag, are outliers.
  Box3 narrow_bounds = kEverywhere;
  Box3 wide_bounds = kEverywhere;
  /// Entities in this box without Entity::kWideFlag are skipped.
  Box3 interior = kEmptyBox;
};

/// Appends the entities from `begin` to `end` to `selected` or to `outlier_indices`, or skips them.
void select_positions(std::span<const Entity> entities, size_t begin, size_t end, const SelectionRule& rule,
                      ClassPositions& selected, std::vector<uint32_t>& outlier_indices);

/// Replaces `output` by the rows of `input` that are in one of `boxes`.
void filter_positions(const PositionColumns& input, std::span<const Box3> boxes, PositionColumns& output);

/// The result of split_positions, in scratch memory that one thread reuses.
struct PositionSplit {
  std::span<const int32_t> inner_indices;
  std::span<const int32_t> outer_indices;
  AlignedVector<int32_t> inner_storage;
  AlignedVector<int32_t> outer_storage;
};

/// Lists the indices of the rows of `input` that are in one of `boxes`, by whether they are also in one of
/// `inner_boxes`.
void split_positions(const PositionColumns& input, std::span<const Box3> boxes,
                     std::span<const Box3> inner_boxes, PositionSplit& output);

/// The next free elements of two arrays, and how many agents and traffic entities the first has received.
struct PartitionCursor {
  Entity* inside = nullptr;
  Entity* outside = nullptr;
  size_t inside_agent_count = 0;
  size_t inside_traffic_count = 0;
};

/// Copies each of `entities` to `cursor.inside` if it is in one of the boxes of its RangeClass, and otherwise
/// to `cursor.outside`. Advances both.
void partition_entities(std::span<const Entity> entities, std::span<const Box3> pedestrian_boxes,
                        std::span<const Box3> traffic_boxes, PartitionCursor& cursor);

}  // namespace throng
