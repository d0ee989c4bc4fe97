#pragma once

#include "importer/city/city_builder.h"

namespace throng {

/// Builds a full stadium with two tiers on the ground level, within `clearance_m` of the origin of `pose`.
/// Its spectators leave by `exits`.
void build_stadium(CityBuilder& builder, const std::string& id, const Pose& pose, double clearance_m,
                   const std::vector<uint32_t>& exits);

/// Builds a station: a hall within 19 m of the origin of `pose` on the ground level, and three floors below.
void build_station(CityBuilder& builder, const std::string& id, const Pose& pose);

/// Builds the empty stadium that `surge_count` pedestrians fill, east of `min_x`, with a ramp to `entrance`:
/// a stretch of the ground level's eastern boundary, from south to north. Returns the circle that contains
/// it.
std::pair<Vector2, double> build_arena(CityBuilder& builder, uint32_t surge_count,
                                       const VectorSegment& entrance, double min_x);

}  // namespace throng
