#include "protocol/coordinator/archive/record_audit.h"

#include <algorithm>
#include <functional>
#include <unordered_map>

#include "storage/chain.h"

namespace throng {
namespace {

/// A leaving node copies to this many targets at once, so that no target's disk limits it.
constexpr uint64_t kLeavingTargetCount = 4;
/// One host in this many is lost, and the wide checkpoint with this probability.
constexpr size_t kHostsPerLostHost = 3;
constexpr double kWideCheckpointLossProbability = 0.007;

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

/// The spans of the ticks from `first_tick` and below `tick_count`, thinned ones included, in order. Fills
/// `audit.layout_nodes`.
std::vector<RecordSpan> list_needed_spans(const SharedHistory& history, Tick first_tick, Tick tick_count,
                                          Audit& audit) {
  std::vector<RecordSpan> spans;
  // Most regions outlast many layouts, so each extends its earliest span so far.
  std::unordered_map<uint64_t, size_t> span_indices;
  const auto add_span = [&](const RecordSpan& span) {
    const auto [entry, is_new] = span_indices.try_emplace(span.region);
    if (!is_new && spans[entry->second].generation == span.generation &&
        spans[entry->second].first_tick == span.last_tick + 1) {
      spans[entry->second].first_tick = span.first_tick;
    } else {
      entry->second = spans.size();
      spans.push_back(span);
    }
  };
  visit_layout_ranges(
      history, tick_count,
      [&](const TickRange& range, Generation generation, Layout& layout) {
        std::optional<std::pair<NodeId, NodeId>> previous_nodes;
        for (const RegionPlacement& region : layout.regions) {
          if (const std::pair nodes(region.owner, region.replica);
              std::exchange(previous_nodes, nodes) != nodes)
            audit.layout_nodes.insert({region.owner, region.replica});
        }
        for (const RegionPlacement& region : layout.regions)
          add_span({generation, region.key, range.first_tick, range.last_tick});
      },
      first_tick);
  merge_ranges(spans, std::mem_fn(&RecordSpan::get_chain_key));
  return spans;
}

/// Calls `visit` for each maximal part of `span` whose records have the same holders, with those in ascending
/// order.
template <typename Visit>
void visit_span_parts(const RecordSpan& span, const RecordCatalog& catalog, Visit visit) {
  std::span<const RecordCopy> later_copies = catalog.find_near_copies(span);
  std::vector<const RecordCopy*> open_copies;
  std::vector<NodeId> holders;
  for (RecordSpan part = span; part.first_tick <= span.last_tick; part.first_tick = part.last_tick + 1) {
    for (; !later_copies.empty() && later_copies.front().span.first_tick <= part.first_tick;
         later_copies = later_copies.subspan(1))
      open_copies.push_back(&later_copies.front());
    std::erase_if(open_copies,
                  [&](const RecordCopy* copy) { return copy->span.last_tick < part.first_tick; });
    part.last_tick = later_copies.empty() ? span.last_tick : later_copies.front().span.first_tick - 1;
    holders.clear();
    for (const RecordCopy* copy : open_copies) {
      part.last_tick = std::min(part.last_tick, copy->span.last_tick);
      holders.push_back(copy->node);
    }
    std::ranges::sort(holders);
    holders.erase(std::ranges::unique(holders).begin(), holders.end());
    visit(part, holders);
  }
}

/// Where some copies are.
struct CopySites {
  std::set<std::string_view> hosts;
  std::set<std::string_view> domains;

  void add_node(const AuditNode& node) {
    hosts.insert(node.host);
    domains.insert(node.domain);
  }
  bool are_separated() const { return hosts.size() >= 2 && domains.size() >= 2; }
};

/// Adds what each span lacks, or has too much of, to an Audit.
class SpanAuditor {
 public:
  SpanAuditor(const AuditInputs& inputs, Audit& audit) : inputs_(inputs), audit_(audit) {
    std::ranges::copy_if(inputs.targets, std::back_inserter(undrained_targets_),
                         [this](NodeId node) { return get_node(node).role == AuditNode::Role::kHolder; });
    wide_copy_count_ =
        count_wide_checkpoint_copies(undrained_targets_.size(), list_sites(undrained_targets_).hosts.size());
  }

