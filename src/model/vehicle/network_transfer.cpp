#include "model/vehicle/network_transfer.h"

#include "model/vehicle/vehicle_parking.h"

// A vehicle keeps driving only where the new network has a lane or a turn under its body, so the driving ones
// stay as far apart as they were. Each other one parks, which takes no space.

namespace throng {
namespace {

class VehicleTransfer {
 public:
  /// `tick` is the first that has the network of `to`.
  VehicleTransfer(const VehicleRules::Tables& from, const VehicleRules::Tables& to, Tick tick)
      : from_(from),
        to_(to),
        network_(to.network),
        extent_(network_.networks[network_.selected_network]),
        parent_(network_.networks[extent_.parent]),
        tick_(tick) {}

  void transfer_entity(Entity& entity) const {
    const Vehicle vehicle = from_.codec.decode_vehicle(entity, tick_);
    // The codec expects the position of the tick before.
    entity.position.x -= entity.vx;
    entity.position.y -= entity.vy;
    to_.codec.encode_vehicle(transfer_vehicle(vehicle), tick_, entity);
  }

 private:
  const LaneTransfer& get_lane_transfer(uint32_t lane) const {
    return network_.lane_transfers[extent_.first_lane_transfer + lane - parent_.lanes.first];
  }

  uint32_t get_same_turn(uint32_t turn) const {
    return network_.turn_transfers[extent_.first_turn_transfer + turn - parent_.turns.first];
  }

  /// For a rear at `offset_mm` of `lane`.
  TransferSite find_site(uint32_t lane, int32_t offset_mm) const {
    const LaneTransfer& transfer = get_lane_transfer(lane);
    if (transfer.same_lane != kNoIndex) return {transfer.same_lane, 0, 1};
    return network_
        .transfer_sites[transfer.first_site +
                        std::clamp(offset_mm, 0, network_.lanes[lane].length_mm) / kTransferSiteSpacingMm];
  }

  /// Gives `moved` the grants and then the planned turn of `vehicle`, up to the first that has changed.
  void copy_turns(const Vehicle& vehicle, Vehicle& moved) const {
    uint32_t node = network_.lanes[moved.lane].street;
    visit_path(network_, vehicle, [&](const PathLane& part) {
      const uint32_t old_turn = part.turn != kNoIndex ? part.turn : vehicle.planned_turn;
      const uint32_t turn = node == kNoIndex || old_turn == kNoIndex ? kNoIndex : get_same_turn(old_turn);
      node = turn == kNoIndex ? kNoIndex : network_.get_successor(node, network_.turns[turn].movement);
      if (node == kNoIndex) return;
      if (part.turn == kNoIndex) {
        moved.planned_turn = turn;
      } else {
        moved.grants.append_turn(turn - network_.lanes[network_.turns[turn].from_lane].turns.first);
      }
    });
  }

  Vehicle transfer_vehicle(const Vehicle& vehicle) const {
    Vehicle moved = vehicle;
    moved.grants = {};
    moved.planned_turn = moved.planned_arrival = kNoIndex;
    moved.restriction = 0;
    const auto move_to_site = [&](uint32_t lane, int32_t offset_mm) {
      const TransferSite site = find_site(lane, offset_mm);
      moved.lane = site.lane;
      moved.offset_mm = offset_mm + site.shift_mm;
      return site.is_drivable != 0;
    };
    const bool is_drivable = move_to_site(vehicle.lane, vehicle.offset_mm);
    const Lane& lane = network_.lanes[vehicle.lane];
    if (vehicle.is_driving()) {
      copy_turns(vehicle, moved);
      const bool is_on_lane = vehicle.get_front_mm() <= lane.length_mm && moved.offset_mm >= 0 &&
                              moved.get_front_mm() <= network_.lanes[moved.lane].length_mm;
      if (!moved.grants.is_empty() || (is_drivable && is_on_lane)) return moved;
    }
    if (vehicle.offset_mm > lane.length_mm && !vehicle.grants.is_empty()) {
      const Turn& turn = network_.turns[lane.turns.first + vehicle.grants.get_first()];
      if (2 * (vehicle.offset_mm - lane.length_mm) > turn.length_mm) {
        move_to_site(turn.to_lane, 0);
      } else {
        move_to_site(vehicle.lane, lane.length_mm);
      }
    }
    // The next decision updates kTrappedFlag.
    leave_lane(network_, tick_ / kTicksPerDecision, moved);
    return moved;
  }

  const VehicleRules::Tables& from_;
  const VehicleRules::Tables& to_;
  const RoadNetwork& network_;
  const NetworkExtent& extent_;
  const NetworkExtent& parent_;
  Tick tick_;
};

}  // namespace

void transfer_traffic(const StepCall& call, const VehicleRules::Tables& from,
                      const VehicleRules::Tables& to) {
  const VehicleTransfer transfer(from, to, call.tick + 1);
  std::vector<uint32_t> removed_indices(call.output.removed_indices.begin(),
                                        call.output.removed_indices.end());
  std::ranges::sort(removed_indices);
  for (uint32_t index = 0; index < call.output.next.size(); ++index) {
    Entity& entity = call.output.next[index];
    if (entity.get_kind() == EntityKind::kPedestrian && to.crossings.footprint.contains(entity.position))
      entity.flags |= Entity::kWideFlag;
    if (!is_vehicle_or_its_spawn_point(entity) || std::ranges::binary_search(removed_indices, index))
      continue;
    if (entity.is_road_vehicle()) {
      transfer.transfer_entity(entity);
    } else if (entity.is_wide()) {
      encode_spawn_state({}, entity);
      entity.stall = 0;
    }
  }
  for (Entity& birth : call.output.births) {
    if (birth.get_kind() == EntityKind::kVehicle) transfer.transfer_entity(birth);
  }
}

}  // namespace throng
