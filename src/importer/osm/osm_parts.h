#pragma once

#include "importer/osm/osm_surfaces.h"

namespace throng {

struct FloorPoint {
  Point2 point;
  Floor floor = 0;
};

/// The connected polygons of all floors, and the connectors between them.
class PartGraph {
 public:
  PartGraph(const FloorAreas& floors, std::vector<OsmConnector> connectors);

  /// Whether `point` is walkable, and connected to the largest network.
  bool is_in_largest_network(const FloorPoint& point) const;

  /// A corner of the largest polygon.
  FloorPoint get_largest_corner() const;

  /// Removes the polygons and connectors from which none of `exits` can be reached. An escalator that runs
  /// into a part without another way out becomes stairs.
  void remove_unreachable_parts(std::span<const FloorPoint> exits, ImportSummary& summary);

  bool contains_point(const FloorPoint& point) const { return find_part(point).has_value(); }
  bool is_same_part(const FloorPoint& first, const FloorPoint& second) const {
    return find_part(first) == find_part(second);
  }
  FloorAreas list_floors() const;
  const std::vector<OsmConnector>& get_connectors() const { return connectors_; }

 private:
  struct Part {
    Floor floor = 0;
    /// One polygon.
    Area area;
    Box2 box;
    bool is_in_largest_network = false;
  };

  std::optional<uint32_t> find_part(const FloorPoint& point) const;

  std::vector<Part> parts_;
  std::vector<OsmConnector> connectors_;
  /// The parts at the `from` and `to` end of each connector, until parts are removed.
  std::vector<std::array<uint32_t, 2>> links_;
};

}  // namespace throng
