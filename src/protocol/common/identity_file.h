#pragma once

#include <filesystem>

#include "proto/protocol.pb.h"
#include "protocol/common/scheduler.h"

namespace throng {

/// Empty if `data_directory` has no file `identity` that verifies.
wire::Identity read_identity(FileSystem& file_system, const std::filesystem::path& data_directory);

/// Keeps that file in a process's data directory. The disk executor writes it before anything that is queued
/// later, and again after a failure.
class IdentityFile {
 public:
  /// Reads the file on the calling thread.
  IdentityFile(Environment& environment, std::filesystem::path data_directory);

  const wire::Identity& get_identity() const { return identity_; }
  /// Ignores an identity without a cluster ID.
  void set_identity(wire::Identity identity);
  /// For a file that may have been removed.
  void write_file();

 private:
  FileSystem& file_system_;
  const std::filesystem::path data_directory_;
  wire::Identity identity_;
  Throttle retries_;
  Scheduler scheduler_;
};

}  // namespace throng
