#pragma once

#include <memory>

#include "storage/file_system.h"

namespace throng {

/// The system's file system, on which writes fail with ENOSPC rather than leave less than `reserved_bytes`
/// free, or a third of a small disk. etcd exits on a full disk, and no run can be deleted without it.
/// Small files are still replaced, so that a deletion can be recorded. get_available_bytes also tests that
/// the directory is writable: it throws on a read-only disk, and blocks on a frozen one.
std::unique_ptr<FileSystem> make_reserving_file_system(uint64_t reserved_bytes);

}  // namespace throng
