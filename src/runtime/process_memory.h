#pragma once

#include <cstdint>
#include <filesystem>

namespace throng {

/// As Environment::get_process_memory_bytes.
uint64_t read_private_memory_bytes();

/// The machine's memory, or the lowest limit of this process's control groups if that is less. `root`
/// contains `proc` and `sys`.
uint64_t read_memory_limit_bytes(const std::filesystem::path& root = "/");

}  // namespace throng
