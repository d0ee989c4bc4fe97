#include "compiler/population/row_raster.h"

#include <array>
#include <limits>
#include <optional>

namespace throng {
namespace {

using GridPoint = RowGrid::Point;

/// The lines of a raster (its rows, numbered consecutively) are processed in bands of this many.
constexpr int32_t kBandLineCount = 64;
/// Makes the intervals of adjacent cells overlap despite rounding.
constexpr double kCellOverlapMm = 0.001;

struct GridSegment {
  GridPoint start;
  GridPoint end;
};

struct Interval {
  double begin = std::numeric_limits<double>::infinity();
  double end = -std::numeric_limits<double>::infinity();

  void add_value(double value) {
    begin = std::min(begin, value);
    end = std::max(end, value);
  }
};

/// Where `segment` crosses the line at `across`; an end on the line counts as below it.
std::optional<double> find_crossing(const GridSegment& segment, double across) {
  const auto& [start, end] = segment;
  if ((start.across > across) == (end.across > across)) return std::nullopt;
  return start.along + (end.along - start.along) * (across - start.across) / (end.across - start.across);
}

/// The lines at `offset` + n * `spacing` across the grid.
struct LineSet {
  double offset = 0;
  double spacing = 0;

  double get_across(int32_t line) const { return offset + line * spacing; }

  /// The first and the last line within `margin` of `segment`.
  std::pair<int32_t, int32_t> find_lines(const GridSegment& segment, double margin) const {
    const auto [low, high] = std::minmax(segment.start.across, segment.end.across);
    return {static_cast<int32_t>(std::ceil((low - margin - offset) / spacing)),
            static_cast<int32_t>(std::floor((high + margin - offset) / spacing))};
  }
};

/// Sweeps the lines of one band over the intervals in which each layer covers them.
class BandRasterizer {
 public:
  BandRasterizer(const FreeSpace& space, const PackingRequest& request, const RowGrid& grid,
                 const LineSet& lines, int32_t first_line)
      : space_(space), request_(request), grid_(grid), lines_(lines), first_line_(first_line) {}

  /// Fills `RowSpan::row` with the line.
  RowRaster rasterize_band(std::span<const GridSegment> area_edges) {
    const double clearance_mm = request_.get_radius_mm() + kRoundingMarginMm;
    std::vector<uint32_t> cells;
    std::vector<uint32_t> bodies;
    std::vector<uint32_t> carriageways;
    const std::span<const Carriageway> all_carriageways = space_.carriageways.get_items();
    for (const Box2& box : list_query_boxes(add_area(area_edges))) {
      const Box2 grown = box.get_grown(static_cast<int32_t>(clearance_mm) + 1);
      space_.mesh.visit_cells(space_.level, grown, [&](uint32_t cell) { cells.push_back(cell); });
      space_.bodies.index.visit_boxes(grown.get_grown(space_.bodies.max_radius_mm),
                                      [&](uint32_t body) { bodies.push_back(body); });
      space_.carriageways.visit_items(space_.level, grown, [&](const Carriageway& carriageway) {
        carriageways.push_back(&carriageway - all_carriageways.data());
      });
    }
    for (std::vector<uint32_t>* indices : {&cells, &bodies, &carriageways}) {
      std::ranges::sort(*indices);
      indices->erase(std::unique(indices->begin(), indices->end()), indices->end());
    }
    for (const uint32_t cell : cells) add_cell(cell, clearance_mm);
    for (const uint32_t body : bodies) {
      const GridPoint center = grid_.convert_to_grid(space_.bodies.centers[body]);
      add_capsule({center, center}, clearance_mm + space_.bodies.radii_mm[body], kBlocked);
    }
    for (const uint32_t index : carriageways) {
      const auto& [start, end, half_width_mm] = all_carriageways[index];
      add_capsule({grid_.convert_to_grid(start), grid_.convert_to_grid(end)}, half_width_mm + kKerbMarginMm,
                  kCarriageway);
    }
    RowRaster raster;
    for (int32_t index = 0; index < kBandLineCount; ++index) sweep_line(index, raster);
    return raster;
  }

 private:
  enum Layer : uint8_t { kArea, kConnected, kUnreachable, kBlocked, kCarriageway, kLayerCount };

  struct Boundary {
    double along = 0;
    Layer layer = kArea;
    int8_t change = 0;
  };

