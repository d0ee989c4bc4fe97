#include "protocol/coordinator/archive/record_audit.h"

#include <gtest/gtest.h>

#include "protocol/common/inventory_codec.h"

namespace throng {
namespace {

constexpr Generation kAuditedGeneration{1};
constexpr uint64_t kAuditedRegion = 7;
constexpr Tick kIntervalTicks = 50;
constexpr uint32_t kAuditedNodeCount = 4;

using Inventories = std::map<NodeId, std::vector<RecordSpan>>;

History make_history(Tick tick_count) {
  HistoryBatch batch{.generation = kAuditedGeneration,
                     .layouts = {{.regions = {{.key = kAuditedRegion, .replica = NodeId(1)}}}}};
  for (Tick tick = 0; tick < tick_count; ++tick) batch.ticks.push_back({tick, kAuditedGeneration});
  History history;
  history.apply_batch(encode_history_batch(batch));
  return history;
}

AuditInputs make_inputs() {
  AuditInputs inputs;
  for (NodeId node{}; node < kAuditedNodeCount; ++node) {
    inputs.nodes[node] = {.host = std::to_string(node), .domain = std::to_string(node), .is_trusted = true};
    inputs.targets.push_back(node);
  }
  return inputs;
}

Inventories join_inventories(Inventories inventories, const Retention& retention) {
  for (auto& [node, spans] : inventories) spans = join_retained_spans(spans, retention);
  return inventories;
}

TEST(RecordAuditTest, TheWorkForIntactRetainedTicksDoesNotGrowWithTheirCount) {
  constexpr Tick kTickCount = 20'000;
  const Retention retention{1, kIntervalTicks, kTickCount - kIntervalTicks};
  std::vector<RecordSpan> spans;
  for (Tick tick = 0; tick < kTickCount; tick += kIntervalTicks)
    spans.push_back({kAuditedGeneration, kAuditedRegion, tick, tick});
  spans.back().last_tick = kTickCount - 1;
  spans = join_retained_spans(spans, retention);
  EXPECT_EQ(spans.size(), 1);
  AuditInputs inputs = make_inputs();
  inputs.wide_checkpoint_tick = 4000;
  const Audit audit = audit_records(SharedHistory(make_history(kTickCount)), kTickCount, retention,
                                    RecordCatalog({{NodeId(0), spans}, {NodeId(1), spans}}), inputs);
  EXPECT_EQ(audit.under_replicated_count, 0);
  EXPECT_EQ(audit.audited_span_count, 2);
}

TEST(RecordAuditTest, JoinedSpansGiveTheSameAuditAsTheRecords) {
  constexpr Tick kTickCount = 1000;
  const SharedHistory history(make_history(kTickCount));
  for (uint64_t seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(seed);
    auto draw_below = [state = seed << 32](Tick limit) mutable -> Tick { return mix_bits(++state) % limit; };
    const Retention retention{1, kIntervalTicks, draw_below(kTickCount / kIntervalTicks) * kIntervalTicks};
    Inventories inventories;
    std::vector<int> copy_counts(kTickCount);
    for (NodeId node{}; node < kAuditedNodeCount; ++node) {
      for (Tick tick = 0; tick < kTickCount; tick += kIntervalTicks) {
        if (seed % 2 == 0 && draw_below(3) == 0) continue;
        const bool is_whole = tick >= retention.thinned_tick_count;
        const Tick last_tick =
            tick + (is_whole ? kIntervalTicks - 1 : draw_below(2) * draw_below(kIntervalTicks));
        inventories[node].push_back({kAuditedGeneration, kAuditedRegion, tick, last_tick});
        for (Tick copied_tick = tick; copied_tick <= last_tick; ++copied_tick) ++copy_counts[copied_tick];
      }
    }
    AuditInputs inputs = make_inputs();
    inputs.checkpoint_tick = draw_below(kTickCount / kIntervalTicks) * kIntervalTicks;
    const auto audit_inventories = [&](const Inventories& listed) {
      inputs.repair_copies =
          std::make_shared<RecordCatalog>(Inventories(listed.find(NodeId(3)), listed.end()));
      return audit_records(history, kTickCount, retention, RecordCatalog(listed), inputs);
    };
    const Audit audit = audit_inventories(join_inventories(inventories, retention));
    const Audit expected = audit_inventories(inventories);
    EXPECT_EQ(audit.under_replicated_count, expected.under_replicated_count);
    EXPECT_EQ(audit.transfers, expected.transfers);
    EXPECT_EQ(audit.surplus_copies, expected.surplus_copies);
    for (Tick tick = 0; tick < kTickCount; ++tick) {
      const auto has_tick = [tick](const auto& range) {
        return range.first_tick <= tick && tick <= range.last_tick;
      };
      ASSERT_EQ(std::ranges::any_of(audit.lost_ticks, has_tick),
                retention.has_state(tick) && copy_counts[tick] == 0)
          << tick;
      const bool is_copied = std::ranges::any_of(
          audit.transfers, [&](const auto& entry) { return std::ranges::any_of(entry.second, has_tick); });
      const int expected_copy_count = tick == inputs.checkpoint_tick ? 3 : 2;
      ASSERT_EQ(is_copied,
                retention.has_state(tick) && copy_counts[tick] > 0 && copy_counts[tick] < expected_copy_count)
          << tick;
    }
  }
}

}  // namespace
}  // namespace throng
