#pragma once

#include <filesystem>
#include <memory>

namespace throng {

/// A new directory in the system's temporary directory, for this user alone. The destructor removes it.
class ScratchDirectory {
 public:
  ScratchDirectory();
  ScratchDirectory(const ScratchDirectory&) = delete;
  ~ScratchDirectory();

  const std::filesystem::path& get_path() const { return path_; }

  /// Removes all existing ones, for a process that is about to end without running its destructors.
  static void remove_all_directories();

 private:
  std::filesystem::path path_;
};

}  // namespace throng
