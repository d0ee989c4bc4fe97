#include "compiler/population/row_packing.h"

#include <map>
#include <optional>

#include "base/parallel.h"
#include "compiler/disjoint_sets.h"
#include "scenario/area.h"

namespace throng {
namespace {

/// A request gets at least as many rows as this many agents would, so that small crowds look irregular.
constexpr double kMinSampleCount = 4096;
/// Reduced counts occupy at most this share of the densest packing.
constexpr double kMaxReducedFill = 0.5;
/// A request that gets less than this share of its count is taken to be infeasible, once two or more attempts
/// have packed kMaxInfeasibleBodyCount bodies in total.
constexpr double kInfeasibleShare = 0.4;
constexpr double kMaxInfeasibleBodyCount = 1e7;
/// Reduced counts are taken to be infeasible if the first three attempts each leave more requests without a
/// position.
constexpr ptrdiff_t kMaxShortRequestCount = 256;

/// A carriageway is used once the centres on the rest of an area would be denser than this, per square
/// millimetre.
constexpr double kMaxSidewalkDensity = 2e-6;
/// Rows are spaced for at least this share of the free area, however little of it is off the carriageways.
constexpr double kMinSidewalkShare = 1.0 / 16;

/// Rounding the ends of a run shifts its positions along the row, which matters only on a lattice.
constexpr int32_t kLatticeMarginMm = 2;

/// The first direction is oblique because rows can miss a parallel aisle, and aisles tend to follow the axes.
constexpr Point2 kRowDirections[] = {{5, 3}, {1, 0},  {0, 1}, {-3, 5}, {3, 5}, {-5, 3},
                                     {4, 1}, {-1, 4}, {1, 4}, {-4, 1}, {1, 1}, {-1, 1}};

/// The distance between neighbouring centres; rounding moves each of them by up to 1.42 mm.
int32_t compute_pitch_mm(uint32_t radius_mm) {
  return static_cast<int32_t>(2 * radius_mm + 3);
}

/// The number of grid rows from one row of a request to the next, for `count` agents on `area_mm2`.
int32_t compute_stride(double area_mm2, uint32_t count, int32_t pitch_mm) {
  return std::max(
      1, static_cast<int32_t>(std::sqrt(area_mm2 / std::max<double>(count, kMinSampleCount)) / pitch_mm));
}

/// A part of a row that one set of requests may use, at least a pitch away from other parts.
struct Slice {
  RowSpan span;
  uint32_t capacity = 0;
  uint32_t used_count = 0;
};

/// Packs the requests on one grid.
class RowPacker {
 public:
  RowPacker(const FreeSpace& space, std::span<const PackingRequest> requests, const RowGrid& grid,
            bool may_reduce_counts)
      : space_(space),
        requests_(requests),
        grid_(grid),
        may_reduce_counts_(may_reduce_counts),
        states_(requests.size()) {
    for (size_t index = 0; index < requests.size(); ++index) {
      states_[index].stride =
          compute_stride(measure_area(*requests[index].area) * 1e6, requests[index].count, grid.pitch_mm);
    }
  }

  Packing pack_rows(ThreadPool& pool) {
    while (true) {
      std::vector<double> costs;
      for (size_t index = 0; index < requests_.size(); ++index) {
        costs.push_back(states_[index].raster ? 0 : requests_[index].count);
      }
      run_nested_tasks(pool, costs,
                       [&](size_t index, ThreadPool& task_pool) { rasterize_request(index, task_pool); });
      cut_slices(pool);
      Packing packing = assign_slices();
      if (!add_rows(packing)) return packing;
    }
  }

 private:
  struct RequestState {
    int32_t stride = 1;
    std::optional<RowRaster> raster;
    std::vector<uint32_t> slices;
    uint64_t capacity = 0;
  };

