#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string_view>

#include "world/entity_class.h"
#include "world/world_file.h"

// Lifts and shuttles (docs/shuttles-and-lifts.md). A carrier is the cabin of a lift, or a bus of a shuttle.

namespace throng {

/// The ID of a stop's entity is this plus its index in Carriers::stops.
inline constexpr EntityId kFirstStopId = get_class_info(EntityClass::kCarrierStop).first_id;

/// A lift or a shuttle.
struct CarrierService {
  /// Its index among the lifts, or among the shuttles.
  uint32_t index = 0;
  uint32_t closable = 0;
  /// Its carriers have consecutive IDs. A lift has one.
  EntityId first_carrier_id = 0;
  uint32_t carrier_count = 0;
  /// In Carriers::stops. A lift has one.
  uint32_t first_stop = 0;
  uint32_t stop_count = 0;
  /// In Carriers::alighting_points; at least one.
  uint32_t first_point = 0;
  uint32_t point_count = 0;
  /// Persons per carrier.
  uint32_t capacity = 0;
  uint32_t boarding_seconds = 0;
  uint32_t dwell_seconds = 0;

  // Lifts only.
  uint32_t travel_seconds = 0;
  Point3 to_door;

  // Shuttles only.
  uint32_t startable = kNoIndex;
  /// The cohort of a bus is this plus its leg. Leg i leads to stop i; the next two are named below.
  uint32_t first_leg_cohort = 0;

  bool is_lift() const { return first_carrier_id >= Entity::kFirstCabinId; }
  uint32_t get_destination_leg() const { return stop_count; }
  /// That of a bus that has not left `from` yet.
  uint32_t get_depot_leg() const { return stop_count + 1; }
};

/// Where pedestrians board: a zone of a shuttle's `stops`, or the landing of a lift.
struct CarrierStop {
  /// In Carriers::services.
  uint32_t service = 0;
  uint32_t zone = 0;
  /// Of its entity: in the zone, or at the lift's door. The nearest applicant boards first.
  Point3 position;
  /// Contains `position` and every applicant.
  Box3 box;
};

/// Where a passenger becomes a pedestrian again. It is at least the largest radius from every wall.
struct AlightingPoint {
  Point3 position;
  uint32_t cell = 0;
};

/// All three arrays are empty in a world without lifts and shuttles.
struct Carriers {
  static constexpr std::string_view kServiceSection = "carriers.services";
  static constexpr std::string_view kStopSection = "carriers.stops";
  static constexpr std::string_view kPointSection = "carriers.alighting_points";

  Carriers() = default;
  explicit Carriers(const WorldFile& file)
      : services(file.get_optional_section<CarrierService>(kServiceSection)),
        stops(file.get_optional_section<CarrierStop>(kStopSection)),
        alighting_points(file.get_optional_section<AlightingPoint>(kPointSection)),
        lift_count(std::ranges::partition_point(services, &CarrierService::is_lift) - services.begin()) {}

  /// Lift i is also service i, and has stop i.
  std::span<const CarrierService> get_lifts() const { return services.first(lift_count); }
  std::span<const CarrierService> get_shuttles() const { return services.subspan(lift_count); }

  std::span<const CarrierStop> get_stops(const CarrierService& service) const {
    return stops.subspan(service.first_stop, service.stop_count);
  }

  std::span<const AlightingPoint> get_points(const CarrierService& service) const {
    return alighting_points.subspan(service.first_point, service.point_count);
  }

  const CarrierService& get_stop_service(uint32_t stop) const { return services[stops[stop].service]; }

  const CarrierService& find_carrier_service(EntityId carrier_id) const {
    if (carrier_id >= Entity::kFirstCabinId) return services[carrier_id - Entity::kFirstCabinId];
    return std::ranges::upper_bound(get_shuttles(), carrier_id, {}, &CarrierService::first_carrier_id)[-1];
  }

  /// The lifts, and then the shuttles.
  std::span<const CarrierService> services;
  std::span<const CarrierStop> stops;
  std::span<const AlightingPoint> alighting_points;
  size_t lift_count = 0;
};

}  // namespace throng
