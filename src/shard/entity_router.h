#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <vector>

#include "partition/peers.h"
#include "world/entity.h"

namespace throng {

/// The positions, before a step, of the vehicles and vehicle spawn points that the stepped regions owned or
/// read. Absent if they are unknown.
using KnownVehicles = std::optional<std::span<const Point3>>;

/// Entities selected for routing, and scratch memory that one thread reuses.
class RouteSelection {
 public:
  /// Pedestrians that only vehicles could read will be routed only if one of `vehicles` is near.
  void clear_selection(const KnownVehicles& vehicles);

  /// `entity` must stay unchanged until the parcels are filled.
  void select_entity(const Entity& entity) {
    probes_[static_cast<size_t>(get_range_class(entity))].push_back(
        {entity.position, static_cast<uint32_t>(selected_.size())});
    selected_.push_back({&entity});
  }

 private:
  friend class EntityRouter;

  struct Probe {
    Point3 position;
    /// In `selected_`.
    uint32_t index = 0;
  };
  struct Selected {
    const Entity* entity = nullptr;
    uint32_t last_outbox = kNoIndex;
    uint32_t owning_outbox = kNoIndex;
  };
  struct Delivery {
    uint32_t index = 0;
    uint32_t outbox = 0;
  };

  KnownVehicles vehicles_;
  std::vector<Selected> selected_;
  std::vector<Probe> probes_[kRangeClassCount];
  /// By the recursion depth of route_probes, which halves fewer than 2^32 targets.
  std::vector<Probe> matches_[32];
  std::vector<Delivery> deliveries_;
};

/// Some of the entities that a set of regions owns, and of the others that it reads.
struct Parcel {
  std::vector<Entity> arrivals;
  std::vector<Entity> ghosts;
};

/// References to the entities of several future parcels, in scratch memory that one thread reuses.
class Outboxes {
 public:
  void reset_outboxes(size_t count);
  /// Copies the entities of each outbox to the empty parcel at the same index.
  void fill_parcels(std::span<Parcel> parcels) const;

 private:
  friend class EntityRouter;

  struct Outbox {
    std::vector<const Entity*> arrivals;
    std::vector<const Entity*> ghosts;
  };

  std::vector<Outbox> outboxes_;
};

/// Adds entities to the outboxes of the regions that own or read them. Several regions may share an outbox,
/// which then receives each entity once.
class EntityRouter {
 public:
  /// The routed entities come out of `source`, or out of any region if it is null. The targets of one outbox
  /// are added consecutively.
  void add_target(const Region& region, const Region* source, const Reach& reach, uint32_t outbox);

  /// Adds the selected entities to all outboxes but `excluded_outbox`. Returns how many of them the targets
  /// of those outboxes own.
  size_t route_selection(RouteSelection& selection, Outboxes& outboxes,
                         uint32_t excluded_outbox = kNoIndex) const;

 private:
  struct Target {
    Box3 bounds;
    Box3 read_box;
    uint32_t outbox = 0;
    /// If positive, the region reads only what is within this range of a known vehicle in `vehicle_box`.
    int32_t vehicle_range_mm = 0;
    Box3 vehicle_box;

    Box3 compute_read_box(const KnownVehicles& vehicles) const;
  };

  static void route_probes(RouteSelection& selection, std::span<RouteSelection::Probe> probes,
                           std::span<const Target> targets, uint32_t excluded_outbox, size_t depth);

  std::vector<Target> targets_[kRangeClassCount];
};

/// A box test without branches, for loops over entities in no spatial order.
class BoxFilter {
 public:
  explicit BoxFilter(const Box3& box)
      : min_{box.min.x, box.min.y, box.min.z, INT32_MIN},
        max_{box.max.x - 1, box.max.y - 1, box.max.z - 1, INT32_MAX} {}

  /// Loads `item.position` as one vector, and ignores the four bytes after it.
  template <typename Item>
  bool contains(const Item& item) const {
    static_assert(offsetof(Item, position) + sizeof(Int32x4) <= sizeof(Item));
    Int32x4 position;
    std::memcpy(&position, reinterpret_cast<const uint8_t*>(&item) + offsetof(Item, position),
                sizeof(position));
    const auto is_outside = std::bit_cast<Uint64x2>((position < min_) | (position > max_));
    return (is_outside[0] | is_outside[1]) == 0;
  }

 private:
  using Int32x4 [[gnu::vector_size(16)]] = int32_t;
  using Uint64x2 [[gnu::vector_size(16)]] = uint64_t;

  /// Both are inclusive.
  Int32x4 min_;
  Int32x4 max_;
};

}  // namespace throng
