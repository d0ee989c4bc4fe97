#include "partition/region_map.h"

#include <algorithm>
#include <bitset>
#include <iterator>
#include <span>
#include <utility>

#include "base/hash.h"
#include "spatial/box_tree.h"

namespace throng {
namespace {

constexpr uint64_t kMaxIdleSpawnPointCount = 65536;
constexpr uint64_t kActiveSpawnPointsPerAgent = 4;

/// BoxTree requires coordinates within kMaxCoordinateMm.
Box2 clip_footprint(const Box3& box) {
  const Box3 clipped = box.get_intersection(kEverywhere);
  return clipped.is_empty() ? Box2() : clipped.get_footprint();
}

/// The encoding is a sequence of operations that consume the base's regions and produce the map's.
enum class Operation : uint8_t { kCopyRun, kSkipRun, kReassign, kInsert };

void append_operation(Bytes& output, Operation operation, uint64_t argument) {
  append_varint(output, argument << 2 | static_cast<uint64_t>(operation));
}

void append_nodes(Bytes& output, const Region& region) {
  append_varint(output, region.owner);
  append_varint(output, region.replica);
}

void read_nodes(ByteReader& reader, Region& region) {
  region.owner = static_cast<NodeId>(reader.read_varint());
  region.replica = static_cast<NodeId>(reader.read_varint());
}

bool has_equal_shape(const Region& left, const Region& right) {
  return left.key == right.key && left.bounds == right.bounds && left.ranges == right.ranges;
}

/// An inserted region has those that differ from their defaults, and a bit for each in the argument.
constexpr Box3 RegionRanges::* kRangeBoxes[] = {&RegionRanges::lane_bounds,
                                                &RegionRanges::vehicle_read_box,
                                                &RegionRanges::vertical_read_box,
                                                &RegionRanges::pedestrian_read_box,
                                                &RegionRanges::claim_read_box,
                                                &RegionRanges::round_claim_read_box,
                                                &RegionRanges::round_vehicle_read_box,
                                                &RegionRanges::round_pedestrian_read_box};

void append_shape(Bytes& output, const Region& region) {
  std::bitset<std::size(kRangeBoxes)> has_box;
  for (size_t index = 0; index < has_box.size(); ++index)
    has_box[index] = region.ranges.*kRangeBoxes[index] != RegionRanges{}.*kRangeBoxes[index];
  append_operation(output, Operation::kInsert, has_box.to_ulong());
  append_value(output, region.key);
  append_value(output, region.bounds);
  for (size_t index = 0; index < has_box.size(); ++index) {
    if (has_box[index]) append_value(output, region.ranges.*kRangeBoxes[index]);
  }
}

Region read_shape(ByteReader& reader, std::bitset<std::size(kRangeBoxes)> has_box) {
  Region region = {reader.read_value<CellKey>(), reader.read_value<Box3>()};
  for (size_t index = 0; index < has_box.size(); ++index) {
    if (has_box[index]) region.ranges.*kRangeBoxes[index] = reader.read_value<Box3>();
  }
  return region;
}

uint64_t hash_map(const Box3& world_bounds, const SplitRule& split_rule, const MapIntervals& intervals,
                  std::span<const Region> regions) {
  static_assert(std::has_unique_object_representations_v<Region>);
  return compute_checksum(view_array_bytes(std::span(&world_bounds, 1))) +
         compute_checksum(view_array_bytes(std::span(&split_rule, 1))) +
         compute_checksum(view_array_bytes(std::span(&intervals, 1))) +
         compute_checksum(view_array_bytes(regions));
}

/// The sorted keys of the cells that `map` divides.
std::vector<CellKey> list_divided_cells(const RegionMap& map) {
  std::vector<CellKey> keys;
  CellKey previous_key = 0;
  for (const Region& region : map.get_regions()) {
    for (CellKey key = region.key; key != 0 && get_key_depth(key) > 0;) {
      key = get_parent_key(key);
      if (contains_key(key, previous_key)) break;
      keys.push_back(key);
    }
    previous_key = region.key;
  }
  std::ranges::sort(keys);
  return keys;
}

}  // namespace

uint32_t SplitRule::compute_weight(uint64_t agent_count, uint64_t spawn_point_count) const {
  const uint64_t idle_weight = spawn_point_count * threshold / kMaxIdleSpawnPointCount;
  return agent_count + std::min(spawn_point_count, idle_weight + kActiveSpawnPointsPerAgent * agent_count);
}

RegionMap::RegionMap(const Box3& world_bounds, SplitRule split_rule, std::vector<Region> regions,
                     MapIntervals intervals)
    : world_bounds_(world_bounds),
      split_rule_(split_rule),
      intervals_(intervals),
      regions_(std::move(regions)) {
  THRONG_CHECK(std::ranges::is_sorted(regions_, {}, &Region::key));
  std::vector<Box2> footprints;
  for (const Region& region : regions_) footprints.push_back(clip_footprint(region.bounds));
  tree_nodes_ = BoxTree::build_nodes(std::move(footprints));
}

const Region* RegionMap::find_region(CellKey key) const {
  const auto region = std::ranges::lower_bound(regions_, key, {}, &Region::key);
  return region != regions_.end() && region->key == key ? &*region : nullptr;
}

void RegionMap::find_intersecting_regions(const Box3& box, std::vector<uint32_t>& indices) const {
  BoxTree(tree_nodes_, regions_.size())
      .visit_items(clip_footprint(box), 0, regions_.size(), [&](uint32_t index) {
        if (regions_[index].bounds.intersects(box)) indices.push_back(index);
      });
}

Bytes encode_region_map(const RegionMap& map, const RegionMap& base) {
  Bytes output;
  append_value(output, map.get_world_bounds());
  append_value(output, map.get_split_rule());
  append_value(output, map.get_intervals());
  append_value(
      output, hash_map(map.get_world_bounds(), map.get_split_rule(), map.get_intervals(), map.get_regions()));
  const auto end = map.get_regions().end();
  const auto base_end = base.get_regions().end();
  auto base_region = base.get_regions().begin();
  for (auto region = map.get_regions().begin(); region != end;) {
    const auto unskipped =
        std::find_if(base_region, base_end, [&](auto& old) { return old.key >= region->key; });
    if (unskipped != base_region) append_operation(output, Operation::kSkipRun, unskipped - base_region);
    base_region = unskipped;
    const auto equal_count = std::mismatch(region, end, base_region, base_end).first - region;
    if (equal_count > 0) {
      append_operation(output, Operation::kCopyRun, equal_count);
      region += equal_count;
      base_region += equal_count;
      continue;
    }
    if (base_region != base_end && has_equal_shape(*region, *base_region)) {
      append_operation(output, Operation::kReassign, 1);
      ++base_region;
    } else {
      append_shape(output, *region);
    }
    append_nodes(output, *region++);
  }
  return output;
}

RegionMapPointer decode_region_map(ByteSpan bytes, const RegionMap& base) {
  ByteReader reader(bytes);
  const auto world_bounds = reader.read_value<Box3>();
  const auto split_rule = reader.read_value<SplitRule>();
  const auto intervals = reader.read_value<MapIntervals>();
  if (std::ranges::count(kRoundTickCounts, intervals.round_ticks) == 0 || intervals.report_ticks == 0) {
    throw CorruptDataError("region map has invalid intervals: round_ticks {}, report_ticks {}",
                           intervals.round_ticks, intervals.report_ticks);
  }
  const auto expected_hash = reader.read_value<uint64_t>();
  std::span<const Region> unread = base.get_regions();
  std::vector<Region> regions;
  regions.reserve(unread.size());
  while (!reader.get_remaining().empty()) {
    const uint64_t code = reader.read_varint();
    const auto operation = static_cast<Operation>(code & 3);
    const uint64_t argument = code >> 2;
    if (operation == Operation::kInsert) {
      regions.push_back(read_shape(reader, argument));
    } else if (argument == 0 || argument > unread.size()) {
      throw CorruptDataError("region map refers to {} base regions, but {} remain", argument, unread.size());
    } else {
      if (operation != Operation::kSkipRun)
        regions.insert(regions.end(), unread.begin(), unread.begin() + argument);
      unread = unread.subspan(argument);
    }
    if (operation == Operation::kInsert || operation == Operation::kReassign)
      read_nodes(reader, regions.back());
  }
  if (hash_map(world_bounds, split_rule, intervals, regions) != expected_hash ||
      !std::ranges::is_sorted(regions, {}, &Region::key)) {
    throw CorruptDataError(
        "region map fails its checksum: it is damaged or was encoded against another base");
  }
  return std::make_shared<const RegionMap>(world_bounds, split_rule, std::move(regions), intervals);
}

RegionMapChanges count_map_changes(const RegionMap& before, const RegionMap& after) {
  const std::vector<CellKey> divided_before = list_divided_cells(before);
  const std::vector<CellKey> divided_after = list_divided_cells(after);
  std::vector<CellKey> common;
  std::ranges::set_intersection(divided_before, divided_after, std::back_inserter(common));
  return {divided_after.size() - common.size(), divided_before.size() - common.size()};
}

}  // namespace throng
