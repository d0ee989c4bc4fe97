#include "shard/entity_transfer.h"

#include <algorithm>
#include <tuple>

namespace throng {

const Entity** EntityTransferBuilder::SegmentList::add_segment(uint32_t transfer, size_t count) {
  const size_t begin = entity_count;
  entity_count += count;
  if (entities.size() < entity_count) entities.resize(entity_count);
  if (count > 0) segments.push_back({transfer, begin, count});
  return entities.data() + begin;
}

void EntityTransferBuilder::SegmentList::fill_slices(std::span<EntityTransfer> transfers,
                                                     EntitySlice EntityTransfer::* slice) {
  if (segments.empty()) return;
  std::ranges::sort(segments, {},
                    [](const Segment& segment) { return std::tuple(segment.transfer, segment.begin); });
  const auto array = std::make_shared<std::vector<Entity>>();
  array->reserve(entity_count);
  for (const auto& [transfer, begin, count] : segments) {
    for (const Entity* const entity : std::span(entities).subspan(begin, count)) array->push_back(*entity);
    EntitySlice& part = transfers[transfer].*slice;
    if (!part.array) part.array = array;
    part.entities = std::span(*array).last(part.entities.size() + count);
  }
}

void EntityTransferBuilder::SegmentList::clear_segments() {
  segments.clear();
  entity_count = 0;
}

std::vector<EntityTransfer> EntityTransferBuilder::take_transfers(size_t transfer_count) {
  std::vector<EntityTransfer> transfers(transfer_count);
  arrivals_.fill_slices(transfers, &EntityTransfer::arrivals);
  ghosts_.fill_slices(transfers, &EntityTransfer::ghosts);
  clear_transfers();
  return transfers;
}

void EntityTransferBuilder::clear_transfers() {
  arrivals_.clear_segments();
  ghosts_.clear_segments();
  retained_.clear();
}

}  // namespace throng
