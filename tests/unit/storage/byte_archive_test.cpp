#include "storage/byte_archive.h"

#include <gmock/gmock.h>

#include "support/temporary_directory.h"

namespace throng {
namespace {

TEST(ByteArchive, KeepsItsBytesWhetherOrNotAChunkMovesToAFile) {
  const TemporaryDirectory directory;
  FileSystem& file_system = get_system_file_system();
  const auto make_bytes = [](size_t index) { return Bytes(index * 1000, static_cast<uint8_t>(index)); };
  ByteArchive archive;
  std::vector<ByteArchive::Range> ranges;
  for (size_t index = 0; index < 50; ++index) ranges.push_back(archive.append_bytes(make_bytes(index)));

  const auto chunks = archive.take_full_chunks();
  ASSERT_GE(chunks.size(), 3);
  EXPECT_THAT(archive.take_full_chunks(), testing::IsEmpty());
  file_system.replace_file(directory.get_path() / "file", {});
  EXPECT_THROW(chunks[0]->move_to_file(file_system, directory.get_path() / "file/chunk"), std::system_error);
  chunks[1]->move_to_file(file_system, directory.get_path() / "chunk");
  EXPECT_THAT(file_system.list_directory(directory.get_path()), testing::ElementsAre("file"));
  for (size_t index = 0; index < ranges.size(); ++index)
    EXPECT_TRUE(std::ranges::equal(archive.get_bytes(ranges[index]).bytes, make_bytes(index))) << index;
}

TEST(ByteArchive, ItsChunksGrow) {
  ByteArchive archive;
  const Bytes bytes(256 << 10);
  for (int index = 0; index < 64 + 128 + 4; ++index) archive.append_bytes(bytes);
  EXPECT_EQ(archive.take_full_chunks().size(), 64 + 64 + 1);
}

TEST(ByteArchiveDeathTest, NeverReturnsChangedBytes) {
  ByteArchive archive;
  const ByteArchive::Range range = archive.append_bytes(Bytes(100, 1));
  *const_cast<uint8_t*>(archive.get_bytes(range).bytes.data()) ^= 1;
  EXPECT_DEATH(archive.get_bytes(range), "");
}

}  // namespace
}  // namespace throng
