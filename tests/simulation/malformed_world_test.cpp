#include <gtest/gtest.h>

#include "base/stream_hasher.h"
#include "routing/route_graph.h"
#include "shard/region_state.h"
#include "simulation/cluster_fixture.h"
#include "validation/world_validation.h"
#include "world/mesh_walk.h"
#include "world/road_footprint.h"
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
    request.definition.world_hash = compute_file_hash(bytes);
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
template <typename Field>
std::shared_ptr<const World> replace_field(const World& world, const Field& field,
                                           std::type_identity_t<Field> value) {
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
        &roads.lanes[0].segments.first, &roads.turns[0].to_lane, &roads.flows[0].destination})
    EXPECT_THROW(validate_world(*replace_field(world, *field, 1 << 28)), CorruptDataError);
}

TEST(MalformedWorldTest, AValueBeyondItsRangeIsRefused) {
  const World& world = *get_test_run(2).get_world();
  const Population& population = world.get_population();
  const RouteGraph graph = read_route_graph(world.get_file());
  const RoadNetwork roads = view_road_network(world.get_file());
  constexpr float kNan = std::numeric_limits<float>::quiet_NaN();
  size_t index = 0;
  for (const std::shared_ptr<const World>& malformed :
       {replace_field(world, population.cohorts[0].max_radius_mm, UINT32_MAX),
        replace_field(world, population.quantiles[population.cohorts[0].radius_mm.first], -1),
        replace_field(world, graph.ports[0].cost_factor, kNan),
        replace_field(world, graph.ports[0].is_anchor, 0),
        replace_field(world, graph.passages[0].anchor_count, 0),
        replace_field(world, graph.passages[0].capacity, kNan),
        replace_field(world, graph.anchors[graph.passage_anchors[0]].passage, kNoIndex),
        replace_field(world, roads.segments[0].length_mm, INT32_MIN),
        replace_field(world, roads.segments[0].direction_x, kNan),
        replace_field(world, roads.lanes[0].length_mm, INT32_MAX),
        replace_field(world, roads.movements[0].cost_ms, 0),
        replace_field(world, roads.movements[roads.incoming_movements[0]].to_street, kNoIndex),
        replace_field(world, RoadFootprint(world.get_file()).get_capsule(0).axis.length_mm, -1)}) {
    EXPECT_THROW(validate_world(*malformed), CorruptDataError) << index;
    ++index;
  }
}

TEST(MalformedWorldTest, AWorldWhoseDestinationHasNoArrivalIsRefused) {
  const World& world = *get_test_run(2).get_world();
  const std::shared_ptr<const World> malformed =
      replace_field(world, view_road_network(world.get_file()).destinations[0].arrivals.count, 0);
  EXPECT_THROW(validate_world(*malformed), CorruptDataError);
}

TEST(MalformedWorldTest, AnArrivalBeyondTheEndOfItsStreetIsRefused) {
  const World& world = *get_test_run(2).get_world();
  const RoadNetwork roads = view_road_network(world.get_file());
  const Arrival& arrival = roads.arrivals[0];
  EXPECT_THROW(
      validate_world(*replace_field(world, arrival.offset_mm, roads.streets[arrival.street].length_mm + 1)),
      CorruptDataError);
}

TEST(MalformedWorldTest, AWalkThroughACycleOfOverlappingCellsEnds) {
  const std::array cells = {Cell{.edge_count = 3}};
  const std::array edges = {Edge{{0, 0}, {10, 0}}, Edge{{10, 0}, {0, 10}, 0, 1}, Edge{{0, 10}, {0, 0}}};
  Mesh mesh = get_test_run(2).get_world()->get_mesh();
  mesh.cells = cells;
  mesh.edges = edges;
  int crossing_count = 0;
  EXPECT_FALSE(
      is_segment_free(mesh, 0, {1, 1}, {20, 20}, [&](const Edge&) { return ++crossing_count < 100; }));
  EXPECT_EQ(crossing_count, 1);
}

TEST(MalformedWorldTest, AnEntityThatLeavesTwiceFailsTheTick) {
  const std::array<uint32_t, 2> departed_indices = {1, 1};
  const auto entities = std::make_shared<std::vector<Entity>>(3);
  EXPECT_THROW(RegionState().keep_entities({entities, *entities}, departed_indices), std::logic_error);
}

}  // namespace
}  // namespace throng
