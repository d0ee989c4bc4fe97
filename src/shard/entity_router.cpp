#include "shard/entity_router.h"

#include <utility>

namespace throng {
namespace {

/// Above this many targets, the entities are first filtered by the bounding box of each half of them.
constexpr size_t kMaxScannedTargetCount = 10;

/// Copies the items whose position is in `box` to `buffer`, and returns them.
template <typename Item>
std::span<Item> filter_by_box(std::span<Item> items, const Box3& box, std::vector<Item>& buffer) {
  if (buffer.size() < items.size()) buffer.resize(items.size());
  const BoxFilter filter(box);
  Item* end = buffer.data();
  for (const Item& item : items) {
    *end = item;
    end += filter.contains(item) ? 1 : 0;
  }
  return {buffer.data(), end};
}

}  // namespace

void RouteSelection::clear_selection(const KnownVehicles& vehicles) {
  vehicles_ = vehicles;
  selected_.clear();
  for (std::vector<Probe>& probes : probes_) probes.clear();
}

void Outboxes::reset_outboxes(size_t count) {
  if (outboxes_.size() < count) outboxes_.resize(count);
  for (Outbox& outbox : outboxes_) {
    outbox.arrivals.clear();
    outbox.ghosts.clear();
  }
}

void Outboxes::fill_parcels(std::span<Parcel> parcels) const {
  const auto copy_entities = [](std::span<const Entity* const> entities, std::vector<Entity>& copies) {
    copies.reserve(entities.size());
    for (const Entity* const entity : entities) copies.push_back(*entity);
  };
  for (size_t index = 0; index < parcels.size(); ++index) {
    copy_entities(outboxes_[index].arrivals, parcels[index].arrivals);
    copy_entities(outboxes_[index].ghosts, parcels[index].ghosts);
  }
}

Box3 EntityRouter::Target::compute_read_box(const KnownVehicles& vehicles) const {
  if (vehicle_range_mm == 0 || !vehicles) return read_box;
  Box3 box = kEmptyBox;
  for (const Point3& position : *vehicles) {
    if (vehicle_box.contains(position)) box = box.get_union(make_point_box(position).get_grown(vehicle_range_mm));
  }
  return box.get_intersection(read_box);
}

void EntityRouter::add_target(const Region& region, const Region* source, const Reach& reach, uint32_t outbox) {
  for (const RangeClass range_class : kRangeClasses) {
    const Box3 origin = source != nullptr ? get_reachable_box(*source, range_class, reach) : kEverywhere;
    const auto add_box = [&](const Box3& read_box, int32_t vehicle_range_mm) {
      if (!read_box.intersects(origin)) return;
      targets_[static_cast<size_t>(range_class)].push_back(
          {region.bounds, read_box, outbox, vehicle_range_mm, get_reachable_box(region, RangeClass::kVehicle, reach)});
    };
    const ReadBoxes boxes = get_read_boxes(region, range_class, reach);
    add_box(boxes.near_box, 0);
    add_box(boxes.vertical_box, 0);
    add_box(boxes.lane_box, get_approach_range(reach));
  }
}

size_t EntityRouter::route_selection(RouteSelection& selection, Outboxes& outboxes,
                                     uint32_t excluded_outbox) const {
  selection.deliveries_.clear();
  for (size_t index = 0; index < kRangeClassCount; ++index) {
    route_probes(selection, selection.probes_[index], targets_[index], excluded_outbox, 0);
  }
  size_t owned_count = 0;
  for (const auto& [index, outbox] : selection.deliveries_) {
    const RouteSelection::Selected& selected = selection.selected_[index];
    const bool is_owned = selected.owning_outbox == outbox;
    owned_count += is_owned ? 1 : 0;
    Outboxes::Outbox& destination = outboxes.outboxes_[outbox];
    (is_owned ? destination.arrivals : destination.ghosts).push_back(selected.entity);
  }
  return owned_count;
}

void EntityRouter::route_probes(RouteSelection& selection, std::span<RouteSelection::Probe> probes,
                                std::span<const Target> targets, uint32_t excluded_outbox, size_t depth) {
  if (probes.empty()) return;
  std::vector<RouteSelection::Probe>& matches = selection.matches_[depth];
  if (targets.size() > kMaxScannedTargetCount) {
    for (const auto half : {targets.first(targets.size() / 2), targets.subspan(targets.size() / 2)}) {
      Box3 box = kEmptyBox;
      for (const Target& target : half) {
        if (target.outbox != excluded_outbox) box = box.get_union(target.read_box);
      }
      if (!box.is_empty())
        route_probes(selection, filter_by_box(probes, box, matches), half, excluded_outbox, depth + 1);
    }
    return;
  }
  for (const Target& target : targets) {
    if (target.outbox == excluded_outbox) continue;
    const Box3 read_box = target.compute_read_box(selection.vehicles_);
    if (read_box.is_empty()) continue;
    const BoxFilter owned_filter(target.bounds);
    for (const RouteSelection::Probe& probe : filter_by_box(probes, read_box, matches)) {
      RouteSelection::Selected& selected = selection.selected_[probe.index];
      if (owned_filter.contains(probe)) selected.owning_outbox = target.outbox;
      if (std::exchange(selected.last_outbox, target.outbox) != target.outbox)
        selection.deliveries_.push_back({probe.index, target.outbox});
    }
  }
}

}  // namespace throng
