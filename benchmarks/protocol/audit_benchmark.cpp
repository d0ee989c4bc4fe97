// Times the leader's audit of a long run with retention, of all ticks and of those since the previous wide
// checkpoint. The history and the nodes' inventories are synthetic.
// Usage: audit_benchmark TICKS REGIONS NODES

#include <ctime>

#include "protocol/common/inventory_codec.h"
#include "protocol/coordinator/archive/record_audit.h"

namespace throng {
namespace {

constexpr Generation kGeneration{1};
constexpr Tick kRetentionIntervalTicks = 200;
constexpr Tick kMapIntervalTicks = 100;
constexpr Tick kUnsettledTickCount = 8000;
/// A region changes its owner with every so many maps.
constexpr uint32_t kMapsPerMove = 10;

using Inventories = std::map<NodeId, std::vector<RecordSpan>>;

Layout make_layout(Tick tick, uint32_t region_count, uint32_t node_count) {
  Layout layout{Epoch(tick / kMapIntervalTicks), tick};
  for (uint32_t region = 0; region < region_count; ++region) {
    const uint64_t owner = mix_bits(uint64_t{region} << 32 | (layout.epoch + region) / kMapsPerMove);
    layout.regions.push_back({.key = region,
                              .owner = NodeId(owner % node_count),
                              .replica = NodeId((owner % node_count + 1) % node_count)});
  }
  return layout;
}

/// Fills `inventories` with two copies of each retained tick.
History make_history(Tick tick_count, uint32_t region_count, uint32_t node_count, Inventories& inventories) {
  History history;
  for (Tick tick = 0; tick < tick_count; tick += kMapIntervalTicks) {
    HistoryBatch batch{.generation = kGeneration,
                       .sequence = tick / kMapIntervalTicks,
                       .layouts = {make_layout(tick, region_count, node_count)}};
    for (Tick offset = 0; offset < kMapIntervalTicks; ++offset)
      batch.ticks.push_back({tick + offset, kGeneration});
    history.apply_batch(encode_history_batch(batch));
    if (tick % kRetentionIntervalTicks != 0) continue;
    for (const RegionPlacement& region : batch.layouts[0].regions) {
      for (const NodeId node : {region.owner, region.replica})
        inventories[node].push_back({kGeneration, region.key, tick, tick});
    }
  }
  return history;
}

void run_benchmark(Tick tick_count, uint32_t region_count, uint32_t node_count) {
  Inventories inventories;
  const SharedHistory history(make_history(tick_count, region_count, node_count, inventories));
  AuditInputs inputs;
  for (uint32_t node = 0; node < node_count; ++node) {
    inputs.nodes[NodeId(node)] = {std::to_string(node), std::to_string(node)};
    inputs.targets.push_back(NodeId(node));
  }
  const Retention retention{1, kRetentionIntervalTicks, tick_count};
  RecordCatalog catalog;
  for (const Tick first_tick : {Tick{0}, tick_count - std::min(tick_count, kUnsettledTickCount)}) {
    for (auto& [node, spans] : inventories) {
      std::erase_if(spans, [&](const RecordSpan& span) { return span.last_tick < first_tick; });
      std::ranges::sort(spans);
      spans = join_retained_spans(spans, retention);
    }
    inputs.first_tick = first_tick;
    const std::clock_t start_time = std::clock();
    const RecordCatalog scanned(inventories);
    const Audit audit = audit_records(history, tick_count, retention, scanned, inputs);
    catalog = RecordCatalog(catalog, first_tick, scanned);
    fmt::print("from tick {}: {:.2f} CPU s, {} records lack a copy\n", first_tick,
               static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC, audit.under_replicated_count);
  }
}

}  // namespace
}  // namespace throng

int main(int argc, char** argv) {
  try {
    if (argc != 4) throw throng::InputError("usage: audit_benchmark TICKS REGIONS NODES");
    throng::run_benchmark(std::stoul(argv[1]), std::stoul(argv[2]), std::stoul(argv[3]));
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
