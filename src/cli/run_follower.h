#pragma once

#include <optional>
#include <string>

#include "report/density_summary.h"

namespace throng {

/// Returns when nothing computes `run` any more. Meanwhile it reduces the density samples of a URL, which are
/// most of the work of a report; a directory has them in its cache.
std::optional<FollowedDensity> follow_run(const std::string& run);

}  // namespace throng
