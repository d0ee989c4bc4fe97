#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/thread_pool.h"
#include "compiler/roads/road_layout.h"

// The second stage of the road compiler: finds where bodies on different tracks can overlap, and cuts the
// tracks into links and parts of junctions.

namespace throng {

/// Larger than the margin with which the rules keep vehicles apart inside a junction.
inline constexpr int32_t kBodyMarginMm = 150;

/// A part of a track: a link, or wholly inside one junction.
struct Arc {
  uint32_t track = 0;
  int32_t begin_mm = 0;
  int32_t end_mm = 0;
  uint32_t from_vertex = 0;
  uint32_t to_vertex = 0;
  /// kNoIndex inside a junction.
  uint32_t link = kNoIndex;
};

struct RoadGraph {
  /// Sorted by track and offset. An endpoint inside a junction is at a vertex.
  std::vector<Arc> arcs;
  /// The junction that each vertex is in or on the border of, or kNoIndex.
  std::vector<uint32_t> vertex_junctions;
  uint32_t link_count = 0;
  uint32_t junction_count = 0;

  /// The last arc of the track that begins at or before `position`.
  const Arc& find_arc(const TrackPosition& position) const;
};

/// `junction_arcs` become parts of junctions although no bodies can overlap on them.
RoadGraph make_road_graph(const RoadLayout& layout, std::span<const Arc> junction_arcs, ThreadPool& pool);

}  // namespace throng