  /// The records of the ticks of `span` that are not thinned are on exactly the nodes `sources`.
  void audit_span_part(const RecordSpan& span, std::span<const NodeId> sources) {
    sources_ = sources;
    if (!inputs_.own_copies) return audit_stored_ticks(span, sources);
    visit_span_parts(span, *inputs_.own_copies, std::bind_front(&SpanAuditor::audit_stored_ticks, this));
  }

 private:
  /// Of `sources_`, exactly `holders` have those records in their own directories.
  void audit_stored_ticks(RecordSpan span, std::span<const NodeId> holders) {
    const Tick thinned_count = audit_.retention.thinned_tick_count;
    if (span.first_tick < thinned_count) {
      audit_retained_ticks(
          {span.generation, span.region, span.first_tick, std::min(span.last_tick, thinned_count - 1)},
          holders);
      span.first_tick = thinned_count;
    }
    if (span.first_tick <= span.last_tick) audit_span(span, holders);
  }

  /// `span` ends below the thinned tick count. Unless copies are missing or may be surplus, only the
  /// checkpoints need more than the other ticks.
  void audit_retained_ticks(const RecordSpan& span, std::span<const NodeId> holders) {
    const uint64_t interval = audit_.retention.interval_ticks;
    const uint64_t first_tick = (span.first_tick + interval - 1) / interval * interval;
    if (first_tick > span.last_tick) return;
    const auto audit_tick = [&](Tick tick) {
      if (span.has_tick(tick) && tick % interval == 0)
        audit_span({span.generation, span.region, tick, tick}, holders);
    };
    const bool may_be_surplus =
        holders.size() > 2 && inputs_.repair_copies && !inputs_.repair_copies->find_near_copies(span).empty();
    if (may_be_surplus || !list_sites(holders).are_separated()) {
      for (uint64_t tick = first_tick; tick <= span.last_tick; tick += interval) audit_tick(tick);
      return;
    }
    audit_tick(inputs_.checkpoint_tick);
    if (inputs_.wide_checkpoint_tick != inputs_.checkpoint_tick) audit_tick(inputs_.wide_checkpoint_tick);
  }

  /// All records of `span` are on exactly the nodes `holders`.
  void audit_span(const RecordSpan& span, std::span<const NodeId> holders) {
    ++audit_.audited_span_count;
    const CopySites sites = list_sites(holders);
    const Tick record_count = span.last_tick - span.first_tick + 1;
    if (sites.hosts.size() < 2) {
      audit_.under_replicated_count += record_count;
      audit_.first_unsettled_tick = std::min(audit_.first_unsettled_tick, span.first_tick);
      if (std::ranges::all_of(sources_, [this](NodeId source) { return get_node(source).is_isolated; }))
        audit_.lost_ticks.push_back({span.first_tick, span.last_tick});
      if (!sources_.empty()) add_transfer(span, holders, sites, false);
      if (std::ranges::none_of(holders, std::bind_front(&SpanAuditor::is_staying, this)))
        add_needed_nodes(sources_);
      return;
    }
    if (sites.domains.size() < 2 && add_transfer(span, holders, sites, true)) {
      audit_.under_replicated_count += record_count;
      return;
    }
    if (const Tick tick = inputs_.checkpoint_tick;
        sites.hosts.size() < kCheckpointCopyCount && span.has_tick(tick) &&
        add_transfer({span.generation, span.region, tick, tick}, holders, sites, false))
      ++audit_.under_replicated_count;
    if (const Tick tick = inputs_.wide_checkpoint_tick; span.has_tick(tick))
      add_wide_transfers({span.generation, span.region, tick, tick}, holders, sites.hosts);
    if (inputs_.repair_copies && holders.size() > 2) {
      visit_span_parts(span, *inputs_.repair_copies,
                       [&](const RecordSpan& part, std::span<const NodeId> repair_holders) {
                         find_surplus_copies(part, holders, repair_holders);
                       });
    }
  }

