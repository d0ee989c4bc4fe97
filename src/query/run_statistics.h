#pragma once

#include <nlohmann/json_fwd.hpp>

#include "query/run_reader.h"

namespace throng {

/// The output of `stats`.
nlohmann::ordered_json collect_run_statistics(RunReader& reader);

}  // namespace throng
