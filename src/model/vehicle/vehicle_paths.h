#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "model/vehicle/vehicle.h"
#include "world/crossing_parameters.h"

// The contact distance of a position is how far a vehicle can drive along its granted path before its body,
// grown by the clearance of a pedestrian, covers the position.

namespace throng {

/// The positions of a vehicle's centre on one segment, as offsets from the segment's start.
struct Sweep {
  const LaneSegment* segment = nullptr;
  int32_t begin_mm = 0;
  int32_t end_mm = 0;
  /// How far the vehicle drives to `begin_mm`.
  int32_t distance_mm = 0;
  /// Of the grown body, as an offset on the segment.
  int32_t half_length_mm = 0;

  /// The point `along_mm` ahead of the sweep's beginning.
  Point3 compute_point(int32_t along_mm) const {
    return segment->compute_point(segment->offset_mm + begin_mm + along_mm);
  }

  /// How far `point` is ahead of the sweep's beginning.
  float compute_ahead_mm(const Point3& point) const {
    return segment->compute_along_mm(point) - static_cast<float>(begin_mm);
  }

  /// Of a position whose offset from the segment's start is `along_mm`.
  int32_t compute_contact_mm(int32_t along_mm) const {
    return distance_mm + std::max(along_mm - half_length_mm - begin_mm, 0);
  }
};

struct PathContact {
  int32_t distance_mm = kUnlimitedMm;
  const Sweep* sweep = nullptr;
};

/// The cross-section that a path is tested with.
struct PathProfile {
  int32_t half_width_mm = 0;
  /// Added to both ends of the grown body, in the plane.
  int32_t extra_length_mm = 0;
  int32_t height_mm = kVehicleHeightMm;
};

/// Appends the sweeps of the next `length_mm` of the path of `vehicle`; at least one, which holds the body.
/// Returns a box that contains every position in contact with them, in a profile of at most
/// kMaxPathHalfWidthMm whose `extra_length_mm` is at most 500.
Box2 append_sweeps(const RoadNetwork& network, const Vehicle& vehicle, int32_t clearance_mm,
                   int32_t length_mm, std::vector<Sweep>& sweeps);

/// The first contact of `position` with `sweeps` of one path.
inline PathContact find_path_contact(std::span<const Sweep> sweeps, const Point3& position,
                                     const PathProfile& profile) {
  for (const Sweep& sweep : sweeps) {
    const LaneSegment& segment = *sweep.segment;
    if (std::abs(segment.compute_lateral_mm(position)) > static_cast<float>(profile.half_width_mm)) continue;
    const auto along_mm = static_cast<int32_t>(segment.compute_along_mm(position));
    const auto extra_mm =
        profile.extra_length_mm == 0
            ? 0
            : static_cast<int32_t>(static_cast<float>(profile.extra_length_mm) / (1 + segment.stretch));
    const int32_t half_length_mm = sweep.half_length_mm + extra_mm;
    if (along_mm + half_length_mm >= sweep.begin_mm && along_mm - half_length_mm <= sweep.end_mm &&
        std::abs(position.z - segment.start.z) < profile.height_mm) {
      return {sweep.compute_contact_mm(along_mm - extra_mm), &sweep};
    }
  }
  return {};
}

/// The paths ahead of some vehicles, indexed by position.
class VehiclePaths {
 public:
  /// The part of a path that can be in contact with some position.
  struct Candidate {
    std::span<const Sweep> sweeps;
    uint32_t path = 0;
    /// A lower bound on the contact distance.
    int32_t min_distance_mm = 0;
  };

  /// Starts a new index; add_path and index_paths complete it.
  void reset_paths();
  /// Paths are numbered in the order of these calls. The arguments are those of append_sweeps.
  void add_path(const RoadNetwork& network, const Vehicle& vehicle, int32_t clearance_mm, int32_t length_mm);
  void index_paths();

  /// The result of append_sweeps.
  const Box2& get_box(uint32_t path) const { return paths_[path].box; }

  /// The first begins at the vehicle's body.
  std::span<const Sweep> get_sweeps(uint32_t path) const {
    return std::span(sweeps_).subspan(paths_[path].first_sweep, paths_[path].sweep_count);
  }

  /// Includes, once, every path with a contact at `position` in a profile without `extra_length_mm`. Valid
  /// until the next call.
  std::span<const Candidate> find_candidates(const Point3& position) const {
    const Point2 cell = {position.x >> kCellBits, position.y >> kCellBits};
    CachedCell& cached = cells_[(cell.y & kCacheMask) * (kCacheMask + 1) + (cell.x & kCacheMask)];
    if (cached.cell != cell) cached = load_cell(cell);
    return std::span(candidates_).subspan(cached.first_candidate, cached.candidate_count);
  }

 private:
  /// Buckets hold paths. The candidates of a cell are computed from its bucket on first use, since a crowd on
  /// a crossing asks for the same cell many times.
  static constexpr int kBucketBits = 14;
  static constexpr int kCellBits = 12;
  static constexpr int32_t kCacheMask = 31;

  struct Path {
    Box2 box;
    uint32_t first_sweep = 0;
    uint32_t sweep_count = 0;
  };

  /// An element of the list of a bucket.
  struct BucketEntry {
    uint32_t path = 0;
    uint32_t next_entry = kNoIndex;
  };

  struct CachedCell {
    Point2 cell = {kMaxCoordinateMm, kMaxCoordinateMm};
    uint32_t first_candidate = 0;
    uint32_t candidate_count = 0;
  };

  uint32_t get_bucket(int32_t column, int32_t row) const;
  CachedCell load_cell(const Point2& cell) const;

  std::vector<Sweep> sweeps_;
  std::vector<Path> paths_;
  /// A spatial hash table of path indices: by bucket, its first element of `bucket_entries_`, or kNoIndex.
  std::vector<uint32_t> first_entries_;
  std::vector<BucketEntry> bucket_entries_;
  mutable std::array<CachedCell, size_t{kCacheMask + 1} * (kCacheMask + 1)> cells_;
  mutable std::vector<Candidate> candidates_;
};

}  // namespace throng
