#pragma once

#include <optional>
#include <string>
#include <vector>

#include "exporter/road_levels.h"
#include "query/run_reader.h"
#include "scenario/coordinate_converter.h"
#include "spatial/polygon.h"

namespace throng {

/// The agents of a run that are in a box, on a level, or both.
class AgentSelection {
 public:
  /// Throws InputError when `level_id` names no level.
  AgentSelection(RunReader& reader, const std::optional<ScenarioBox>& box,
                 const std::optional<std::string>& level_id = {});

  /// The index of the level, or kNoIndex.
  uint32_t get_level() const { return level_; }

  /// Sorted by ID.
  std::vector<Entity> read_agents(Tick tick) const;

 private:
  RunReader& reader_;
  CoordinateConverter converter_;
  std::optional<ScenarioBox> box_;
  Box3 world_box_;
  uint32_t level_ = kNoIndex;
  /// Set when connectors or other levels may have the same elevation.
  std::optional<Area> level_area_;
  /// The areas of the other levels of the same elevation, if it has roads.
  std::vector<Area> other_areas_;
  /// Set if another level has the same elevation.
  std::optional<RoadLevels> road_levels_;
};

}  // namespace throng
