#pragma once

#include "storage/file_system.h"

namespace throng {

/// An immutable copy in memory of the file at `path`, which no later damage to the file or its disk can
/// change. The processes of one user share a copy, so it may predate a change of the file: verify it. Throws
/// std::system_error.
MappedBytes map_memory_copy(const std::filesystem::path& path);

}  // namespace throng
