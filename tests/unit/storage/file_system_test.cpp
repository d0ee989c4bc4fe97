#include "storage/file_system.h"

#include <gtest/gtest.h>

#include "support/temporary_directory.h"

namespace throng {
namespace {

TEST(FileSystemTest, AnAppendAfterATruncationDoesNotRestoreTheSize) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "file";
  FileSystem& file_system = get_system_file_system();
  const auto file = file_system.create_file(path);
  file->append_bytes(Bytes(100, 1));
  EXPECT_TRUE(file_system.has_readable_file(path, 100));
  std::filesystem::resize_file(path, 0);
  file->append_bytes(Bytes(10, 2));
  EXPECT_EQ(file_system.read_file(path), Bytes(10, 2));
  EXPECT_FALSE(file_system.has_readable_file(path, 11));
  EXPECT_FALSE(file_system.has_readable_file(directory.get_path() / "absent", 1));
}

}  // namespace
}  // namespace throng
