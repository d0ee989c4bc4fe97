#include "report/walkable_coverage.h"

#include <algorithm>
#include <cmath>
#include <mutex>
#include <numeric>
#include <set>
#include <utility>

#include "spatial/box_tree.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

/// A smaller overlap of two surfaces holds nobody.
constexpr double kMinOverlapFraction = 0.05;
constexpr auto kClearanceMm = static_cast<int32_t>(kHeadroomMm);

/// The part of `ring` whose coordinate `axis` is above `limit_mm` if `side` is 1, or below it if `side` is
/// -1.
std::vector<Point3> clip_ring(const std::vector<Point3>& ring, int32_t Point3::* axis, int32_t limit_mm,
                              int32_t side) {
  std::vector<Point3> clipped;
  const auto is_kept = [&](const Point3& point) { return side * (point.*axis - limit_mm) > 0; };
  for (size_t index = 0; index < ring.size(); ++index) {
    const Point3& from = ring[index];
    const Point3& to = ring[(index + 1) % ring.size()];
    if (is_kept(from)) clipped.push_back(from);
    if (is_kept(from) == is_kept(to)) continue;
    const double fraction = static_cast<double>(limit_mm - from.*axis) / (to.*axis - from.*axis);
    Point3& point = clipped.emplace_back(from);
    for (const auto coordinate : {&Point3::x, &Point3::y, &Point3::z})
      point.*coordinate += static_cast<int32_t>(std::lround(fraction * (to.*coordinate - from.*coordinate)));
  }
  return clipped;
}

/// The part of a connector's `ring` that is nearer to the elevation of `layer` than to any other.
std::vector<Point3> clip_to_layer(std::vector<Point3> ring, const DensityGrid& grid, uint32_t layer) {
  const std::vector<int32_t>& elevations = grid.layer_elevations_mm;
  for (const int32_t side : {-1, 1}) {
    if (const uint32_t next_layer = layer + side; next_layer < elevations.size())
      ring = clip_ring(ring, &Point3::z, std::midpoint(elevations[layer], elevations[next_layer]), -side);
  }
  return ring;
}

}  // namespace

std::pair<uint32_t, uint32_t> find_layer_range(const DensityGrid& grid, const Catalog::Shape& shape) {
  if (shape.rings.empty()) return {1, 0};
  const auto [lowest, highest] = std::ranges::minmax(shape.rings.front(), {}, &Point3::z);
  return {grid.find_layer(lowest.z), grid.find_layer(highest.z)};
}

WalkableCoverage::WalkableCoverage(const Catalog& catalog, const DensityGrid& grid)
    : grid_(grid), floor_area_(catalog, grid) {
  std::vector<Box2> connector_boxes;
  for (const Catalog::Shape& shape : catalog.shapes) {
    for (const auto& ring : shape.rings) {
      if (shape.kind != Catalog::Shape::Kind::kConnector || ring.empty()) continue;
      const auto [west, east] = std::ranges::minmax(ring, {}, &Point3::x);
      const auto [south, north] = std::ranges::minmax(ring, {}, &Point3::y);
      connector_boxes.push_back({{west.x, south.y}, {east.x, north.y}});
      connector_rings_.push_back(ring);
      connector_shapes_.push_back(&shape - catalog.shapes.data());
    }
  }
  connector_nodes_ = BoxTree::build_nodes(std::move(connector_boxes));
}

std::optional<uint32_t> WalkableCoverage::find_connector(const Point3& position) const {
  if (position.z == grid_.layer_elevations_mm[grid_.find_layer(position.z)]) return std::nullopt;
  const std::vector<ConnectorPart> parts = clip_connectors(grid_.find_cell(0, position));
  if (parts.empty()) return std::nullopt;
  const auto measure_distance = [&](const ConnectorPart& part) {
    Box3 box = kEmptyBox;
    for (const Point3& point : part.ring) box = box.get_union(make_point_box(point));
    const auto measure_gap = [&](int32_t Point3::* axis) {
      return std::max({box.min.*axis - position.*axis, position.*axis - box.max.*axis, 0});
    };
    return measure_gap(&Point3::x) + measure_gap(&Point3::y) + measure_gap(&Point3::z);
  };
  return std::ranges::min_element(parts, {}, measure_distance)->shape;
}

