#include "validation/measurement_validation.h"

#include "validation/requirements.h"
#include "world/measurements.h"
#include "world/road_network.h"

namespace throng {

void validate_measurements(const World& world) {
  const Measurements measurements(world.get_file());
  for (const Measurement& measurement : measurements.objects) {
    THRONG_REQUIRE(is_range(measurement.first_edge, measurement.edge_count, measurements.edges.size()));
    THRONG_REQUIRE(!measurement.box.is_empty() &&
                   kEverywhere.get_intersection(measurement.box) == measurement.box);
  }
  for (const MeasurementEdge& edge : measurements.edges) {
    THRONG_REQUIRE(edge.measurement < measurements.objects.size());
    THRONG_REQUIRE(kEverywhere.contains({edge.start.x, edge.start.y}) &&
                   kEverywhere.contains({edge.end.x, edge.end.y}));
  }
  const RoadNetwork network = view_road_network(world.get_file());
  THRONG_REQUIRE(network.street_pieces.size() == network.streets.size() &&
                 network.movement_pieces.size() == network.movements.size());
  for (const std::span<const RoadSlice> slices : {network.street_pieces, network.movement_pieces}) {
    for (const RoadSlice& slice : slices)
      THRONG_REQUIRE(slice.count > 0 && is_range(slice.first, slice.count, network.pieces.size()));
  }
  for (const RoadPiece& piece : network.pieces) {
    THRONG_REQUIRE(piece.directed_road / 2 < world.get_closables().road_count);
    THRONG_REQUIRE(piece.max_step_mm > 0 && piece.max_step_mm <= kMaxVehicleStepMm);
  }
}

}  // namespace throng
