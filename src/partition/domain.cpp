#include "partition/domain.h"

#include "partition/peers.h"
#include "world/placement_run.h"
#include "world/road_footprint.h"
#include "world/sections.h"

namespace throng {
namespace {

/// Covers the rounding of positions to millimetres.
constexpr int32_t kMarginMm = 16;

class ModelDomain final : public Domain {
 public:
  explicit ModelDomain(const Model& model) : model_(model), roads_(model.get_world().get_file()) {}

  Box3 get_bounds() const override { return model_.get_world().get_bounds(); }

  Box3 clip_box(const Box3& box) const override {
    Box3 clipped = kEmptyBox;
    const auto add_box = [&](const Box3& occupiable) {
      clipped = clipped.get_union(occupiable.get_grown(kMarginMm).get_intersection(box));
    };
    const Box3 search_box = box.get_grown(kMarginMm);
    model_.get_world().get_mesh().visit_cell_boxes(search_box,
                                                   [&](uint32_t, const Box3& cell) { add_box(cell); });
    for (const Box3& lane : roads_.list_boxes(search_box)) add_box(lane);
    return clipped;
  }

  bool is_near_lanes(const Box3& bounds) const override {
    return model_.is_near_lanes(bounds.get_grown(get_max_displacement(true, model_.get_reach())));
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
  const Model& model_;
  RoadFootprint roads_;
};

}  // namespace

std::shared_ptr<const Domain> make_domain(const Model& model) {
  return std::make_shared<const ModelDomain>(model);
}

}  // namespace throng