  /// Calls `visit(index in the band, across)` for the lines within `margin` of `segment`.
  template <typename Visitor>
  void visit_lines(const GridSegment& segment, double margin, const Visitor& visit) const {
    const auto [first, last] = lines_.find_lines(segment, margin);
    for (int32_t line = std::max(first, first_line_);
         line <= std::min(last, first_line_ + kBandLineCount - 1); ++line) {
      visit(line - first_line_, lines_.get_across(line));
    }
  }

  void add_interval(int32_t index, const Interval& interval, Layer layer) {
    const Interval& extent = extents_[index];
    if (interval.begin > interval.end || interval.end < extent.begin || interval.begin > extent.end) return;
    boundaries_[index].push_back({interval.begin, layer, 1});
    boundaries_[index].push_back({interval.end, layer, -1});
  }

  /// Adds the points within `radius` of `segment` to `layer`.
  void add_capsule(const GridSegment& segment, double radius, Layer layer) {
    const auto& [start, end] = segment;
    const double scale =
        radius / std::max(1e-9, std::sqrt((end.along - start.along) * (end.along - start.along) +
                                          (end.across - start.across) * (end.across - start.across)));
    const GridPoint normal{(segment.start.across - segment.end.across) * scale,
                           (segment.end.along - segment.start.along) * scale};
    visit_lines(segment, radius, [&](int32_t index, double across) {
      Interval interval;
      for (const GridPoint& center : {segment.start, segment.end}) {
        const double squared_reach = radius * radius - (across - center.across) * (across - center.across);
        if (squared_reach < 0) continue;
        interval.add_value(center.along - std::sqrt(squared_reach));
        interval.add_value(center.along + std::sqrt(squared_reach));
      }
      for (const double side : {-1.0, 1.0}) {
        if (const auto along = find_crossing(segment, across - side * normal.across)) {
          interval.add_value(*along + side * normal.along);
        }
      }
      add_interval(index, interval, layer);
    });
  }

  /// Returns the intervals of all lines that are inside the area.
  std::vector<Interval> add_area(std::span<const GridSegment> edges) {
    std::array<std::vector<double>, kBandLineCount> crossings;
    for (const GridSegment& edge : edges) {
      visit_lines(edge, kRoundingMarginMm, [&](int32_t index, double across) {
        if (const auto along = find_crossing(edge, across)) crossings[index].push_back(*along);
      });
    }
    std::vector<Interval> intervals;
    for (int32_t index = 0; index < kBandLineCount; ++index) {
      std::vector<double>& values = crossings[index];
      if (values.empty()) continue;
      std::ranges::sort(values);
      extents_[index] = {values.front(), values.back()};
      for (size_t rank = 0; rank + 1 < values.size(); rank += 2) {
        add_interval(index, intervals.emplace_back(Interval{values[rank], values[rank + 1]}), kArea);
      }
    }
    for (const GridSegment& edge : edges) add_capsule(edge, kRoundingMarginMm, kBlocked);
    return intervals;
  }

  /// Boxes around squares of the band that together cover `intervals`.
  std::vector<Box2> list_query_boxes(std::vector<Interval> intervals) const {
    std::ranges::sort(intervals, {}, &Interval::begin);
    const double side = kBandLineCount * lines_.spacing;
    std::vector<Box2> boxes;
    double covered_end = -std::numeric_limits<double>::infinity();
    for (const Interval& interval : intervals) {
      while (covered_end < interval.end) {
        const double begin = std::max(covered_end, interval.begin);
        covered_end = begin + side;
        Box2& box = boxes.emplace_back();
        for (const int32_t line : {first_line_, first_line_ + kBandLineCount - 1}) {
          for (const double along : {begin, covered_end})
            box.add_point(grid_.convert_to_world({along, lines_.get_across(line)}));
        }
      }
    }
    return boxes;
  }

  void add_cell(uint32_t cell, double clearance_mm) {
    const Mesh& mesh = space_.mesh;
    const Layer layer =
        space_.reachability.reaches_exit(cell, request_.cohort_index) ? kConnected : kUnreachable;
    std::array<Interval, kBandLineCount> intervals;
    for (const Edge& edge : mesh.get_edges(cell)) {
      const GridSegment segment{grid_.convert_to_grid(edge.start), grid_.convert_to_grid(edge.end)};
      visit_lines(segment, kCellOverlapMm, [&](int32_t index, double across) {
        if (const auto along = find_crossing(segment, across)) intervals[index].add_value(*along);
      });
      if (edge.is_wall() || mesh.cells[edge.neighbor_cell].surface != space_.level) {
        add_capsule(segment, clearance_mm, kBlocked);
      }
    }
    for (int32_t index = 0; index < kBandLineCount; ++index) {
      add_interval(index, {intervals[index].begin - kCellOverlapMm, intervals[index].end + kCellOverlapMm},
                   layer);
    }
  }