  struct Boundary {
    int32_t row = 0;
    double along = 0;
    uint32_t request = 0;
    /// Spans that adjoin at a kerb end before they begin.
    bool is_begin = false;
    bool is_on_carriageway = false;

    auto operator<=>(const Boundary&) const = default;
  };

  /// Lowers the stride if only a small part of the area turns out to be free.
  void rasterize_request(size_t index, ThreadPool& pool) {
    const PackingRequest& request = requests_[index];
    RequestState& state = states_[index];
    while (!state.raster) {
      state.raster = rasterize_area(space_, request, grid_, state.stride,
                                    static_cast<int32_t>(index % state.stride), pool);
      const double length_mm = state.raster->length_mm + state.raster->unreachable_length_mm;
      const double free_area_mm2 =
          std::max(length_mm - state.raster->carriageway_length_mm, kMinSidewalkShare * length_mm) *
          state.stride * grid_.get_row_spacing_mm();
      const int32_t stride =
          std::max(state.stride / 8, compute_stride(free_area_mm2, request.count, grid_.pitch_mm));
      if (2 * stride <= state.stride) state = {stride};
    }
  }

  /// Halves the stride of the requests near one that is short; returns whether any changed.
  bool add_rows(const Packing& packing) {
    bool has_changed = false;
    std::vector<Box2> short_boxes;
    for (size_t index = 0; index < requests_.size(); ++index) {
      if (packing.outcomes[index].is_short && states_[index].capacity > 0)
        short_boxes.push_back(requests_[index].box);
    }
    for (size_t index = 0; index < requests_.size(); ++index) {
      const auto meets_request = [&](const Box2& box) { return box.intersects(requests_[index].box); };
      if (states_[index].stride == 1 || std::ranges::none_of(short_boxes, meets_request)) continue;
      states_[index] = {states_[index].stride / 2};
      has_changed = true;
    }
    return has_changed;
  }

  void cut_slices(ThreadPool& pool) {
    std::vector<Boundary> boundaries;
    for (uint32_t request = 0; request < states_.size(); ++request) {
      states_[request].slices.clear();
      states_[request].capacity = 0;
      for (const RowSpan& span : states_[request].raster->spans) {
        boundaries.push_back({span.row, span.begin, request, true, span.is_on_carriageway});
        boundaries.push_back({span.row, span.end, request});
      }
    }
    sort_in_parallel(pool, boundaries);
    slices_.clear();
    std::vector<uint32_t> active_requests;
    // For each request, its index in `active_requests`.
    std::vector<uint32_t> active_indices(states_.size(), kNoIndex);
    bool is_on_carriageway = false;
    for (size_t rank = 0; rank + 1 < boundaries.size(); ++rank) {
      const Boundary& boundary = boundaries[rank];
      if (boundary.is_begin) is_on_carriageway = boundary.is_on_carriageway;
      if (uint32_t& index = active_indices[boundary.request]; index == kNoIndex) {
        index = active_requests.size();
        active_requests.push_back(boundary.request);
      } else {
        active_requests[index] = active_requests.back();
        active_indices[active_requests.back()] = index;
        active_requests.pop_back();
        index = kNoIndex;
      }
      const double end = boundaries[rank + 1].along;
      if (active_requests.empty() || end == boundary.along) continue;
      add_slices({boundary.row, boundary.along, end, is_on_carriageway}, active_requests);
    }
    order_slices(pool);
  }

  /// Sorts the slices of each request along a Hilbert curve. Rounding errors of the shares then cancel out
  /// between neighbours, which in row order they often are not.
  void order_slices(ThreadPool& pool) {
    const auto centers = collect_in_parallel<Point2>(pool, slices_.size(), [&](size_t slice, auto& output) {
      const RowSpan& span = slices_[slice].span;
      output.push_back(grid_.get_row_point(span.row, (span.begin + span.end) / 2));
    });
    std::vector<uint32_t> ranks(slices_.size());
    uint32_t rank = 0;
    for (const uint32_t slice : sort_along_curve(centers, pool)) ranks[slice] = rank++;
    pool.run_loop(states_.size(), [&](size_t request, size_t) {
      std::ranges::sort(states_[request].slices, {}, [&](uint32_t slice) { return ranks[slice]; });
    });
  }

