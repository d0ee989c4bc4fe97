#include "compiler/doors/limit_counters.h"

#include <cmath>
#include <map>
#include <optional>
#include <set>

#include "compiler/disjoint_sets.h"
#include "compiler/doors/limit_rows.h"

namespace throng {
namespace {

/// A counter covers the line up to this far from it. The largest body that applies there is in its range.
constexpr double kCoverRadiusMm = 1100;
constexpr double kMaxCoveredLengthMm = 2100;
/// An idle limit stores the tokens of one person, or its flow of this time if that is more.
constexpr double kBurstSeconds = 0.5;
/// A counter in a row lists the segments this near, at which the pedestrians in its reach may aim.
constexpr int32_t kRowSegmentRangeMm = 4000;

Point2 get_counter_point(const TokenCounter& counter) {
  return {counter.position.x, counter.position.y};
}

/// A counter at `point` of `level`, which may be on a wall.
std::optional<TokenCounter> place_limit_counter(const Mesh& mesh, uint32_t level, const Point2& point) {
  constexpr int32_t kMaxOffsetMm = 10;
  uint32_t cell = mesh.find_cell(level, point);
  mesh.visit_cells(level, Box2{point, point}.get_grown(kMaxOffsetMm), [&](uint32_t near_cell) {
    if (cell == kNoIndex) cell = near_cell;
  });
  if (cell == kNoIndex) return std::nullopt;
  const Box3 box = mesh.get_cell_box(cell);
  return TokenCounter{.position = {std::clamp(point.x, box.min.x, box.max.x - 1),
                                   std::clamp(point.y, box.min.y, box.max.y - 1), box.min.z},
                      .cell = cell};
}

/// Builds the counters of one flow limit.
class LimitCover {
 public:
  /// `pieces` are those of the limit.
  LimitCover(const Mesh& mesh, std::vector<const DoorPiece*> pieces) : mesh_(mesh) {
    std::ranges::stable_sort(pieces, std::greater(),
                             [](const DoorPiece* piece) { return measure_line(piece->usable_line); });
    for (const DoorPiece* piece : pieces) {
      const double part_count = std::ceil(measure_line(piece->usable_line) / kMaxCoveredLengthMm);
      for (int part = 0; part < part_count; ++part) {
        cover_line(piece->level, slice_line(piece->usable_line, {part / part_count, (part + 1) / part_count}),
                   piece->flow / part_count);
      }
    }
  }

  /// Appends the counters, which have no segments yet.
  void append_counters(uint32_t bucket, TokenTables& tables) {
    DisjointSets sets(counters_.size());
    for (uint32_t index = 0; index < counters_.size(); ++index) {
      TokenCounter& counter = counters_[index];
      counter.bucket = bucket;
      counter.first_neighbor = tables.links.size();
      visit_counters(get_counter_point(counter), 2 * TokenCounter::kRangeMm, [&](uint32_t other) {
        if (other == index) return;
        tables.links.push_back(tables.counters.size() + other);
        sets.unite_sets(index, other);
      });
      counter.neighbor_count = tables.links.size() - counter.first_neighbor;
      THRONG_CHECK(counter.neighbor_count <= TokenCounter::kMaxNeighborCount);
    }
    // Counters that exchange tokens share the flow. Only the border of an exit far behind another is out of
    // their range, and has tokens of its own.
    std::vector<double> set_flows(counters_.size());
    for (uint32_t index = 0; index < counters_.size(); ++index)
      set_flows[sets.find_root(index)] += counters_[index].flow;
    for (uint32_t index = 0; index < counters_.size(); ++index) {
      TokenCounter& counter = counters_[index];
      const double set_flow = set_flows[sets.find_root(index)];
      const double flow = std::min<double>(set_flow, tables.buckets[bucket].flow);
      const double share = set_flow > 0 ? counter.flow / set_flow : 0;
      counter.flow = static_cast<float>(share * flow);
      counter.reserve_count = static_cast<uint32_t>((1 - share) * TokenBucket::kPassageCost / 2);
      counter.burst_count = static_cast<uint32_t>(
          std::ceil(share * std::max(1.0, flow * kBurstSeconds) * TokenBucket::kPassageCost));
    }
    tables.counters.insert(tables.counters.end(), counters_.begin(), counters_.end());
  }