uint32_t WalkableCoverage::find_measured_layer(const DensityCell& cell) const {
  const std::vector<ConnectorPart> parts = list_connector_parts(cell);
  if (parts.empty()) return cell.layer;
  const int64_t layer = cell.layer & ~kConnectorLayerFlag;
  const auto get_distance = [&](const ConnectorPart& part) {
    return std::max({part.first_layer - layer, layer - part.last_layer, int64_t{0}});
  };
  const ConnectorPart& part = *std::ranges::min_element(parts, {}, get_distance);
  // A pedestrian on a connector has no flag at exactly the elevation of a layer.
  const bool is_on_connector =
      cell.layer != layer || (get_distance(part) == 0 && floor_area_.measure_fraction(cell) == 0);
  return is_on_connector ? part.layer | kConnectorLayerFlag : cell.layer;
}

double WalkableCoverage::measure_fraction(const DensityCell& cell) const {
  return floor_area_.measure_fraction(cell, list_connector_rings(cell));
}

double WalkableCoverage::measure_unflagged_fraction(const DensityCell& cell) const {
  std::vector<std::vector<Point3>> rings;
  for (const ConnectorPart& part : list_connector_parts(cell)) {
    for (uint32_t layer = part.first_layer; layer <= part.last_layer; ++layer) {
      const bool has_floor = measure_floor_fraction({layer, cell.row, cell.column}) > 0;
      if ((has_floor ? layer : part.layer) == cell.layer)
        rings.push_back(clip_to_layer(part.ring, grid_, layer));
    }
  }
  return floor_area_.measure_fraction(cell, rings);
}

uint32_t WalkableCoverage::find_end_layer(uint32_t connector, const DensityCell& cell) const {
  const auto matches = std::ranges::equal_range(connector_shapes_, connector);
  if (matches.empty())
    throw CorruptDataError("a density record counts shape {}, which is no connector", connector);
  const std::vector<Point3>& ring = connector_rings_[matches.begin() - connector_shapes_.begin()];
  const int32_t size_mm = grid_.cell_size_mm;
  const Point2 center{cell.column * size_mm + size_mm / 2, cell.row * size_mm + size_mm / 2};
  // The ends are the edges from the vertices 0 and 2.
  const auto measure_distance = [&](size_t index) {
    const Point3& to = ring.at(index + 1);
    return compute_distance(center, find_nearest_point({ring[index].x, ring[index].y}, {to.x, to.y}, center));
  };
  return grid_.find_layer(ring[measure_distance(0) <= measure_distance(2) ? 0 : 2].z);
}

bool WalkableCoverage::has_overlap(const DensityCell& cell) const {
  return overlaps_floor(cell, list_connector_rings(cell));
}

bool WalkableCoverage::overlaps_floor(const DensityCell& cell,
                                      std::span<const std::vector<Point3>> rings) const {
  // Within kHeadroomMm of a level, a connector replaces it.
  std::vector<std::vector<Point3>> distant_rings;
  for (const std::vector<Point3>& ring : rings) {
    for (const int32_t side : {-1, 1}) {
      const int32_t limit_mm = grid_.layer_elevations_mm[cell.layer] + side * kClearanceMm;
      if (auto clipped = clip_ring(ring, &Point3::z, limit_mm, side); !clipped.empty())
        distant_rings.push_back(std::move(clipped));
    }
  }
  return !distant_rings.empty() &&
         floor_area_.measure_fraction(cell) +
                 floor_area_.measure_fraction({kConnectorLayerFlag, cell.row, cell.column}, distant_rings) -
                 floor_area_.measure_fraction(cell, distant_rings) >=
             kMinOverlapFraction;
}

bool WalkableCoverage::can_join_groups(const DensityCell& cell, const PartGroup& first,
                                       const PartGroup& second) const {
  if (first.floor_layer && second.floor_layer) return false;
  if (first.floor_layer && overlaps_floor({*first.floor_layer, cell.row, cell.column}, second.rings))
    return false;
  if (second.floor_layer && overlaps_floor({*second.floor_layer, cell.row, cell.column}, first.rings))
    return false;
  if (first.rings.empty() || second.rings.empty()) return true;
  const DensityCell connector_cell{kConnectorLayerFlag, cell.row, cell.column};
  const double first_fraction = floor_area_.measure_fraction(connector_cell, first.rings);
  const double second_fraction = floor_area_.measure_fraction(connector_cell, second.rings);
  std::vector<std::vector<Point3>> rings = first.rings;
  rings.insert(rings.end(), second.rings.begin(), second.rings.end());
  return first_fraction + second_fraction - floor_area_.measure_fraction(connector_cell, rings) <=
         kMinOverlapFraction * std::min(first_fraction, second_fraction);
}

