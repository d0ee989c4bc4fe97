#pragma once

#include <asio/io_context.hpp>

#include "protocol/coordinator.h"
#include "runtime/http/http_server.h"

namespace throng {

/// The parts of a coordinator's process that its routes use. They must outlive the server.
struct CoordinatorProcess {
  /// The handlers call `coordinator` on this loop.
  asio::io_context& loop;
  Coordinator& coordinator;
  FileSystem& file_system;
  std::filesystem::path world_directory;
  /// Thread-safe.
  std::function<bool()> is_etcd_available;
  /// Unless zero, the cluster lies in the directory of this run, and ends with it.
  RunId only_run = 0;
};

/// Adds the cluster's HTTP API (docs/http-api.md).
void add_coordinator_routes(HttpServer& server, const CoordinatorProcess& process);

}  // namespace throng
