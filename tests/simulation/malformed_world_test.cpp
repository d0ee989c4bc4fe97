#include "routing/route_graph.h"
#include "routing/world_validation.h"
#include "simulation/cluster_fixture.h"
#include "world/road_network.h"

namespace throng {
namespace {

void update_checksum(Bytes& bytes) {
  bytes.resize(bytes.size() - sizeof(Hash128));
  append_value(bytes, hash_bytes(bytes));
}

/// Submits a world with each section emptied in turn.
void submit_emptied_sections(bool has_valid_checksum, const std::string& expected_error) {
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
    if (has_valid_checksum) {
      // A cluster takes the events from the definition, and the checksum from the end of the file.
      const std::string_view name = view_as_text(original.subspan(kDirectoryOffset + index * kEntrySize));
      if (name.starts_with("events") || name.starts_with("checksum")) continue;
      update_checksum(bytes);
    }
    RunRequest request = cluster.reference.make_request(2 + index, cluster.options);
    request.definition.world_hash = hash_bytes(bytes);
    cluster.find_leader()->disk.replace_file(get_cached_world_path("/worlds", request.definition.world_hash),
                                             bytes);
    EXPECT_THAT(cluster.submit_request(request), testing::HasSubstr(expected_error)) << index;
  }
  EXPECT_EQ(cluster.finish_run().counters.recovery_count, 0);
}

SIMULATION_TEST(MalformedWorldTest, AWorldWithAnEmptiedSectionIsRefused) {
  submit_emptied_sections(false, "fails its checksum");
}

SIMULATION_TEST(MalformedWorldTest, AWorldWithAnEmptiedSectionAndAValidChecksumIsRefused) {
  submit_emptied_sections(true, "is invalid");
}

/// A copy of `world` in which `field`, which is a part of its file, has `value`.
std::shared_ptr<const World> replace_field(const World& world, const uint32_t& field, uint32_t value) {
  const ByteSpan original = world.get_file().get_bytes();
  Bytes bytes(original.begin(), original.end());
  std::memcpy(&bytes[reinterpret_cast<const uint8_t*>(&field) - original.data()], &value, sizeof(value));
  return make_world(std::move(bytes));
}

TEST(MalformedWorldTest, AnIndexBeyondItsSectionIsRefused) {
  const World& world = *get_test_run(2).get_world();
  const Mesh& mesh = world.get_mesh();
  const RouteGraph graph = read_route_graph(world.get_file());
  const RoadNetwork roads = view_road_network(world.get_file());
  for (const uint32_t* const field :
       {&mesh.surfaces[0].cell_count, &mesh.cells[0].first_edge, &mesh.edges[0].neighbor_cell,
        &world.get_population().cohorts[0].speed_mm_per_s.first, &graph.cell_slots[0].patch,
        &graph.patches[0].first_anchor_cost, &graph.ports[0].twin, &graph.anchors[0].edge,
        &roads.links[0].lane.first_segment, &roads.turns[0].to_link, &roads.flows[0].destination})
    EXPECT_THROW(validate_world(*replace_field(world, *field, 1 << 28)), CorruptDataError);
}

}  // namespace
}  // namespace throng
