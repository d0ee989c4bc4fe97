#pragma once

#include "runtime/http/coordinator_proxy.h"
#include "runtime/http/http_server.h"

namespace throng {

/// The routes through which `throng cluster upload` supplies a run's ticks.
void add_upload_routes(HttpServer& server, const CoordinatorProxy& proxy);

}  // namespace throng
