#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "routing/cost_slice.h"
#include "routing/paged_array.h"
#include "routing/usual_destinations.h"

namespace throng {

/// Where the costs to one destination are expected to be read. Thread-safe.
struct FieldArea {
  bool contains_patch(const Box2& patch_bounds) const {
    return is_unbounded.load(std::memory_order_relaxed) || box.intersects(patch_bounds);
  }

  Box2 box;
  /// Whether `box` covers most of the world, or a read outside it has occurred.
  mutable std::atomic<bool> is_unbounded = true;
};

/// A cost field that the steps under one queue table read, or that is solved ahead for a later table.
struct TableField {
  /// An index into Router::get_destinations.
  uint32_t destination = 0;
  /// No earlier step reads it because of this table.
  Tick first_tick = 0;
  std::shared_ptr<const CostField> costs;
};

/// What the cost fields of one world share.
struct FieldContext {
  const World& world;
  const PatchIndex& patch_index;
  /// The searches so far, and those among them that a read had to wait for.
  mutable std::atomic<uint64_t> search_count = 0;
  mutable std::atomic<uint64_t> miss_count = 0;
};

/// The cost beyond every anchor, to one destination under one closure state and one set of tolls. It holds
/// only slices, of its own searches or of another process's, and searches when a read finds none. So what it
/// holds never affects a result. Thread-safe.
class CostField {
 public:
  /// `base` is the field without the tolls of `query`, and null if that has none. All arguments, and what
  /// `query` refers to, outlive this object.
  CostField(const FieldContext& context, const RouteQuery& query, const FieldArea& area,
            const CostField* base);

  const RouteField& get_routes() const { return routes_; }
  const FieldArea& get_area() const { return area_; }

  /// RouteField::get_patch_costs, if that needs no search.
  std::optional<RouteField::PatchCosts> find_patch_costs(uint32_t patch) const {
    const RouteGraph& graph = query_.graph;
    if (is_whole_.load(std::memory_order_acquire))
      return RouteField::PatchCosts{entry_costs_.data(), graph.get_anchors(graph.patches[patch]).data()};
    const auto* const slot = patch_costs_.find_element(patch);
    const uint32_t* const costs = slot != nullptr ? slot->load(std::memory_order_acquire) : nullptr;
    return costs != nullptr ? std::optional(RouteField::PatchCosts{costs}) : std::nullopt;
  }

  /// The same after a search, for a read that has found nothing.
  RouteField::PatchCosts solve_missing_patch(uint32_t patch) const;

  std::optional<RouteLink> find_link(uint32_t anchor) const;

  /// The entry for `anchor` of a direct-mapped cache of RouteField::find_next_crossing. It holds one more
  /// than the anchor in the high half, and the result in the low half.
  std::atomic<uint64_t>& get_crossing_entry(uint32_t anchor) const {
    constexpr int kEntryBits = 10;
    return next_crossings_.ensure_value([] {
      return std::make_unique<std::atomic<uint64_t>[]>(1 << kEntryBits);
    })[anchor * 0x9E3779B1U >> (32 - kEntryBits)];
  }

  /// Searches, unless it has, so that reads in its area need not.
  void solve_area() const;

  /// The slice of those of `patches` that are in its area, or with `is_unbounded` of all, after any search
  /// that this needs. The reader has or gets such slices of all `covered_patches`, which include `patches`.
  Bytes encode_slice(const PatchList& patches, const PatchList& covered_patches, bool is_unbounded) const;

  /// Adds the result of encode_slice of an equal field. Throws CorruptDataError.
  void add_encoded_slice(ByteSpan bytes) const;

 private:
  /// Returns whether it has searched.
  bool ensure_solution(bool is_whole) const;
  void add_slice(CostSlice slice) const;
  const RouteField* get_base_routes() const { return base_ != nullptr ? &base_->routes_ : nullptr; }

  const FieldContext& context_;
  RouteQuery query_;
  const FieldArea& area_;
  const CostField* base_;
  RouteField routes_;
  /// Held during a search. It guards `is_area_solved_`, and `entry_costs_` until `is_whole_` is set.
  mutable std::mutex search_mutex_;
  mutable bool is_area_solved_ = false;
  mutable EntryCosts entry_costs_;
  mutable std::atomic<bool> is_whole_ = false;
  /// The result of list_next_anchors, once a slice is encoded from `entry_costs_`.
  LazyPointer<std::vector<uint32_t>> next_anchors_;
  LazyPointer<std::atomic<uint64_t>[]> next_crossings_;
  /// By patch: its range of `slice_costs_`, or null.
  PagedArray<std::atomic<const uint32_t*>> patch_costs_;
  /// Guards the members below.
  mutable std::mutex slice_mutex_;
  mutable std::vector<std::vector<uint32_t>> slice_costs_;
  /// Ordered by anchor.
  mutable std::vector<RouteLink> links_;
};

}  // namespace throng
