#include "model/vehicle/vehicle_paths.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace throng {

void VehiclePaths::reset_paths(const Traffic& traffic) {
  traffic_ = &traffic;
  half_length_mm_ = kVehicleHalfLengthMm + traffic.get_tables().pedestrian_clearance_mm;
  sweeps_.clear();
  paths_.clear();
  cells_.fill({});
  candidates_.clear();
}

void VehiclePaths::add_path(const Vehicle& vehicle, int32_t length_mm) {
  paths_.push_back({.first_sweep = static_cast<uint32_t>(sweeps_.size())});
  const RoadNetwork& network = traffic_->get_network();
  const Lane& lane = network.links[vehicle.link].lane;
  int32_t distance_mm = 0;
  if (!traffic_->is_in_junction(vehicle)) distance_mm = add_sweeps(lane, vehicle.offset_mm, 0, length_mm);
  if (!vehicle.is_admitted() || vehicle.turn == kNoIndex) return;
  const Turn& turn = network.turns[vehicle.turn];
  distance_mm =
      add_sweeps(turn.lane, std::max(vehicle.offset_mm - lane.length_mm, 0), distance_mm, length_mm);
  if (turn.to_link != kNoIndex)
    add_sweeps(network.links[turn.to_link].lane, turn.entry_offset_mm, distance_mm, length_mm);
}

int32_t VehiclePaths::add_sweeps(const Lane& lane, int32_t offset_mm, int32_t distance_mm,
                                 int32_t max_distance_mm) {
  if (distance_mm > max_distance_mm) return distance_mm;
  Path& path = paths_.back();
  const LanePath segments = traffic_->get_network().get_path(lane);
  for (size_t index = find_segment(segments, offset_mm);
       index < segments.size() && distance_mm <= max_distance_mm; ++index) {
    const LaneSegment& segment = segments[index];
    const int32_t begin_mm = std::max(offset_mm - segment.offset_mm, 0);
    const int32_t end_mm = std::min(segment.length_mm, begin_mm + max_distance_mm - distance_mm);
    // Only the first sweep holds the body, even where the next begins at the same point.
    sweeps_.push_back({&segment, begin_mm, end_mm, std::max(distance_mm, path.sweep_count++ == 0 ? 0 : 1)});
    for (const int32_t along_mm : {begin_mm, end_mm}) {
      const Point3 point = segment.compute_point(segment.offset_mm + along_mm);
      path.box.add_box(Box2{{point.x, point.y}, {point.x, point.y}}.get_grown(kMarginMm));
    }
    distance_mm += segment.length_mm - begin_mm;
  }
  return distance_mm;
}

uint32_t VehiclePaths::get_bucket(int32_t column, int32_t row) const {
  const uint32_t hash =
      (static_cast<uint32_t>(column) * 0x9E3779B1U + static_cast<uint32_t>(row) * 0x85EBCA77U) >> 8;
  return hash & (bucket_offsets_.size() - 2);
}

void VehiclePaths::index_paths() {
  const auto visit_buckets = [&](auto&& visit) {
    for (uint32_t index = 0; index < paths_.size(); ++index) {
      const Box2& box = paths_[index].box;
      for (int32_t row = box.min.y >> kBucketBits; row <= box.max.y >> kBucketBits; ++row) {
        for (int32_t column = box.min.x >> kBucketBits; column <= box.max.x >> kBucketBits; ++column) {
          visit(bucket_offsets_[get_bucket(column, row)], index);
        }
      }
    }
  };
  bucket_offsets_.assign(std::bit_ceil(16 * paths_.size()) + 1, 0);
  visit_buckets([](uint32_t& count, uint32_t) { ++count; });
  std::partial_sum(bucket_offsets_.begin(), bucket_offsets_.end(), bucket_offsets_.begin());
  bucket_paths_.resize(bucket_offsets_.back());
  visit_buckets([&](uint32_t& end, uint32_t index) { bucket_paths_[--end] = index; });
}

VehiclePaths::CachedCell VehiclePaths::load_cell(const Point2& cell) const {
  constexpr int32_t kHalfCellMm = 1 << (kCellBits - 1);
  // Covers the rounding errors of the floating-point tests.
  constexpr int32_t kToleranceMm = 64;
  const Point3 center = {(cell.x << kCellBits) + kHalfCellMm, (cell.y << kCellBits) + kHalfCellMm};
  const Box2 box = Box2{{center.x, center.y}, {center.x, center.y}}.get_grown(kHalfCellMm);
  const auto first_candidate = static_cast<uint32_t>(candidates_.size());
  const uint32_t bucket = get_bucket(center.x >> kBucketBits, center.y >> kBucketBits);
  for (uint32_t entry = bucket_offsets_[bucket]; entry < bucket_offsets_[bucket + 1]; ++entry) {
    const uint32_t path = bucket_paths_[entry];
    // Squares of one path can share a bucket, and which ones do depends on the number of paths in the region.
    const bool is_repeated = entry > bucket_offsets_[bucket] && bucket_paths_[entry - 1] == path;
    if (is_repeated || !paths_[path].box.intersects(box)) continue;
    Candidate candidate = {.path = path};
    for (const Sweep& sweep : get_sweeps(path)) {
      const LaneSegment& segment = *sweep.segment;
      const int32_t extent_mm = static_cast<int32_t>(kHalfCellMm * (std::abs(segment.direction_x) +
                                                                    std::abs(segment.direction_y))) +
                                kToleranceMm;
      const auto along_mm = static_cast<int32_t>(segment.compute_along_mm(center));
      if (std::abs(static_cast<int32_t>(segment.compute_lateral_mm(center))) > kLaneWidthMm / 2 + extent_mm ||
          along_mm + extent_mm + half_length_mm_ < sweep.begin_mm ||
          along_mm - extent_mm - half_length_mm_ > sweep.end_mm) {
        continue;
      }
      if (candidate.sweeps.empty())
        candidate = {{&sweep, 1}, path, compute_contact_mm(sweep, along_mm - extent_mm)};
      candidate.sweeps = {candidate.sweeps.data(), &sweep + 1};
    }
    if (!candidate.sweeps.empty()) candidates_.push_back(candidate);
  }
  return {cell, first_candidate, static_cast<uint32_t>(candidates_.size()) - first_candidate};
}

}  // namespace throng
