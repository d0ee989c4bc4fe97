#include "model/vehicle/lane_index.h"

#include <algorithm>
#include <bit>
#include <ranges>

namespace throng {
namespace {

int32_t compute_capacity_mm(const Lane& lane, int32_t start_mm) {
  return std::min(lane.length_mm - start_mm, kRoomHorizonMm) + kStandstillGapMm;
}

const LaneEntry* find_first_follower(std::span<const LaneEntry> entries, int32_t offset_mm) {
  return std::to_address(std::ranges::partition_point(
      entries, [&](const LaneEntry& entry) { return entry.offset_mm > offset_mm; }));
}

}  // namespace

void LaneIndex::load_vehicles(const RoadNetwork& network, std::span<const Vehicle> vehicles) {
  network_ = &network;
  unsorted_entries_.clear();
  keys_.clear();
  for (const Vehicle& vehicle : vehicles) {
    if (!vehicle.is_driving()) continue;
    int32_t zipper_length_mm = 0;
    uint32_t path_index = 0;
    visit_path(network, vehicle, [&](const PathLane& part) {
      const int32_t front_mm = part.offset_mm + vehicle.length_mm;
      keys_.push_back({part.lane, static_cast<uint32_t>(keys_.size())});
      unsorted_entries_.push_back({part.lane, part.offset_mm, front_mm, vehicle.step_mm, part.turn,
                                   zipper_length_mm, path_index++, &vehicle});
      if (part.turn != kNoIndex)
        zipper_length_mm = compute_zipper_length_mm(network, network.turns[part.turn], zipper_length_mm);
    });
  }
  sorter_.sort_keys(keys_, network.lanes.size());
  entries_.resize(keys_.size());
  std::ranges::transform(keys_, entries_.begin(),
                         [&](const LaneKey& key) { return unsorted_entries_[key.index]; });
  slots_.assign(std::bit_ceil(2 * std::min(entries_.size(), network.lanes.size()) + 1), {});
  for (uint32_t first = 0, end = 0; first < entries_.size(); first = end) {
    const uint32_t lane = entries_[first].lane;
    while (end < entries_.size() && entries_[end].lane == lane) ++end;
    std::sort(entries_.begin() + first, entries_.begin() + end,
              [](const LaneEntry& left, const LaneEntry& right) {
                return left.offset_mm != right.offset_mm ? left.offset_mm > right.offset_mm
                                                         : left.vehicle->id < right.vehicle->id;
              });
    slots_[find_slot(lane)] = {lane, first, end - first};
  }
}

size_t LaneIndex::find_slot(uint32_t lane) const {
  const size_t mask = slots_.size() - 1;
  size_t slot = (uint64_t{lane} * 0x9E3779B97F4A7C15ULL >> 32) & mask;
  while (slots_[slot].count != 0 && slots_[slot].lane != lane) slot = (slot + 1) & mask;
  return slot;
}

std::span<const LaneEntry> LaneIndex::find_entries(uint32_t lane) const {
  const Slot& slot = slots_[find_slot(lane)];
  return get_entries().subspan(slot.first, slot.count);
}

std::span<const LaneEntry> LaneIndex::find_followers(uint32_t lane, int32_t offset_mm) const {
  const std::span<const LaneEntry> entries = find_entries(lane);
  return entries.subspan(find_first_follower(entries, offset_mm) - entries.data());
}

LaneGap LaneIndex::find_gap(uint32_t lane, int32_t offset_mm) const {
  const std::span<const LaneEntry> entries = find_entries(lane);
  const LaneEntry* follower = find_first_follower(entries, offset_mm);
  return {follower != entries.data() ? follower - 1 : nullptr,
          follower != entries.data() + entries.size() ? follower : nullptr};
}

const LaneEntry* LaneIndex::find_head(uint32_t lane) const {
  const std::span<const LaneEntry> entries = find_entries(lane);
  const auto head = std::ranges::find_if(entries, &LaneEntry::needs_grant);
  return head != entries.end() ? &*head : nullptr;
}

int32_t LaneIndex::measure_room_mm(uint32_t lane, int32_t start_mm) const {
  int32_t room_mm = compute_capacity_mm(network_->lanes[lane], start_mm);
  for (const LaneEntry& entry : find_followers(lane, start_mm + room_mm - kStandstillGapMm - 1)) {
    if (start_mm > 0 && entry.offset_mm < start_mm) break;
    if (!entry.has_grant() || network_->turns[entry.turn].is_room_exempt != 0)
      room_mm -= compute_claim_mm(entry.front_mm - entry.offset_mm);
  }
  return room_mm;
}

bool LaneIndex::has_room(uint32_t lane, int32_t length_mm, int32_t spare_count, int32_t start_mm) const {
  return measure_room_mm(lane, start_mm) >= std::min(compute_capacity_mm(network_->lanes[lane], start_mm),
                                                     compute_claim_mm(length_mm) + spare_count * kCarClaimMm);
}

}  // namespace throng
