#include "model/doors/door_subsystem.h"

#include <algorithm>

namespace throng {
namespace {

std::set<std::pair<uint32_t, uint32_t>> list_exit_zones(const World& world) {
  const Mesh& mesh = world.get_mesh();
  const uint32_t exit_count = world.get_closables().exit_count;
  std::set<std::pair<uint32_t, uint32_t>> pairs;
  for (size_t set = 1; set < mesh.area_set_offsets.size(); ++set) {
    const auto areas =
        mesh.area_set_members.first(mesh.area_set_offsets[set]).subspan(mesh.area_set_offsets[set - 1]);
    const auto first_zone = std::ranges::lower_bound(areas, exit_count);
    for (const uint32_t exit : std::span(areas.begin(), first_zone)) {
      for (const uint32_t area : std::span(first_zone, areas.end())) pairs.emplace(exit, area - exit_count);
    }
  }
  return pairs;
}

}  // namespace

DoorSubsystem::DoorSubsystem(const RunRules& rules)
    : rules_(rules), permit_pools_(rules.doors), exit_zones_(list_exit_zones(*rules.world)) {}

uint64_t DoorSubsystem::get_max_wait_ticks() const {
  uint64_t max_passage_ticks = 0;
  for (const DoorSegment& segment : rules_.doors.segments) {
    if (segment.max_flow == 0) continue;
    // A segment that is narrower than a body shares its permits with those beside it.
    const double length_mm = compute_distance(segment.permit_line[0], segment.permit_line[1]);
    const double flow =
        segment.max_flow * std::max(1.0, 2 * rules_.world->get_header().min_radius_mm / length_mm);
    max_passage_ticks = std::max(max_passage_ticks, static_cast<uint64_t>(kTicksPerSecond / flow));
  }
  return max_passage_ticks;
}

Bytes DoorSubsystem::encode_section(const SectionEncodeCall& call) const {
  return PermitPools::encode_table(call.sums);
}

std::shared_ptr<const void> DoorSubsystem::load_section(const SectionLoadCall& call) const {
  return std::make_shared<const Table>(permit_pools_.load_table(call.bytes));
}

}  // namespace throng
