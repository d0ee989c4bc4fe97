#pragma once

#include <set>

#include "base/hash.h"
#include "storage/file_system.h"

// A world file that a client has added to a cache has a marker with the time, until a run names the file. A
// file without one never expires: a recovery may need it, or it may not be this cluster's.

namespace throng {

/// Precedes the creation or replacement of the file of `hash`. Throws std::system_error.
void mark_unclaimed_file(FileSystem& file_system, const std::filesystem::path& directory, const Hash128& hash,
                         int64_t unix_time_us);

/// Removes the markers of `claimed_hashes`, and the other marked files once they have expired, which is
/// sooner if the disk has few `available_bytes`. Throws std::system_error.
void remove_unclaimed_files(FileSystem& file_system, const std::filesystem::path& directory,
                            const std::set<std::string>& claimed_hashes, int64_t unix_time_us,
                            uint64_t available_bytes);

}  // namespace throng
