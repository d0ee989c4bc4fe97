#include "partition/domain.h"

#include <algorithm>

#include "partition/peers.h"

namespace throng {
namespace {

/// Covers the rounding of positions to millimetres.
constexpr int32_t kMarginMm = 16;

class ModelDomain final : public Domain {
 public:
  explicit ModelDomain(const Model& model) : model_(model) {}

  Box3 get_bounds() const override { return model_.get_world().get_bounds(); }

  Box3 clip_box(const Box3& box) const override {
    if (model_.is_near_lanes(box)) return box.get_intersection(get_bounds());
    Box3 clipped = kEmptyBox;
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
  const Model& model_;
};

}  // namespace

std::shared_ptr<const Domain> make_domain(const Model& model) {
  return std::make_shared<const ModelDomain>(model);
}

}  // namespace throng