 private:
  /// Calls `visit(index)` for each counter within `range_mm` of `point` along both axes.
  template <typename Visitor>
  void visit_counters(const Point2& point, int32_t range_mm, const Visitor& visit) const {
    const Box2 box = Box2{point, point}.get_grown(range_mm);
    const Point2 first = get_exit_tile(box.min);
    const Point2 last = get_exit_tile(box.max);
    for (Point2 tile = first; tile.x <= last.x; ++tile.x) {
      for (tile.y = first.y; tile.y <= last.y; ++tile.y) {
        for (auto [entry, end] = tile_counters_.equal_range(tile); entry != end; ++entry) {
          const Point2 position = get_counter_point(counters_[entry->second]);
          if (box.intersects({position, position})) visit(entry->second);
        }
      }
    }
  }

  /// Adds `line` and its `flow` to a counter that covers it, or else to a new one at its midpoint.
  void cover_line(uint32_t level, const Line& line, double flow) {
    uint32_t index = kNoIndex;
    visit_counters(line[0], kCoverRadiusMm, [&](uint32_t other) {
      const auto is_covered = [&](const Point2& end) {
        return compute_distance(end, get_counter_point(counters_[other])) <= kCoverRadiusMm;
      };
      if (std::ranges::all_of(line, is_covered)) index = std::min(index, other);
    });
    if (index == kNoIndex) {
      const std::optional<TokenCounter> counter = place_limit_counter(mesh_, level, get_midpoint(line));
      if (!counter) return;
      index = counters_.size();
      counters_.push_back(*counter);
      tile_counters_.emplace(get_exit_tile(get_counter_point(*counter)), index);
    }
    counters_[index].flow += static_cast<float>(flow);
    counters_[index].length_mm += static_cast<float>(measure_line(line));
  }

  const Mesh& mesh_;
  std::vector<TokenCounter> counters_;
  /// The indices of `counters_`, by get_exit_tile.
  std::multimap<Point2, uint32_t> tile_counters_;
};

/// Sets the ranges of the segments and the surfaces of `counter`. `index` holds the boxes of `pieces`.
void link_segments(std::span<const DoorPiece> pieces, const BoxIndex& index,
                   std::span<const uint32_t> surfaces, TokenCounter& counter, TokenTables& tables) {
  const uint32_t row = tables.buckets[counter.bucket].row;
  const Point2 point = get_counter_point(counter);
  const int32_t range_mm = row == kNoIndex ? TokenCounter::kRangeMm + kCoverRadiusMm : kRowSegmentRangeMm;
  std::set<uint32_t> near_surfaces;
  counter.first_segment = tables.links.size();
  index.visit_boxes(Box2{point, point}.get_grown(range_mm), [&](uint32_t segment) {
    const DoorPiece& piece = pieces[segment];
    if (!piece.is_limited() || piece.usable_line[0] == piece.usable_line[1]) return;
    if (piece.bucket != counter.bucket && (row == kNoIndex || tables.buckets[piece.bucket].row != row))
      return;
    tables.links.push_back(segment);
    for (const uint32_t surface : surfaces.subspan(piece.first_surface, piece.surface_count))
      near_surfaces.insert(surface);
  });
  counter.segment_count = tables.links.size() - counter.first_segment;
  counter.first_surface = tables.links.size();
  counter.surface_count = near_surfaces.size();
  tables.links.insert(tables.links.end(), near_surfaces.begin(), near_surfaces.end());
}

}  // namespace

void add_limit_counters(const Mesh& mesh, std::span<const DoorPiece> pieces,
                        std::span<const uint32_t> surfaces, TokenTables& tables, ThreadPool& pool) {
  std::vector<std::vector<const DoorPiece*>> bucket_pieces(tables.buckets.size());
  std::vector<Box2> boxes;
  for (const DoorPiece& piece : pieces) {
    boxes.push_back(piece.get_box());
    if (!piece.is_limited()) continue;
    bucket_pieces[piece.bucket].push_back(&piece);
    tables.buckets[piece.bucket].color = piece.color;
  }
  const BoxIndex index(boxes, pool);
  assign_limit_rows(mesh, pieces, index, tables.buckets);
  for (uint32_t bucket = 0; bucket < bucket_pieces.size(); ++bucket)
    LimitCover(mesh, std::move(bucket_pieces[bucket])).append_counters(bucket, tables);
  for (TokenCounter& counter : tables.counters) link_segments(pieces, index, surfaces, counter, tables);
}

}  // namespace throng
