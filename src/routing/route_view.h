#pragma once

#include <cstdint>
#include <memory>
#include <unordered_map>
#include <vector>

#include "routing/route_cache.h"

namespace throng {

/// One thread's lock-free view of a RouteCache under one closure state.
class RouteView {
 public:
  /// Invalidates the references that its methods returned. `table` outlives their use.
  void select_step(RouteCache& cache, const ClosureState& state, const QueueTable& table, Tick tick);

  bool is_view_of(const RouteCache& cache, const ClosureState& state) const {
    return cache_id_ == cache.get_id() && *state_ == state;
  }

  /// Lets go of routes that it has held for kReleaseIntervalTicks, so that those out of use can expire.
  /// select_step must precede its next use.
  void release_if_expired(Tick tick);

  const World& get_world() const { return cache_->get_world(); }
  const Mesh& get_mesh() const { return get_world().get_mesh(); }
  const RouteGraph& get_graph() const { return *graph_; }
  const SidewalkGraph& get_sidewalks() const { return cache_->get_sidewalks(); }
  const ClosureState& get_state() const { return *state_; }
  const Doors& get_doors() const { return closed_doors_->get_doors(); }
  const ClosedDoors& get_closed_doors() const { return *closed_doors_; }
  const QueueTable& get_table() const { return *table_; }

  /// Without `has_tolls`, they ignore the tolls of get_table().
  const OnwardRoutes& get_onward_routes(const RouteTarget& destination, bool has_tolls);
  /// An element of compute_passage_capacities.
  float get_capacity(uint32_t passage);

  /// An element of a hash table of routes.
  struct Slot {
    RoutesKey key;
    const PatchRoutes* routes = nullptr;
  };

  /// The slot that find_routes reads first.
  const Slot& get_first_slot(const RouteTarget& destination, uint32_t patch) const {
    return slots_[compute_first_index({destination.get_key(), patch})];
  }

  /// Null unless get_routes has loaded them.
  const PatchRoutes* find_routes(const RouteTarget& destination, uint32_t patch) const {
    return slots_[find_slot_index({destination.get_key(), patch})].routes;
  }

  const PatchRoutes& get_routes(const RouteTarget& destination, uint32_t patch) {
    const PatchRoutes* routes = find_routes(destination, patch);
    return routes != nullptr ? *routes : load_routes(destination, patch);
  }

  const CellRoutes& get_cell_routes(const RouteTarget& destination, uint32_t cell) {
    return get_routes(destination, get_graph().cell_slots[cell].patch)
        .get_cell_routes(get_mesh(), get_graph(), cell);
  }

  /// The first leg of the cheapest route from `position` in `cell`, and the routes that it belongs to.
  std::pair<const CellRoutes*, CellRoutes::Start> find_start(const RouteTarget& destination, uint32_t cell,
                                                             const Point2& position) {
    const CellRoutes& routes = get_cell_routes(destination, cell);
    const CellRoutes::Start start = routes.find_start(position);
    if (start.window != kNoIndex) [[likely]]
      return {&routes, start};
    const auto beside_door = find_start_beside_door(destination, cell, position);
    return beside_door.second.window != kNoIndex ? beside_door
                                                 : find_start_beyond_gate(destination, cell, position);
  }

  /// Whether a closed door is between `from`, which is in `cell`, and `to`.
  bool crosses_closed_door(uint32_t cell, const Point2& from, const Point2& to) const {
    return closed_doors_->is_line_blocked(get_mesh().cells[cell].surface, from, to);
  }

 private:
  static constexpr size_t kMinSlotCount = 4096;
  static constexpr Tick kReleaseIntervalTicks = 512;

  size_t compute_first_index(const RoutesKey& key) const { return key.compute_hash() >> 32 & slot_mask_; }

  /// Of the slot that has `key`, or of the empty one that it would take.
  size_t find_slot_index(const RoutesKey& key) const {
    size_t index = compute_first_index(key);
    while (slots_[index].key != key && slots_[index].routes != nullptr) index = (index + 1) & slot_mask_;
    return index;
  }

  const PatchRoutes& load_routes(const RouteTarget& destination, uint32_t patch);
  /// A walker on the line of a closed door can be in a cell on the door's other side. Its route then starts a
  /// few millimetres from the line, on its own side. Likewise, that of a walker in the strip between a wall
  /// and an exit or a zone starts in that area. The start is empty for any other walker.
  std::pair<const CellRoutes*, CellRoutes::Start> find_start_beside_door(const RouteTarget& destination,
                                                                         uint32_t cell,
                                                                         const Point2& position);
  /// A closed door that cuts a gate can leave a walker with no port on its side. Its route then starts beyond
  /// the part of the gate that it can reach.
  std::pair<const CellRoutes*, CellRoutes::Start> find_start_beyond_gate(const RouteTarget& destination,
                                                                         uint32_t cell,
                                                                         const Point2& position);

  RouteCache* cache_ = nullptr;
  uint64_t cache_id_ = 0;
  const ClosureState* state_ = nullptr;
  const ClosedDoors* closed_doors_ = nullptr;
  const RouteGraph* graph_ = nullptr;
  const QueueTable* table_ = nullptr;
  /// Of the last release, and of the last call of select_step.
  Tick first_tick_ = 0;
  Tick tick_ = 0;
  /// A hash table of `routes_` with linear probing. Its size is a power of two, and it is at most half full.
  std::vector<Slot> slots_;
  size_t slot_mask_ = 0;
  /// Owns all routes that were loaded since the last release.
  std::vector<std::shared_ptr<const PatchRoutes>> routes_;
  std::shared_ptr<const TolledRoutes> tolled_routes_;
  /// By the key of the destination, plus 1 under `tolled_routes_`.
  std::unordered_map<uint64_t, std::shared_ptr<const OnwardRoutes>> onward_routes_;
  std::shared_ptr<const std::vector<float>> capacities_;
};

/// The first open exit of `exit_set` that contains `position` in `cell`, unless that is in front of a closed
/// door; or kNoIndex.
uint32_t find_open_exit(const World& world, const Doors& doors, const ClosureState& state, uint32_t cell,
                        const Point2& position, uint32_t exit_set);

/// Whether `position` in `cell` is in the zone or in an open exit of `destination`.
bool is_in_destination(const RouteView& view, const RouteTarget& destination, uint32_t cell,
                       const Point2& position);

}  // namespace throng
