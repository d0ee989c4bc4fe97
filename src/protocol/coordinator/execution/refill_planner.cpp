#include "protocol/coordinator/execution/refill_planner.h"

#include <set>

#include "protocol/common/inventory_codec.h"
#include "storage/chain.h"

namespace throng {
namespace {

/// Keeps a response at a few megabytes.
constexpr int kMaxSpansPerFetch = 16;
/// Bounds the memory of the node that computes them.
constexpr double kMaxLostAgentCount = 2e6;

struct Phase {
  TickRange ticks;
  Generation generation{};
  Layout layout;
};

using RegionId = std::pair<Generation, uint64_t>;

/// Contains every entity on which the entities of `box` at the next tick depend.
Box3 get_source_box(const Model& model, const Box3& box) {
  const Reach reach = model.get_reach();
  const Box3 stepped_box = box.get_grown(std::max(reach.max_displacement_mm, reach.max_wide_displacement_mm));
  return stepped_box.get_grown(
      std::max(kInteractionRangeMm, model.is_near_lanes(stepped_box) ? reach.wide_range_mm : 0));
}

class RefillPlanner {
 public:
  explicit RefillPlanner(const RefillInputs& inputs) : inputs_(inputs) {}

  RefillPlan plan_block(const RefillBlock& refill_block) {
    const TickRange& block = refill_block.ticks;
    wire::RefillRequest& request = plan_.request;
    request.set_run(inputs_.lineage[0]);
    request.set_definition(serialize_run_definition(inputs_.model->get_definition()));
    request.set_first_tick(block.first_tick);
    request.set_retention_interval_ticks(inputs_.retention_interval_ticks);
    request.set_first_stored_tick(refill_block.first_stored_tick);
    std::vector<Phase> phases = list_phases(block);
    for (const Phase& phase : phases) find_lost_regions(phase, refill_block.has_all_regions);
    check_chain_starts(phases, refill_block.first_stored_tick);
    if (block.first_tick > 0)
      add_phase(list_phases({block.first_tick - 1, block.first_tick - 1}).front(), false);
    for (const Phase& phase : phases) add_phase(phase, true);
    add_fetches();
    add_digest_check(phases.back());
    inputs_.history->read_history([&](const History& history) {
      const uint32_t table_count = count_effective_tables(std::max<Tick>(block.last_tick, 1) - 1);
      for (uint32_t index = get_first_needed_table(std::max<Tick>(block.first_tick, 1) - 1);
           index < table_count; ++index)
        (*request.mutable_tables())[index] =
            view_as_text(history.get_summary(get_table_summary_tick(index)).congestion_table);
    });
    return std::move(plan_);
  }

 private:
  std::vector<Phase> list_phases(const TickRange& ticks) const {
    std::vector<Phase> phases;
    visit_layout_ranges(
        *inputs_.history, ticks.last_tick + 1,
        [&](const TickRange& range, Generation generation, Layout& layout) {
          phases.insert(phases.begin(), {range, generation, std::move(layout)});
        },
        ticks.first_tick);
    return phases;
  }

  /// The reachable copy of the record that reaches furthest; null without one.
  const RecordCopy* find_copy(const RegionId& region, Tick tick) const {
    const RecordCopy* best = nullptr;
    for (const RecordCopy& copy :
         inputs_.catalog->find_near_copies({region.first, region.second, tick, tick})) {
      if (copy.span.first_tick <= tick && tick <= copy.span.last_tick &&
          inputs_.addresses.contains(copy.node) &&
          (best == nullptr || copy.span.last_tick > best->span.last_tick))
        best = &copy;
    }
    return best;
  }

  /// The copies that together have `ticks`; absent if some tick has none.
  std::optional<std::vector<RecordCopy>> cover_ticks(const RegionId& region, const TickRange& ticks) const {
    std::vector<RecordCopy> parts;
    for (Tick tick = ticks.first_tick; tick <= ticks.last_tick; tick = parts.back().span.last_tick + 1) {
      const RecordCopy* const copy = find_copy(region, tick);
      if (copy == nullptr) return std::nullopt;
      parts.push_back(
          {{region.first, region.second, tick, std::min(copy->span.last_tick, ticks.last_tick)}, copy->node});
    }
    return parts;
  }

  /// A region that is lost at any tick of the block is computed at all.
  void find_lost_regions(const Phase& phase, bool includes_all) {
    for (const RegionPlacement& region : phase.layout.regions) {
      const RegionId id(phase.generation, region.key);
      if ((includes_all || !cover_ticks(id, phase.ticks)) && lost_regions_.insert(id).second)
        source_boxes_.push_back(get_source_box(*inputs_.model, region.box));
    }
  }

  /// The entity order of a refilled delta depends on the tick of its chain's snapshot, and stores combine the
  /// records of all refills. So that tick must not change, as it would if a later generation has replaced the
  /// first ticks of the chain.
  void check_chain_starts(std::span<const Phase> phases, Tick first_stored_tick) const {
    for (size_t index = 1; index < phases.size(); ++index) {
      const Phase& phase = phases[index];
      const auto is_lost = [&](const RegionPlacement& region) {
        return lost_regions_.contains({phase.generation, region.key});
      };
      if (phase.ticks.first_tick > first_stored_tick && phases[index - 1].generation > phase.generation &&
          std::ranges::any_of(phase.layout.regions, is_lost)) {
        throw UnavailableError(
            "tick {} follows a recomputed tick of its block, so a generation recomputes it",
            phase.ticks.first_tick);
      }
    }
  }

