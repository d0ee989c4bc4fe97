#pragma once

#include <optional>
#include <span>
#include <vector>

#include "shard/entity_transfer.h"
#include "shard/position_filter.h"

namespace throng {

/// The positions, before a step, of the vehicles and vehicle spawn points that the stepped regions owned or
/// read. Absent if they are unknown.
using KnownVehicles = std::optional<std::span<const Point3>>;

/// Adds entities to the transfers of the regions that own or read them. Several regions may share a
/// transfer, which then receives each entity once.
class EntityRouter {
 public:
  struct Delivery {
    std::span<const Entity> entities;
    /// Pedestrians that only vehicles could read are delivered only if one of these is near.
    KnownVehicles vehicles;
    EntityTransferBuilder& transfers;
    /// The index of a transfer that receives nothing.
    uint32_t excluded_transfer = kNoIndex;
  };

  /// The routed entities come out of `source`. The targets of one transfer are added consecutively. With
  /// `is_copy`, another target also owns what this one owns.
  void add_target(const TargetBoxes& target, const SourceBoxes& source, const Reach& reach, uint32_t transfer,
                  bool is_copy = false);

  /// Delivers the `selected` ones of the entities, or all of them. Returns how many became arrivals, not
  /// counting copies.
  size_t deliver_selection(const Delivery& delivery, const ClassPositions& selected) const;
  size_t deliver_entities(const Delivery& delivery) const;

 private:
  struct ReadArea {
    Box3 box;
    /// If positive, only what is within this range of a known vehicle in `vehicle_box` is read.
    int32_t vehicle_range_mm = 0;
    Box3 vehicle_box;

    Box3 compute_box(const KnownVehicles& vehicles) const;
  };
  /// What one transfer receives of one RangeClass.
  struct Destination {
    void add_area(ReadArea area, const Box3& source_box);

    uint32_t transfer = 0;
    bool is_copy = false;
    std::vector<Box3> owned_boxes;
    std::vector<ReadArea> read_areas;
    /// Contains the read areas.
    Box3 bounds = kEmptyBox;
  };

  static size_t deliver_positions(const Delivery& delivery, const PositionColumns& positions,
                                  std::span<const Destination> destinations, size_t depth);
  static size_t fill_transfer(const Delivery& delivery, const PositionColumns& positions,
                              const Destination& destination);

  std::array<std::vector<Destination>, kRangeClassCount> destinations_;
};

}  // namespace throng
