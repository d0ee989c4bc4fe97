#pragma once

#include <filesystem>
#include <string>

namespace throng {

/// The value of --output FILE as an absolute path without symbolic links, so that a rename replaces a link's
/// target. Throws InputError unless the file is absent, empty or an earlier output, and for a part of a run
/// or cluster.
std::filesystem::path resolve_output_file(const std::string& path);

}  // namespace throng