std::vector<WalkableCoverage::PartGroup> WalkableCoverage::group_parts(
    const DensityCell& cell, std::span<const ConnectorPart> parts) const {
  std::vector<PartGroup> groups;
  std::vector<std::pair<int32_t, int32_t>> elevation_ranges;
  std::set<uint32_t> near_layers;
  const std::vector<int32_t>& elevations = grid_.layer_elevations_mm;
  for (const ConnectorPart& part : parts) {
    const auto [lowest, highest] = std::ranges::minmax(part.ring, {}, &Point3::z);
    groups.push_back({std::nullopt, {&part}, {part.ring}});
    elevation_ranges.emplace_back(lowest.z, highest.z);
    for (auto elevation = std::ranges::upper_bound(elevations, lowest.z - kClearanceMm);
         elevation != elevations.end() && *elevation < highest.z + kClearanceMm; ++elevation)
      near_layers.insert(elevation - elevations.begin());
  }
  for (const uint32_t layer : near_layers) {
    if (floor_area_.measure_fraction({layer, cell.row, cell.column}) == 0) continue;
    groups.push_back({layer});
    elevation_ranges.emplace_back(elevations[layer], elevations[layer]);
  }
  // The vertical gap; whether both are connectors, which join a floor first; and the two indices.
  std::set<std::tuple<int32_t, bool, size_t, size_t>> pairs;
  for (size_t first = 0; first < parts.size(); ++first) {
    for (size_t second = first + 1; second < groups.size(); ++second) {
      const int32_t gap_mm = std::max({elevation_ranges[first].first - elevation_ranges[second].second,
                                       elevation_ranges[second].first - elevation_ranges[first].second, 0});
      if (gap_mm < kClearanceMm) pairs.emplace(gap_mm, second < parts.size(), first, second);
    }
  }
  std::vector<size_t> group_indices(groups.size());
  std::iota(group_indices.begin(), group_indices.end(), 0);
  for (const auto& [gap_mm, are_connectors, first, second] : pairs) {
    const size_t target_index = group_indices[first];
    const size_t source_index = group_indices[second];
    PartGroup& target = groups[target_index];
    if (source_index == target_index || !can_join_groups(cell, target, groups[source_index])) continue;
    const PartGroup source = std::exchange(groups[source_index], {});
    if (source.floor_layer) target.floor_layer = source.floor_layer;
    target.parts.insert(target.parts.end(), source.parts.begin(), source.parts.end());
    target.rings.insert(target.rings.end(), source.rings.begin(), source.rings.end());
    std::ranges::replace(group_indices, source_index, target_index);
  }
  std::erase_if(groups, [](const PartGroup& group) { return !group.floor_layer && group.parts.empty(); });
  return groups;
}

std::span<const SurfaceGroup> WalkableCoverage::get_surface_groups(const DensityCell& cell) const {
  const std::pair position(cell.row, cell.column);
  {
    const std::shared_lock lock(surface_groups_mutex_);
    if (const auto entry = surface_groups_.find(position); entry != surface_groups_.end())
      return entry->second;
  }
  const std::vector<ConnectorPart> parts = clip_connectors(cell);
  if (parts.empty()) return {};
  std::vector<SurfaceGroup> groups = group_surfaces(cell, parts);
  const std::lock_guard lock(surface_groups_mutex_);
  return surface_groups_.try_emplace(position, std::move(groups)).first->second;
}

std::vector<SurfaceGroup> WalkableCoverage::group_surfaces(const DensityCell& cell,
                                                           std::span<const ConnectorPart> parts) const {
  const DensityCell connector_cell{kConnectorLayerFlag, cell.row, cell.column};
  std::vector<SurfaceGroup> groups;
  for (auto& [floor_layer, members, rings] : group_parts(cell, parts)) {
    SurfaceGroup& group = groups.emplace_back();
    for (const ConnectorPart* part : members) {
      group.connectors.push_back(part->shape);
      const auto [lowest, highest] = std::ranges::minmax(part->ring, {}, &Point3::z);
      for (const int32_t z : {lowest.z, highest.z}) {
        const uint32_t layer = grid_.find_layer(z);
        if (grid_.layer_elevations_mm[layer] == z &&
            floor_area_.measure_fraction({layer, cell.row, cell.column}) == 0)
          group.edge_layers.push_back(layer);
      }
    }
    group.fraction = floor_area_.measure_fraction(connector_cell, rings);
    group.has_floor = floor_layer.has_value();
    group.layer = floor_layer ? *floor_layer : std::ranges::min(members, {}, &ConnectorPart::layer)->layer;
    if (!floor_layer) continue;
    // The connectors of other groups cut the floor.
    const int32_t elevation_mm = grid_.layer_elevations_mm[group.layer];
    for (const ConnectorPart& part : parts) {
      if (std::ranges::count(members, &part) > 0) continue;
      rings.push_back(clip_ring(clip_ring(part.ring, &Point3::z, elevation_mm - kClearanceMm, 1), &Point3::z,
                                elevation_mm + kClearanceMm, -1));
    }
    const double cut_fraction = floor_area_.measure_fraction(connector_cell, rings) - group.fraction;
    group.fraction = floor_area_.measure_fraction({group.layer, cell.row, cell.column}, rings) - cut_fraction;
  }
  return groups;
}

