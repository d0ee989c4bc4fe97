#include "importer/city/parcels.h"

#include <algorithm>

namespace throng {
namespace {

/// Cumulative shares of the parcels.
constexpr double kSquareShare = 0.03;
constexpr double kDiagonalShare = 0.18;
constexpr double kDoubleBlockShare = 0.33;
constexpr double kDiagonalWidth = 9;

/// The convex `ring` with side i, from vertex i to the next, moved inwards by `offsets[i]`.
VectorRing inset_ring(const VectorRing& ring, const std::vector<double>& offsets) {
  VectorRing result;
  for (size_t i = 0; i < ring.size(); ++i) {
    const size_t previous = (i + ring.size() - 1) % ring.size();
    const Vector2 incoming = (ring[i] - ring[previous]).get_unit();
    const Vector2 outgoing = (ring[(i + 1) % ring.size()] - ring[i]).get_unit();
    result.push_back(ring[i] +
                     (outgoing * offsets[previous] - incoming * offsets[i]) * (1 / incoming.cross(outgoing)));
  }
  return result;
}

}  // namespace

Vector2 compute_center(const VectorRing& ring) {
  Vector2 sum;
  for (const Vector2& point : ring) sum = sum + point;
  return sum * (1.0 / ring.size());
}

double compute_clearance(const Vector2& point, const VectorRing& ring) {
  double clearance = INFINITY;
  for (size_t i = 0; i < ring.size(); ++i) {
    clearance = std::min(clearance, compute_segment_distance(point, ring[i], ring[(i + 1) % ring.size()]));
  }
  return clearance;
}

VectorRing make_building_outline(const VectorRing& corners, RandomStream& random,
                                 const RecessChooser& choose_recess) {
  VectorRing ring;
  for (size_t i = 0; i < corners.size(); ++i) {
    const Vector2 span = corners[(i + 1) % corners.size()] - corners[i];
    const double length = span.get_length();
    const Pose facade = {corners[i], span.get_unit()};
    const double chamfer = std::min(random.draw_uniform(1.5, 4), length / 5);
    ring.push_back(facade.transform_point(chamfer, 0));
    if (const std::optional<Recess> recess = choose_recess(facade, length)) {
      const VectorRing box = facade.make_rectangle(recess->middle - recess->half_width, 0,
                                                   recess->middle + recess->half_width, recess->depth);
      ring.insert(ring.end(), {box[0], box[3], box[2], box[1]});
    }
    ring.push_back(facade.transform_point(length - chamfer, 0));
  }
  return ring;
}

VectorRing make_doorway_exit(const Pose& pose, double half_width) {
  constexpr double kOverlap = 0.1;
  return pose.make_rectangle(-half_width - kOverlap, -1, half_width + kOverlap, kOverlap);
}

bool ParcelPlanner::is_free(GridIndex cell) const {
  const GridIndex size = grid_.get_size();
  return cell.column < size.column && cell.row < size.row && !taken_cells_.contains(cell);
}

void ParcelPlanner::take_cells(GridIndex first, GridIndex size) {
  for (int i = 0; i < size.column * size.row; ++i)
    taken_cells_.insert(first + GridIndex{i % size.column, i / size.column});
}

VectorRing ParcelPlanner::inset_cell(const std::vector<GridIndex>& nodes) const {
  std::vector<double> offsets;
  for (size_t i = 0; i < nodes.size(); ++i) {
    const GridIndex next = nodes[(i + 1) % nodes.size()];
    const bool is_diagonal = next.column != nodes[i].column && next.row != nodes[i].row;
    offsets.push_back((is_diagonal ? kDiagonalWidth * grid_.get_scale() : get_street_width(nodes[i], next)) /
                      2);
  }
  return inset_ring(grid_.get_positions(nodes), offsets);
}

Parcel ParcelPlanner::plan_parcel(GridIndex cell, RandomStream& random) const {
  const double choice = random.draw_uniform();
  std::vector<GridIndex> nodes = StreetGrid::get_outline(cell, {1, 1});
  // A quarter turn of the corners mirrors the diagonal, and makes a double block extend north.
  const bool is_turned = random.draw_index(2) == 1;
  if (is_turned) std::ranges::rotate(nodes, nodes.begin() + 1);
  const GridIndex step = is_turned ? GridIndex{0, 1} : GridIndex{1, 0};
  if (choice < kSquareShare) return {};
  if (choice < kDiagonalShare)
    return {{inset_cell({nodes[0], nodes[1], nodes[2]}), inset_cell({nodes[2], nodes[3], nodes[0]})}};
  VectorRing facades = inset_cell(nodes);
  if (choice > kDoubleBlockShare || !is_free(cell + step) || has_road(nodes[1], nodes[2])) return {{facades}};
  for (GridIndex& node : nodes) node = node + step;
  const VectorRing second_half = inset_cell(nodes);
  facades.insert(facades.begin() + 2, second_half.begin(), second_half.end());
  return {{facades}, step + GridIndex{1, 1}};
}

}  // namespace throng
