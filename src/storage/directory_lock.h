#pragma once

#include <filesystem>

#include "base/file_descriptor.h"

namespace throng {

/// Durably creates `directory` if it is absent, and locks it until the result is closed, without adding a
/// file to it. Throws InputError if another process holds the lock.
FileDescriptor lock_directory(const std::filesystem::path& directory);

}  // namespace throng
