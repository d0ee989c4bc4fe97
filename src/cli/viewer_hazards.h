#pragma once

#include <nlohmann/json_fwd.hpp>

#include "cli/served_run.h"

// The routes `hazards` and `hazard-arrivals.bin` (docs/viewer.md).

namespace throng {

nlohmann::json list_hazard_images(const Catalog& catalog);

/// The cells of all images, in seconds from the start of the run. It reads the run's world file.
std::vector<uint32_t> read_hazard_arrivals(ServedRun& run);

}  // namespace throng
