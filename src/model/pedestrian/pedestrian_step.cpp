#include <algorithm>

#include "model/pedestrian/block_stepper.h"
#include "model/pedestrian/pedestrian.h"
#include "model/pedestrian/simd/mover_selector.h"
#include "world/gait.h"

namespace throng {
namespace {

/// Bounds on the extent along x of the pedestrians that share a query for barriers, and on a gap between
/// them.
constexpr int32_t kMaxQueryWidthMm = 3000000;
constexpr int32_t kMaxQueryGapMm = 25000;
/// Several rows share a query if they hold a pedestrian for each such length along x.
constexpr int32_t kSharedQuerySpacingMm = 100000;

/// Forms the blocks of the owned pedestrians, and steps them.
class BlockBuilder {
 public:
  explicit BlockBuilder(const PedestrianCall& call)
      : call_(call),
        vehicles_(get_vehicle_rules(call.rules)),
        mesh_(call.rules.world->get_mesh()),
        context_(call.buffers.context),
        block_(call.buffers.block),
        stepper_(call) {}

  /// Steps the pedestrians of thin crowds that need no ordinary block.
  void step_mixed_blocks() {
    const MixedLanes& lanes = call_.buffers.mixed_lanes;
    block_.gait = {};
    block_.rules = {};
    for (list_thin_movers(call_); fill_mixed_lanes(call_);) {
      block_.agent_count = lanes.count;
      call_.output.counts.thin_agent_count += lanes.count;
      transfer_.load_agents(context_, call_.output.next.data(), std::span(lanes.slots).first(lanes.count),
                            block_);
      stepper_.step_mixed_block();
    }
  }

  /// `slots` ascend.
  void step_ordinary_blocks(std::span<const uint32_t> slots) {
    constexpr int32_t kBandHeightMm = 8 * NeighborGrid::kRowHeightMm;
    const std::span<const Row> rows = context_.grid.get_rows();
    end_slot_ = slots.data() + slots.size();
    for (auto first = rows.begin(); !slots.empty();) {
      first = std::ranges::upper_bound(first, rows.end(), slots.front(), {}, &Row::end);
      const auto end = std::find_if(first, rows.end(), [&](const Row& row) {
        return row.surface != first->surface || row.min_y >= first->min_y + kBandHeightMm;
      });
      step_band({first, end}, take_slots(slots, *(end - 1)));
    }
  }

 private:
  using Row = NeighborGrid::Row;

  /// Removes from `slots` those up to the end of `row`, which include the first, and returns them.
  static std::span<const uint32_t> take_slots(std::span<const uint32_t>& slots, const Row& row) {
    const std::span<const uint32_t> first_slots =
        slots.first(std::min<size_t>(slots.size(), row.end - slots.front()));
    const std::span<const uint32_t> taken(slots.begin(), std::ranges::lower_bound(first_slots, row.end));
    slots = slots.subspan(taken.size());
    return taken;
  }

  /// `slots` are in the rows `band` of one surface, and not empty.
  void step_band(std::span<const Row> band, std::span<const uint32_t> slots) {
    const uint32_t surface_index = band.front().surface;
    Box2 band_box;
    for (const Row& row : band) band_box.add_box(context_.grid.get_box(row));
    // The rows of a crowd share one query for barriers. Among a few stragglers, most of its result would be
    // unused.
    const int32_t width_mm = band_box.max.x - band_box.min.x;
    const auto spacing_mm = static_cast<int32_t>(width_mm / slots.size());
    const bool is_query_shared = width_mm <= kMaxQueryWidthMm && spacing_mm <= kSharedQuerySpacingMm;
    if (is_query_shared) context_.surroundings.query_barriers(*context_.terrain, surface_index, band_box);
    const Surface& surface = mesh_.surfaces[surface_index];
    block_.gait = compute_gait(surface);
    block_.surface = surface_index;
    block_.is_steep = std::abs(surface.to_elevation_mm - surface.from_elevation_mm) > kInteractionRangeMm;
    block_.rules = compute_surface_rules(surface);
    for (const Row& row : band) {
      if (!slots.empty() && slots.front() < row.end) step_row(row, take_slots(slots, row), is_query_shared);
    }
  }

