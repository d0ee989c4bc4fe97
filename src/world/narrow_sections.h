#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "world/road_geometry.h"
#include "world/world_file.h"

// A narrow section is a connected part of the lanes in which walls keep a pedestrian from stepping out of a
// vehicle's way (docs/vehicles.md). Pedestrians are in it along its axes. Vehicles are in it on its spans,
// which begin with a margin, so that those who leave it can step aside.

namespace throng {

/// A part of one element of RoadNetwork::segments, measured from the segment's start.
struct NarrowSpan {
  uint32_t segment = 0;
  int32_t begin_mm = 0;
  int32_t end_mm = 0;
  uint32_t section = 0;
};

struct NarrowSection {
  /// Contains the points within kLaneWidthMm of its spans.
  Box3 box = kEmptyBox;
  uint32_t first_axis = 0;
  uint32_t axis_count = 0;
};

/// A part of a section at which a path leads across the lane, so that pedestrians can step aside there.
struct NarrowCrossing {
  uint32_t section = 0;
  LaneSegment axis;
};

inline constexpr std::string_view kNarrowSectionsSection = "road.narrow.sections";
inline constexpr std::string_view kNarrowAxesSection = "road.narrow.axes";
inline constexpr std::string_view kNarrowCrossingsSection = "road.narrow.crossings";
inline constexpr std::string_view kNarrowSpansSection = "road.narrow.spans";

/// Views of the narrow sections of a world file.
struct NarrowSections {
  explicit NarrowSections(const WorldFile& file)
      : sections(file.get_section<NarrowSection>(kNarrowSectionsSection)),
        axes(file.get_section<LaneSegment>(kNarrowAxesSection)),
        crossings(file.get_section<NarrowCrossing>(kNarrowCrossingsSection)),
        spans(file.get_section<NarrowSpan>(kNarrowSpansSection)) {}

  std::span<const NarrowSection> sections;
  std::span<const LaneSegment> axes;
  /// Sorted by section.
  std::span<const NarrowCrossing> crossings;
  /// Sorted by segment.
  std::span<const NarrowSpan> spans;
};

/// A pedestrian this near an axis is in the section. Walls that leave it no more room than this allow at most
/// a single file beside a vehicle, which any turning vehicle or dead end blocks.
inline constexpr int32_t kNarrowRadiusMm = kLaneWidthMm / 2;

}  // namespace throng