  const AuditNode& get_node(NodeId node) const {
    static const AuditNode kUnknownNode{.role = AuditNode::Role::kSource};
    const auto entry = inputs_.nodes.find(node);
    return entry != inputs_.nodes.end() ? entry->second : kUnknownNode;
  }

  /// Of those of `holders` that have at least `min_role`.
  CopySites list_sites(std::span<const NodeId> holders,
                       AuditNode::Role min_role = AuditNode::Role::kHolder) const {
    CopySites sites;
    for (const NodeId holder : holders) {
      if (const AuditNode& node = get_node(holder); node.role >= min_role) sites.add_node(node);
    }
    return sites;
  }

  /// A leaving node no longer computes, so it copies at full speed and delays no tick.
  NodeId choose_source(std::span<const NodeId> holders) const {
    const auto leaving_holder = std::ranges::find_if(holders, [this](NodeId holder) {
      return get_node(holder).is_leaving && get_node(holder).unreached_hosts.empty();
    });
    return leaving_holder != holders.end() ? *leaving_holder : holders[inputs_.seed % holders.size()];
  }

  /// Has one of `sources_` copy `span` to a host beyond `sites`: in a further domain if it can, and only
  /// there with `needs_domain`. Returns false if no target qualifies.
  bool add_transfer(const RecordSpan& span, std::span<const NodeId> holders, const CopySites& sites,
                    bool needs_domain) {
    const std::set<std::string_view> all_hosts = list_sites(holders, AuditNode::Role::kDraining).hosts;
    const NodeId source = choose_source(sources_);
    const AuditNode& source_node = get_node(source);
    const uint64_t lane = source_node.is_leaving ? mix_bits(span.region) % kLeavingTargetCount : 0;
    const uint64_t first_index = mix_bits(inputs_.seed + source + (lane << 32));
    // Whether transfers to the target have failed, whether its domain has a copy, and the target.
    std::optional<std::pair<std::pair<bool, bool>, NodeId>> best;
    const size_t target_count = inputs_.targets.size();
    for (size_t offset = 0; offset < target_count; ++offset) {
      const NodeId target = inputs_.targets[(first_index % target_count + offset) % target_count];
      const AuditNode& node = get_node(target);
      const bool has_domain_copy = sites.domains.contains(node.domain);
      if (sites.hosts.contains(node.host) || std::ranges::count(holders, target) != 0 ||
          (needs_domain && has_domain_copy))
        continue;
      if (node.role == AuditNode::Role::kDraining && (all_hosts.size() >= 2 || all_hosts.contains(node.host)))
        continue;
      const std::pair rank(source_node.unreached_hosts.contains(node.host), has_domain_copy);
      if (!best || rank < best->first) best.emplace(rank, target);
      if (!rank.first && !rank.second) break;
    }
    if (!best) return false;
    audit_.transfers[{source, best->second}].push_back(span);
    add_needed_nodes(sources_);
    return true;
  }

  void add_needed_nodes(std::span<const NodeId> holders) {
    for (const NodeId holder : holders) {
      if (get_node(holder).is_leaving) audit_.needed_leaving_nodes.insert(holder);
    }
  }

  /// A draining node stays only while the cluster needs it as a target.
  bool is_staying(NodeId node) const {
    const AuditNode::Role role = get_node(node).role;
    return role == AuditNode::Role::kHolder ||
           (role == AuditNode::Role::kDraining && std::ranges::count(inputs_.targets, node) != 0);
  }

  /// Regions with the same first holder get the same targets, because each further set of hosts could be
  /// lost.
  void add_wide_transfers(const RecordSpan& span, std::span<const NodeId> holders,
                          std::set<std::string_view> hosts) {
    if (wide_copy_count_ <= kCheckpointCopyCount) return;
    const uint64_t seed = mix_bits(inputs_.seed + holders.front());
    const NodeId source = holders[seed % holders.size()];
    for (uint64_t draw = 0; hosts.size() < wide_copy_count_; ++draw) {
      const NodeId target = undrained_targets_[mix_bits(seed + draw) % undrained_targets_.size()];
      if (hosts.insert(get_node(target).host).second) audit_.transfers[{source, target}].push_back(span);
    }
  }

