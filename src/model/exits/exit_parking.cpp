#include "model/exits/exit_parking.h"

#include "model/core/step_call.h"
#include "model/exits/full_exits.h"

namespace throng {

ExitParking::ExitParking(const RunRules& rules)
    : entries_(list_parking_entries(view_road_network(rules.world->get_file()))) {
  for (const ParkingEntry& entry : entries_) exits_.push_back(entry.exit);
}

void ExitParking::create_entities(const Box3& box, std::vector<Entity>& entities) const {
  for (const ParkingEntry& entry : entries_) {
    if (!box.contains(entry.position)) continue;
    entities.push_back({.id = kFirstParkingCounterId + entry.exit,
                        .position = entry.position,
                        .progress = entry.parking_count,
                        .flags = static_cast<uint8_t>(EntityKind::kVehicleSpawnPoint) | Entity::kWideFlag});
  }
}

void ExitParking::step_entities(const StepCall& call) const {
  if (!is_congestion_sample_due(call.tick)) return;
  call.visit_owned(EntityClass::kParkingCounter, [&](uint32_t index) {
    const Entity& counter = call.owned[index];
    if (counter.progress == 0)
      call.output.congestion_sums.add_term(make_congestion_key(kId, counter.id - kFirstParkingCounterId), 1);
  });
}

Bytes ExitParking::encode_section(const SectionEncodeCall& call) const {
  std::vector<uint32_t> full_exits;
  for (const KeyedSums::Entry& sum : call.sums) full_exits.push_back(static_cast<uint32_t>(sum.key));
  return encode_full_exits(call.previous_bytes, full_exits, call.table_index);
}

std::shared_ptr<const void> ExitParking::load_section(const SectionLoadCall& call) const {
  return std::make_shared<const Table>(decode_full_exits(call.bytes, exits_));
}

}  // namespace throng
