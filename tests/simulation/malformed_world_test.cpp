#include "simulation/cluster_fixture.h"

namespace throng {
namespace {

SIMULATION_TEST(MalformedWorldTest, AWorldWithAnEmptiedSectionIsRefused) {
  constexpr size_t kDirectoryOffset = 16;
  constexpr size_t kEntrySize = 64;
  TestCluster cluster({3, 3, 1});
  cluster.start_run();
  const ByteSpan original = cluster.reference.get_world()->get_file().get_bytes();
  const auto section_count = ByteReader(original.subspan(kDirectoryOffset - 8)).read_value<uint64_t>();
  ASSERT_GT(section_count, 10);
  for (size_t index = 0; index < section_count; ++index) {
    Bytes bytes(original.begin(), original.end());
    // The last field of an entry is the section's size.
    std::ranges::fill(std::span(bytes).subspan(kDirectoryOffset + (index + 1) * kEntrySize - 8, 8), 0);
    if (std::ranges::equal(bytes, original)) continue;
    RunRequest request = cluster.reference.make_request(2 + index, cluster.options);
    request.definition.world_hash = hash_bytes(bytes);
    cluster.find_leader()->disk.replace_file(get_cached_world_path("/worlds", request.definition.world_hash),
                                             bytes);
    EXPECT_THAT(cluster.submit_request(request), testing::HasSubstr("fails its checksum")) << index;
  }
  EXPECT_EQ(cluster.finish_run().counters.recovery_count, 0);
}

}  // namespace
}  // namespace throng
