#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "routing/patch_index.h"
#include "routing/route_search.h"

namespace throng {

/// A rule follows a route through at most this many calls of RouteField::find_next_crossing.
inline constexpr int kMaxFollowedCrossingCount = 24;

/// One step of a route that has left the patches of a slice, or is leaving them.
struct RouteLink {
  uint32_t anchor = 0;
  /// RouteField::get_cost_beyond and find_next_anchor of `anchor`.
  uint32_t cost = 0;
  uint32_t next_anchor = kNoIndex;
};

/// The part of a cost field that the pedestrians in some patches read. It also holds the routes that leave
/// those patches, for kMaxFollowedCrossingCount crossings; they soon merge, so that takes few links.
struct CostSlice {
  PatchList patches;
  /// RouteField::get_cost_beyond of each anchor of each of `patches`.
  std::vector<uint32_t> costs;
  /// Ordered by anchor.
  std::vector<RouteLink> links;
};

/// Its reader has or gets slices of all `covered_patches`, which include `patches`, so routes into those need
/// no links. `next_anchors` is empty, or the result of list_next_anchors, which makes it several times
/// faster.
CostSlice extract_cost_slice(const RouteField& field, PatchList patches,
                             std::span<const uint32_t> covered_patches,
                             std::span<const uint32_t> next_anchors = {});

/// `base` is the field without tolls, or null; costs are encoded as their difference from it.
Bytes encode_cost_slice(const CostSlice& slice, const RouteGraph& graph, const RouteField* base);

/// `graph` and `base` equal those of the encoder. Throws CorruptDataError.
CostSlice decode_cost_slice(ByteSpan bytes, const RouteGraph& graph, const RouteField* base);

void append_patch_list(Bytes& bytes, std::span<const uint32_t> patches);

/// Throws CorruptDataError.
PatchList read_patch_list(ByteReader& reader, size_t patch_count);

}  // namespace throng
