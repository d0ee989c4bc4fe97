#include "partition/domain.h"

#include "partition/read_boxes.h"
#include "world/driving_parameters.h"
#include "world/narrow_sections.h"
#include "world/placement_run.h"
#include "world/road_footprint.h"
#include "world/road_ranges.h"
#include "world/sections.h"

namespace throng {
namespace {

static_assert(kTicksPerDecision % kMaxRoundTicks == 0, "every decision must follow an exchange");

/// Covers the rounding of positions to millimetres.
constexpr int32_t kMarginMm = 16;
/// With fewer floors, cuts between them save few ghosts and add many peers (journal/ghosts.md).
constexpr double kMinStackedFloorCount = 4.5;
constexpr int32_t kMinFloorDistanceMm = 2048;
constexpr int32_t kFloorSamplesPerAxis = 4;

/// Zones, indexed by their readers.
class ReadZoneIndex {
 public:
  explicit ReadZoneIndex(std::vector<VehicleReadZone> zones) : zones_(std::move(zones)) {
    std::vector<Box2> footprints;
    for (const VehicleReadZone& zone : zones_) footprints.push_back(zone.reader_box.get_footprint());
    nodes_ = BoxTree::build_nodes(std::move(footprints));
  }

  /// Contains `box`, and what the entities in it read.
  Box3 bound_reads(const Box3& box) const {
    Box3 result = box;
    BoxTree(nodes_, zones_.size()).visit_items(box.get_footprint(), 0, zones_.size(), [&](uint32_t zone) {
      result = result.get_union(zones_[zone].bound_reads(box));
    });
    return result;
  }

 private:
  std::vector<VehicleReadZone> zones_;
  std::vector<Box2> nodes_;
};

class ModelDomain final : public Domain {
 public:
  explicit ModelDomain(const Model& model) : model_(model) {}

  Box3 get_bounds() const override { return model_.get_world().get_bounds(); }

  Box3 clip_box(const Box3& box) const override {
    Box3 clipped = kEmptyBox;
    const auto add_box = [&](const Box3& occupiable) {
      clipped = clipped.get_union(occupiable.get_grown(kMarginMm).get_intersection(box));
    };
    const Box3 search_box = box.get_grown(kMarginMm);
    mesh_.visit_cell_boxes(search_box, [&](uint32_t, const Box3& cell) { add_box(cell); });
    for (const Box3& lane : roads_.list_boxes(search_box)) add_box(lane);
    return clipped;
  }

  RegionRanges compute_ranges(CellKey key, const Box3& bounds) const override {
    RegionRanges ranges;
    if (is_within_half(key))
      ranges.vertical_read_box = bound_connectors(bounds.get_grown(kInteractionRangeMm));
    add_lane_ranges(bounds, ranges);
    add_round_ranges(bounds, ranges);
    return ranges;
  }

  bool has_stacked_floors(const Box3& box) const override {
    const Box3 bounds = clip_box(box);
    if (bounds.is_empty() || bounds.max.z - bounds.min.z < kMinFloorDistanceMm) return false;
    constexpr int32_t kSampleCount = kFloorSamplesPerAxis * kFloorSamplesPerAxis;
    const auto get_sample = [](int32_t min, int32_t max, int32_t index) {
      return min + (max - min) / (2 * kFloorSamplesPerAxis) * (2 * index + 1);
    };
    int32_t floor_count = 0;
    Box3 floors = kEmptyBox;
    for (int32_t sample = 0; sample < kSampleCount; ++sample) {
      const Point2 point = {get_sample(bounds.min.x, bounds.max.x, sample % kFloorSamplesPerAxis),
                            get_sample(bounds.min.y, bounds.max.y, sample / kFloorSamplesPerAxis)};
      mesh_.cell_tree.visit_items({point, point}, 0, mesh_.cells.size(), [&](uint32_t cell) {
        if (!is_on_level(cell) || !mesh_.contains_point(cell, point)) return;
        ++floor_count;
        if (mesh_.get_cell_box(cell).intersects(box)) floors = floors.get_union(mesh_.get_cell_box(cell));
      });
    }
    return floor_count >= kMinStackedFloorCount * kSampleCount &&
           floors.max.z - floors.min.z > kMinFloorDistanceMm;
  }

