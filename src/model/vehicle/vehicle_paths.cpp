#include "model/vehicle/vehicle_paths.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

namespace throng {

Box2 append_sweeps(const RoadNetwork& network, const Vehicle& vehicle, int32_t clearance_mm,
                   int32_t length_mm, std::vector<Sweep>& sweeps) {
  const size_t first_sweep = sweeps.size();
  const auto half_length_mm = static_cast<float>(vehicle.length_mm) / 2 + static_cast<float>(clearance_mm);
  Box2 box;
  // `center_mm` is the offset of the vehicle's centre along `path`, and is negative before it.
  const auto add_sweeps = [&](LanePath path, int32_t center_mm, bool is_last) {
    if (center_mm + length_mm < 0 || (!is_last && center_mm >= path.back().get_end_offset_mm())) return;
    for (const LaneSegment& segment : path.subspan(find_segment(path, std::max(center_mm, 0)))) {
      const int32_t distance_mm = segment.offset_mm - center_mm;
      if (distance_mm > length_mm) return;
      // Only the first sweep holds the body, even where the next begins at the same point.
      const bool is_first = sweeps.size() == first_sweep;
      const int32_t begin_mm = is_first ? -distance_mm : 0;
      const int32_t end_mm = std::max(begin_mm, std::min(segment.length_mm, length_mm - distance_mm));
      sweeps.push_back({&segment, begin_mm, end_mm, is_first ? 0 : std::max(distance_mm, 1),
                        static_cast<int32_t>(half_length_mm / (1 + segment.stretch))});
      for (const int32_t along_mm : {begin_mm, end_mm}) {
        const Point3 point = segment.compute_point(segment.offset_mm + along_mm);
        box.add_box(Box2{{point.x, point.y}, {point.x, point.y}});
      }
    }
  };
  visit_path(network, vehicle, [&](const PathLane& part) {
    const Lane& lane = network.lanes[part.lane];
    const int32_t center_mm = part.offset_mm + vehicle.length_mm / 2;
    add_sweeps(network.get_path(lane), center_mm, part.turn == kNoIndex);
    if (part.turn != kNoIndex)
      add_sweeps(network.get_path(network.turns[part.turn]), center_mm - lane.length_mm, false);
  });
  return box.get_grown(compute_contact_radius_mm(vehicle.length_mm));
}

void VehiclePaths::reset_paths() {
  sweeps_.clear();
  paths_.clear();
  cells_.fill({});
  candidates_.clear();
}

void VehiclePaths::add_path(const RoadNetwork& network, const Vehicle& vehicle, int32_t clearance_mm,
                            int32_t length_mm) {
  const auto first_sweep = static_cast<uint32_t>(sweeps_.size());
  const Box2 box = append_sweeps(network, vehicle, clearance_mm, length_mm, sweeps_);
  paths_.push_back({box, first_sweep, static_cast<uint32_t>(sweeps_.size()) - first_sweep});
}

uint32_t VehiclePaths::get_bucket(int32_t column, int32_t row) const {
  const uint32_t hash =
      (static_cast<uint32_t>(column) * 0x9E3779B1U + static_cast<uint32_t>(row) * 0x85EBCA77U) >> 8;
  return hash & (first_entries_.size() - 1);
}

void VehiclePaths::index_paths() {
  first_entries_.assign(std::bit_ceil(8 * paths_.size()), kNoIndex);
  bucket_entries_.clear();
  for (uint32_t path = 0; path < paths_.size(); ++path) {
    const Box2 box = paths_[path].box;
    const auto first_own_entry = static_cast<uint32_t>(bucket_entries_.size());
    for (int32_t row = box.min.y >> kBucketBits; row <= box.max.y >> kBucketBits; ++row) {
      for (int32_t column = box.min.x >> kBucketBits; column <= box.max.x >> kBucketBits; ++column) {
        uint32_t& first_entry = first_entries_[get_bucket(column, row)];
        // Squares of one path can share a bucket, and which ones do depends on the number of paths.
        if (first_entry + 1 > first_own_entry) continue;
        bucket_entries_.push_back({path, std::exchange(first_entry, bucket_entries_.size())});
      }
    }
  }
}

VehiclePaths::CachedCell VehiclePaths::load_cell(const Point2& cell) const {
  constexpr int32_t kHalfCellMm = 1 << (kCellBits - 1);
  // Covers the rounding errors of the floating-point tests.
  constexpr int32_t kToleranceMm = 64;
  const Point3 center = {(cell.x << kCellBits) + kHalfCellMm, (cell.y << kCellBits) + kHalfCellMm};
  const Box2 box = Box2{{center.x, center.y}, {center.x, center.y}}.get_grown(kHalfCellMm);
  const auto first_candidate = static_cast<uint32_t>(candidates_.size());
  const uint32_t bucket = get_bucket(center.x >> kBucketBits, center.y >> kBucketBits);
  for (uint32_t entry = first_entries_[bucket]; entry != kNoIndex;
       entry = bucket_entries_[entry].next_entry) {
    const uint32_t path = bucket_entries_[entry].path;
    if (!paths_[path].box.intersects(box)) continue;
    Candidate candidate = {.path = path};
    for (const Sweep& sweep : get_sweeps(path)) {
      const LaneSegment& segment = *sweep.segment;
      const int32_t extent_mm = static_cast<int32_t>(kHalfCellMm * (std::abs(segment.direction_x) +
                                                                    std::abs(segment.direction_y))) +
                                kToleranceMm;
      const auto along_mm = static_cast<int32_t>(segment.compute_along_mm(center));
      const auto along_extent_mm =
          static_cast<int32_t>(static_cast<float>(extent_mm) / (1 + segment.stretch));
      if (std::abs(static_cast<int32_t>(segment.compute_lateral_mm(center))) >
              kMaxPathHalfWidthMm + extent_mm ||
          along_mm + along_extent_mm + sweep.half_length_mm < sweep.begin_mm ||
          along_mm - along_extent_mm - sweep.half_length_mm > sweep.end_mm) {
        continue;
      }
      if (candidate.sweeps.empty())
        candidate = {{&sweep, 1}, path, sweep.compute_contact_mm(along_mm - along_extent_mm)};
      candidate.sweeps = {candidate.sweeps.data(), &sweep + 1};
    }
    if (!candidate.sweeps.empty()) candidates_.push_back(candidate);
  }
  return {cell, first_candidate, static_cast<uint32_t>(candidates_.size()) - first_candidate};
}

}  // namespace throng
