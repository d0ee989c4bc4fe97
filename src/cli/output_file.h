#pragma once

#include <filesystem>
#include <functional>
#include <string>

namespace throng {

/// The value of --output FILE as an absolute path without symbolic links, so that a rename replaces a link's
/// target. Throws InputError unless the file is absent, empty or an earlier output, and for a part of a run
/// or cluster.
std::filesystem::path resolve_output_file(const std::string& path);

/// Calls `write` with an empty temporary file, which then durably replaces `path`.
void write_output_file(const std::filesystem::path& path,
                       const std::function<void(const std::filesystem::path&)>& write);

/// Half of the free space at `path`, because runs halt on a full disk.
uint64_t get_max_output_size(const std::filesystem::path& path);

}  // namespace throng
