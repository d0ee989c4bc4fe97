#pragma once

#include <filesystem>

#include "base/types.h"

// The last commit mark of an unfinished run may be on one node only. A reader cannot ignore it, because the
// other copy may have been lost after clients were told of its ticks. It therefore stores a second copy of
// the count in the run directory before it reports these ticks (docs/formats.md).

namespace throng {

/// The highest count that store_reported_tick_count has stored, or zero.
Tick read_reported_tick_count(const std::filesystem::path& run_directory, uint64_t run);

/// Concurrent calls never lower the count. It has no effect on a directory that cannot be written.
void store_reported_tick_count(const std::filesystem::path& run_directory, uint64_t run, Tick tick_count);

}  // namespace throng
