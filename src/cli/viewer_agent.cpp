#include "cli/viewer_agent.h"

#include <cmath>
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "report/location_names.h"

namespace throng {
namespace {

constexpr int64_t kFirstSearchRadiusMm = 32'000;
constexpr int64_t kSearchRadiusFactor = 4;
/// A passenger has a position that its carrier had up to 2 s before.
constexpr int32_t kMaxPassengerLagMm = 100'000;

std::optional<Entity> find_agent(RunReader& reader, Tick tick, EntityId id, const Point2& center,
                                 int64_t max_radius_mm) {
  const Box3& bounds = reader.get_catalog_header().bounds;
  const auto clamp_point = [&](int64_t offset_mm, int32_t z) {
    return Point3{static_cast<int32_t>(std::clamp<int64_t>(center.x + offset_mm, bounds.min.x, bounds.max.x)),
                  static_cast<int32_t>(std::clamp<int64_t>(center.y + offset_mm, bounds.min.y, bounds.max.y)),
                  z};
  };
  for (int64_t radius_mm = kFirstSearchRadiusMm;; radius_mm *= kSearchRadiusFactor) {
    radius_mm = std::min(radius_mm, max_radius_mm);
    const Box3 box = {clamp_point(-radius_mm, bounds.min.z), clamp_point(radius_mm + 1, bounds.max.z)};
    const std::vector<Entity> entities = reader.read_entities(tick, box);
    const auto found = std::ranges::lower_bound(entities, id, {}, &Entity::id);
    if (found != entities.end() && found->id == id && (found->is_agent() || found->is_carrier()))
      return *found;
    if (radius_mm == max_radius_mm || box == bounds) return std::nullopt;
  }
}

uint32_t count_passengers(RunReader& reader, Tick tick, const Entity& carrier) {
  const Box3 box = make_point_box(carrier.position).get_grown(kMaxPassengerLagMm);
  return static_cast<uint32_t>(std::ranges::count_if(
      reader.read_entities(tick, box),
      [&](const Entity& entity) { return entity.is_passenger() && entity.progress == carrier.id; }));
}

}  // namespace

nlohmann::json read_agent_state(RunReader& reader, Tick tick, EntityId id, const Point2& center,
                                uint32_t radius_mm) {
  const std::optional<Entity> agent = find_agent(reader, tick, id, center, radius_mm);
  if (!agent) return nullptr;
  const Catalog& catalog = reader.get_catalog();
  const auto [x, y, z] = agent->position;
  nlohmann::json state = {
      {"tick", tick},
      {"kind", get_class_info(get_entity_class(*agent)).name},
      {"position", {x, y, z}},
      {"location", describe_position(catalog, choose_density_grid(catalog), agent->position)},
      {"speed", std::hypot(agent->vx, agent->vy) * kTicksPerSecond / kMillimetresPerMetre},
      {"person_count",
       agent->is_carrier() ? count_passengers(reader, tick, *agent) : catalog.count_persons(*agent)},
      {"is_trapped", agent->is_trapped()},
      {"is_parked", agent->is_parked()}};
  if (agent->is_agent()) state["group"] = catalog.cohorts.at(agent->cohort).id;
  if (agent->is_carrier() || agent->is_passenger())
    state["service"] = catalog.find_carrier_service(agent->is_carrier() ? agent->id : agent->progress).id;
  if (agent->get_kind() == EntityKind::kPedestrian) state["free_speed"] = convert_mm_to_metres(agent->speed);
  return state;
}

}  // namespace throng