  void add_slices(RowSpan span, std::span<const uint32_t> requests) {
    const double pitch = grid_.pitch_mm;
    while (true) {
      if (!slices_.empty() && slices_.back().span.row == span.row &&
          slices_.back().span.end + pitch > span.begin) {
        // The previous slice gives up the slack that its capacity does not need.
        Slice& previous = slices_.back();
        previous.span.end =
            std::max(span.begin - pitch, previous.span.begin + (previous.capacity - 1) * pitch);
        span.begin = previous.span.end + pitch;
      }
      if (grid_.is_hexagonal) {
        const double phase = (span.row & 1) * pitch / 2;
        span.begin = phase + std::ceil((span.begin - phase) / pitch) * pitch;
      }
      if (span.begin > span.end) return;
      const double capacity = std::floor((span.end - span.begin) / pitch) + 1;
      Slice& slice = slices_.emplace_back(
          Slice{span, static_cast<uint32_t>(std::min<double>(capacity, kMaxRunAgentCount))});
      if (grid_.is_hexagonal) slice.span.end = span.begin + (slice.capacity - 1) * pitch;
      for (const uint32_t request : requests) {
        states_[request].slices.push_back(slices_.size() - 1);
        states_[request].capacity += slices_.back().capacity;
      }
      if (capacity <= kMaxRunAgentCount) return;
    }
  }

  /// Scales the counts down so that together they fill no slice beyond kMaxReducedFill.
  void reduce_counts(std::vector<uint32_t>& counts) const {
    const auto get_fill = [&](size_t index) {
      return std::min(1.0, 1.0 * counts[index] / states_[index].capacity);
    };
    std::vector<double> loads(slices_.size());
    for (size_t index = 0; index < counts.size(); ++index) {
      for (const uint32_t slice : states_[index].slices) loads[slice] += get_fill(index);
    }
    for (size_t index = 0; index < counts.size(); ++index) {
      double count = 0.5;
      for (const uint32_t slice : states_[index].slices) {
        count += slices_[slice].capacity * get_fill(index) * std::min(1.0, kMaxReducedFill / loads[slice]);
      }
      counts[index] = std::clamp(static_cast<uint32_t>(count), 1U, counts[index]);
    }
  }

  /// The densest requests go first; each takes the same share of what is left in each of its slices.
  Packing assign_slices() {
    std::vector<uint32_t> counts;
    for (const PackingRequest& request : requests_) counts.push_back(request.count);
    if (may_reduce_counts_) reduce_counts(counts);
    std::vector<uint32_t> order(counts.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, {},
                             [&](uint32_t index) { return 1.0 * states_[index].capacity / counts[index]; });
    Packing packing{std::vector<Packing::Outcome>(counts.size())};
    std::vector<uint32_t> run_slices;
    for (const uint32_t index : order) assign_request(index, counts[index], packing, run_slices);
    for (size_t run = 0; run < run_slices.size(); ++run) {
      // A run with all its slots has no slack, so its positions stay on the lattice.
      const Slice& slice = slices_[run_slices[run]];
      packing.runs[run].total_count = grid_.is_hexagonal ? slice.capacity : slice.used_count;
    }
    return packing;
  }

  /// The positions in the slices of one request that are off the carriageways, or on them.
  struct SliceTotals {
    uint64_t free_count = 0;
    uint64_t used_count = 0;
  };

  SliceTotals sum_slices(uint32_t index, bool is_on_carriageway) const {
    SliceTotals totals;
    for (const uint32_t slice : states_[index].slices) {
      if (slices_[slice].span.is_on_carriageway != is_on_carriageway) continue;
      totals.free_count += slices_[slice].capacity - slices_[slice].used_count;
      totals.used_count += slices_[slice].used_count;
    }
    return totals;
  }

