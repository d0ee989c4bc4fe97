#include "protocol/coordinator/archive/record_catalog.h"

#include <algorithm>
#include <set>
#include "storage/holder_order.h"

namespace throng {
namespace {

/// Bounds the time for which the event loop may wait for the history's lock.
constexpr Tick kMaxLockedTickCount = 4096;

std::pair<Generation, uint64_t> get_chain_key(const RecordSpan& span) {
  return {span.generation, span.region};
}

/// Sorts `ranges`, and joins those that overlap or are adjacent and have the same key.
template <typename Range, typename GetKey>
void merge_ranges(std::vector<Range>& ranges, GetKey get_key) {
  std::ranges::sort(ranges);
  std::vector<Range> merged;
  for (const Range& range : ranges) {
    if (!merged.empty() && get_key(merged.back()) == get_key(range) &&
        range.first_tick <= merged.back().last_tick + 1) {
      merged.back().last_tick = std::max(merged.back().last_tick, range.last_tick);
    } else {
      merged.push_back(range);
    }
  }
  ranges = std::move(merged);
}

/// The hosts of those of `holders` whose copies count.
std::set<std::string_view> list_hosts(std::span<const NodeId> holders, const AuditNodes& nodes) {
  std::set<std::string_view> hosts;
  for (const NodeId holder : holders) {
    if (const auto entry = nodes.hosts.find(holder); entry != nodes.hosts.end()) hosts.insert(entry->second);
  }
  return hosts;
}

/// Has one of `holders` copy `span` to a further host. Returns false if no target is on one.
bool add_transfer(const RecordSpan& span, std::span<const NodeId> holders, const AuditNodes& nodes,
                  Audit& audit) {
  const std::set<std::string_view> hosts = list_hosts(holders, nodes);
  std::set<std::string_view> all_hosts = hosts;
  for (const NodeId holder : holders) {
    if (nodes.draining_hosts.contains(holder)) all_hosts.insert(nodes.draining_hosts.at(holder));
  }
  const NodeId source = holders[nodes.seed % holders.size()];
  std::optional<NodeId> chosen_target;
  for (size_t offset = 0; offset < nodes.targets.size(); ++offset) {
    const PlannerNode& target =
        nodes.targets[(mix_bits(nodes.seed + source) % nodes.targets.size() + offset) % nodes.targets.size()];
    if (hosts.contains(target.host) || std::ranges::count(holders, target.id) != 0) continue;
    if (nodes.draining_hosts.contains(target.id) &&
        (all_hosts.size() >= 2 || all_hosts.contains(target.host)))
      continue;
    chosen_target = target.id;
    if (!nodes.failed_transfers.contains({source, target.host})) break;
  }
  if (chosen_target) audit.transfers[{source, *chosen_target}].push_back(span);
  return chosen_target.has_value();
}

/// Audits `span`, all of whose records are on exactly the nodes `holders`.
void audit_span(const RecordSpan& span, std::span<const NodeId> holders, const AuditNodes& nodes,
                Audit& audit) {
  if (const size_t host_count = list_hosts(holders, nodes).size(); host_count >= 2) {
    const Tick tick = nodes.checkpoint_tick;
    if (host_count == 2 && span.first_tick <= tick && tick <= span.last_tick &&
        add_transfer({span.generation, span.region, tick, tick}, holders, nodes, audit))
      ++audit.under_replicated_count;
    return;
  }
  audit.under_replicated_count += span.last_tick - span.first_tick + 1;
  if (std::ranges::all_of(holders, [&](NodeId holder) { return nodes.isolated_nodes.contains(holder); }))
    audit.lost_ticks.push_back({span.first_tick, span.last_tick});
  if (!holders.empty()) add_transfer(span, holders, nodes, audit);
}

}  // namespace

RecordCatalog::RecordCatalog(const std::map<NodeId, std::vector<RecordSpan>>& inventories) {
  for (const auto& [node, spans] : inventories) {
    for (const RecordSpan& span : spans) copies_.push_back({span, node});
  }
  std::ranges::sort(copies_);
}

std::span<const RecordCopy> RecordCatalog::find_copies(Generation generation, uint64_t region) const {
  return std::ranges::equal_range(copies_, std::pair(generation, region), {},
                                  [](const RecordCopy& copy) { return get_chain_key(copy.span); });
}

std::vector<NodeId> RecordCatalog::find_holders(Generation generation, Tick tick,
                                                const RegionPlacement& region) const {
  std::vector<NodeId> holders;
  for (const RecordCopy& copy : find_copies(generation, region.key)) {
    if (copy.span.first_tick <= tick && tick <= copy.span.last_tick) holders.push_back(copy.node);
  }
  std::ranges::sort(holders);
  order_holders(holders, region);
  return holders;
}

bool RecordCatalog::has_tick(const History& history, Tick tick,
                             const std::function<bool(NodeId)>& filter) const {
  return std::ranges::all_of(history.get_layout(tick).regions, [&](const RegionPlacement& region) {
    return std::ranges::any_of(find_holders(history.get_generation(tick), tick, region),
                               [&](NodeId holder) { return !filter || filter(holder); });
  });
}

void visit_layout_ranges(const SharedHistory& history, Tick tick_count,
                         const std::function<void(const TickRange&, Generation, Layout&)>& visit,
                         Tick first_tick) {
  while (tick_count > first_tick) {
    TickRange range{tick_count - 1, tick_count - 1};
    Generation generation{};
    Layout layout = history.read_history([&](const History& locked) {
      generation = locked.get_generation(range.last_tick);
      return locked.get_layout(range.last_tick);
    });
    // Returns whether the range may extend further.
    const auto extend_range = [&](const History& locked) {
      for (Tick count = 0; count < kMaxLockedTickCount; ++count, --range.first_tick) {
        if (range.first_tick <= std::max(layout.first_tick, first_tick) ||
            locked.get_generation(range.first_tick - 1) != generation)
          return false;
      }
      return true;
    };
    for (bool is_open = true; is_open;) is_open = history.read_history(extend_range);
    visit(range, generation, layout);
    tick_count = range.first_tick;
  }
}

Audit audit_records(const SharedHistory& history, Tick tick_count, const Retention& retention,
                    const RecordCatalog& catalog, const AuditNodes& nodes) {
  Audit audit{retention};
  std::vector<RecordSpan> needed_spans;
  visit_layout_ranges(history, tick_count,
                      [&](const TickRange& range, Generation generation, Layout& layout) {
                        for (const RegionPlacement& region : layout.regions)
                          audit.layout_nodes.insert({region.owner, region.replica});
                        for (Tick tick = range.first_tick; tick <= range.last_tick; ++tick) {
                          if (!retention.has_state(tick)) continue;
                          const Tick last_tick = tick < retention.thinned_tick_count ? tick : range.last_tick;
                          for (const RegionPlacement& region : layout.regions)
                            needed_spans.push_back({generation, region.key, tick, last_tick});
                          tick = last_tick;
                        }
                      });
  merge_ranges(needed_spans, get_chain_key);
  for (const RecordSpan& needed : needed_spans) {
    for (RecordSpan part = needed; part.first_tick <= needed.last_tick;
         part.first_tick = part.last_tick + 1) {
      part.last_tick = needed.last_tick;
      std::vector<NodeId> holders;
      for (const RecordCopy& copy : catalog.find_copies(needed.generation, needed.region)) {
        if (copy.span.first_tick > part.first_tick) {
          part.last_tick = std::min(part.last_tick, copy.span.first_tick - 1);
        } else if (copy.span.last_tick >= part.first_tick) {
          part.last_tick = std::min(part.last_tick, copy.span.last_tick);
          holders.push_back(copy.node);
        }
      }
      audit_span(part, holders, nodes, audit);
    }
  }
  merge_ranges(audit.lost_ticks, [](const TickRange&) { return 0; });
  for (auto& [link, spans] : audit.transfers) merge_ranges(spans, get_chain_key);
  return audit;
}

Tick count_ticks_before_loss(const Audit& audit) {
  Tick tick_count = audit.lost_ticks.empty() ? 0 : audit.lost_ticks.back().first_tick;
  for (auto range = audit.lost_ticks.rbegin();
       range != audit.lost_ticks.rend() && range->last_tick + 1 >= tick_count; ++range) {
    tick_count = range->first_tick;
    if (tick_count > 0 && !audit.retention.has_state(tick_count - 1))
      tick_count -= (tick_count - 1) % audit.retention.interval_ticks;
  }
  return tick_count;
}

}  // namespace throng