  void step_row(const Row& row, std::span<const uint32_t> slots, bool is_query_shared) {
    const NeighborGrid& grid = context_.grid;
    const Box2 row_box = grid.get_box(row);
    context_.adjacent_rows = grid.get_adjacent_rows(row);
    for (size_t index = 0; index < context_.adjacent_rows.size(); ++index) {
      const uint32_t begin = context_.adjacent_rows[index].begin;
      context_.row_windows[index] = {begin, begin};
    }
    block_.box = row_box;
    while (!slots.empty()) {
      std::span<const uint32_t> run = is_query_shared ? slots : find_run(slots);
      slots = slots.subspan(run.size());
      const Box2 run_box = {{grid.get_column_min(grid.get_x()[run.front()]), row_box.min.y},
                            {grid.get_column_max(grid.get_x()[run.back()]), row_box.max.y}};
      if (!is_query_shared) context_.surroundings.query_barriers(*context_.terrain, row.surface, run_box);
      context_.surroundings.select_barriers(run_box);
      const bool is_near_roads =
          vehicles_.has_lanes() && (run.size() <= kMaxLaneCount ||
                                    vehicles_.get_footprint().intersects(stepper_.get_step_box(run_box)));
      while (!run.empty()) {
        run = load_block(run);
        stepper_.step_ordinary_block(is_near_roads);
      }
    }
  }

  /// The first of `slots` that are close enough to share a query for barriers.
  std::span<const uint32_t> find_run(std::span<const uint32_t> slots) const {
    const int32_t* const x = context_.grid.get_x();
    const int32_t max_x = x[slots.front()] + kMaxQueryWidthMm;
    size_t count = 1;
    while (count < slots.size() && x[slots[count]] <= std::min(max_x, x[slots[count - 1]] + kMaxQueryGapMm))
      ++count;
    return slots.first(count);
  }

  /// Fills the block with the pedestrians of the first of `slots`, and returns the others.
  std::span<const uint32_t> load_block(std::span<const uint32_t> slots) {
    const NeighborGrid& grid = context_.grid;
    const int32_t end_x = grid.get_x()[slots.front()] + kMaxBlockWidthMm - 2 * NeighborGrid::kColumnWidthMm;
    size_t count = std::min(slots.size(), kMaxLaneCount);
    while (grid.get_column_min(grid.get_x()[slots[count - 1]]) >= end_x) --count;
    block_.agent_count = count;
    block_.box.min.x = grid.get_column_min(grid.get_x()[slots.front()]);
    block_.box.max.x = grid.get_column_max(grid.get_x()[slots[count - 1]]);
    transfer_.load_agents(context_, call_.output.next.data(), {slots.data(), end_slot_}, block_);
    // No block has read the next row yet.
    const size_t unread_slot = context_.row_windows[context_.adjacent_rows.size() - 1].end;
    for (const int32_t* field :
         {grid.get_x(), grid.get_wrapped_positions(), grid.get_motions(), grid.get_bodies()}) {
      for (const size_t offset : {64, 80, 96}) __builtin_prefetch(field + unread_slot + offset);
    }
    return slots.subspan(count);
  }

  const PedestrianCall& call_;
  const VehicleRules& vehicles_;
  const Mesh& mesh_;
  BlockContext& context_;
  Block& block_;
  const BlockTransfer transfer_ = get_block_transfer();
  BlockStepper stepper_;
  /// The end of the slots of all ordinary blocks.
  const uint32_t* end_slot_ = nullptr;
};

}  // namespace

void step_pedestrians(const PedestrianCall& call) {
  BlockContext& context = call.buffers.context;
  if (context.grid.get_owned_pedestrian_count() == 0) return;
  context.near_range_mm = call.pedestrians.near_range_mm;
  context.tick = call.tick;
  context.is_stall_due = call.tick % kStallInterval == 0;
  const uint64_t seed = call.rules.definition.seed;
  context.noise_key = draw_random_bits(seed, 0, kNoisePurpose, call.tick >> 3);
  context.back_off_key = draw_random_bits(seed, 0, kBackOffPurpose, call.tick >> 4);
  context.candidate_count = 0;
  call.output.tally.trapped_count += context.grid.get_trapped_count();
  call.output.tally.active_count +=
      context.grid.get_owned_pedestrian_count() - context.grid.get_inactive_count();
  wake_idle_pedestrians(call);
  BlockBuilder builder(call);
  if (call.buffers.uses_shortcuts) builder.step_mixed_blocks();
  const std::span<const uint32_t> slots = select_movers(call);
  builder.step_ordinary_blocks(slots);
  StepCounts& counts = call.output.counts;
  counts.skipped_agent_count =
      context.grid.get_owned_pedestrian_count() - counts.thin_agent_count - slots.size();
  call.output.candidate_count += context.candidate_count;
}

}  // namespace throng
