#include "model/carriers/stop_queues.h"

#include <array>
#include <map>

#include "model/pedestrian/pedestrian.h"
#include "model/stall/stall_rule.h"

namespace throng {
namespace {

/// Ring 0 is CarrierStop::box, and the last has no outer bound.
constexpr uint32_t kRingCount = 64;
constexpr int32_t kRingWidthMm = 25'000;
/// The persons that ring 0 holds besides the load of one bus, and that each further ring holds.
constexpr uint64_t kInnerQueueCount = 150;
constexpr uint64_t kRingQueueCount = 100;
/// A key is a stop times this, plus a ring, or plus kRingCount for somebody in pre-movement.
constexpr uint64_t kKeysPerStop = kRingCount + 1;

uint32_t find_ring(const CarrierStop& stop, const Point3& position) {
  const Box3& box = stop.box;
  const int32_t distance_mm = std::max(
      {0, box.min.x - position.x, position.x - box.max.x, box.min.y - position.y, position.y - box.max.y});
  return std::min<uint32_t>((distance_mm + kRingWidthMm - 1) / kRingWidthMm, kRingCount - 1);
}

/// Bit i is set if the rings within ring i are full.
uint64_t find_paused_rings(const CarrierService& shuttle, std::span<const uint64_t> counts) {
  uint64_t rings = 0;
  uint64_t inner_count = 0;
  for (uint32_t ring = 1; ring < kRingCount; ++ring) {
    inner_count += counts[ring - 1];
    if (inner_count >= shuttle.capacity + kInnerQueueCount + (ring - 1) * kRingQueueCount)
      rings |= uint64_t{1} << ring;
  }
  return rings;
}

}  // namespace

bool is_pausing(const Entity& pedestrian, Tick tick) {
  return !has_started(pedestrian, tick) && (pedestrian.flags & kImpededFlag) != 0;
}

uint64_t make_queue_key(const CarrierCall& call, uint32_t stop, const Entity& pedestrian) {
  const bool is_in_queue = has_started(pedestrian, call.tick) || is_pausing(pedestrian, call.tick);
  return stop * kKeysPerStop +
         (is_in_queue ? find_ring(call.carriers.stops[stop], pedestrian.position) : kRingCount);
}

void pause_behind_queue(const CarrierCall& call, uint32_t stop, Entity& next) {
  const uint32_t ring = find_ring(call.carriers.stops[stop], next.position);
  const Mesh& mesh = call.rules.world->get_mesh();
  if ((call.demand.get_paused_rings(stop) >> ring & 1) == 0 || (next.flags & kDoorStateFlag) != 0 ||
      !(has_started(next, call.tick) || is_pausing(next, call.tick)) ||
      mesh.surfaces[mesh.cells[next.location].surface].kind != Surface::Kind::kLevel)
    return;
  // A pause is a further pre-movement, which the flag keeps from counting as progress.
  next.timer = call.tick + kCongestionIntervalTicks + 1;
  next.flags |= kImpededFlag;
}

Bytes encode_stop_demand(const Carriers& carriers, std::span<const KeyedSums::Entry> sums) {
  std::map<uint64_t, std::array<uint64_t, kKeysPerStop>> counts;
  for (const auto& [key, sum] : sums) counts[key / kKeysPerStop][key % kKeysPerStop] = sum;
  Bytes bytes;
  append_varint(bytes, counts.size());
  for (const auto& [stop, ring_counts] : counts) {
    if (stop >= carriers.stops.size())
      throw CorruptDataError("the congestion sums have the unknown stop {}", stop);
    append_varint(bytes, stop);
    append_varint(bytes,
                  find_paused_rings(carriers.get_stop_service(static_cast<uint32_t>(stop)), ring_counts));
  }
  return bytes;
}

StopDemand decode_stop_demand(ByteSpan bytes) {
  StopDemand demand = {.is_sampled = !bytes.empty()};
  ByteReader reader(bytes);
  for (uint64_t count = demand.is_sampled ? reader.read_varint() : 0; count > 0; --count) {
    const auto stop = static_cast<uint32_t>(reader.read_varint());
    demand.paused_rings[stop] = reader.read_varint();
  }
  return demand;
}

}  // namespace throng
