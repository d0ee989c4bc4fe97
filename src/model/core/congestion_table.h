#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

#include "base/types.h"
#include "model/doors/permit_pools.h"
#include "routing/queue_table.h"
#include "routing/router.h"

namespace throng {

class VehicleRoutes;

/// The rules that exchange sums through the congestion table. Each has its own keys and bytes.
enum class CongestionSection : uint8_t { kPedestrians, kVehicles, kExits, kPermits };
inline constexpr size_t kCongestionSectionCount = 4;

/// The bits of a key that belong to its section's rules.
inline constexpr int kSectionKeyBitCount = 56;

constexpr uint64_t make_congestion_key(CongestionSection section, uint64_t section_key) {
  return static_cast<uint64_t>(section) << kSectionKeyBitCount | section_key;
}

/// All that a step knows of the world beyond its neighbours. It is a function of the run's definition and of
/// the table's bytes; what it computes on demand is a thread-safe cache.
struct CongestionTable {
  /// It is in force from this tick up to the next table's.
  Tick first_tick = 0;
  /// Under the run's events and the closures of full exits.
  std::shared_ptr<const Router> router;
  QueueTable queues;
  PermitPools::Table permit_pools;
  std::shared_ptr<const VehicleRoutes> vehicle_routes;
};

}  // namespace throng
