#include "shard/entity_router.h"

#include <algorithm>

namespace throng {
namespace {

/// Above this many destinations, the entities are first filtered by the bounding box of each half of them.
constexpr size_t kMaxScannedDestinationCount = 8;
/// Bounds a thread's scratch memory when whole regions move.
constexpr size_t kMaxSelectionSize = 4096;

struct RoutingScratch {
  ClassPositions selected;
  std::vector<uint32_t> outlier_indices;
  /// By the recursion depth of deliver_positions, which halves fewer than 2^32 destinations.
  std::array<PositionColumns, 32> halves;
  std::vector<Box3> read_boxes;
  PositionSplit split;
};

RoutingScratch& get_routing_scratch() {
  thread_local RoutingScratch scratch;
  return scratch;
}

}  // namespace

Box3 EntityRouter::ReadArea::compute_box(const KnownVehicles& vehicles) const {
  if (vehicle_range_mm == 0 || !vehicles) return box;
  Box3 near_vehicles = kEmptyBox;
  for (const Point3& position : *vehicles) {
    if (vehicle_box.contains(position))
      near_vehicles = near_vehicles.get_union(make_point_box(position).get_grown(vehicle_range_mm));
  }
  return near_vehicles.get_intersection(box);
}

void EntityRouter::add_target(const TargetBoxes& target, const SourceBoxes& source, const Reach& reach,
                              uint32_t transfer, bool is_copy) {
  for (size_t index = 0; index < kRangeClassCount; ++index) {
    std::vector<Destination>& destinations = destinations_[index];
    const ReadBoxes& boxes = target.classes[index];
    const auto add_area = [&](const ReadArea& area) {
      if (!area.box.intersects(source[index])) return;
      if (destinations.empty() || destinations.back().transfer != transfer)
        destinations.push_back({transfer, is_copy});
      destinations.back().add_area(area, source[index].get_union(source.front()));
    };
    add_area({boxes.near_box});
    add_area({boxes.vertical_box});
    add_area({boxes.lane_box, get_approach_range(reach), target.lane_reader_box});
    if (boxes.owned_box.intersects(source[index])) destinations.back().owned_boxes.push_back(boxes.owned_box);
  }
}

void EntityRouter::Destination::add_area(ReadArea area, const Box3& source_box) {
  area.box = area.box.get_intersection(source_box);
  bounds = bounds.get_union(area.box);
  // The deep bands of a round overlap, and most of them cover all that a small source has.
  const auto covers = [](const ReadArea& outer, const ReadArea& inner) {
    return outer.vehicle_range_mm == 0 && outer.box.get_union(inner.box) == outer.box;
  };
  if (std::ranges::any_of(read_areas, [&](const ReadArea& other) { return covers(other, area); })) return;
  std::erase_if(read_areas, [&](const ReadArea& other) { return covers(area, other); });
  read_areas.push_back(area);
}

size_t EntityRouter::deliver_selection(const Delivery& delivery, const ClassPositions& selected) const {
  size_t arrival_count = 0;
  for (size_t index = 0; index < kRangeClassCount; ++index)
    arrival_count += deliver_positions(delivery, selected[index], destinations_[index], 0);
  return arrival_count;
}

size_t EntityRouter::deliver_entities(const Delivery& delivery) const {
  RoutingScratch& scratch = get_routing_scratch();
  size_t arrival_count = 0;
  for (size_t begin = 0; begin < delivery.entities.size(); begin += kMaxSelectionSize) {
    for (PositionColumns& columns : scratch.selected) columns.row_count = 0;
    scratch.outlier_indices.clear();
    select_positions(delivery.entities, begin, std::min(begin + kMaxSelectionSize, delivery.entities.size()),
                     {}, scratch.selected, scratch.outlier_indices);
    arrival_count += deliver_selection(delivery, scratch.selected);
  }
  return arrival_count;
}

size_t EntityRouter::deliver_positions(const Delivery& delivery, const PositionColumns& positions,
                                       std::span<const Destination> destinations, size_t depth) {
  if (positions.row_count == 0) return 0;
  size_t arrival_count = 0;
  if (destinations.size() <= kMaxScannedDestinationCount) {
    for (const Destination& destination : destinations) {
      if (destination.transfer != delivery.excluded_transfer)
        arrival_count += fill_transfer(delivery, positions, destination);
    }
    return arrival_count;
  }
  PositionColumns& matches = get_routing_scratch().halves[depth];
  for (const auto half :
       {destinations.first(destinations.size() / 2), destinations.subspan(destinations.size() / 2)}) {
    Box3 box = kEmptyBox;
    for (const Destination& destination : half) box = box.get_union(destination.bounds);
    filter_positions(positions, {&box, 1}, matches);
    arrival_count += deliver_positions(delivery, matches, half, depth + 1);
  }
  return arrival_count;
}

size_t EntityRouter::fill_transfer(const Delivery& delivery, const PositionColumns& positions,
                                   const Destination& destination) {
  RoutingScratch& scratch = get_routing_scratch();
  scratch.read_boxes.clear();
  for (const ReadArea& area : destination.read_areas) {
    if (const Box3 box = area.compute_box(delivery.vehicles); !box.is_empty())
      scratch.read_boxes.push_back(box);
  }
  split_positions(positions, scratch.read_boxes, destination.owned_boxes, scratch.split);
  const auto store_pointers = [entities = delivery.entities.data()](std::span<const int32_t> indices,
                                                                    const Entity** pointers) {
    std::ranges::transform(indices, pointers, [=](int32_t index) { return entities + index; });
  };
  const auto [owned, others] = std::pair(scratch.split.inner_indices, scratch.split.outer_indices);
  store_pointers(owned, delivery.transfers.add_arrivals(destination.transfer, owned.size()));
  store_pointers(others, delivery.transfers.add_ghosts(destination.transfer, others.size()));
  return destination.is_copy ? 0 : owned.size();
}

}  // namespace throng