std::vector<std::vector<Point3>> WalkableCoverage::list_connector_rings(const DensityCell& cell) const {
  std::vector<std::vector<Point3>> rings;
  for (ConnectorPart& part : list_connector_parts(cell)) {
    if (part.layer == (cell.layer & ~kConnectorLayerFlag)) rings.push_back(std::move(part.ring));
  }
  return rings;
}

std::vector<WalkableCoverage::ConnectorPart> WalkableCoverage::clip_connectors(
    const DensityCell& cell) const {
  const int32_t size_mm = grid_.cell_size_mm;
  const Box2 box{{cell.column * size_mm, cell.row * size_mm},
                 {(cell.column + 1) * size_mm, (cell.row + 1) * size_mm}};
  std::vector<ConnectorPart> parts;
  const size_t connector_count = connector_rings_.size();
  BoxTree(connector_nodes_, connector_count).visit_items(box, 0, connector_count, [&](uint32_t index) {
    std::vector<Point3> ring = connector_rings_[index];
    const auto [foot, head] = std::ranges::minmax(ring, {}, &Point3::z);
    ring = clip_ring(clip_ring(ring, &Point3::x, box.min.x, 1), &Point3::x, box.max.x, -1);
    ring = clip_ring(clip_ring(ring, &Point3::y, box.min.y, 1), &Point3::y, box.max.y, -1);
    if (ring.empty()) return;
    const auto [lowest, highest] = std::ranges::minmax(ring, {}, &Point3::z);
    ConnectorPart part{std::move(ring), grid_.find_layer(lowest.z), grid_.find_layer(highest.z),
                       grid_.find_layer(lowest.z - foot.z <= head.z - highest.z ? foot.z : head.z),
                       connector_shapes_[index]};
    // The layer of the nearer end, unless only another layer of the part has a floor in the cell.
    const auto has_floor = [&](uint32_t layer) {
      return floor_area_.measure_fraction({layer, cell.row, cell.column}) > 0;
    };
    for (uint32_t layer = part.first_layer; layer <= part.last_layer; ++layer) {
      if (layer != part.layer && has_floor(layer) && !has_floor(part.layer)) part.layer = layer;
    }
    part.first_layer = std::min(part.first_layer, part.layer);
    part.last_layer = std::max(part.last_layer, part.layer);
    parts.push_back(std::move(part));
  });
  return parts;
}

std::vector<WalkableCoverage::ConnectorPart> WalkableCoverage::list_connector_parts(
    const DensityCell& cell) const {
  std::vector<ConnectorPart> clipped_parts = clip_connectors(cell);
  if (clipped_parts.size() < 2) return clipped_parts;
  std::ranges::stable_sort(clipped_parts, {}, &ConnectorPart::first_layer);
  const DensityCell connector_cell{kConnectorLayerFlag, cell.row, cell.column};
  std::vector<ConnectorPart> parts;
  // The stored counts do not distinguish parts that share a layer, so those are measured as a group.
  for (auto first = clipped_parts.begin(), end = first; first != clipped_parts.end(); first = end) {
    std::vector<std::vector<Point3>> rings;
    double fraction_sum = 0;
    for (uint32_t last_layer = first->last_layer;
         end != clipped_parts.end() && end->first_layer <= last_layer; ++end) {
      last_layer = std::max(last_layer, end->last_layer);
      fraction_sum += floor_area_.measure_fraction(connector_cell, {&rings.emplace_back(end->ring), 1});
    }
    const bool is_stacked =
        fraction_sum - floor_area_.measure_fraction(connector_cell, rings) >= kMinOverlapFraction;
    for (const ConnectorPart& part : std::span(first, end)) {
      if (!is_stacked) parts.push_back({part.ring, part.first_layer, part.last_layer, first->layer});
      for (uint32_t layer = part.first_layer; is_stacked && layer <= part.last_layer; ++layer)
        parts.push_back({clip_to_layer(part.ring, grid_, layer), layer, layer, layer});
    }
  }
  return parts;
}

}  // namespace throng
