#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "spatial/plane_geometry.h"
#include "world/gate_schedule.h"
#include "world/world_file.h"

// Each flow limit and each capacity of an exit is one token bucket. Its tokens are held by counter entities,
// which cover its line or area (docs/model.md#admission).

namespace throng {

struct TokenBucket {
  /// The tokens that one person costs at a flow limit. At an exit with a capacity, a person costs one.
  static constexpr uint32_t kPassageCost = 1024;

  GateSchedule gate;
  /// The exit whose capacity it holds; kNoIndex for a flow limit.
  uint32_t exit = kNoIndex;
  /// The flow limit in persons per second.
  float flow = 0;
  /// Positive if the limit is the capacity of a doorway of this width at an exit, and not stated by the
  /// scenario. Then a pedestrian's cost is divided by compute_opening_flow_share.
  float opening_width_mm = 0;
  /// Equal for flow limits that lie side by side in one opening, and the index of one of them; otherwise
  /// kNoIndex.
  uint32_t row = kNoIndex;
  /// DoorSegment::color of its segments.
  uint32_t color = 0;

  bool is_flow_limit() const { return exit == kNoIndex; }
  bool is_stated_limit() const { return is_flow_limit() && opening_width_mm == 0; }
};

struct TokenCounter {
  /// The counter of a flow limit reads the pedestrians within this distance, who are thus within the
  /// interaction range of each other.
  static constexpr int32_t kRangeMm = 1500;
  /// A pedestrian applies for a token when its body is this near to the line of a flow limit. The line does
  /// not repel it yet.
  static constexpr int32_t kApplicationGapMm = 500;
  static constexpr uint32_t kMaxNeighborCount = 256;

  /// In the bounding box of `cell`, which is on a level.
  Point3 position;
  uint32_t cell = 0;
  uint32_t bucket = 0;
  /// Its tokens at tick 0.
  uint32_t initial_count = 0;
  /// Its share of TokenBucket::flow, and the length of the line that it covers.
  float flow = 0;
  float length_mm = 0;
  /// Further tokens of tick 0, which it grants but never sends, and repays from its refill. A counter with a
  /// queue holds half a person's tokens on average. Without this credit, the counters of a long line would
  /// collect those as the queue spreads, and release them as it shrinks.
  uint32_t reserve_count = 0;
  /// It stops refilling at this many tokens beyond those.
  uint32_t burst_count = 0;
  /// A range of TokenCounters::links: the counters of its bucket with which it exchanges tokens. For a flow
  /// limit, these are all in the interaction range.
  uint32_t first_neighbor = 0;
  uint32_t neighbor_count = 0;
  /// A range of TokenCounters::links: the nearby elements of Doors::segments of its bucket and of its row.
  uint32_t first_segment = 0;
  uint32_t segment_count = 0;
  /// A range of TokenCounters::links: the union of Doors::get_surfaces of those segments.
  uint32_t first_surface = 0;
  uint32_t surface_count = 0;
};

struct TokenCounters {
  static constexpr std::string_view kBucketSection = "tokens.buckets";
  static constexpr std::string_view kCounterSection = "tokens.counters";
  static constexpr std::string_view kLinkSection = "tokens.links";

  explicit TokenCounters(const WorldFile& file)
      : buckets(file.get_section<TokenBucket>(kBucketSection)),
        counters(file.get_section<TokenCounter>(kCounterSection)),
        links(file.get_section<uint32_t>(kLinkSection)) {}

  std::span<const uint32_t> get_neighbors(const TokenCounter& counter) const {
    return links.subspan(counter.first_neighbor, counter.neighbor_count);
  }

  std::span<const uint32_t> get_segments(const TokenCounter& counter) const {
    return links.subspan(counter.first_segment, counter.segment_count);
  }

  std::span<const uint32_t> get_surfaces(const TokenCounter& counter) const {
    return links.subspan(counter.first_surface, counter.surface_count);
  }

  /// The flow limits, and then the capacities in the order of their exits.
  std::span<const TokenBucket> buckets;
  /// Ordered by bucket.
  std::span<const TokenCounter> counters;
  std::span<const uint32_t> links;
};

/// An exit with a capacity is covered by connected square tiles, each with one counter. Any two points of
/// adjacent tiles are within the interaction range.
inline constexpr int32_t kExitTileMm = 1500;

/// The column and the row of the tile that contains `point`.
constexpr Point2 get_exit_tile(const Point2& point) {
  const auto divide = [](int32_t value) {
    return (value >= 0 ? value : value - kExitTileMm + 1) / kExitTileMm;
  };
  return {divide(point.x), divide(point.y)};
}

constexpr Box2 get_exit_tile_box(const Point2& tile) {
  return {{tile.x * kExitTileMm, tile.y * kExitTileMm},
          {(tile.x + 1) * kExitTileMm - 1, (tile.y + 1) * kExitTileMm - 1}};
}

}  // namespace throng
