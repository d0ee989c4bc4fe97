#pragma once

#include <filesystem>
#include <string>

#include "base/file_descriptor.h"

namespace throng {

/// Throws InputError unless `path` is a readable regular file within the size limit. For the formats that a
/// library opens.
void check_input_file(const std::filesystem::path& path);

/// The contents of a scenario or geometry file. Throws InputError.
std::string read_input_file(const std::filesystem::path& path);

/// While it exists, the working directory is `directory`, and the functions above refuse each path that is
/// absolute or leads above it. `directory` holds an upload, and so no symbolic link. Only one may exist at a
/// time, and no other thread may use files while it is created or destroyed.
class UploadScope {
 public:
  explicit UploadScope(const std::filesystem::path& directory);
  UploadScope(const UploadScope&) = delete;
  ~UploadScope();

 private:
  /// Its path may no longer exist.
  const FileDescriptor previous_directory_;
};

}  // namespace throng
