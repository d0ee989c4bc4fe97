#include "importer/city/street_grid.h"

namespace throng {
namespace {

// In cells.
constexpr double kWaveAmplitude = 0.35;
constexpr double kWaveLength = 15;
constexpr double kMaxLineShift = 0.1;
constexpr double kMaxNodeShift = 0.1;

constexpr double kPavementWidth = 7;

}  // namespace

StreetGrid::StreetGrid(uint64_t seed, GridIndex size, double scale)
    : seed_(seed), size_(size), scale_(scale) {
  RandomStream random(seed, {kShapeKey, 1});
  for (double& phase : wave_phases_) phase = random.draw_uniform();
}

Vector2 StreetGrid::get_position(GridIndex node) const {
  const auto get_coordinate = [&](int axis, int index, int other_index) {
    const double line_shift =
        RandomStream(seed_, {kLineKey, axis, index}).draw_uniform(-1, 1) * kMaxLineShift;
    const double node_shift = RandomStream(seed_, {kNodeKey, axis, index, other_index}).draw_uniform(-1, 1) *
                              kMaxNodeShift * (index % kDistrictSize == 0 ? 0.4 : 1);
    const double wave = kWaveAmplitude * make_direction(other_index / kWaveLength + wave_phases_[axis]).x;
    return (index + line_shift + node_shift + wave) * get_pitch();
  };
  return {get_coordinate(0, node.column, node.row), get_coordinate(1, node.row, node.column)};
}

std::vector<GridIndex> StreetGrid::get_outline(GridIndex first, GridIndex size) {
  std::vector<GridIndex> nodes;
  for (const GridIndex step : {GridIndex{1, 0}, {0, 1}, {-1, 0}, {0, -1}}) {
    for (int i = 0; i < (step.row == 0 ? size.column : size.row); ++i) {
      nodes.push_back(first);
      first = first + step;
    }
  }
  return nodes;
}

VectorRing StreetGrid::get_positions(const std::vector<GridIndex>& nodes) const {
  VectorRing ring;
  for (const GridIndex& node : nodes) ring.push_back(get_position(node));
  return ring;
}

bool StreetGrid::is_boundary(GridIndex from, GridIndex to) const {
  if (to < from) std::swap(from, to);
  if (from.row == to.row)
    return (from.row == 0 || from.row == size_.row) && to.column > 0 && from.column < size_.column;
  return (from.column == 0 || from.column == size_.column) && to.row > 0 && from.row < size_.row;
}

bool StreetGrid::is_avenue(GridIndex from, GridIndex to) const {
  return (from.row == to.row ? from.row : from.column) % kDistrictSize == 0 && !is_boundary(from, to);
}

double StreetGrid::get_street_width(GridIndex from, GridIndex to) const {
  if (to < from) std::swap(from, to);
  const double width_scale = std::sqrt(scale_);
  if (is_avenue(from, to)) return get_carriageway_width() + 2 * kPavementWidth * width_scale;
  if (is_boundary(from, to)) return 20 * width_scale;
  const int axis = from.row == to.row ? 1 : 0;
  const double line_width =
      RandomStream(seed_, {kStreetKey, axis, axis == 1 ? from.row : from.column}).draw_uniform(8, 18);
  const double factor =
      RandomStream(seed_, {kStreetKey, axis, from.column, from.row}).draw_uniform(0.75, 1.15);
  return line_width * factor * width_scale;
}

}  // namespace throng
