#include "storage/memory_copy.h"

#include <gtest/gtest.h>

#include <fstream>

#include "support/temporary_directory.h"

namespace throng {
namespace {

TEST(MemoryCopyTest, IsSharedAndOutlastsDamageToTheFile) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "world.bin";
  std::ofstream(path) << "original";
  MappedBytes first = map_memory_copy(path);
  std::ofstream(path) << "damaged";
  MappedBytes second = map_memory_copy(path);
  EXPECT_EQ(view_as_text(first.bytes), "original");
  first = {};
  EXPECT_EQ(view_as_text(second.bytes), "original");
  EXPECT_EQ(view_as_text(map_memory_copy(path).bytes), "original");
  second = {};
  EXPECT_EQ(view_as_text(map_memory_copy(path).bytes), "damaged");
}

}  // namespace
}  // namespace throng