  /// How many more bodies of a request its area takes before they overflow onto a carriageway.
  uint64_t count_sidewalk_positions(uint32_t index, const SliceTotals& sidewalks) const {
    const RequestState& state = states_[index];
    const double area_mm2 = (state.raster->length_mm - state.raster->carriageway_length_mm) * state.stride *
                            grid_.get_row_spacing_mm();
    const auto max_count = static_cast<uint64_t>(std::ceil(kMaxSidewalkDensity * area_mm2));
    return std::min(max_count - std::min(max_count, sidewalks.used_count), sidewalks.free_count);
  }

  void assign_request(uint32_t index, uint32_t count, Packing& packing, std::vector<uint32_t>& run_slices) {
    const RowRaster& raster = *states_[index].raster;
    const SliceTotals sidewalks = sum_slices(index, false);
    const uint64_t free_count = sidewalks.free_count + sum_slices(index, true).free_count;
    const uint64_t sidewalk_room = count_sidewalk_positions(index, sidewalks);
    if (free_count > sidewalks.free_count && sidewalk_room > 0)
      count = std::min<uint64_t>(count, std::max<uint64_t>(sidewalk_room, requests_[index].min_count));
    packing.outcomes[index] = {
        static_cast<uint32_t>(std::min<uint64_t>(count, free_count)), free_count < count,
        !raster.spans.empty(),
        raster.unreachable_length_mm / std::max(1e-9, raster.length_mm + raster.unreachable_length_mm),
        raster.unreachable_point};
    if (free_count < count) return;
    // A crowd that is denser than kMaxSidewalkDensity all over is spread evenly.
    const uint64_t even_count = (count * sidewalks.free_count + free_count - 1) / free_count;
    const auto sidewalk_count =
        static_cast<uint32_t>(std::min<uint64_t>(count, std::max(sidewalk_room, even_count)));
    fill_slices(index, false, 0, sidewalk_count, packing, run_slices);
    fill_slices(index, true, sidewalk_count, count - sidewalk_count, packing, run_slices);
  }

  /// Spreads `count` bodies of a request, from `next_id` on, over its slices on or off the carriageways.
  void fill_slices(uint32_t index, bool is_on_carriageway, EntityId next_id, uint32_t count, Packing& packing,
                   std::vector<uint32_t>& run_slices) {
    if (count == 0) return;
    const uint64_t free_count = sum_slices(index, is_on_carriageway).free_count;
    // Each request rounds at another phase, or small groups that share an area would all take the same
    // slices.
    constexpr uint32_t kGoldenPhase = 40503;
    uint64_t remainder = free_count * static_cast<uint16_t>(32768 + index * kGoldenPhase) >> 16;
    for (const uint32_t slice_index : states_[index].slices) {
      Slice& slice = slices_[slice_index];
      if (slice.span.is_on_carriageway != is_on_carriageway) continue;
      remainder += uint64_t{slice.capacity - slice.used_count} * count;
      const uint64_t share = remainder / free_count;
      remainder %= free_count;
      if (share == 0) continue;
      packing.runs.push_back({.start = grid_.get_row_point(slice.span.row, slice.span.begin),
                              .end = grid_.get_row_point(slice.span.row, slice.span.end),
                              .first_id = next_id,
                              .cohort = static_cast<uint16_t>(requests_[index].cohort_index),
                              .spacing_mm = static_cast<uint16_t>(grid_.pitch_mm),
                              .first_rank = static_cast<uint8_t>(slice.used_count),
                              .count = static_cast<uint8_t>(share)});
      run_slices.push_back(slice_index);
      slice.used_count += share;
      next_id += share;
    }
  }

