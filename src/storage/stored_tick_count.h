#pragma once

#include <filesystem>
#include <optional>

#include "base/types.h"

namespace throng {

/// A durable count that never falls. It is the name of an empty file in a directory of its own, so it needs
/// no lock, no checksum and no disk space.
class StoredTickCount {
 public:
  /// The ticks of `run_directory` that clients may see. Only the coordinator of `throng run` raises it,
  /// before it reports them. A reference run and a directory of an earlier release have none.
  static StoredTickCount locate_committed_count(const std::filesystem::path& run_directory);

  /// For a directory of an earlier release: the ticks that a reader has shown while their commit mark was on
  /// one node.
  static StoredTickCount locate_reported_count(const std::filesystem::path& run_directory, uint64_t run);

  std::optional<Tick> read_count() const;

  /// Has no effect if the run directory has been removed. Throws std::system_error.
  void raise_count(Tick tick_count) const;

 private:
  StoredTickCount(std::filesystem::path run_directory, const std::filesystem::path& relative_path)
      : run_directory_(std::move(run_directory)), directory_(run_directory_ / relative_path) {}

  std::filesystem::path run_directory_;
  std::filesystem::path directory_;
};

}  // namespace throng
