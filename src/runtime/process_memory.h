#pragma once

#include <cstdint>

namespace throng {

/// As Environment::get_process_memory_bytes.
uint64_t read_private_memory_bytes();

/// The machine's memory, or the lowest limit of this process's control groups (version 2) if that is less.
uint64_t read_memory_limit_bytes();

}  // namespace throng
