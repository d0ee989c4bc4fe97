#pragma once

#include <filesystem>

#include "runtime/http/http_server.h"

namespace throng {

/// Adds the route "/" of a coordinator, for a browser that opens `cluster_url`. Without TLS, the client is
/// this process's user on this machine, and is redirected to a console that the first request starts, with
/// its log in `log_directory`. With TLS, the response names the command that serves a console with the user's
/// rights.
void add_console_redirect(HttpServer& server, const std::string& cluster_url,
                          const std::filesystem::path& log_directory);

}  // namespace throng
