#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "model/vehicle/lane_sorter.h"
#include "model/vehicle/vehicle.h"

namespace throng {

/// A vehicle on one lane of its path.
struct LaneEntry {
  uint32_t lane = 0;
  /// The offset of the rear; negative before the lane.
  int32_t offset_mm = 0;
  int32_t front_mm = 0;
  int32_t step_mm = 0;
  /// The granted turn from the lane, or kNoIndex.
  uint32_t turn = kNoIndex;
  /// From the stop line of the last zipper in the vehicle's path to the start of the lane; 0 without one.
  int32_t zipper_length_mm = 0;
  /// The number of lanes before this one in the vehicle's path.
  uint32_t path_index = 0;
  const Vehicle* vehicle = nullptr;

  /// How far the front may drive beside `leader`; not positive without a zipper. It ends at the stop line, or
  /// level with the leader's, so that the two cannot change their order within the junction.
  int32_t measure_zipper_distance_mm(const LaneEntry& leader) const {
    return zipper_length_mm == 0 ? 0 : -front_mm - std::max(zipper_length_mm, leader.zipper_length_mm);
  }

  bool has_grant() const { return turn != kNoIndex; }
  /// Whether the vehicle stays on the lane until it gets a grant, and so holds up those behind it.
  bool needs_grant() const { return !has_grant() && vehicle->planned_arrival == kNoIndex; }
};

/// The LaneEntry::zipper_length_mm on the lane after `turn`, given `previous_length_mm` on the lane before
/// it.
inline int32_t compute_zipper_length_mm(const RoadNetwork& network, const Turn& turn,
                                        int32_t previous_length_mm) {
  if (turn.is_zipper != 0) return turn.length_mm;
  return previous_length_mm == 0
             ? 0
             : previous_length_mm + network.lanes[turn.from_lane].length_mm + turn.length_mm;
}

/// The neighbours of an offset on a lane; null where there is none.
struct LaneGap {
  const LaneEntry* leader = nullptr;
  const LaneEntry* follower = nullptr;
};

/// The driving vehicles of a decision, by lane. Its cost does not depend on the size of the network.
class LaneIndex {
 public:
  /// Both arguments must stay valid while the index is used.
  void load_vehicles(const RoadNetwork& network, std::span<const Vehicle> vehicles);

  /// Ascending by lane, then descending by offset, then ascending by ID.
  std::span<const LaneEntry> get_entries() const { return entries_; }
  std::span<const LaneEntry> find_entries(uint32_t lane) const;

  /// The entries of `lane` whose rear is at or behind `offset_mm`.
  std::span<const LaneEntry> find_followers(uint32_t lane, int32_t offset_mm) const;
  LaneGap find_gap(uint32_t lane, int32_t offset_mm) const;

  /// The first entry of `lane` that needs a grant, or null.
  const LaneEntry* find_head(uint32_t lane) const;

  /// The length of `lane` from `start_mm` to kRoomHorizonMm further that no vehicle claims. A vehicle with a
  /// grant to leave claims nothing, unless that grant needed no room. One with a grant to enter claims room
  /// at the start.
  int32_t measure_room_mm(uint32_t lane, int32_t start_mm = 0) const;

  /// Whether that room holds a vehicle of `length_mm` and `spare_count` cars, or nobody claims any of it.
  bool has_room(uint32_t lane, int32_t length_mm, int32_t spare_count, int32_t start_mm = 0) const;

 private:
  /// A slot of a hash table with linear probing. It is empty if `count` is 0.
  struct Slot {
    uint32_t lane = 0;
    uint32_t first = 0;
    uint32_t count = 0;
  };

  size_t find_slot(uint32_t lane) const;

  const RoadNetwork* network_ = nullptr;
  std::vector<LaneEntry> entries_;
  std::vector<Slot> slots_;
  std::vector<LaneEntry> unsorted_entries_;
  std::vector<LaneKey> keys_;
  LaneSorter sorter_;
};

/// The room that a vehicle claims. A queue's gaps exceed kStandstillGapMm by up to one second at the least
/// step.
constexpr int32_t compute_claim_mm(int32_t length_mm) {
  return length_mm + kStandstillGapMm + 100;
}

inline constexpr int32_t kCarClaimMm = compute_claim_mm(2 * kVehicleHalfLengthMm);

}  // namespace throng
