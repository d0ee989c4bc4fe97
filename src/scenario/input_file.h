#pragma once

#include <filesystem>
#include <string>

namespace throng {

/// The contents of a scenario or geometry file. Throws InputError.
std::string read_input_file(const std::filesystem::path& path);

}  // namespace throng