  /// Copies rank in a fixed order: first those that are never removed, and then the repair copies by node ID.
  /// One is surplus only if two that rank before it suffice. So even the removals of several leaders, with
  /// outdated inventories, leave two.
  void find_surplus_copies(const RecordSpan& span, std::span<const NodeId> holders,
                           std::span<const NodeId> repair_holders) {
    for (const NodeId candidate : repair_holders) {
      CopySites sites;
      for (const NodeId holder : holders) {
        const AuditNode& node = get_node(holder);
        // A copy counts for a fork only with its reference.
        if ((holder < candidate || !std::ranges::binary_search(repair_holders, holder)) && node.is_trusted &&
            node.role == AuditNode::Role::kHolder &&
            node.reference_checksum == get_node(candidate).reference_checksum)
          sites.add_node(node);
      }
      if (sites.are_separated()) add_surplus_copy(candidate, span);
    }
  }

  /// Omits the checkpoints.
  void add_surplus_copy(NodeId node, RecordSpan span) {
    const auto [first_checkpoint, last_checkpoint] =
        std::minmax(inputs_.checkpoint_tick, inputs_.wide_checkpoint_tick);
    for (const Tick tick : {first_checkpoint, last_checkpoint}) {
      if (!span.has_tick(tick)) continue;
      // The ticks directly before a checkpoint are part of its chain.
      if (span.first_tick + kSnapshotIntervalTicks <= tick)
        audit_.surplus_copies[node].push_back({span.generation, span.region, span.first_tick, tick - 1});
      span.first_tick = tick + 1;
    }
    if (span.first_tick <= span.last_tick) audit_.surplus_copies[node].push_back(span);
  }

  const AuditInputs& inputs_;
  Audit& audit_;
  std::vector<NodeId> undrained_targets_;
  size_t wide_copy_count_ = 0;
  /// The nodes that have the records of the current audit_span_part, in any directory.
  std::span<const NodeId> sources_;
};

}  // namespace

size_t count_wide_checkpoint_copies(size_t node_count, size_t host_count) {
  size_t count = 1;
  // Each node's regions are lost with all of their holders. More holders than lost hosts are never lost.
  for (auto probability = static_cast<double>(node_count) / kHostsPerLostHost;
       probability > kWideCheckpointLossProbability && count <= host_count / kHostsPerLostHost;
       probability /= kHostsPerLostHost)
    ++count;
  return count;
}

Audit audit_records(const SharedHistory& history, Tick tick_count, const Retention& retention,
                    const RecordCatalog& catalog, const AuditInputs& inputs) {
  Audit audit{retention};
  SpanAuditor auditor(inputs, audit);
  for (const RecordSpan& span : inputs.pending_spans)
    visit_span_parts(span, catalog, std::bind_front(&SpanAuditor::audit_span_part, &auditor));
  audit.lost_ticks.clear();
  audit.under_replicated_count = 0;
  for (const RecordSpan& span : list_needed_spans(history, inputs.first_tick, tick_count, audit))
    visit_span_parts(span, catalog, std::bind_front(&SpanAuditor::audit_span_part, &auditor));
  merge_ranges(audit.lost_ticks, [](const TickRange&) { return 0; });
  const auto get_chain_key = std::mem_fn(&RecordSpan::get_chain_key);
  for (auto& [link, spans] : audit.transfers) merge_ranges(spans, get_chain_key);
  const auto add_unsettled_ticks = [&](const auto& span_lists, Tick min_last_tick) {
    for (const auto& [key, spans] : span_lists) {
      for (const RecordSpan& span : spans) {
        if (span.last_tick >= min_last_tick)
          audit.first_unsettled_tick = std::min(audit.first_unsettled_tick, span.first_tick);
      }
    }
  };
  add_unsettled_ticks(audit.transfers, 0);
  add_unsettled_ticks(audit.surplus_copies, inputs.first_removable_tick);
  if (audit.under_replicated_count > 0 || !audit.transfers.empty()) audit.surplus_copies.clear();
  for (auto& [node, spans] : audit.surplus_copies) merge_ranges(spans, get_chain_key);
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
