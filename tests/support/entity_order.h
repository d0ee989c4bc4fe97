#pragma once

#include <algorithm>
#include <vector>

#include "world/entity.h"

namespace throng {

inline std::vector<Entity> sort_by_id(std::vector<Entity> entities) {
  std::ranges::sort(entities, {}, &Entity::id);
  return entities;
}

}  // namespace throng
