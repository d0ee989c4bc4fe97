#pragma once

#include <array>
#include <filesystem>

// What SIGINT, SIGTERM and SIGHUP do to files that are being written.

namespace throng {

/// A file under a temporary name beside `target`. It is removed by the destructor, and by a signal that ends
/// the process, unless replace_target has renamed it.
class TemporaryFile {
 public:
  /// Does not create the file.
  explicit TemporaryFile(std::filesystem::path target);
  TemporaryFile(const TemporaryFile&) = delete;
  ~TemporaryFile();

  const std::filesystem::path& get_path() const { return path_; }
  void replace_target() const;

 private:
  const std::filesystem::path target_;
  const std::filesystem::path path_;
};

/// Whether `path` has the name of a TemporaryFile.
bool is_temporary_file(const std::filesystem::path& path);

/// Removes what the TemporaryFile objects of killed processes of this machine have left in `directory`.
void remove_abandoned_temporary_files(const std::filesystem::path& directory);

/// Records the stop signals while it exists, and then ends the process with the one that it received. It
/// keeps a set of files whole, or lets a command clean up. Only one may exist at a time.
class DeferredSignals {
 public:
  DeferredSignals();
  DeferredSignals(const DeferredSignals&) = delete;
  ~DeferredSignals();

  static bool has_received_signal();

 private:
  std::array<void (*)(int), 3> previous_handlers_{};
};

}  // namespace throng
