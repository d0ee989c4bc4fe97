#pragma once

#include "runtime/http/http_server.h"

namespace throng {

/// Returns the directory or URL of the run with an ID; throws InputError for an unknown one. Thread-safe.
using LocationLookup = std::function<std::string(const std::string& id)>;

/// Adds the routes that return the output of `throng report` and `throng compare` (docs/console.md).
void add_report_routes(HttpServer& server, const LocationLookup& find_location);

}  // namespace throng
