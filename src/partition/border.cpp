#include "partition/border.h"

#include <algorithm>
#include <cmath>

#include "model/core/reach.h"

namespace throng {
namespace {

/// The depth that SideFractions describe, about that of a round of 5 ticks.
constexpr int32_t kSideDepthMm = 16'384;
constexpr double kFullFraction = 255;
/// What a halo step adds to the band: the range of a read, and a pedestrian's longest step.
constexpr int32_t kHaloStepDepthMm = kInteractionRangeMm + 500;

int32_t get_band_depth_mm(Tick round_ticks) {
  return static_cast<int32_t>(round_ticks - 1) * kHaloStepDepthMm + kInteractionRangeMm;
}

/// Negative for the width of a gap.
int32_t compute_overlap(const Box3& first, const Box3& second, int32_t Point3::* axis) {
  return std::min(first.max.*axis, second.max.*axis) - std::max(first.min.*axis, second.min.*axis);
}

double get_extent(const Box3& box, int32_t Point3::* axis) {
  return box.max.*axis - box.min.*axis;
}

double compute_covered_fraction(const Box3& cover, const Box3& box, int32_t Point3::* axis) {
  return std::max(0, compute_overlap(cover, box, axis)) / get_extent(box, axis);
}

/// The fraction of the entities of `source` that are in `box`, which reaches them along x or y, or lies
/// above or below them.
double estimate_fraction(const Box3& reader, const Box3& box, const Box3& source,
                         const SideFractions& sides) {
  double fraction = compute_covered_fraction(box, source, &Point3::z);
  size_t side = 0;
  for (const auto axis : {&Point3::x, &Point3::y}) {
    if (compute_overlap(reader, source, axis) > 0) {
      fraction *= compute_covered_fraction(reader.get_intersection(box), source, axis);
    } else {
      const double depth = std::max(0, compute_overlap(box, source, axis));
      const double extent = get_extent(source, axis);
      const double side_depth = std::min<double>(extent, kSideDepthMm);
      const double side_fraction =
          sides[side + (reader.min.*axis > source.min.*axis ? 1 : 0)] / kFullFraction;
      fraction *= depth <= side_depth
                      ? side_fraction * depth / side_depth
                      : std::lerp(side_fraction, 1.0, (depth - side_depth) / (extent - side_depth));
    }
    side += 2;
  }
  return fraction;
}

}  // namespace

SideFractions measure_side_fractions(const Box3& bounds, std::span<const Point3> positions) {
  SideFractions fractions{};
  size_t side = 0;
  for (const auto axis : {&Point3::x, &Point3::y}) {
    for (const int32_t coordinate : {bounds.min.*axis, bounds.max.*axis - 1}) {
      const auto is_near = [&](const Point3& point) {
        return std::abs(point.*axis - coordinate) < kSideDepthMm;
      };
      const double fraction = positions.empty()
                                  ? kSideDepthMm / get_extent(bounds, axis)
                                  : static_cast<double>(std::ranges::count_if(positions, is_near)) /
                                        static_cast<double>(positions.size());
      fractions[side++] = static_cast<uint8_t>(std::lround(kFullFraction * std::min(fraction, 1.0)));
    }
  }
  return fractions;
}

Box3 bound_border(const Region& reader) {
  return reader.bounds.get_grown(get_band_depth_mm(kMaxRoundTicks));
}

bool are_facing(const Box3& first, const Box3& second) {
  return compute_overlap(first, second, &Point3::x) > 0 || compute_overlap(first, second, &Point3::y) > 0;
}

BorderFractions estimate_border_fractions(const Region& reader, const Region& source,
                                          const SideFractions& sides, Tick round_ticks) {
  const Box3& bounds = reader.bounds;
  const bool is_stacked = compute_overlap(bounds, source.bounds, &Point3::x) > 0 &&
                          compute_overlap(bounds, source.bounds, &Point3::y) > 0;
  // Between single floors, the neighbour on the source's own floor accounts for its band.
  const bool is_on_one_floor = reader.ranges.vertical_read_box != kEverywhere;
  const auto estimate_band = [&](int32_t depth_mm) {
    Box3 box = is_on_one_floor && !is_stacked ? bounds.get_widened(depth_mm) : bounds.get_grown(depth_mm);
    if (is_stacked && round_ticks == 1) box = box.get_intersection(reader.ranges.vertical_read_box);
    return box.intersects(source.bounds) ? estimate_fraction(bounds, box, source.bounds, sides) / round_ticks
                                         : 0;
  };
  BorderFractions fractions = {estimate_band(get_band_depth_mm(round_ticks))};
  for (Tick step_count = 1; step_count < round_ticks && fractions.received > 0; ++step_count)
    fractions.stepped += estimate_band(static_cast<int32_t>(step_count) * kHaloStepDepthMm);
  return fractions;
}

double compute_foreign_depth_mm(Tick round_ticks) {
  return std::max(1.0 * get_band_depth_mm(round_ticks) / round_ticks,
                  kHaloStepDepthMm * (round_ticks - 1) / 2.0);
}

}  // namespace throng
