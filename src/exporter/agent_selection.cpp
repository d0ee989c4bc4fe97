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
  for (uint32_t other = 0; other < catalog.levels.size(); ++other) {
    if (other == level_ || catalog.levels[other].elevation_mm != level->elevation_mm) continue;
    if (!road_levels_) road_levels_.emplace(catalog, level->elevation_mm);
    if (road_levels_->has_roads()) other_areas_.push_back(compute_level_area(catalog, other));
  }
  if (road_levels_ ||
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
  std::vector<bool> is_on_other_level(points.size());
  for (const Area& area : other_areas_) {
    const std::vector<bool> is_in_area = locate_points(area, points);
    for (size_t index = 0; index < points.size(); ++index) {
      if (is_in_area[index]) is_on_other_level[index] = true;
    }
  }
  // A road need not lie in its level's area.
  const auto is_on_road = [&](size_t index) {
    return entities[index].get_kind() == EntityKind::kVehicle && !is_on_other_level[index] &&
           (!road_levels_ || road_levels_->find_level(points[index]) == level_);
  };
  std::vector<Entity> agents;
  for (size_t index = 0; index < entities.size(); ++index) {
    if (is_inside[index] || is_on_road(index)) agents.push_back(entities[index]);
  }
  return agents;
}

}  // namespace throng
