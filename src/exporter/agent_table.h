#pragma once

#include <cstdio>
#include <span>
#include <string>
#include <vector>

#include "scenario/coordinate_converter.h"
#include "world/catalog.h"
#include "world/entity_class.h"

namespace throng {

inline std::string_view get_kind_name(const Entity& agent) {
  return get_class_info(get_entity_class(agent)).name;
}

/// Writes agents as CSV rows, with exact values in scenario coordinates.
class AgentTableWriter {
 public:
  static constexpr const char* kHeader = "id,kind,x,y,z,vx,vy,group";

  explicit AgentTableWriter(const Catalog& catalog);

  /// Writes a row for each agent, each after `row_prefix`.
  void write_rows(std::FILE* file, std::span<const Entity> agents, std::string_view row_prefix = {}) const;

 private:
  CoordinateConverter converter_;
  std::vector<std::string> group_fields_;
};

}  // namespace throng
