#include "model/vehicle/road_sampler.h"

#include "model/vehicle/vehicle_births.h"
#include "model/vehicle/vehicle_subsystem.h"
#include "model/vehicle/vehicle_tables.h"

namespace throng {
namespace {

/// `position` has the unit of RoadPiece::begin.
const RoadPiece& find_piece(const RoadNetwork& network, const RoadSlice& slice, int32_t position) {
  const std::span<const RoadPiece> later_pieces = slice.select_from(network.pieces).subspan(1);
  return std::ranges::upper_bound(later_pieces, position, {}, &RoadPiece::begin)[-1];
}

/// The piece that the centre of `vehicle` is on.
const RoadPiece& find_center_piece(const RoadNetwork& network, const Vehicle& vehicle) {
  const RoadPiece* piece = nullptr;
  visit_path(network, vehicle, [&](const PathLane& part) {
    if (piece != nullptr) return;
    const Lane& lane = network.lanes[part.lane];
    const int32_t center_mm = part.offset_mm + vehicle.length_mm / 2;
    const int64_t beyond_mm = center_mm - lane.length_mm;
    if (beyond_mm < 0 || part.turn == kNoIndex) {
      piece = &find_piece(network, network.street_pieces[lane.street], center_mm);
    } else if (const Turn& turn = network.turns[part.turn]; beyond_mm < turn.length_mm) {
      piece = &find_piece(network, network.movement_pieces[turn.movement],
                          static_cast<int32_t>(beyond_mm * kMovementPieceScale / turn.length_mm));
    }
  });
  return *piece;
}

RoadSample sample_driving_vehicle(const RoadPiece& piece, int32_t step_mm) {
  static_assert(kTicksPerSecond == 10, "a step in millimetres must be a speed in centimetres per second");
  const uint32_t deficit_mm = std::max(piece.max_step_mm - step_mm, 0);
  return {.directed_road = piece.directed_road,
          .vehicle_count = 1,
          .speed_sum = static_cast<uint32_t>(step_mm),
          .queued_count = step_mm * int32_t{kTicksPerSecond} < kQueueSpeedMmPerS ? 1U : 0U,
          .slowdown_sum = (deficit_mm * kSlowdownScale + piece.max_step_mm / 2) / piece.max_step_mm};
}

}  // namespace

std::vector<RoadSample> sample_road_traffic(const RunRules& rules, Tick tick,
                                            std::span<const Entity> entities) {
  std::vector<RoadSample> samples;
  if (!get_vehicle_rules(rules).has_lanes()) return samples;
  const VehicleRules::Tables& tables = get_vehicle_rules(rules).get_tables(tick);
  // A direct-mapped cache of indices into `samples` merges most vehicles of a road before any sort.
  std::array<uint32_t, 256> cache{};
  const auto add_sample = [&](const RoadSample& sample) {
    uint32_t& index = cache[sample.directed_road % cache.size()];
    if (samples.empty() || samples[index].directed_road != sample.directed_road) {
      index = samples.size();
      samples.push_back({sample.directed_road});
    }
    samples[index] += sample;
  };
  const auto add_waiting_vehicles = [&](const Vehicle& first, uint32_t count) {
    add_sample(
        {.directed_road = find_center_piece(tables.network, first).directed_road, .waiting_count = count});
  };
  for (const Entity& entity : entities) {
    if (entity.get_kind() == EntityKind::kPedestrian) continue;
    if (!entity.is_road_vehicle()) {
      if (const OverdueBirths births = find_overdue_births(tables, entity, tick); births.count > 0)
        add_waiting_vehicles(births.first, births.count);
    } else if (const Vehicle vehicle = tables.codec.decode_path(entity, tick); vehicle.is_driving()) {
      add_sample(sample_driving_vehicle(find_center_piece(tables.network, vehicle), vehicle.step_mm));
    } else if (!entity.is_trapped() && !is_at_stop(entity)) {
      add_waiting_vehicles(vehicle, 1);
    }
  }
  return samples;
}

}  // namespace throng
