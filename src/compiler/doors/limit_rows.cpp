#include "compiler/doors/limit_rows.h"

#include "compiler/disjoint_sets.h"
#include "world/mesh_walk.h"

namespace throng {
namespace {

/// A smaller gap, overlap or offset between two limits is a drawing error.
constexpr int32_t kMaxJointGapMm = 200;
/// A wall this near to the joint of two limits may divide their ways.
constexpr float kMinJointClearanceMm = 50;
/// The cosine of the greatest angle between two adjacent limits.
constexpr double kMinCosine = 0.8;

/// Whether `other` continues `segment` beyond `joint`, which is an end of `segment`, in the same opening.
bool is_continuation(const Mesh& mesh, const DoorSegment& segment, const Point2& joint,
                     const DoorSegment& other) {
  if (other.bucket == segment.bucket || other.level != segment.level || other.scope != segment.scope)
    return false;
  const LineFrame frame({joint, joint == segment.start ? segment.end : segment.start});
  Line line = {other.start, other.end};
  if (frame.measure_along(line[0]) < frame.measure_along(line[1])) std::swap(line[0], line[1]);
  const bool is_opposed = (joint == segment.start) == (line[0] == other.start);
  if (compute_distance(joint, line[0]) > kMaxJointGapMm || frame.measure_along(get_midpoint(line)) >= 0 ||
      2 * frame.measure_along(line[0]) >= frame.get_length() ||
      frame.measure_extent(line) < kMinCosine * measure_line(line) ||
      (is_opposed && segment.scope == DoorSegment::Scope::kLeaving)) {
    return false;
  }
  const Point2 middle = get_midpoint({joint, line[0]});
  const uint32_t cell = mesh.find_cell(segment.level, middle);
  return cell != kNoIndex &&
         measure_wall_distance(mesh, cell, middle, 2 * kMinJointClearanceMm) >= kMinJointClearanceMm;
}

/// Connectors side by side may lead to different destinations, so their limits form no row.
bool can_join_row(const DoorSegment& segment) {
  return segment.is_limited() && (segment.door != kNoIndex || segment.exit_cell != kNoIndex);
}

}  // namespace

void assign_limit_rows(const Mesh& mesh, std::span<const DoorPiece> pieces, const BoxIndex& index,
                       std::span<TokenBucket> buckets) {
  DisjointSets rows(buckets.size());
  std::vector<uint32_t> joined_buckets;
  for (const DoorPiece& piece : pieces) {
    if (!can_join_row(piece)) continue;
    for (const Point2& joint : {piece.start, piece.end}) {
      index.visit_boxes(Box2{joint, joint}.get_grown(kMaxJointGapMm), [&](uint32_t other) {
        if (!can_join_row(pieces[other]) || !is_continuation(mesh, piece, joint, pieces[other])) return;
        rows.unite_sets(piece.bucket, pieces[other].bucket);
        joined_buckets.insert(joined_buckets.end(), {piece.bucket, pieces[other].bucket});
      });
    }
  }
  for (const uint32_t bucket : joined_buckets) buckets[bucket].row = rows.find_root(bucket);
}

}  // namespace throng