  void add_phase(const Phase& phase, bool is_computed) {
    Layout lost;
    Layout sources;
    for (const RegionPlacement& region : phase.layout.regions) {
      const RegionId id(phase.generation, region.key);
      if (is_computed && lost_regions_.contains(id)) {
        lost.regions.push_back(region);
      } else if (std::ranges::any_of(source_boxes_,
                                     [&](const Box3& box) { return box.intersects(region.box); })) {
        sources.regions.push_back(region);
        std::vector<TickRange>& ranges = source_ticks_[id];
        if (ranges.empty() || ranges.back().last_tick + 1 != phase.ticks.first_tick)
          ranges.push_back(phase.ticks);
        ranges.back().last_tick = phase.ticks.last_tick;
      }
    }
    wire::RefillRequest::Phase& message = *plan_.request.add_phases();
    message.set_generation(phase.generation);
    message.set_last_tick(phase.ticks.last_tick);
    message.set_lost_layout(std::string(view_as_text(encode_layout(lost))));
    message.set_source_layout(std::string(view_as_text(encode_layout(sources))));
    plan_.lost_fraction =
        static_cast<double>(lost.regions.size()) / static_cast<double>(phase.layout.regions.size());
  }

  /// The last request to `node`, unless that is full.
  wire::FramesRequest& get_fetch(NodeId node) {
    wire::FramesRequest*& request = open_fetches_[node];
    if (request == nullptr || request->spans().regions_size() >= kMaxSpansPerFetch) {
      wire::RefillRequest::Fetch& fetch = *plan_.request.add_fetches();
      fetch.set_address(inputs_.addresses.at(node));
      request = fetch.mutable_request();
      *request->mutable_lineage() = inputs_.lineage;
    }
    return *request;
  }

  void add_fetches() {
    for (const auto& [id, ranges] : source_ticks_) {
      for (const TickRange& ticks : ranges) {
        const auto parts = cover_ticks(id, ticks);
        if (!parts)
          throw UnavailableError("region {:x} has no reachable copy at tick {}", id.second, ticks.first_tick);
        for (const RecordCopy& part : *parts) append_span(*get_fetch(part.node).mutable_spans(), part.span);
      }
    }
  }

  void add_digest_check(const Phase& phase) {
    const Tick tick = phase.ticks.last_tick;
    const StateSummary state = inputs_.history->read_history(
        [tick](const History& history) { return history.get_summary(tick).state; });
    if (plan_.lost_fraction * static_cast<double>(state.agent_count) > kMaxLostAgentCount)
      throw UnavailableError("{:.0f}% of tick {} is lost, which is too much for one node",
                             100 * plan_.lost_fraction, tick);
    plan_.request.set_digest_low(state.digest.low);
    plan_.request.set_digest_high(state.digest.high);
    for (const RegionPlacement& region : phase.layout.regions) {
      const RegionId id(phase.generation, region.key);
      if (!lost_regions_.contains(id))
        append_span(*get_fetch(find_copy(id, tick)->node).mutable_summed_spans(),
                    {id.first, id.second, tick, tick});
    }
  }

  const RefillInputs& inputs_;
  std::set<RegionId> lost_regions_;
  std::vector<Box3> source_boxes_;
  std::map<RegionId, std::vector<TickRange>> source_ticks_;
  std::map<NodeId, wire::FramesRequest*> open_fetches_;
  RefillPlan plan_;
};

RefillBlock find_first_block(const TickRange& lost_ticks, const Retention& retention) {
  const Tick tick = lost_ticks.first_tick;
  // Tick 0 is a block of its own, and every other block ends at a multiple of the block size.
  if (tick == 0) return {};
  const auto get_block_start = [](Tick block_tick, Tick size) { return (block_tick - 1) / size * size + 1; };
  if (tick <= retention.thinned_tick_count)
    return {{get_block_start(tick, retention.interval_ticks), tick}, tick, true};
  const Tick block_start = get_block_start(tick, kRefillBlockTickCount);
  const Tick first_tick = std::max(block_start, retention.thinned_tick_count + 1);
  return {{first_tick, std::min(block_start + kRefillBlockTickCount - 1, lost_ticks.last_tick)}, first_tick};
}

}  // namespace

std::vector<RefillBlock> list_refill_blocks(std::span<const TickRange> lost_ticks,
                                            const Retention& retention) {
  std::vector<RefillBlock> blocks;
  for (size_t index = 0; index < lost_ticks.size(); ++index) {
    const RefillBlock block = find_first_block(lost_ticks[index], retention);
    if (index == 0 || lost_ticks[index - 1].last_tick + 1 < block.ticks.first_tick) blocks.push_back(block);
  }
  return blocks;
}

RefillPlan plan_refill(const RefillInputs& inputs, const RefillBlock& block) {
  return RefillPlanner(inputs).plan_block(block);
}

}  // namespace throng
