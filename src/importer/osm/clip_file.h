#pragma once

#include <filesystem>

#include "scenario/area.h"
#include "spatial/coordinate_frame.h"

namespace throng {

/// The union of the polygons of a geometry file in degrees, grown by `margin_m`. Throws InputError.
Area read_clip_area(const std::filesystem::path& path, double margin_m, const CoordinateFrame& frame);

}  // namespace throng