  const FreeSpace& space_;
  std::span<const PackingRequest> requests_;
  RowGrid grid_;
  bool may_reduce_counts_;
  std::vector<RequestState> states_;
  std::vector<Slice> slices_;
};

/// The request that got the smallest share of its count among those that are short, and that share.
std::pair<double, size_t> find_worst_request(std::span<const PackingRequest> requests,
                                             const Packing& packing) {
  std::pair<double, size_t> worst{1, 0};
  for (size_t index = 0; index < requests.size(); ++index) {
    const Packing::Outcome& outcome = packing.outcomes[index];
    if (outcome.is_short) worst = std::min(worst, {1.0 * outcome.count / requests[index].count, index});
  }
  return worst;
}

}  // namespace

std::vector<std::vector<PackingRequest>> separate_requests(std::span<const PackingRequest> requests,
                                                           ThreadPool& pool) {
  // Equal boxes are indexed once, so that the pairs of requests that share an area are not enumerated.
  std::map<std::pair<Point2, Point2>, uint32_t> box_indices;
  std::vector<Box2> boxes;
  std::vector<uint32_t> request_boxes;
  for (const PackingRequest& request : requests) {
    const Box2 box = request.box.get_grown(request.get_radius_mm());
    const auto [entry, is_new] = box_indices.try_emplace({box.min, box.max}, boxes.size());
    if (is_new) boxes.push_back(box);
    request_boxes.push_back(entry->second);
  }
  const BoxIndex box_index(boxes, pool);
  DisjointSets sets(boxes.size());
  for (uint32_t index = 0; index < boxes.size(); ++index) {
    box_index.visit_boxes(boxes[index], [&](uint32_t other) { sets.unite_sets(index, other); });
  }
  std::vector<std::vector<PackingRequest>> result(requests.size());
  for (uint32_t index = 0; index < requests.size(); ++index)
    result[sets.find_root(request_boxes[index])].push_back(requests[index]);
  std::erase_if(result, [](const auto& set) { return set.empty(); });
  return result;
}

Packing pack_requests(const FreeSpace& space, std::span<const PackingRequest> requests,
                      bool may_reduce_counts, ThreadPool& pool) {
  RowGrid grid{.origin = get_box_center(requests[0].box)};
  for (const PackingRequest& request : requests) {
    grid.pitch_mm = std::max(grid.pitch_mm, compute_pitch_mm(request.get_radius_mm()));
  }
  Packing best;
  double best_share = -1;
  double body_count = 0;
  ptrdiff_t min_short_count = std::ssize(requests);
  // The hexagonal lattice is denser in open space, but regular and worse in aisles, so it is the last resort.
  for (size_t attempt = 0; attempt < 2 * std::size(kRowDirections); ++attempt) {
    if (attempt == std::size(kRowDirections)) {
      grid.is_hexagonal = true;
      grid.pitch_mm += kLatticeMarginMm;
    }
    const Point2& direction = kRowDirections[attempt % std::size(kRowDirections)];
    grid.direction_x = direction.x / compute_distance({}, direction);
    grid.direction_y = direction.y / compute_distance({}, direction);
    Packing packing = RowPacker(space, requests, grid, may_reduce_counts).pack_rows(pool);
    if (packing.is_complete()) return packing;
    min_short_count =
        std::min(min_short_count, std::ranges::count_if(packing.outcomes, &Packing::Outcome::is_short));
    const auto [share, worst] = find_worst_request(requests, packing);
    if (share > best_share) {
      best = std::move(packing);
      best_share = share;
    }
    for (const PackingRequest& request : requests) body_count += request.count;
    if (best_share < kInfeasibleShare && body_count > kMaxInfeasibleBodyCount && attempt > 0) break;
    if (may_reduce_counts && min_short_count > kMaxShortRequestCount && attempt >= 2) break;
    grid.origin = find_interior_point(*requests[worst].area);
  }
  return best;
}

}  // namespace throng
