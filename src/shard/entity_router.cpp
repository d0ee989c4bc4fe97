#include "shard/entity_router.h"

#include <utility>

namespace throng {
namespace {

/// Above this many targets, the entities are first filtered by the bounding box of each half of them.
constexpr size_t kMaxScannedTargetCount = 10;

/// Moves the items whose position is in `box` to the front, and returns them.
template <typename Item>
std::span<Item> partition_by_box(std::span<Item> items, const Box3& box) {
  const BoxFilter filter(box);
  size_t count = 0;
  for (Item& item : items) {
    const bool is_inside = filter.contains(item.position);
    std::swap(item, items[count]);
    count += is_inside ? 1 : 0;
  }
  return items.first(count);
}

/// As partition_by_box, but faster, because it writes to `buffer` instead.
template <typename Item>
std::span<Item> filter_by_box(std::span<Item> items, const Box3& box, std::vector<Item>& buffer) {
  if (buffer.size() < items.size()) buffer.resize(items.size());
  const BoxFilter filter(box);
  Item* end = buffer.data();
  for (const Item& item : items) {
    *end = item;
    end += filter.contains(item.position) ? 1 : 0;
  }
  return {buffer.data(), end};
}

}  // namespace

void RouteBatch::reset_batch(std::span<const Entity> entities) {
  entities_ = entities;
  for (std::vector<Probe>& probes : probes_) probes.clear();
  last_outboxes_.assign(entities.size(), kNoIndex);
}

void RouteBatch::select_entities(std::span<const Entity> entities) {
  reset_batch(entities);
  for (uint32_t index = 0; index < entities.size(); ++index) select_entity(index);
}

uint32_t EntityRouter::add_outbox() {
  outboxes_.emplace_back();
  return outboxes_.size() - 1;
}

void EntityRouter::add_target(const Region& region, const Box3& origin, const Reach& reach) {
  for (size_t index = 0; index < kRangeClassCount; ++index) {
    const Box3 read_box =
        region.bounds.get_grown(get_read_range(static_cast<RangeClass>(index), region.is_near_lanes, reach));
    if (read_box.intersects(origin))
      targets_[index].push_back({region.bounds, read_box, static_cast<uint32_t>(outboxes_.size() - 1)});
  }
}

void EntityRouter::clear_outboxes() {
  for (std::vector<Entity>& outbox : outboxes_) outbox.clear();
}

size_t EntityRouter::route_batch(RouteBatch& batch, uint32_t excluded_outbox) {
  size_t owned_count = 0;
  for (size_t index = 0; index < kRangeClassCount; ++index) {
    owned_count += route_probes(batch, batch.probes_[index], targets_[index], excluded_outbox);
  }
  return owned_count;
}

size_t EntityRouter::route_probes(RouteBatch& batch, std::span<RouteBatch::Probe> probes,
                                  std::span<const Target> targets, uint32_t excluded_outbox) {
  if (probes.empty()) return 0;
  size_t owned_count = 0;
  if (targets.size() > kMaxScannedTargetCount) {
    for (const auto half : {targets.first(targets.size() / 2), targets.subspan(targets.size() / 2)}) {
      Box3 box = kEmptyBox;
      for (const Target& target : half) box = box.get_union(target.read_box);
      owned_count += route_probes(batch, partition_by_box(probes, box), half, excluded_outbox);
    }
    return owned_count;
  }
  for (const Target& target : targets) {
    if (target.outbox == excluded_outbox) continue;
    const BoxFilter owned_filter(target.bounds);
    std::vector<Entity>& outbox = outboxes_[target.outbox];
    for (const auto& [position, index] : filter_by_box(probes, target.read_box, batch.matches_)) {
      owned_count += owned_filter.contains(position) ? 1 : 0;
      if (std::exchange(batch.last_outboxes_[index], target.outbox) != target.outbox) {
        outbox.push_back(batch.entities_[index]);
      }
    }
  }
  return owned_count;
}

}  // namespace throng
