#include "shard/parcel.h"

#include <algorithm>
#include <tuple>

namespace throng {

Entity* ParcelBuilder::SegmentList::add_segment(uint32_t parcel, size_t count) {
  const size_t begin = entity_count;
  entity_count += count;
  if (entities.size() < entity_count) entities.resize(entity_count);
  if (count > 0) segments.push_back({parcel, begin, count});
  return entities.data() + begin;
}

void ParcelBuilder::SegmentList::fill_slices(std::span<Parcel> parcels, EntitySlice Parcel::* slice) {
  if (segments.empty()) return;
  std::ranges::sort(segments, {},
                    [](const Segment& segment) { return std::tuple(segment.parcel, segment.begin); });
  const auto array = std::make_shared<std::vector<Entity>>();
  array->reserve(entity_count);
  for (const auto& [parcel, begin, count] : segments) {
    array->insert(array->end(), entities.data() + begin, entities.data() + begin + count);
    EntitySlice& part = parcels[parcel].*slice;
    part = {array, std::span(*array).last(part.entities.size() + count)};
  }
}

void ParcelBuilder::SegmentList::clear_segments() {
  // More are added only when whole regions move.
  constexpr size_t kMaxRetainedEntityCount = 8192;
  if (entities.size() > kMaxRetainedEntityCount) entities = std::vector<Entity>();
  segments.clear();
  entity_count = 0;
}

std::vector<Parcel> ParcelBuilder::take_parcels(size_t parcel_count) {
  std::vector<Parcel> parcels(parcel_count);
  arrivals_.fill_slices(parcels, &Parcel::arrivals);
  ghosts_.fill_slices(parcels, &Parcel::ghosts);
  clear_parcels();
  return parcels;
}

void ParcelBuilder::clear_parcels() {
  arrivals_.clear_segments();
  ghosts_.clear_segments();
}

}  // namespace throng
