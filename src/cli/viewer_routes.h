#pragma once

#include "cli/served_run.h"
#include "runtime/http/http_server.h"

namespace throng {

/// Returns the run with an ID from a URL; throws InputError for an unknown one. Thread-safe.
using ServedRunLookup = std::function<std::shared_ptr<ServedRun>(const std::string& id)>;

/// Adds the routes under /runs/ID that the viewer and the Python client read (docs/viewer.md).
void add_viewer_routes(HttpServer& server, const ServedRunLookup& find_run);

}  // namespace throng