  std::vector<InitialBlock> estimate_initial_population() const override {
    std::vector<InitialBlock> blocks;
    for (const PlacementBlock& block :
         model_.get_world().get_file().get_section<PlacementBlock>(kPlacementBlocksSection)) {
      blocks.push_back({block.box, block.entity_count, block.has_spawn_points != 0});
    }
    return blocks;
  }

 private:
  void add_lane_ranges(const Box3& bounds, RegionRanges& ranges) const {
    const Box3 stepped_box = bounds.get_grown(reach_.max_displacement_mm);
    if (!model_.is_near_lanes(stepped_box)) return;
    for (const Box3& lane : roads_.list_boxes(stepped_box))
      ranges.lane_bounds = ranges.lane_bounds.get_union(lane.get_intersection(stepped_box));
    ranges.vehicle_read_box = ranges.claim_read_box = crossing_zones_.bound_reads(bounds);
    if (!ranges.has_lanes()) return;
    ranges.pedestrian_read_box = crossing_zones_.bound_reads(ranges.lane_bounds);
    ranges.claim_read_box = ranges.claim_read_box.get_union(
        ranges.pedestrian_read_box.get_grown(reach_.max_wide_displacement_mm));
    ranges.vehicle_read_box = ranges.claim_read_box.get_union(vehicle_zones_.bound_reads(ranges.lane_bounds));
  }

  void add_round_ranges(const Box3& bounds, RegionRanges& ranges) const {
    const auto get_halo = [&] {
      return get_stepped_boxes({.bounds = bounds, .ranges = ranges}, reach_, kMaxRoundTicks - 1);
    };
    const Box3 pedestrian_box = get_halo().pedestrian_box;
    if (!model_.is_near_lanes(pedestrian_box.get_grown(reach_.max_displacement_mm))) return;
    ranges.round_claim_read_box = crossing_zones_.bound_reads(pedestrian_box);
    const Box3 traffic_box = get_halo().traffic_box;
    if (traffic_box.is_empty()) return;
    ranges.round_vehicle_read_box = vehicle_zones_.bound_reads(traffic_box);
    ranges.round_pedestrian_read_box = crossing_zones_.bound_reads(traffic_box);
  }

  bool is_on_level(uint32_t cell) const {
    return mesh_.surfaces[mesh_.cells[cell].surface].kind == Surface::Kind::kLevel;
  }

  /// Contains the pedestrians in `box` that can be read from another elevation: those on a connector, and
  /// those within kInteractionRangeMm of one on the levels that it joins.
  Box3 bound_connectors(const Box3& box) const {
    Box3 result = kEmptyBox;
    mesh_.visit_cell_boxes(box.get_grown(kMarginMm), [&](uint32_t cell, const Box3& cell_box) {
      if (!is_on_level(cell))
        result = result.get_union(cell_box.get_widened(kInteractionRangeMm + kMarginMm));
    });
    return result;
  }

  const Model& model_;
  const Mesh& mesh_ = model_.get_world().get_mesh();
  Reach reach_ = model_.get_reach();
  RoadFootprint roads_{model_.get_world().get_file()};
  RoadNetwork network_ = view_road_network(model_.get_world().get_file());
  ReadZoneIndex vehicle_zones_{list_vehicle_read_zones(network_)};
  ReadZoneIndex crossing_zones_{
      list_crossing_zones(network_, NarrowSections(model_.get_world().get_file()).sections)};
};

}  // namespace

std::shared_ptr<const Domain> make_domain(const Model& model) {
  return std::make_shared<const ModelDomain>(model);
}

}  // namespace throng
