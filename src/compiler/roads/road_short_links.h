#pragma once

#include <vector>

#include "world/road_network.h"

namespace throng {

/// The links that limit the flow of the junction before them, because each admitted vehicle reserves a slot
/// on them, and that lead without a fork to a link with enough slots. As parts of that junction they would
/// not. A link beside a turn is limiting too, so the result includes all lanes of a street or none.
std::vector<uint32_t> list_limiting_links(const RoadNetwork& network);

}  // namespace throng