  void sweep_line(int32_t index, RowRaster& raster) {
    std::vector<Boundary>& boundaries = boundaries_[index];
    std::ranges::sort(boundaries, {}, &Boundary::along);
    const int32_t line = first_line_ + index;
    std::array<int32_t, kLayerCount> depths{};
    for (size_t rank = 0; rank + 1 < boundaries.size(); ++rank) {
      depths[boundaries[rank].layer] += boundaries[rank].change;
      const RowSpan span{line, boundaries[rank].along, boundaries[rank + 1].along, depths[kCarriageway] > 0};
      if (span.begin == span.end || depths[kArea] == 0 || depths[kBlocked] > 0) continue;
      if (depths[kConnected] > 0) {
        raster.length_mm += span.end - span.begin;
        raster.carriageway_length_mm += span.is_on_carriageway ? span.end - span.begin : 0;
        if (raster.spans.empty() || raster.spans.back().row != line ||
            raster.spans.back().end != span.begin ||
            raster.spans.back().is_on_carriageway != span.is_on_carriageway) {
          raster.spans.push_back(span);
        }
        raster.spans.back().end = span.end;
      } else if (depths[kUnreachable] > 0) {
        raster.unreachable_length_mm += span.end - span.begin;
        raster.unreachable_point =
            grid_.convert_to_world({(span.begin + span.end) / 2, lines_.get_across(line)});
      }
    }
  }

  const FreeSpace& space_;
  const PackingRequest& request_;
  const RowGrid& grid_;
  LineSet lines_;
  int32_t first_line_;
  /// For each line, the hull of its intervals in the area.
  std::array<Interval, kBandLineCount> extents_;
  std::array<std::vector<Boundary>, kBandLineCount> boundaries_;
};

}  // namespace

FixedBodies::FixedBodies(std::vector<Point2> body_centers, std::vector<int32_t> body_radii_mm,
                         ThreadPool& pool)
    : centers(std::move(body_centers)),
      radii_mm(std::move(body_radii_mm)),
      max_radius_mm(radii_mm.empty() ? 0 : std::ranges::max(radii_mm)),
      index(make_point_boxes(centers), pool) {}

RowRaster rasterize_area(const FreeSpace& space, const PackingRequest& request, const RowGrid& grid,
                         int32_t stride, int32_t phase, ThreadPool& pool) {
  const LineSet lines{1.0 * phase * grid.get_row_spacing_mm(), 1.0 * stride * grid.get_row_spacing_mm()};
  std::vector<GridSegment> edges;
  int32_t first_line = std::numeric_limits<int32_t>::max();
  visit_area_edges(*request.area, [&](const Point2& start, const Point2& end) {
    edges.push_back({grid.convert_to_grid(start), grid.convert_to_grid(end)});
    first_line = std::min(first_line, lines.find_lines(edges.back(), kRoundingMarginMm).first);
  });
  std::vector<std::vector<GridSegment>> band_edges;
  for (const GridSegment& edge : edges) {
    const auto [first, last] = lines.find_lines(edge, kRoundingMarginMm);
    if (first > last) continue;
    const size_t last_band = (last - first_line) / kBandLineCount;
    band_edges.resize(std::max(band_edges.size(), last_band + 1));
    for (size_t band = (first - first_line) / kBandLineCount; band <= last_band; ++band)
      band_edges[band].push_back(edge);
  }
  std::vector<RowRaster> bands(band_edges.size());
  pool.run_loop(bands.size(), [&](size_t band, size_t) {
    bands[band] = BandRasterizer(space, request, grid, lines, first_line + band * kBandLineCount)
                      .rasterize_band(band_edges[band]);
  });
  RowRaster raster;
  for (const RowRaster& band : bands) {
    for (const RowSpan& span : band.spans)
      raster.spans.push_back({phase + span.row * stride, span.begin, span.end, span.is_on_carriageway});
    raster.carriageway_length_mm += band.carriageway_length_mm;
    raster.length_mm += band.length_mm;
    raster.unreachable_length_mm += band.unreachable_length_mm;
    if (band.unreachable_length_mm > 0) raster.unreachable_point = band.unreachable_point;
  }
  return raster;
}

}  // namespace throng
