#include "exporter/agent_selection.h"

#include <algorithm>

namespace throng {

Area convert_to_area(const Catalog::Shape& shape) {
  Area area;
  for (const std::vector<Point3>& ring : shape.rings) {
    std::vector<Point2> points;
    double signed_area = 0;
    for (const Point3& point : ring) {
      points.push_back({point.x, point.y});
      if (points.size() >= 3)
        signed_area +=
            static_cast<double>(compute_orientation(points.front(), points.end()[-2], points.back()));
    }
    if (signed_area > 0 || area.empty()) {
      area.push_back({std::move(points)});
    } else {
      area.back().holes.push_back(std::move(points));
    }
  }
  return area;
}

AgentSelection::AgentSelection(RunReader& reader, const std::optional<ScenarioBox>& box,
                               const std::optional<std::string>& level_id)
    : reader_(reader),
      converter_(reader.get_catalog().frame),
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
  if (std::ranges::count(catalog.levels, level->elevation_mm, &Catalog::Level::elevation_mm) == 1) return;
  for (const Catalog::Shape& shape : catalog.shapes) {
    if (shape.kind == Catalog::Shape::Kind::kLevel && shape.level == level_)
      level_area_ = convert_to_area(shape);
  }
}

std::vector<Entity> AgentSelection::read_agents(Tick tick) const {
  std::vector<Entity> entities = reader_.read_entities(tick, world_box_);
  std::erase_if(entities, [&](const Entity& entity) {
    return !entity.is_agent() || (box_ && !converter_.is_in_box(*box_, entity.position)) ||
           (level_area_ && !contains_point(*level_area_, {entity.position.x, entity.position.y}));
  });
  return entities;
}

}  // namespace throng
