#pragma once

#include <functional>
#include <memory>
#include <string>

#include "query/run_reader.h"
#include "runtime/http/http_server.h"

namespace throng {

/// Returns the reader of the run with an ID from a URL; throws InputError for an unknown one. Thread-safe.
using RunLookup = std::function<std::shared_ptr<RunReader>(const std::string& id)>;
/// The same for its definition.
using DefinitionLookup = std::function<RunDefinition(const std::string& id)>;

/// Adds the routes that read runs (docs/http-api.md). The first wildcard of each is the run's ID.
void add_run_routes(HttpServer& server, const RunLookup& find_run, const DefinitionLookup& find_definition);

/// The second wildcard of a route under /runs/ID/ticks/T. Throws InputError.
Tick get_path_tick(const HttpRequest& request);

/// For a route under /runs/ID/ticks/T: Workload::kRecomputation if that tick is thinned, and else `workload`.
Workload classify_tick_read(const RunLookup& find_run, Workload workload, const HttpRequest& request);

/// Parses a decimal parameter. Throws InputError.
uint32_t parse_unsigned_parameter(std::string_view name, std::string_view text);

}  // namespace throng
