#include "exporter/agent_selection.h"

#include <algorithm>

#include "exporter/level_area.h"
#include "scenario/area.h"

namespace throng {

AgentSelection::AgentSelection(RunReader& reader, const std::optional<ScenarioBox>& box,
                               const std::optional<std::string>& level_id)
    : reader_(reader),
      converter_(reader.get_catalog_header().frame),
      box_(box),
      world_box_(box ? converter_.convert_box(*box) : kEverywhere) {
  if (!level_id) return;
  const Catalog& catalog = reader.get_catalog();
  const auto level = std::ranges::find(catalog.levels, *level_id, &Catalog::Level::id);
  if (level == catalog.levels.end())
    throw InputError("--level {}: the scenario has no level with this ID", *level_id);
  level_ = level - catalog.levels.begin();
  world_box_.min.z = std::max(world_box_.min.z, level->elevation_mm);
  world_box_.max.z = std::min(world_box_.max.z, level->elevation_mm + 1);
  has_shared_elevation_ =
      std::ranges::count(catalog.levels, level->elevation_mm, &Catalog::Level::elevation_mm) > 1;
  if (has_shared_elevation_ ||
      std::ranges::count(catalog.shapes, Catalog::Shape::Kind::kConnector, &Catalog::Shape::kind) > 0)
    level_area_ = compute_level_area(catalog, level_);
}

std::vector<Entity> AgentSelection::read_agents(Tick tick) const {
  std::vector<Entity> entities = reader_.read_entities(tick, world_box_);
  std::erase_if(entities, [&](const Entity& entity) {
    return !entity.is_agent() || (box_ && !converter_.is_in_box(*box_, entity.position));
  });
  if (!level_area_) return entities;
  std::vector<Point2> points;
  for (const Entity& agent : entities) points.push_back({agent.position.x, agent.position.y});
  const std::vector<bool> is_inside = locate_points(*level_area_, points);
  std::vector<Entity> agents;
  for (size_t index = 0; index < entities.size(); ++index) {
    if (is_inside[index] || (!has_shared_elevation_ && entities[index].get_kind() != EntityKind::kPedestrian))
      agents.push_back(entities[index]);
  }
  return agents;
}

}  // namespace throng
