#include "partition/domain.h"

#include <cstdlib>
#include <utility>

#include "partition/peers.h"

namespace throng {
namespace {

/// Covers the rounding of positions to millimetres.
constexpr int32_t kMarginMm = 16;
constexpr int32_t kLaneResolutionMm = 200;

class ModelDomain final : public Domain {
 public:
  explicit ModelDomain(const Model& model) : model_(model) {}

  Box3 get_bounds() const override { return model_.get_world().get_bounds(); }

  Box3 clip_box(const Box3& box) const override {
    Box3 clipped = clip_to_lanes(box.get_intersection(get_bounds()));
    model_.get_world().get_mesh().visit_cell_boxes(
        box.get_grown(kMarginMm), [&](uint32_t, const Box3& cell_box) {
          clipped = clipped.get_union(cell_box.get_grown(kMarginMm).get_intersection(box));
        });
    return clipped;
  }

  bool is_near_lanes(const Box3& bounds) const override {
    return model_.is_near_lanes(bounds.get_grown(get_max_displacement(true, model_.get_reach())));
  }

  std::vector<PopulationBlock> estimate_initial_population() const override {
    return model_.estimate_initial_population();
  }

 private:
  /// Moves each face of `box` inwards for as long as it passes no lane.
  Box3 clip_to_lanes(Box3 box) const {
    if (box.is_empty() || !model_.is_near_lanes(box)) return kEmptyBox;
    for (const auto axis : {&Point3::z, &Point3::x, &Point3::y}) {
      for (const auto& [face, opposite_face] :
           {std::pair(&Box3::min, &Box3::max), {&Box3::max, &Box3::min}}) {
        for (int32_t step = (box.*opposite_face.*axis - box.*face.*axis) / 2;
             std::abs(step) >= kLaneResolutionMm; step /= 2) {
          Box3 slab = box;
          slab.*opposite_face.*axis = box.*face.*axis + step;
          if (!model_.is_near_lanes(slab)) box.*face.*axis += step;
        }
      }
    }
    return box;
  }

  const Model& model_;
};

}  // namespace

std::shared_ptr<const Domain> make_domain(const Model& model) {
  return std::make_shared<const ModelDomain>(model);
}

}  // namespace throng
