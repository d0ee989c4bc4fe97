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

TEST(FileSystemTest, ATruncationNeverExtendsAFile) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "file";
  FileSystem& file_system = get_system_file_system();
  const auto file = file_system.create_file(path);
  file->append_bytes(Bytes(100, 1));
  file->truncate_file(40);
  file->truncate_file(70);
  file->sync_file();
  file_system.evict_cached_pages(path);
  EXPECT_EQ(file_system.read_file(path), Bytes(40, 1));
}

TEST(ReadActivityTest, AReadabilityCheckDoesNotCountAsAFinishedRead) {
  const uint64_t read_count = get_system_read_activity().finished_count;
  ASSERT_TRUE(get_system_file_system().has_readable_file("/proc/self/exe", 1));
  EXPECT_EQ(get_system_read_activity().finished_count, read_count);
  get_system_file_system().open_file("/proc/self/exe")->read_range(0, 16);
  EXPECT_EQ(get_system_read_activity().finished_count, read_count + 1);
}

}  // namespace
}  // namespace throng
